import math
import random

import pytest

from sparsefed.device.observer import Observer
from sparsefed.device.schedule import ContactSchedule
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.protocol.messages import Reply
from sparsefed.units import SECONDS_PER_DAY
from tests.support.devices.device_doubles import ManualHost

ROUND_SECONDS = 600


def create_schedule(host, storage=None, wait_seconds=None, seed=0, **reply_fields):
    schedule = ContactSchedule(storage or MemoryStorage(), host, Observer(), random.Random(seed))
    if wait_seconds is not None:
        schedule.adopt_regular_contact(
            Reply(1e9, 0, 0, 0, 0, 0, 0, 1e9 + wait_seconds, ROUND_SECONDS, **reply_fields)
        )
        schedule.wait_for_regular_contact()
    return schedule


def test_wrong_gateway_clock_cannot_silence_a_device_for_long():
    schedule = create_schedule(ManualHost(), wait_seconds=20_000 * SECONDS_PER_DAY)
    assert schedule.next_contact <= 3 * SECONDS_PER_DAY


def test_missed_assignment_is_retried_at_the_same_offset_in_the_next_round():
    schedule = create_schedule(ManualHost(), wait_seconds=10 * ROUND_SECONDS)
    schedule.wait_for_next_round()
    assert schedule.next_contact == ROUND_SECONDS


@pytest.mark.parametrize(("wall_time", "expected_seconds"), [(5_000, 3_000), (0, 6_000)])
def test_wall_clock_only_shortens_the_wait_after_a_reboot(wall_time, expected_seconds):
    host, storage = ManualHost(), MemoryStorage()
    host.time = 2_000
    create_schedule(host, storage, wait_seconds=6_000)
    host.reboot(3_000)
    host.get_wall_time = lambda: wall_time
    assert create_schedule(host, storage).next_contact == expected_seconds


@pytest.mark.parametrize(("announced_seconds", "spread_seconds"), [(0, 120), (1_500, 1_500)])
@pytest.mark.parametrize("is_clock_set_late", [False, True])
def test_overdue_devices_spread_their_contacts_after_a_boot(
    announced_seconds, spread_seconds, is_clock_set_late
):
    delays = []
    for seed in range(50):
        host, storage = ManualHost(), MemoryStorage()
        host.time = 2_000
        create_schedule(host, storage, wait_seconds=6_000, boot_spread_seconds=announced_seconds)
        host.reboot(20_000)
        host.get_wall_time = lambda: 0 if is_clock_set_late else 22_000
        schedule = create_schedule(host, storage, seed=seed)
        host.get_wall_time = lambda: 22_000
        schedule.follow_wall_clock()
        delays.append(schedule.next_contact)
        assert schedule.is_deferrable == (announced_seconds > 0)
    assert 0 <= min(delays) < 0.1 * spread_seconds
    assert 0.9 * spread_seconds < max(delays) <= spread_seconds


def test_retries_of_different_devices_are_spread_and_respect_retry_after():
    times = set()
    for seed in range(20):
        schedule = create_schedule(ManualHost(), seed=seed)
        schedule.back_off(5, 0.0, math.inf)
        times.add(schedule.next_contact)
    assert len(times) == 20
    assert 5 <= min(times) < max(times) <= 10


def test_retries_after_an_isolation_respect_retry_after_and_the_budget():
    schedule = create_schedule(ManualHost(), wait_seconds=6_000)
    schedule.back_off(0, 0.001, deadline=0.5, is_isolated=True)
    assert 1 <= schedule.next_contact <= 2
    schedule.back_off(5, 0.001, deadline=0.5)
    assert schedule.next_contact == 5
    schedule.back_off(0, 0.01, deadline=0.5, is_isolated=True)
    assert schedule.next_contact == 6_000


def test_verdict_waits_for_the_regular_contact_once_the_deadline_has_passed():
    schedule = create_schedule(ManualHost(), wait_seconds=6_000)
    schedule.back_off(0, 0.0, deadline=0.5)
    assert schedule.next_contact == 6_000


def test_upgraded_agent_does_not_keep_the_backoff_of_its_earlier_protocol(monkeypatch):
    storage, host = MemoryStorage(), ManualHost()

    def load_schedule():
        return ContactSchedule(storage, host, Observer(), random.Random(0))

    load_schedule().back_off(900, 0.0, math.inf)
    assert load_schedule().next_contact >= 900
    monkeypatch.setattr("sparsefed.device.schedule.PROTOCOL_VERSION", 200)
    assert load_schedule().next_contact <= 15
