"""The federated surge classifier against the rules that need no classifier."""

import numpy as np
import pytest

from sparsefed.budget.settings import Settings
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.surge.onsets import compute_default_margin, compute_onset_thresholds
from tools.learning import dataset
from tools.learning.federated import Federation
from tools.learning.precursors import generate_precursor_telemetry

DEVICE_COUNT = 48
SEED = 1


def train_federation(monkeypatch, fleet, **options):
    def create_config(target_scale=None, **fields):
        return ForecasterConfig(30_000, **fields, **options)

    monkeypatch.setattr(dataset, "load_fleet", lambda *_: (fleet, ForecasterConfig.horizon_steps))
    monkeypatch.setattr(dataset, "ForecasterConfig", create_config)
    data = dataset.Dataset("", SEED, DEVICE_COUNT, split=1)
    manifest = create_manifest(data.config, SEED)
    federation = Federation(data, manifest, Settings(daily_bytes=100_000), DEVICE_COUNT, SEED)
    federation.run_until(1)
    return federation


def compute_forecast_scores(federation):
    """Return each test row's forecast relative to its onset threshold, on two scales."""
    network, scores = federation.create_network(128, federation.version), []
    for test in federation.dataset.test_sets:
        margin = compute_default_margin(test.training_set.series.telemetry.values[:, 0])
        thresholds = compute_onset_thresholds(test.series.telemetry.values[:, 0], test.rows, margin)
        forecasts = test.compute_forecasts(network)
        scores.append([forecasts - np.log1p(thresholds), np.expm1(forecasts) / thresholds])
    return np.hstack(scores)


@pytest.mark.parametrize("column_count", [2, 10])
def test_probability_finds_as_many_onsets_as_the_forecast_of_any_format(column_count, monkeypatch):
    fleet = [generate_precursor_telemetry(SEED, i, column_count) for i in range(DEVICE_COUNT)]
    federation = train_federation(monkeypatch, fleet)
    pairs = zip(federation.dataset.test_sets, federation.create_surge_networks(), strict=True)
    probabilities, _, labels = np.hstack([test.compute_surges(network) for test, network in pairs])

    def measure_recall(scores):
        """Return the recall at 2 false alarms in 288 rows."""
        return np.mean(scores[labels == 1] > np.quantile(scores[labels == 0], 1 - 2 / 288))

    for baseline in (federation, train_federation(monkeypatch, fleet, forecaster_format=1)):
        for scores in compute_forecast_scores(baseline):
            assert measure_recall(probabilities) > measure_recall(scores) - 0.01
