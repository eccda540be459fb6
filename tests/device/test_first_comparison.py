"""A real runner reports on a candidate in the contact that delivers it."""

import pytest

from sparsefed.device import runner
from sparsefed.protocol.messages import CheckIn, Reason
from sparsefed.units import SECONDS_PER_HOUR
from tests.support.coordinator_harness import START_TIME
from tests.support.devices.device_doubles import count_acknowledgements, run_devices

pytestmark = pytest.mark.integration


def start_shadow(start_fleet):
    coordinator, [device] = start_fleet()
    device.trainer.measure_squared_errors = lambda *arguments: [1.0] * 8
    run_devices([device], START_TIME + 2.9 * SECONDS_PER_HOUR)
    coordinator.start_shadow(1)
    return coordinator, device


def run_next_contact(device):
    run_devices([device], START_TIME + 3.9 * SECONDS_PER_HOUR)


def count_extra_check_ins(device):
    messages = (message for message, _ in device.observer.exchanges)
    return sum(isinstance(message, CheckIn) and message.is_comparison_only for message in messages)


def test_report_shares_the_connection_and_changes_no_transfer(start_fleet):
    coordinator, device = start_shadow(start_fleet)
    run_next_contact(device)
    progress = coordinator.read_record(0).progress
    assert (progress.serving_report.rollout_number, progress.serving_report.row_count) == (1, 16)
    assert (progress.contact.reason, progress.transfer.number) == (Reason.NONE, 4)
    assert device.observer.exchanges[-1][1].reason is Reason.NOT_SELECTED
    run_devices([device], START_TIME + 5.9 * SECONDS_PER_HOUR)
    assert count_acknowledgements(device) == len(device.sockets) == 6
    assert (count_extra_check_ins(device), device.observer.failures) == (1, [])


def test_failed_report_waits_for_the_regular_contact(start_fleet):
    _, device = start_shadow(start_fleet)

    def cut_connection(message, payload):
        if isinstance(message, CheckIn) and message.is_comparison_only:
            device.receive_limit = 0

    device.observer.record_request = cut_connection
    run_next_contact(device)
    assert (len(device.sockets), len(device.observer.failures)) == (4, 1)


def test_small_budget_pays_for_no_extra_check_in(start_fleet, monkeypatch):
    monkeypatch.setattr(runner, "_MINIMUM_FIRST_COMPARISON_DAILY_BYTES", 10_000_001)
    _, device = start_shadow(start_fleet)
    run_next_contact(device)
    assert (count_acknowledgements(device), count_extra_check_ins(device)) == (4, 0)
