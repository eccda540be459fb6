"""`telemetry.cache_fits` saves fits, and changes no result."""

import numpy as np
import pytest

from sparsefed.errors import InputError
from sparsefed.forecasting import series
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.model.weights import compute_weights
from sparsefed.simulation.devices.built_in_model import BuiltInModel
from sparsefed.simulation.scenario.definition import Scenario, TelemetrySection
from sparsefed.simulation.scenario.traffic import generate_telemetry

MANIFEST = create_manifest(ForecasterConfig(15_000))
TRAINING_ROW_COUNT = 864


def create_model(cache_fits):
    scenario = Scenario(telemetry=TelemetrySection(full_history=True, cache_fits=cache_fits))
    return BuiltInModel(scenario, MANIFEST, generate_telemetry(1, 0, 0, 4), TRAINING_ROW_COUNT)


def train_and_predict(model, seed, first_row):
    weights = compute_weights(MANIFEST, np.zeros(MANIFEST.parameter_count, np.int8))
    model.create_trainer(lambda: TRAINING_ROW_COUNT).train(weights, 3, 12, 0.5, seed, lambda: True)
    model.release_fits()
    predictor = model.create_predictor((weights, 3), is_final=False)
    rows = first_row + np.arange(50)
    return weights, predictor.predict(rows)


def test_cache_changes_no_weight_or_forecast():
    models = create_model(True), create_model(False)
    for seed, first_row in enumerate([900, 900, 1_000]):
        np.testing.assert_equal(*(train_and_predict(model, seed, first_row) for model in models))


def test_second_contact_and_evaluation_compute_no_features(monkeypatch):
    model = create_model(True)
    expected = train_and_predict(model, 0, 900)
    monkeypatch.delattr(series, "compute_features")
    np.testing.assert_equal(train_and_predict(model, 0, 900), expected)


def test_report_and_training_share_a_fit_only_until_the_rows_change_or_the_contact_ends():
    model, row_counts = create_model(False), [800]
    history = model.create_trainer(lambda: row_counts[-1]).history
    first = history.create_training_set()
    assert history.create_training_set() is first
    row_counts.append(801)
    second = history.create_training_set()
    assert second.series.telemetry.row_count == 801
    model.release_fits()
    assert history.create_training_set() is not second


def test_cache_is_refused_for_a_growing_history():
    with pytest.raises(InputError, match="cache_fits needs full_history"):
        TelemetrySection(cache_fits=True)
