"""The fleet's surge threshold, and the reports from which it follows."""

from dataclasses import replace

import numpy as np
import pytest

from sparsefed.coordinator.state.surges import (
    AlarmSums,
    compute_threshold,
    update_surge_report,
)
from sparsefed.protocol.binary import encode_record
from sparsefed.protocol.surges import SurgeCounts, count_level_alarms, decode_threshold
from sparsefed.simulation.evaluation.fleet_threshold import (
    ROW_TYPE,
    SurgeRows,
    replay_fleet_threshold,
)

ROWS_PER_DAY = 288
LEVEL_COUNTS = count_level_alarms(np.random.default_rng(0).beta(0.3, 15, 7 * ROWS_PER_DAY), 7)
COUNTS = SurgeCounts(20_000, 7 * 1_440, 40, 10, 14, 2.0, LEVEL_COUNTS)
WRONG_FIELDS = {"level_counts": (2**62,) * len(LEVEL_COUNTS), "false_alarm_count": 600_000}


def create_rows(seed, test_logit_shift):
    """Return 7 past days and 14 test days of calibrated probabilities. Devices differ widely."""
    generator, rows = np.random.default_rng(seed), np.zeros(21 * ROWS_PER_DAY, ROW_TYPE)
    rows["origin_day"] = rows["outcome_day"] = np.arange(len(rows)) // ROWS_PER_DAY
    rows["is_test"] = rows["origin_day"] >= 7
    logits = generator.normal(generator.normal(-6, 1), 1.5, len(rows))
    rows["score"] = 1 / (1 + np.exp(-logits - test_logit_shift * rows["is_test"]))
    rows["is_onset"] = generator.random(len(rows)) < rows["score"]
    return rows


def replay_rows(tables, rate=2.0):
    devices = [
        SurgeRows(f"ap{i}", ROWS_PER_DAY, rate, True, t.tobytes()) for i, t in enumerate(tables)
    ]
    return np.concatenate(list(replay_fleet_threshold(devices).values()))


def compute_fleet_threshold(fleet_counts, own_counts=COUNTS):
    sums = AlarmSums()
    for counts in fleet_counts:
        sums.add_report(update_surge_report(None, counts, 0), 0)
    report = update_surge_report(None, own_counts, 0)
    return decode_threshold(compute_threshold(sums.compute_curve(), sums.device_limit, report))


@pytest.mark.parametrize("rate", [0.5, 2, 20])
@pytest.mark.parametrize("test_logit_shift", [-0.5, 0, 0.5])
def test_threshold_holds_the_rate_and_matches_one_chosen_afterwards(rate, test_logit_shift):
    rows = replay_rows([create_rows(seed, test_logit_shift) for seed in range(40)], rate)
    quiet, onsets = rows[~rows["is_onset"]], rows[rows["is_onset"]]
    assert ROWS_PER_DAY * quiet["flag"].sum() / len(rows) == pytest.approx(rate, rel=0.25)
    pooled_threshold = np.sort(quiet["score"])[-quiet["flag"].sum()]
    assert onsets["flag"].mean() > np.mean(onsets["score"] > pooled_threshold) - 0.02


@pytest.mark.parametrize("rate", [1, 2, 20])
def test_rate_is_within_5_percent_on_stationary_traffic(rate):
    rows = replay_rows([create_rows(seed, 0) for seed in range(100)], rate)
    false_alarms = rows["flag"] & ~rows["is_onset"]
    assert ROWS_PER_DAY * false_alarms.mean() == pytest.approx(rate, rel=0.05)


def test_flags_depend_on_no_later_outcome():
    tables = [create_rows(seed, 0) for seed in range(10)]
    expected = replay_rows(tables)
    for rows in tables:
        rows["is_onset"][rows["outcome_day"] >= 12] ^= True
    changed_days = expected["origin_day"][replay_rows(tables)["flag"] != expected["flag"]]
    assert changed_days.min() == 13


@pytest.mark.parametrize(
    "fields",
    [
        WRONG_FIELDS,
        WRONG_FIELDS | {"false_alarms_per_day": 1_000.0},
        {"false_alarms_per_day": 100.0},  # Valid, but a quiet device never uses this budget.
        {"level_counts": (1, 2)},
        {"false_alarms_per_day": 0.0},
        {"false_alarms_per_day": 1e300},
        {"minute_count": 2**62},
    ],
)
def test_one_wrong_report_hardly_moves_the_threshold(fields):
    threshold = compute_fleet_threshold([COUNTS] * 1_000 + [replace(COUNTS, **fields)])
    assert threshold == pytest.approx(compute_fleet_threshold([COUNTS] * 1_000), rel=0.05)


def test_wrong_report_that_would_silence_a_pilot_leaves_devices_their_own_thresholds():
    assert compute_fleet_threshold([COUNTS, COUNTS, replace(COUNTS, **WRONG_FIELDS)]) is None


@pytest.mark.parametrize("device_count", [10, 30])
def test_wrong_report_in_a_pilot_withdraws_only_its_own_devices_threshold(device_count):
    counts = [COUNTS] * device_count + [replace(COUNTS, **WRONG_FIELDS)]
    assert compute_fleet_threshold(counts, counts[-1]) is None
    assert compute_fleet_threshold(counts) < 1.35 * compute_fleet_threshold([COUNTS] * 30)


@pytest.mark.parametrize(("device_count", "minimum_share"), [(4, 0.8), (20, 0.87), (100, 0.87)])
@pytest.mark.parametrize("first_day", [0, 9])
def test_flapping_link_takes_few_of_the_others_flags(device_count, minimum_share, first_day):
    tables = [create_rows(seed, 0) for seed in range(device_count + 1)]
    other_rows = slice(device_count * 14 * ROWS_PER_DAY)
    expected = replay_rows(tables[:-1])
    generator, flapping = np.random.default_rng(0), tables[-1][first_day * ROWS_PER_DAY :: 3]
    flapping["score"] = generator.uniform(0.3, 0.6, len(flapping))
    flapping["is_onset"] = generator.random(len(flapping)) < flapping["score"]
    actual = replay_rows(tables)[other_rows]
    assert minimum_share < actual["flag"].sum() / expected["flag"].sum() < 1.03


def test_repeated_counts_keep_the_day_of_their_first_arrival():
    """`test_totals_are_the_sums_of_the_devices` checks their expiry seven days later."""
    report = update_surge_report(update_surge_report(None, COUNTS, 100), COUNTS, 105)
    assert report.arrival_day == 100


def test_daily_counts_take_at_most_50_bytes():
    assert len(encode_record(COUNTS)) <= 50
