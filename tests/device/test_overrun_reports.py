"""A device that counts its day as spent after a loss of state has not exceeded its budget."""

import pytest

from sparsefed.device.meter import METER_FILE_NAME
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR
from tests.support.coordinator_harness import START_TIME
from tests.support.devices.device_doubles import run_devices


def assert_no_overrun(coordinator, device, spent_day_index):
    run_devices([device], START_TIME + (spent_day_index + 1.1) * SECONDS_PER_DAY)
    ledger = coordinator.read_record(0).ledger
    assert ledger.day == START_TIME // SECONDS_PER_DAY + spent_day_index + 1
    assert ledger.previous_overrun_bytes == 0


@pytest.mark.parametrize("daily_bytes", [5_000_000, 20_000_000])
def test_lost_meter_after_a_change_of_the_budget_is_no_overrun(start_fleet, daily_bytes):
    coordinator, [device] = start_fleet()
    coordinator.set_daily_bytes(daily_bytes)
    run_devices([device], START_TIME + 3 * SECONDS_PER_HOUR)
    del device.storage.files[METER_FILE_NAME]
    device.reboot()
    assert_no_overrun(coordinator, device, 0)


def test_state_of_an_earlier_day_is_no_overrun(start_fleet):
    coordinator, [device] = start_fleet()
    run_devices([device], START_TIME + 0.9 * SECONDS_PER_HOUR)
    old_files = dict(device.storage.files)
    run_devices([device], START_TIME + 3.9 * SECONDS_PER_HOUR)
    device.storage.files, device.observer.verdicts = old_files, {}
    device.reboot(SECONDS_PER_DAY)
    assert_no_overrun(coordinator, device, 1)
