import numpy as np
import pytest

from sparsefed.forecasting.surge.onsets import compute_onset_thresholds
from sparsefed.simulation.scenario.traffic import COLUMNS, generate_telemetry

ROWS_PER_DAY = 288


@pytest.fixture(scope="module")
def fleet():
    """Values by site, device, row and column."""
    return np.array(
        [
            [generate_telemetry(7, 4 * site + device, site).values for device in range(4)]
            for site in range(12)
        ]
    )


def test_series_depends_only_on_seed_device_and_site(fleet):
    np.testing.assert_array_equal(generate_telemetry(7, 5, 1).values, fleet[1, 1])
    assert not np.array_equal(generate_telemetry(8, 5, 1).values, fleet[1, 1])


def test_further_columns_leave_the_default_ones_unchanged(fleet):
    telemetry = generate_telemetry(7, 5, 1, columns=COLUMNS)
    np.testing.assert_array_equal(telemetry.values[:, :2], fleet[1, 1])
    assert (telemetry.get_column("noise_dbm") < 0).all()


def test_load_is_positive_and_heavy_tailed(fleet):
    load = fleet[..., 0]
    assert load.min() > 0
    assert np.median(load.max(axis=-1) / load.mean(axis=-1)) > 10


def test_weekends_are_quieter(fleet):
    by_weekday = fleet[..., 1].reshape(-1, 7, ROWS_PER_DAY).mean(axis=(0, 2))
    assert by_weekday[5:].max() < 0.7 * by_weekday[:5].min()


def test_devices_of_one_site_are_more_alike_than_those_of_different_sites(fleet):
    correlations = np.corrcoef(np.log1p(fleet[..., 1]).reshape(48, -1))
    sites = np.arange(48) // 4
    is_same_site = sites[:, None] == sites
    within = correlations[is_same_site & ~np.eye(48, dtype=bool)].mean()
    assert within > correlations[~is_same_site].mean() + 0.1


def test_client_count_rises_before_surge_onsets(fleet):
    rises = []
    for load, clients in fleet.reshape(48, -1, 2).transpose(0, 2, 1):
        rows = np.arange(3, len(load) - 3)
        onsets = rows[load[rows + 3] > compute_onset_thresholds(load, rows, load.mean())]
        rises.extend(clients[onsets] - clients[onsets - 3])
    assert np.mean(rises) > 1


def test_pattern_changes_exactly_on_the_given_day(fleet):
    changed = generate_telemetry(7, 5, 1, pattern_change_day=15).values
    is_equal = changed[:, 0] == fleet[1, 1, :, 0]
    assert is_equal[: 15 * ROWS_PER_DAY].all()
    assert not is_equal[15 * ROWS_PER_DAY :].any()
