import numpy as np
import pytest

from sparsefed.forecasting import network
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.model.weights import compute_weights
from sparsefed.process.threads import process_parts, set_thread_count
from sparsefed.simulation.scenario.traffic import generate_telemetry


@pytest.fixture(autouse=True)
def reset_thread_count():
    yield
    set_thread_count(1)


def train_wide_model():
    manifest, telemetry = (
        create_manifest(ForecasterConfig(2_000_000)),
        generate_telemetry(1, 0, 0, 3),
    )
    weights = compute_weights(manifest, np.zeros(manifest.parameter_count, np.int8))
    assert Forecaster(manifest, lambda: telemetry).train(weights, 3, 3, 0.3, 1, lambda: True)
    return weights


def test_training_depends_neither_on_threads_nor_on_the_parts_of_a_product(monkeypatch):
    expected_weights = train_wide_model()
    set_thread_count(4)
    np.testing.assert_array_equal(train_wide_model(), expected_weights)
    monkeypatch.setattr(network, "_multiply_matrices", np.matmul)
    np.testing.assert_allclose(train_wide_model(), expected_weights, atol=1e-6)


def test_error_in_any_part_reaches_the_caller():
    set_thread_count(4)
    for failing_part in range(16):
        with pytest.raises(ZeroDivisionError):
            process_parts(lambda part: 1 / part, range(-failing_part, 16))
