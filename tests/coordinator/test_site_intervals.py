"""A site's budget and training hours keep the contacts within the 6 hours of a rollback."""

import itertools
import math

import pytest

from sparsefed.budget.planner import create_plan
from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.budget.sites import SiteSettings
from sparsefed.coordinator.devices.records import DeviceRecord, Enrollment
from sparsefed.coordinator.fleet.records import Clock
from sparsefed.coordinator.gateway.decision import RequestContext
from sparsefed.coordinator.gateway.selection import advance_due_time
from sparsefed.coordinator.gateway.sites import find_site_exclusion
from sparsefed.coordinator.models.records import Head
from sparsefed.coordinator.state.records import Control
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR

MANIFEST = create_manifest(ForecasterConfig(162_500))
DAY_COUNT = 10


def create_view(site, contact_count=None, device_count=120):
    recipe = contact_count and Recipe(maximum_daily_contacts=contact_count)
    settings = Settings(daily_bytes=10_000_000, recipe=recipe)
    counts = {128: device_count, 256: 0, 512: 0}
    control = Control(settings, counts, create_plan(MANIFEST, settings, counts), 0.0)
    return ClusterView(Head(), control, Clock(0), {}, 0.0, sites={"site": site}).select_site("site")


def run_contacts(view, rank):
    """Return the longest interval in hours, the contacts a day, and the days with training."""
    record = DeviceRecord(Enrollment("ap", "site", 128, rank))
    times, training_times = [0.0], []
    while times[-1] < DAY_COUNT * SECONDS_PER_DAY:
        context = RequestContext(MANIFEST, view, times[-1])
        if not (record.progress.is_download_only or find_site_exclusion(context, record)):
            training_times.append(context.time)
        record = advance_due_time(context, record)
        times.append(context.get_next_check_in(record))
    longest_seconds = max(later - earlier for earlier, later in itertools.pairwise(times))
    training_days = {time // SECONDS_PER_DAY for time in training_times}
    return longest_seconds / SECONDS_PER_HOUR, len(times) / DAY_COUNT, len(training_days)


@pytest.mark.parametrize("contact_count", [32, 7, 5])
@pytest.mark.parametrize("daily_bytes", [None, 1_000_000, 6_000_000])
@pytest.mark.parametrize("hours", [None, "06:30-09:30", "13:00-13:30", "01:00-09:00"])
def test_contacts_are_at_most_6_hours_apart_and_reach_the_training_hours(
    contact_count, daily_bytes, hours
):
    site = SiteSettings(daily_bytes=daily_bytes, training_hours=hours, time_zone="UTC")
    view = create_view(site, contact_count)
    affordable_count = max(contact_count * view.budget_share, 4)
    for rank in range(0, 120, 7):
        longest_hours, daily_count, training_day_count = run_contacts(view, rank)
        assert longest_hours <= 6
        assert daily_count <= 1.1 * affordable_count + 1.5 * bool(hours)
        assert training_day_count >= DAY_COUNT - 1


@pytest.mark.parametrize("hours", [None, "13:00-15:00"])
def test_site_of_a_fleet_with_download_only_contacts_keeps_its_turns(hours):
    site = SiteSettings(daily_bytes=1_000_000, training_hours=hours, time_zone="UTC")
    view = create_view(site, device_count=1_000_000)
    assert view.control.plan.contacts_per_turn > 1
    results = [run_contacts(view, rank) for rank in range(0, 1_000_000, 15_001)]
    assert max(longest_hours for longest_hours, _, _ in results) <= 6
    assert sum(day_count for _, _, day_count in results) >= len(results)


@pytest.mark.parametrize("contact_count", [4, 5, 7])
def test_contact_that_makes_up_for_a_missed_one_is_within_6_hours_of_the_next(contact_count):
    view = create_view(SiteSettings(), contact_count)
    round_seconds = view.control.plan.round_seconds
    record = DeviceRecord(Enrollment("ap", "site", 128, 5))
    record = advance_due_time(RequestContext(MANIFEST, view, 0.0), record)
    missed_time = RequestContext(MANIFEST, view, 0.0).get_next_check_in(record)
    for round_count in range(math.ceil(view.schedule.get_period_seconds(128) / round_seconds)):
        context = RequestContext(MANIFEST, view, missed_time + round_count * round_seconds)
        next_time = context.get_next_check_in(advance_due_time(context, record))
        assert next_time - context.time <= 6 * SECONDS_PER_HOUR


def test_budget_for_fewer_than_4_contacts_keeps_its_longer_interval():
    longest_hours, daily_count, _ = run_contacts(create_view(SiteSettings(daily_bytes=20_000)), 5)
    assert longest_hours > 23
    assert daily_count < 1.3
