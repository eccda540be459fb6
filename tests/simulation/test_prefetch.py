"""Prefetched samples replace a contact's fit, and change no result."""

from types import SimpleNamespace

import numpy as np
import pytest

from sparsefed.forecasting import series
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.model.weights import compute_weights
from sparsefed.protocol.messages import Action
from sparsefed.simulation.devices.built_in_model import BuiltInModel
from sparsefed.simulation.devices.prefetch import AssignmentPredictor, BatchKey
from sparsefed.simulation.scenario.definition import Scenario
from sparsefed.simulation.scenario.traffic import generate_telemetry

MANIFEST = create_manifest(ForecasterConfig(15_000))
KEY = BatchKey(row_count=800, step_count=12, input_noise=0.5, seed=7)


def create_trainer(prefetched_key=None):
    model = BuiltInModel(Scenario(), MANIFEST, generate_telemetry(1, 0, 0, 4), 864)
    row_counts = [KEY.row_count]
    trainer = model.create_trainer(lambda: row_counts[-1])
    if prefetched_key:
        row_counts.append(prefetched_key.row_count)
        trainer.prefetch_batches(*prefetched_key[1:])
        row_counts.pop()
        model.release_fits()
    return trainer


def train_weights(trainer):
    weights = compute_weights(MANIFEST, np.zeros(MANIFEST.parameter_count, np.int8))
    trainer.set_input_noise(KEY.input_noise)
    assert trainer.train(weights, 3, KEY.step_count, 0.5, KEY.seed, lambda: True)
    return weights


def test_predicted_contact_computes_no_features(monkeypatch):
    expected, trainer = train_weights(create_trainer()), create_trainer(KEY)
    with monkeypatch.context() as patch:
        patch.delattr(series, "compute_features")
        np.testing.assert_equal(train_weights(trainer), expected)
    np.testing.assert_equal(train_weights(trainer), expected)  # The batches are consumed.


@pytest.mark.parametrize("field", BatchKey._fields)
def test_wrong_prediction_changes_no_result(field):
    trainer = create_trainer(KEY._replace(**{field: getattr(KEY, field) + 1}))
    np.testing.assert_equal(train_weights(trainer), train_weights(create_trainer()))


def test_assignment_is_predicted_only_while_most_check_ins_get_one():
    predictor, check_in = AssignmentPredictor(), SimpleNamespace(pending=None)
    assert predictor.predict_assignment() is None
    for assignments, expected in ((["a", "b", None], "b"), (["c", None, None], None)):
        for assignment in assignments * 20:
            action = Action.TRAIN if assignment else Action.WAIT
            predictor.record_reply(check_in, SimpleNamespace(action=action, assignment=assignment))
        assert predictor.predict_assignment() == expected
