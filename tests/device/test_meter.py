import collections

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from sparsefed.device.meter import (
    BudgetExhaustedError,
    WireMeter,
    compute_recovery_bytes,
    write_first_meter,
)
from sparsefed.device.observer import Observer
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.messages import Reply
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR
from tests.support.devices.device_doubles import ManualHost

FIRST_DAY = 20_000


class MeteredDevice:
    def __init__(self, daily_bytes=100_000, hour=0.0):
        self.credential = Credential("device", 0, 128, b"", (), "", FIRST_DAY, daily_bytes)
        self.host = ManualHost(FIRST_DAY * SECONDS_PER_DAY + hour * SECONDS_PER_HOUR)
        self.storage = MemoryStorage()
        write_first_meter(self.storage, self.credential)
        self.reboot()

    def reboot(self, downtime_seconds=0.0):
        self.host.reboot(downtime_seconds)
        self.meter = WireMeter(self.storage, self.credential, self.host.get_uptime, Observer())

    def receive_reply(self, clock_error_seconds=0.0, day_count_ahead=0):
        time, daily_bytes = self.host.time, self.credential.daily_bytes
        day, offset = (
            int(time // SECONDS_PER_DAY) + day_count_ahead,
            -day_count_ahead * SECONDS_PER_DAY,
        )
        self.meter.synchronize(
            Reply(time + clock_error_seconds, day, daily_bytes, 0, 0, 0, 0, 0, 1, day_offset=offset)
        )

    def spend(self, size, has_reply=True):
        self.meter.reserve(size)
        if has_reply:
            self.receive_reply()
        self.meter.commit_bytes(size)


def test_spent_budget_is_refused_without_a_network_and_after_a_reboot():
    device = MeteredDevice()
    device.spend(90_000)
    device.reboot()
    with pytest.raises(BudgetExhaustedError, match="needs 10000 wire bytes"):
        device.meter.reserve(10_000)


def test_reservation_counts_as_spent_after_a_crash():
    device = MeteredDevice()
    device.meter.reserve(30_000)
    device.reboot()
    assert 30_000 <= device.meter.get_spent_bytes() <= 35_000


def test_settling_returns_the_unused_reservation():
    device = MeteredDevice()
    device.meter.reserve(2_000, possible_bytes=60_000)
    device.meter.commit_bytes(2_500)
    device.reboot()
    assert device.meter.get_spent_bytes() == 2_500


def test_spent_device_may_ask_the_time_when_its_day_has_ended():
    device = MeteredDevice(9_230, hour=20)
    device.spend(8_000)
    assert device.meter.get_wait_seconds(2_000) == pytest.approx(4 * SECONDS_PER_HOUR, abs=300)


def test_bytes_sent_while_the_day_is_unknown_count_toward_the_new_day():
    device = MeteredDevice(hour=23)
    device.spend(50_000)
    device.reboot(2 * SECONDS_PER_HOUR)
    device.spend(7_000, has_reply=False)
    device.receive_reply()
    assert (device.meter.day, device.meter.get_spent_bytes()) == (FIRST_DAY + 1, 7_000)


def test_undated_bytes_from_before_midnight_do_not_count_toward_the_new_day():
    device = MeteredDevice(hour=20)
    device.spend(7_000, has_reply=False)
    device.host.time += 6 * SECONDS_PER_HOUR
    device.receive_reply()
    assert device.meter.get_spent_bytes() == 0


def test_day_of_uptime_renews_a_device_that_never_got_a_reply():
    device = MeteredDevice(9_230)
    device.spend(8_000, has_reply=False)
    for _ in range(25):
        device.host.time += SECONDS_PER_HOUR
        device.meter.save()
        device.reboot()
    assert device.meter.get_wait_seconds(2_000) == 0


def test_gateway_time_outside_its_day_does_not_renew_the_budget():
    device = MeteredDevice(hour=22)
    device.spend(96_600)
    device.receive_reply(clock_error_seconds=5 * SECONDS_PER_HOUR)
    assert device.meter.get_wait_seconds(2_000) >= 2 * SECONDS_PER_HOUR


@pytest.mark.parametrize("content", [None, b"", b"\x01corrupt meter file"])
def test_lost_meter_earns_one_recovery_exchange_and_then_waits_for_the_next_day(content):
    device = MeteredDevice(10**7, hour=10)
    device.storage.delete("meter")
    if content is not None:
        device.storage.replace("meter", [content])
    device.reboot()
    assert device.meter.get_unavailable_bytes() == (10**7, 10**7)
    with pytest.raises(BudgetExhaustedError, match="and 0 are left"):
        device.meter.reserve(1)
    wait_seconds = device.meter.get_wait_seconds(2_000)
    assert wait_seconds == pytest.approx(38 * 60, abs=60)
    device.host.time += wait_seconds
    with pytest.raises(BudgetExhaustedError):
        device.meter.reserve(2_601)
    device.spend(2_000)
    expected_seconds = 14 * SECONDS_PER_HOUR - wait_seconds
    assert device.meter.get_wait_seconds(2_000) == pytest.approx(expected_seconds, abs=300)


@pytest.mark.parametrize("daily_bytes", [9_230, 100_000, 10**6, 10**7])
@pytest.mark.parametrize("boot_minutes", [1, 38, 400, 1_000])
def test_meter_that_is_lost_at_every_boot_stays_within_the_budget(daily_bytes, boot_minutes):
    device, totals = MeteredDevice(daily_bytes), collections.Counter()
    size = daily_bytes - device.meter.get_unavailable_bytes()[0]
    device.spend(size)
    totals[FIRST_DAY] = daily_bytes - compute_recovery_bytes(daily_bytes)
    for minute in range(2 * 24 * 60):
        if minute % boot_minutes == 0:
            device.storage.delete("meter")
            device.reboot()
        if device.meter.get_wait_seconds(2_600) == 0:
            device.spend(2_600, has_reply=minute % 2 == 0)
            totals[device.host.time // SECONDS_PER_DAY] += 2_600
        device.host.time += 60
    assert max(totals.values()) <= daily_bytes


def test_meter_follows_a_lower_day_index_once_its_own_day_has_ended():
    device = MeteredDevice(hour=10)
    device.receive_reply(day_count_ahead=365)
    device.spend(90_000, has_reply=False)
    device.receive_reply()
    assert device.meter.get_spent_bytes() == 90_000
    device.host.time += 15 * SECONDS_PER_HOUR
    device.receive_reply()
    assert device.meter.day == FIRST_DAY + 1
    assert device.meter.get_unavailable_bytes()[0] < 10_000


def test_lost_meter_with_a_tiny_budget_waits_for_a_day_of_uptime():
    device = MeteredDevice(9_230)
    device.storage.delete("meter")
    device.reboot()
    assert device.meter.get_wait_seconds(2_000) == pytest.approx(SECONDS_PER_DAY, abs=300)


def test_lost_meter_waits_for_as_many_grants_as_the_exchange_needs():
    device = MeteredDevice(10**7)
    device.storage.delete("meter")
    device.reboot()
    assert device.meter.get_wait_seconds(3_200) == 2 * device.meter.get_wait_seconds(2_000)


def test_bytes_of_a_day_that_ended_early_are_held_until_its_midnight():
    device = MeteredDevice(hour=2)
    device.spend(90_000)
    device.host.time += SECONDS_PER_HOUR
    device.meter.save()
    device.host.time += 1
    # A restart of the agent without a reboot.
    device.meter = WireMeter(device.storage, device.credential, device.host.get_uptime, Observer())
    for _ in range(2):
        device.receive_reply(day_count_ahead=1)
    assert device.meter.get_wait_seconds(20_000) == pytest.approx(21 * SECONDS_PER_HOUR, abs=200)


@pytest.mark.parametrize("downtime_seconds", [5, SECONDS_PER_HOUR])
def test_end_of_the_day_survives_a_kill_during_a_transfer(downtime_seconds):
    device = MeteredDevice(hour=2)
    device.spend(80_000)
    device.meter.reserve(2_000)
    restart_process(device, downtime_seconds)
    device.receive_reply(day_count_ahead=1)

    seconds_to_midnight = 22 * SECONDS_PER_HOUR - downtime_seconds
    assert device.meter.get_wait_seconds(20_000) == pytest.approx(seconds_to_midnight, abs=200)


def test_later_day_after_a_reboot_renews_the_budget():
    device = MeteredDevice(hour=2)
    device.spend(90_000)
    device.reboot(SECONDS_PER_DAY)
    device.receive_reply()
    assert device.meter.get_spent_bytes() == 0


steps = st.tuples(
    st.sampled_from([0, 1, 100, 899, SECONDS_PER_HOUR, 5 * SECONDS_PER_HOUR, SECONDS_PER_DAY - 60]),
    st.sampled_from([0.01, 0.1, 0.3, 0.6, 0.9]),
    st.sampled_from(["reply", "no_reply", "crash", "reboot"]),
    st.sampled_from([0, 1, 30, 600]),
)


@settings(max_examples=500)
@given(
    st.sampled_from([9_230, 100_000]), st.sampled_from([0, 23, 23.9]), st.lists(steps, min_size=8)
)
def test_no_true_day_exceeds_the_budget(daily_bytes, hour, schedule):
    device, totals = MeteredDevice(daily_bytes, hour), collections.Counter()
    for gap_seconds, share, outcome, duration_seconds in schedule:
        size = int(share * daily_bytes)
        if outcome == "reboot":
            device.reboot(gap_seconds)
            continue
        device.host.time += gap_seconds
        try:
            device.meter.reserve(size)
        except BudgetExhaustedError:
            continue
        if outcome == "reply":
            device.receive_reply()
        # The bytes may move at any time during the transfer, so they count on both of its days.
        start, device.host.time = device.host.time, device.host.time + duration_seconds
        for day in {start // SECONDS_PER_DAY, device.host.time // SECONDS_PER_DAY}:
            totals[day] += size
        if outcome == "crash":
            device.reboot()
        else:
            device.meter.commit_bytes(size)
    assert max(totals.values(), default=0) <= daily_bytes


def restart_process(device, seconds):
    """The machine keeps running, and nothing saves the meter."""
    device.host.time += seconds
    device.meter = WireMeter(device.storage, device.credential, device.host.get_uptime, Observer())


@pytest.mark.parametrize("is_lost", [False, True])
def test_spent_day_ends_for_a_process_that_restarts_every_minute(is_lost):
    device = MeteredDevice(10**7, hour=20)
    device.spend(9_790_000)
    if is_lost:
        device.storage.delete("meter")
        restart_process(device, 0)
    minute_count = int(device.meter.get_wait_seconds(2_000) // 60)
    assert minute_count > 30
    for _ in range(minute_count - 1):
        restart_process(device, 60)
        assert device.meter.get_wait_seconds(2_000) > 0
    restart_process(device, 120)
    assert device.meter.get_wait_seconds(2_000) == 0


def test_uptime_of_another_boot_does_not_end_the_day(monkeypatch):
    device = MeteredDevice(hour=20)
    device.spend(96_000)
    monkeypatch.setattr("sparsefed.device.meter._read_boot_id", lambda: "another machine")
    restart_process(device, SECONDS_PER_DAY)
    assert device.meter.get_wait_seconds(2_000) >= 4 * SECONDS_PER_HOUR


def test_reservation_of_a_process_that_is_killed_after_midnight_counts_for_the_new_day():
    device = MeteredDevice(hour=23.9)
    device.meter.reserve(50_000)
    restart_process(device, 800)
    device.receive_reply()
    assert device.meter.day == FIRST_DAY + 1
    assert device.meter.get_spent_bytes() >= 50_000
