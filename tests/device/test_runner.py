"""Real runners against the real gateway over TLS, in virtual time."""

import errno
import socket
import ssl
from pathlib import Path

import pytest

from sparsefed.budget.settings import Settings
from sparsefed.coordinator.gateway import decision
from sparsefed.device.transport import StatusError, Transport, select_ssl_context
from sparsefed.errors import InputError
from sparsefed.protocol.messages import Action, CheckIn, Reason, Verdict
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR
from tests.support.coordinator_harness import START_TIME
from tests.support.devices import device_link
from tests.support.devices.device_doubles import (
    ETHERNET_PACKET_BYTES,
    FAST_RECIPE,
    count_acknowledgements,
    replace_credential,
    run_devices,
)

pytestmark = pytest.mark.integration


def count_payload_bytes(device):
    return sum(
        sum(part.length for part in reply.parts) if isinstance(message, CheckIn) else message.size
        for message, reply in device.observer.exchanges
    )


def measure_four_contacts(start_fleet, side):
    """Return the device, its metered bytes and their limit."""
    _, [device] = start_fleet(side=side)
    run_devices([device], START_TIME + 3.9 * SECONDS_PER_HOUR)
    assert count_acknowledgements(device) == len(device.sockets) == 4
    metered_bytes = device.runner.meter.get_spent_bytes()
    assert device.daily_wire_bytes.total() <= metered_bytes
    return device, metered_bytes, 4 * 2_500 + 1.06 * count_payload_bytes(device)


@pytest.mark.parametrize("side", [124, 1_200])
def test_contact_costs_at_most_2500_bytes_plus_6_percent_on_one_connection(start_fleet, side):
    device, metered_bytes, maximum_bytes = measure_four_contacts(start_fleet, side)
    # The number of packets without data depends on the machine's load, so each contact pays for 10.
    extra_packet_count = sum(connection.empty_packet_count - 10 for connection in device.sockets)
    assert metered_bytes - extra_packet_count * ETHERNET_PACKET_BYTES <= maximum_bytes


@pytest.mark.parametrize("side", [124, 1_200])
def test_only_timer_acknowledgements_can_exceed_the_cost_of_a_contact(start_fleet, side):
    """The kernel sends one whenever either side computes for more than 40 ms."""

    def check_contacts():
        device_link.enter_loopback_namespace()
        _, metered_bytes, maximum_bytes = measure_four_contacts(start_fleet, side)
        timer_bytes = device_link.count_timer_acknowledgements() * ETHERNET_PACKET_BYTES
        assert metered_bytes - timer_bytes <= maximum_bytes

    device_link.require_namespaces()
    device_link.run_in_thread(check_contacts)


def test_gateway_is_recognized_with_a_small_default_receive_buffer(start_fleet):
    def count_sockets_and_updates():
        device_link.enter_loopback_namespace()
        Path("/proc/sys/net/ipv4/tcp_rmem").write_text("4096 87380 16777216")
        _, [device] = start_fleet(Settings(daily_bytes=9_230, recipe=FAST_RECIPE))
        run_devices([device], START_TIME + SECONDS_PER_HOUR)
        return len(device.sockets), count_acknowledgements(device)

    device_link.require_namespaces()
    # With this budget, a peer of another kind would cost a second connection.
    assert device_link.run_in_thread(count_sockets_and_updates) == (1, 1)


def test_device_trains_on_a_python_that_cannot_select_x25519(start_fleet, monkeypatch):
    def refuse_curve(_context, _name):
        raise ssl.SSLError("[EC: UNKNOWN_GROUP] unknown group")

    monkeypatch.setattr(ssl.SSLContext, "set_ecdh_curve", refuse_curve)
    _, [device] = start_fleet()
    run_devices([device], START_TIME + 1.9 * SECONDS_PER_HOUR)
    assert count_acknowledgements(device) == 2


def test_smallest_model_trains_every_day_within_9230_bytes(start_fleet):
    settings = Settings(daily_bytes=9_230, recipe=FAST_RECIPE)
    _, devices = start_fleet(settings, (128, 256, 512), side=124)
    run_devices(devices, START_TIME + 4 * SECONDS_PER_DAY)
    for device in devices:
        assert count_acknowledgements(device) >= 4
        assert device.observer.failures == []
        assert max(device.daily_wire_bytes.values()) <= 9_230


def test_day_that_wrong_clocks_end_early_renews_no_budget(start_fleet, monkeypatch):
    coordinator, [device] = start_fleet(side=700)
    coordinator.set_daily_bytes(60_000)
    run_devices([device], START_TIME + 7.5 * SECONDS_PER_HOUR)
    assert 20_000 < (early_bytes := device.daily_wire_bytes.total()) < 50_000
    set_time = coordinator.set_time
    monkeypatch.setattr(coordinator, "set_time", lambda time: set_time(time + SECONDS_PER_DAY))

    run_devices([device], START_TIME + 1.5 * SECONDS_PER_DAY)

    assert device.observer.failures == []
    first_bytes, second_bytes = device.daily_wire_bytes.values()
    assert max(45_000, early_bytes) < first_bytes <= 60_000
    assert second_bytes > 10_000


@pytest.mark.parametrize(("daily_bytes", "side"), [(9_230, 124), (30_000, 220)])
def test_budget_and_mass_hold_with_lost_responses_and_power_losses(start_fleet, daily_bytes, side):
    def schedule_crash(device):
        if device.storage.crash_countdown is None and device.generator.random() < 0.1:
            device.storage.crash_countdown = device.generator.randrange(12)
            device.storage.is_write_durable = device.generator.random() < 0.5

    settings = Settings(daily_bytes=daily_bytes, quorum=1, recipe=FAST_RECIPE)
    _, devices = start_fleet(settings, (128, 256, 512) * 2, side, response_loss=0.4)
    run_devices(devices, START_TIME + 6 * SECONDS_PER_DAY, schedule_crash)
    for device in devices:
        assert max(device.daily_wire_bytes.values()) <= daily_bytes
        assert device.observer.lost_names == []
        assert count_acknowledgements(device) > 0
        device.observer.assert_mass_reconciles(device.agent.updates)


def test_cut_download_resumes_from_its_offset_after_a_reboot(start_fleet):
    coordinator, [first, late] = start_fleet(tiers=(512, 512), side=1_200)
    run_devices([first], START_TIME + 3.9 * SECONDS_PER_HOUR)
    late.host.time, late.receive_limit = START_TIME + 4 * SECONDS_PER_HOUR, 20_000
    while not late.observer.failures:
        late.run_step()
    late.receive_limit = None
    late.reboot()
    run_devices([late], START_TIME + 4.5 * SECONDS_PER_HOUR)
    assert late.agent.model.version == coordinator.view.head.version
    first_reply, second_reply = [reply for _, reply in late.observer.exchanges[:2]]
    assert second_reply.parts[0].offset > 0
    assert second_reply.charged_bytes == first_reply.charged_bytes


def test_repeat_that_is_split_into_pieces_is_charged_once(start_fleet):
    coordinator, [first, late] = start_fleet(tiers=(512, 512), side=1_200)
    run_devices([first], START_TIME + 3.9 * SECONDS_PER_HOUR)
    coordinator.set_daily_bytes(100_000)
    late.host.time, late.receive_limit = START_TIME + 4 * SECONDS_PER_HOUR, 3_000
    while not late.observer.failures:
        late.run_step()
    late.receive_limit = None
    # The download has 16 kB, so this pays for one copy of it, but not for two.
    late.runner.meter.commit_bytes(late.runner.meter.get_remaining_bytes() - 33_000)
    run_devices([late], START_TIME + 4.5 * SECONDS_PER_HOUR)
    replies = [reply for _, reply in late.observer.exchanges if reply.parts]
    piece, rest = replies[:2]
    assert (piece.action, piece.reason) == (Action.CHECK_IN, Reason.OVER_BUDGET)
    assert rest.parts[0].offset == piece.parts[-1].offset + piece.parts[-1].length
    assert rest.transfer_number == piece.transfer_number
    assert rest.charged_bytes == piece.charged_bytes


def test_slow_device_cuts_its_steps_to_meet_the_deadline(start_fleet):
    _, [device] = start_fleet()
    device.trainer.step_seconds = SECONDS_PER_HOUR / 3.5
    run_devices([device], START_TIME + SECONDS_PER_HOUR)
    assert 1 <= len(device.trainer.step_times) <= 3
    assert count_acknowledgements(device) == 1


def test_busy_device_starts_no_contact_and_pauses_its_training(start_fleet):
    _, [device] = start_fleet()
    device.host.busy_until = START_TIME + 60
    run_devices([device], START_TIME + 59)
    assert device.sockets == []
    while not device.observer.exchanges:
        device.run_step()
    device.host.busy_until = START_TIME + 600
    run_devices([device], START_TIME + 900)
    assert min(device.trainer.step_times) >= START_TIME + 600
    assert count_acknowledgements(device) == 1


def test_device_sends_nothing_while_it_cannot_save_its_meter(start_fleet):
    def fail_write(name, chunks):
        raise OSError(errno.ENOSPC, "No space left on device")

    _, [device] = start_fleet()
    device.storage.replace = fail_write
    with pytest.raises(OSError, match="No space"):
        run_devices([device], START_TIME + SECONDS_PER_HOUR)
    assert device.daily_wire_bytes.total() == 0


@pytest.mark.parametrize("daily_bytes", [100_000, 10_000_000])
def test_overdue_device_of_a_large_fleet_marks_only_its_first_connection(
    start_fleet, monkeypatch, daily_bytes
):
    monkeypatch.setattr(decision, "_SPARE_CONTACT_RATE", 0.001)
    settings = Settings(daily_bytes=daily_bytes, round_seconds=SECONDS_PER_HOUR, recipe=FAST_RECIPE)
    _, [device] = start_fleet(settings)
    device.host.get_wall_time = lambda: device.host.time
    run_devices([device], START_TIME + 60)
    marks = []

    def select_context(context, is_deferrable):
        marks.append(is_deferrable)
        return select_ssl_context(context, is_deferrable)

    monkeypatch.setattr("sparsefed.device.transport.select_ssl_context", select_context)
    device.reboot(SECONDS_PER_DAY)
    run_devices([device], START_TIME + 28 * SECONDS_PER_HOUR)
    assert marks[:2] == [daily_bytes >= 1_000_000, False]
    assert device.observer.failures == []


@pytest.mark.parametrize(("is_deferrable", "is_quick"), [(True, False), (False, True)])
def test_second_timeout_of_a_deferrable_contact_ends_the_quick_retries(
    start_fleet, monkeypatch, is_deferrable, is_quick
):
    _, [device] = start_fleet(Settings(daily_bytes=10_000_000, round_seconds=SECONDS_PER_HOUR))
    replace_credential(device, addresses=[f"127.0.0.1:{port}" for port in (1, 2, 3)])
    device.runner._schedule.is_deferrable, times = is_deferrable, []

    def time_out(*_):
        times.append(device.host.get_uptime())
        raise TimeoutError

    monkeypatch.setattr("sparsefed.device.metered_socket.MeteredSocket.connect", time_out)
    while len(times) < 3:
        device.run_step()

    assert times[1] == times[0]
    assert (times[2] - times[1] < 15) == is_quick


def test_device_fails_over_to_the_next_address(start_fleet):
    _, [device] = start_fleet()
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        refusing_address = f"127.0.0.1:{unused.getsockname()[1]}"
        replace_credential(device, addresses=(refusing_address, *device.credential.addresses))
        run_devices([device], START_TIME + 60)
    assert [type(error) for error in device.observer.failures] == [ConnectionRefusedError]
    assert count_acknowledgements(device) == 1


@pytest.mark.parametrize("addresses", [(), ("gateway",), ("gateway:0",), ("two..dots:8440",)])
def test_invalid_gateway_address_is_an_input_error(addresses):
    with pytest.raises(InputError, match="gateway address"):
        Transport(addresses, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))


def test_host_name_is_resolved_once_and_the_lookup_is_charged(start_fleet):
    _, [device] = start_fleet()
    [address] = device.credential.addresses
    replace_credential(device, addresses=(address.replace("127.0.0.1", "localhost"),))
    run_devices([device], START_TIME + 2.9 * SECONDS_PER_HOUR)
    assert count_acknowledgements(device) == 3
    assert 600 <= device.runner.meter.get_spent_bytes() - device.daily_wire_bytes.total() < 1_200


def test_offline_device_backs_off_and_spends_little(start_fleet):
    _, [device] = start_fleet(Settings(daily_bytes=100_000))
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        replace_credential(device, addresses=(f"127.0.0.1:{unused.getsockname()[1]}",))
        run_devices([device], START_TIME + SECONDS_PER_DAY)
    assert 8 <= len(device.sockets) <= 60
    assert device.runner.meter.get_spent_bytes() <= 15_000


def test_silent_gateway_times_out(start_fleet):
    _, [device] = start_fleet(timeout_seconds=0.3)
    with socket.create_server(("127.0.0.1", 0)) as silent:
        replace_credential(device, addresses=(f"127.0.0.1:{silent.getsockname()[1]}",))
        run_devices([device], START_TIME + 0.5)
    assert [type(error) for error in device.observer.failures] == [TimeoutError] * 2
    assert device.runner.meter.get_spent_bytes() >= device.daily_wire_bytes.total()


def test_gateway_of_another_cluster_gets_no_request(start_fleet):
    _, [device] = start_fleet()
    other, _ = start_fleet(name="other")
    replace_credential(device, addresses=other.credentials[0].addresses)
    run_devices([device], START_TIME + 0.5)
    assert [type(error) for error in device.observer.failures] == [ssl.SSLCertVerificationError]


def test_failed_authentication_is_not_a_verdict_and_is_retried_slowly(start_fleet):
    _, [device] = start_fleet()
    while device.agent.updates.pending is None:
        device.run_step()
    replace_credential(device, secret=b"wrong")
    run_devices([device], START_TIME + SECONDS_PER_HOUR)
    assert 1 <= len(device.observer.failures) <= 4
    assert {(type(e), e.status) for e in device.observer.failures} == {(StatusError, 401)}
    assert device.agent.updates.pending is not None


@pytest.mark.parametrize("is_wiped", [True, False])
def test_wiped_or_rolled_back_device_spends_nothing_more_today_and_trains_tomorrow(
    start_fleet, is_wiped
):
    coordinator, [device] = start_fleet()
    run_devices([device], START_TIME + 0.9 * SECONDS_PER_HOUR)
    old_files = {} if is_wiped else dict(device.storage.files)
    run_devices([device], START_TIME + 3.9 * SECONDS_PER_HOUR)
    device.storage.files, device.observer.exchanges = old_files, []
    device.reboot()
    run_devices([device], START_TIME + SECONDS_PER_DAY)
    assert [reply.verdict for _, reply in device.observer.exchanges] == [Verdict.SUPERSEDED]
    run_devices([device], START_TIME + SECONDS_PER_DAY + 2 * SECONDS_PER_HOUR)
    assert device.observer.exchanges[-1][1].verdict is Verdict.ACKNOWLEDGED
    assert device.agent.model.version == coordinator.view.head.version


def test_wiped_device_with_a_tiny_budget_is_current_after_a_day_of_uptime(start_fleet):
    coordinator, [device] = start_fleet(Settings(daily_bytes=9_230, quorum=1), (128,))
    run_devices([device], START_TIME + 1.2 * SECONDS_PER_DAY)
    device.storage.files.clear()
    device.reboot()
    run_devices([device], device.host.time + SECONDS_PER_DAY + SECONDS_PER_HOUR)
    assert device.agent.model.version == coordinator.view.head.version > 0


def test_check_in_reports_only_a_coarse_error_ratio(start_fleet):
    _, [device] = start_fleet()
    run_devices([device], START_TIME + 5 * SECONDS_PER_HOUR)
    check_ins = [m for m, _ in device.observer.exchanges if isinstance(m, CheckIn)]
    assert {message.error_percent for message in check_ins} == {None, 80}


def test_check_in_reports_the_error_against_the_regression_if_the_trainer_has_one(start_fleet):
    _, [device] = start_fleet()
    device.trainer.measure_regression_ratio = lambda weights, shell_count: 1.037
    run_devices([device], START_TIME + 5 * SECONDS_PER_HOUR)
    check_ins = [m for m, _ in device.observer.exchanges if isinstance(m, CheckIn)]
    assert {(m.error_percent, m.regression_percent) for m in check_ins} == {(None, None), (80, 105)}
