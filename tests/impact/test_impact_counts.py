"""The groups, the counts of one device, and the intervals."""

import dataclasses

import numpy as np
import pytest

from sparsefed.access_point.impact_counter import ImpactCounter, RowOutputs
from sparsefed.access_point.width.decision import WidthPolicy
from sparsefed.aggregation.student_t import compute_t_quantile
from sparsefed.coordinator.impact import groups
from sparsefed.coordinator.impact.estimates import estimate_impact
from sparsefed.coordinator.impact.history import PARTITION_COUNT, SUMS_SHAPE
from sparsefed.coordinator.impact.reports import ImpactSums, update_impact_report
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.protocol.impact import ImpactCounts, ImpactGroup
from sparsefed.protocol.messages import CheckIn
from sparsefed.telemetry.measurements import Telemetry

DAY = 20_000


def test_groups_have_their_shares_and_keep_their_members_as_they_grow():
    small, large = ([groups.find_group(n, share) for n in range(200)] for share in (0.1, 0.4))
    assert [small.count(group) for group in ImpactGroup] == pytest.approx([180, 10, 10], abs=1)
    assert all(old in (new, ImpactGroup.FLEET) for old, new in zip(small, large, strict=True))


@pytest.mark.parametrize("device_count", [100, 40_000, 2_000_000])
def test_sample_is_bounded_and_is_what_gateways_ask_to_report(device_count):
    sample = groups.list_sample(device_count)
    assert len(sample) == pytest.approx(min(device_count, 3 * groups.SAMPLE_SIZE), abs=10)
    expected = [n for n in range(min(device_count, 5_000)) if groups.is_sampled(n, device_count)]
    assert sample[: len(expected)] == expected
    members = [groups.find_group(number, 0.5) for number in sample]
    assert min(map(members.count, ImpactGroup)) >= len(sample) / 4 - 10


@pytest.mark.parametrize(("freedom", "expected"), [(1, 12.706), (4, 2.776), (31, 2.040)])
def test_quantiles_match_the_table(freedom, expected):
    assert compute_t_quantile(0.025, freedom) == pytest.approx(expected, abs=0.001)


def test_intervals_cover_the_difference_although_sites_differ():
    generator, covered_count = np.random.default_rng(0), 0
    fields = [ImpactSums._fields.index(x) for x in ("width_minute_count", "congested_minutes")]
    for _ in range(400):
        days = generator.poisson(np.outer(30 / np.arange(1, PARTITION_COUNT + 1), [8, 1, 1]))
        rates = generator.gamma(4, 5, (PARTITION_COUNT, 1)) + generator.normal(
            [0, 3, 9], 4, days.shape
        )
        sums = np.zeros(SUMS_SHAPE)
        sums[..., fields[0]], sums[..., fields[1]] = 1440 * days, rates * days
        estimate = estimate_impact(sums, 0.2, 30).differences["without_version"].congested_minutes
        covered_count += estimate.lower <= -3 <= estimate.upper
    assert 0.94 <= covered_count / 400 < 0.995


def count_days(counter, day_count, start_row=0):
    """Each day has 20 congested rows of which 5 are covered, and 15 other wide ones."""
    loads = np.tile(np.r_[[1.0] * 100, [12.0] * 20, [1.0] * 168], day_count + 1)
    is_wide = np.tile(np.r_[[False] * 114, [True] * 20, [False] * 154], day_count + 1)
    telemetry = Telemetry(DAY * 86_400, 300, ("load",), loads.astype(np.float32)[:, None])
    for row in range(start_row, 288 * day_count + 5):
        known = dataclasses.replace(telemetry, values=telemetry.values[: row + 1])
        forecasts = ((1 + loads[row + 3]) * np.exp([0.1, -0.2]) - 1).tolist()
        counter.record_outputs(known, {known.end_time: RowOutputs(*forecasts, is_wide[row])})


def create_counter(storage):
    config = ForecasterConfig(15_000, "load", ("load",), 3, target_scale=1.0)
    return ImpactCounter(config, WidthPolicy(10.0), storage)


def test_device_reports_each_finished_day_until_a_gateway_has_it():
    counter = create_counter(storage := MemoryStorage())
    count_days(counter, 1)
    assert not counter.list_counts()
    assert not storage.files
    counter.receive_reply(ImpactGroup.REACTIVE, ())
    count_days(counter, 2)
    first, second = (ImpactCounts(DAY + n, 3, 1425 + 15 * n, 50, 100, 75, 9) for n in range(2))
    counter.save_counts()
    counter = create_counter(storage)
    assert counter.list_counts() == (first, second)
    counter.receive_reply(ImpactGroup.REACTIVE, (first,))
    assert create_counter(storage).list_counts() == (second,)


def test_new_group_starts_a_new_count_and_a_few_rows_are_never_reported():
    counter = create_counter(None)
    counter.receive_reply(ImpactGroup.FLEET, ())
    count_days(counter, 0)
    counter.receive_reply(ImpactGroup.REACTIVE, ())
    count_days(counter, 2, start_row=280)
    assert [(x.day, x.group, x.minute_count) for x in counter.list_counts()] == [(DAY + 1, 3, 1440)]


def count_rows(counter, start_time, row_count):
    telemetry = Telemetry(start_time, 300, ("load",), np.ones((row_count, 1), np.float32))
    outputs = dict.fromkeys(telemetry.timestamps.tolist(), RowOutputs(1.0, 2.0, False))
    counter.record_outputs(telemetry, outputs)


@pytest.mark.parametrize("wrong_day", [0, DAY - 1, DAY + 400])
def test_wrong_dates_do_not_finish_a_day(wrong_day):
    counter = create_counter(storage := MemoryStorage())
    counter.receive_reply(ImpactGroup.FLEET, ())
    count_rows(counter, DAY * 86_400, 76)
    count_rows(counter, wrong_day * 86_400, 10)
    counter.record_coordinator_time(DAY * 86_400 + 26_000)
    counter.save_counts()
    counter = create_counter(storage)
    count_rows(counter, DAY * 86_400 + 86 * 300, 210)
    row_count = 72 + 6 * (wrong_day < DAY) + 199
    assert [(x.day, x.minute_count) for x in counter.list_counts()] == [(DAY, 5 * row_count)]


@pytest.mark.parametrize("is_online", [False, True])
def test_day_before_an_outage_is_finished_once_it_has_surely_ended(is_online):
    counter = create_counter(None)
    counter.receive_reply(ImpactGroup.FLEET, ())
    count_rows(counter, DAY * 86_400, 76)
    count_rows(counter, (DAY + 3) * 86_400, 10 if is_online else 300)
    if is_online:
        counter.record_coordinator_time((DAY + 3) * 86_400 + 3_000)
    assert (counter.list_counts()[0].day, counter.list_counts()[0].minute_count) == (DAY, 360)


def create_check_in(*counts):
    return CheckIn(0, None, 1, DAY, 5_000, 1_000, (), impact_counts=counts)


def test_repeated_check_in_counts_once():
    check_in = create_check_in(ImpactCounts(DAY, 1, 1440, 90, 100, 7, 3))
    report = update_impact_report(None, check_in, 1, DAY + 1)
    [entry] = report.entries
    assert entry.sums == ImpactSums(1440, 8 * 1440, 90 * 8 * 1440, 1440, 100, 7, 1, 4_000)
    assert update_impact_report(report, check_in, 1, DAY + 2) == report


@pytest.mark.parametrize(
    "changes",
    [
        {"group": 9},
        {"error_level": 2**60},
        {"minute_count": 2**60},
        {"regression_percent": 201},
        {"wide_minutes": 1500},
        {"congested_minutes": 2**60},
    ],
)
def test_impossible_counts_are_ignored(changes):
    counts = dataclasses.replace(ImpactCounts(DAY, 1, 1440, 90, 100, 7), **changes)
    assert update_impact_report(None, create_check_in(counts), 1, DAY) is None
