"""Forecasts for traffic that looks faulty and is not, in any unit."""

from dataclasses import replace

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.cleaning.cleaner import clean_telemetry
from sparsefed.forecasting.designs import DEFAULT_FORMAT, DESIGNS
from tools.cleaning_cost import ROWS_PER_DAY, add_events, generate_office, replay_rows

MANIFESTS = {n: create_manifest(ForecasterConfig(15_000, forecaster_format=n)) for n in DESIGNS}
MANIFEST = MANIFESTS[DEFAULT_FORMAT]
HORIZON_STEPS = 3
UNIT_FACTORS = (1e-3, 1, 1e3, 1e6)


def convert_unit(telemetry, factor):
    return replace(telemetry, values=telemetry.values * np.float32([factor, 1]))


def create_office_with_idle_nights(seed, day_count):
    telemetry, generator = generate_office(seed, day_count, 0, 20), np.random.default_rng(seed)
    is_awake = generator.random(telemetry.row_count) < 0.1
    telemetry.values[:, 0] += is_awake * generator.uniform(5e-4, 5e-3, telemetry.row_count)
    return telemetry


def assert_unchanged(telemetry, row_counts):
    for row_count in row_counts:
        rows = replace(telemetry, values=telemetry.values[:row_count])
        cleaned = clean_telemetry(rows)
        assert (cleaned.faults, cleaned.telemetry is rows) == ((), True), row_count


@pytest.mark.parametrize(
    ("name", "hour"), [("nightly_backup", 2), ("weekly_backup", 2), ("lectures", 10)]
)
def test_scheduled_surge_on_a_quiet_link_is_flagged(name, hour):
    row = 21 * ROWS_PER_DAY + 12 * hour - HORIZON_STEPS
    telemetry = add_events(generate_office(1, 22), name)
    forecasts, faults = replay_rows(MANIFEST, telemetry, range(row, row + 2))
    assert ([forecast.surge for forecast in forecasts], faults) == ([True, True], set())


@pytest.mark.parametrize("idle_mbps", [0, 0.05])
@pytest.mark.parametrize("manifest", MANIFESTS.values(), ids=DESIGNS)
@pytest.mark.parametrize("name", ["nightly_backup", "weekly_backup"])
def test_quiet_day_does_not_mute_the_forecast_of_a_backup(name, manifest, idle_mbps):
    telemetry = add_events(generate_office(1, 22, idle_mbps, idle_mbps), name)
    row = 21 * ROWS_PER_DAY + 24 - HORIZON_STEPS
    [actual], _ = replay_rows(manifest, telemetry, range(row, row + 1))
    assert actual.forecast == pytest.approx(400, rel=0.1)


@pytest.mark.parametrize("manifest", MANIFESTS.values(), ids=DESIGNS)
def test_forecasts_follow_a_sudden_crowd_from_its_first_row_to_its_end(manifest):
    telemetry = generate_office(1, 10)
    telemetry.values[2_700:2_712] = np.random.default_rng(0).normal([200, 40], 1, (12, 2))
    forecasts, faults = replay_rows(manifest, telemetry, range(2_699, 2_716))
    values = [forecast.forecast for forecast in forecasts]
    assert values[1:13] == pytest.approx([200] * 12, rel=0.1)
    assert (max(values[13:]) < 1, faults) == (True, set())


@pytest.mark.parametrize("seed", range(1, 4))
def test_closure_and_the_return_from_it_change_no_row(seed):
    telemetry, closure = generate_office(seed, 30, 1, 20), slice(3_396, 28 * ROWS_PER_DAY + 96)
    telemetry.values[closure] = generate_office(seed, 30, 0.05, 0).values[closure]
    assert_unchanged(telemetry, range(closure.start, telemetry.row_count, 50))


@pytest.mark.parametrize("seed", range(1, 4))
def test_sixfold_rise_changes_no_row(seed):
    telemetry = add_events(generate_office(seed, 20, 5, 20), "sixfold_rise")
    assert_unchanged(telemetry, range(16 * ROWS_PER_DAY, telemetry.row_count, 50))


@pytest.mark.parametrize("seed", range(1, 4))
def test_weekend_with_only_background_traffic_changes_no_row(seed):
    telemetry = create_office_with_idle_nights(seed, 16)
    assert_unchanged(telemetry, range(0, telemetry.row_count, 20))


@pytest.mark.parametrize("factor", [1e-3, 1e3, 1e6])
def test_outputs_do_not_depend_on_the_unit(factor):
    telemetry, rows = create_office_with_idle_nights(1, 9), range(2_380, 2_440, 6)
    telemetry.values[1_000:1_004, 0] = 9_000
    outputs = []
    for unit in (1, factor):
        forecasts, faults = replay_rows(MANIFEST, convert_unit(telemetry, unit), rows)
        assert faults == set()
        outputs.append(
            [(f.forecast / unit, f.upper_forecast / unit, f.surge_probability) for f in forecasts]
        )
    np.testing.assert_allclose(*outputs, rtol=0.01, atol=1e-4)


@settings(max_examples=30)
@given(
    seed=st.integers(0, 100),
    forecaster_format=st.sampled_from([*DESIGNS]),
    factor=st.sampled_from(UNIT_FACTORS),
    weight_scale=st.sampled_from([None, 0.1, 10]),
    start=st.integers(1, 2_200),
    idle_row_count=st.integers(0, 1_000),
    burst=st.lists(st.sampled_from([0, 1e-4, 1, 300, 1e5]), max_size=12),
)
@example(1, 2, 1e6, None, 7 * ROWS_PER_DAY + 90, 0, [])  # A Monday morning.
def test_outputs_are_at_most_ten_times_the_highest_row_so_far(
    seed, forecaster_format, factor, weight_scale, start, idle_row_count, burst
):
    manifest, telemetry = MANIFESTS[forecaster_format], create_office_with_idle_nights(seed, 8)
    telemetry.values[max(start - idle_row_count, 0) : start] = 0
    telemetry.values[start : start + len(burst), 0] = burst
    telemetry = convert_unit(telemetry, factor)
    noise = np.random.default_rng(seed).standard_normal(manifest.parameter_count, np.float32)
    rows, weights = range(start - 1, start + 14), weight_scale and weight_scale * noise
    forecasts, _ = replay_rows(manifest, telemetry, rows, weights=weights)
    peaks = np.maximum.accumulate(telemetry.values[:, 0])[rows.start : rows.stop]
    for forecast, peak in zip(forecasts, peaks, strict=True):
        assert 0 <= forecast.forecast <= forecast.upper_forecast <= 10 * peak
        assert forecast.model_version == 0


def test_upper_forecast_covers_nine_tenths_of_the_rows_that_are_not_idle():
    telemetry, start = generate_office(1, 19, 0, 20), 7 * ROWS_PER_DAY
    forecasts, _ = replay_rows(MANIFEST, telemetry, range(start, 5_460, 36))
    outcomes = telemetry.values[start + HORIZON_STEPS :, 0][: len(forecasts)]
    is_covered = outcomes <= [forecast.upper_forecast for forecast in forecasts]
    assert is_covered[outcomes > 0].mean() == pytest.approx(0.9, abs=0.03)


@pytest.mark.parametrize("earlier_rows", [[2_100], [700, 1_330]])
@pytest.mark.parametrize("manifest", MANIFESTS.values(), ids=DESIGNS)
def test_forecasts_follow_a_crowd_that_is_not_the_first(manifest, earlier_rows):
    telemetry, generator = generate_office(1, 10), np.random.default_rng(0)
    for row in [*earlier_rows, 2_700]:
        telemetry.values[row : row + 18] = generator.normal([200, 40], 2, (18, 2))
    forecasts, _ = replay_rows(manifest, telemetry, range(2_700, 2_712))
    assert min(forecast.upper_forecast for forecast in forecasts) > 190
    assert [forecast.forecast for forecast in forecasts] == pytest.approx([200] * 12, rel=0.1)


@pytest.mark.parametrize("office_mbps", [(0.05, 0.1), (1, 20)], ids=str)
def test_forecasts_follow_a_crowd_of_eight_times_the_peak(office_mbps):
    telemetry = generate_office(1, 10, *office_mbps)
    mbps = 8 * telemetry.values[:, 0].max()
    telemetry.values[2_700:2_712] = [mbps, 40] * np.random.default_rng(0).normal(1, 0.01, (12, 2))
    forecasts, _ = replay_rows(MANIFEST, telemetry, range(2_700, 2_706))
    for forecast in forecasts:
        assert forecast.forecast == pytest.approx(mbps, rel=0.2)
        assert 0.95 * mbps < forecast.upper_forecast < 2 * mbps


def test_new_clients_distinguish_a_crowd_from_a_download():
    telemetry, forecasts = generate_office(1, 10, 1, 20), []
    mbps = 8 * telemetry.values[:, 0].max()
    for client_count in (telemetry.values[2_699, 1], 40):
        telemetry.values[2_700] = mbps, client_count
        forecasts += replay_rows(MANIFEST, telemetry, range(2_700, 2_701))[0]
    download, crowd = forecasts
    assert 1.5 * download.forecast < crowd.forecast < 0.999 * mbps < download.upper_forecast


def test_short_downloads_are_no_precedent_for_a_crowd():
    telemetry = generate_office(1, 10)
    for row in (700, 1_330, 2_140):
        telemetry.values[row : row + 2] = 200, telemetry.values[row - 1, 1]
    telemetry.values[2_700:2_724] = np.random.default_rng(0).normal([200, 55], 2, (24, 2))
    forecasts, _ = replay_rows(MANIFEST, telemetry, range(2_700, 2_705))
    assert [forecast.forecast for forecast in forecasts] == pytest.approx([200] * 5, rel=0.1)


def test_burst_is_forecast_to_end_if_the_earlier_ones_did():
    telemetry = generate_office(1, 10)
    telemetry.values[[700, 1_330, 2_100, 2_700], 0] = [190, 210, 205, 200]
    [forecast], _ = replay_rows(MANIFEST, telemetry, range(2_700, 2_701))
    assert forecast.forecast < 20 < 200 <= forecast.upper_forecast


def test_load_that_outlasts_all_earlier_bursts_is_followed_without_features():
    config = ForecasterConfig(15_000, feature_columns=())
    telemetry = generate_office(1, 10).select_columns(config.columns)
    telemetry.values[[700, 1_330, 2_100, *range(2_700, 2_712)], 0] = np.linspace(198, 202, 15)
    forecasts, _ = replay_rows(create_manifest(config), telemetry, range(2_702, 2_708))
    assert [forecast.forecast for forecast in forecasts] == pytest.approx([200] * 6, rel=0.1)
