"""Real runners with privacy settings, against the real gateway in virtual time."""

import dataclasses
import itertools
import os

import numpy as np
import pytest
from msgspec.structs import replace

from sparsefed.compression.codec import add_payload
from sparsefed.device import runner
from sparsefed.device.privacy import randomizer
from sparsefed.device.privacy.allowance import (
    ADOPTED_FILE_NAME,
    Allowance,
    write_first_allowance,
)
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.protocol.messages import Action, Assignment, CheckIn, Reason, UpdateHeader, Verdict
from sparsefed.protocol.privacy import YEAR_SECONDS, restrict_check_in
from sparsefed.protocol.surges import SurgeCounts
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR
from tests.support.coordinator_harness import START_TIME
from tests.support.devices.device_doubles import (
    HOURLY,
    count_acknowledgements,
    replace_credential,
    run_devices,
)

pytestmark = pytest.mark.integration

PRIVATE = replace(HOURLY, privacy_epsilon=8.0)


def run_hours(devices, hour_count, **options):
    run_devices(devices, devices[0].host.time + hour_count * SECONDS_PER_HOUR, **options)


def list_messages(device, message_type):
    return [item for item, _ in device.observer.exchanges if isinstance(item, message_type)]


def add_telemetry(device):
    """Give the device everything that it could report, and a busy signal."""
    device.host.get_faults = lambda: 0b1011
    device.host.get_interval_seconds = lambda: 60
    device.host.get_surge_counts = lambda: SurgeCounts(20_000, 1_000, 9, 5, 3)
    device.host.busy_until = float("inf")


def record_request_times(device):
    times = []
    device.observer.record_request = lambda *_: times.append(device.host.time)
    return times


def force_replies(monkeypatch, **fields):
    """Let devices decode what a coordinator that ignores their settings would send."""
    decode = runner.framing.decode_reply

    def decode_changed(data):
        reply = decode(data)
        return reply if reply.verdict else dataclasses.replace(reply, **fields)

    monkeypatch.setattr(runner.framing, "decode_reply", decode_changed)


@pytest.fixture
def start_private_fleet(start_fleet):
    def start(settings=PRIVATE, **options):
        coordinator, devices = start_fleet(settings, **options)
        for device in devices:
            device.samples = []
            device.observer.record_sample = device.samples.append
            write_first_allowance(
                device.storage, dataclasses.replace(device.credential, privacy_epsilon=8.0)
            )
            replace_credential(
                device, privacy_epsilon=8.0, is_privacy_yearly=settings.is_privacy_yearly
            )
        return coordinator, devices

    return start


def test_new_field_is_withheld_unless_it_is_listed():
    extended_type = dataclasses.make_dataclass(
        "Extended", [("loss", int, 0)], bases=(CheckIn,), frozen=True
    )
    check_in = extended_type(1, None, 2, 3, 4, 5, (), faults=1, error_percent=5, loss=7)
    assert restrict_check_in(check_in, False) == CheckIn(1, None, 2, 3, 4, 5, (), can_train=False)


def test_requests_with_sharing_none_do_not_depend_on_telemetry(start_fleet):
    captures = []
    for name in ("idle", "loaded"):
        coordinator, [trainer, device] = start_fleet(tiers=(512, 512), name=name)
        replace_credential(device, sharing="none")
        if name == "loaded":
            add_telemetry(device)
        times = record_request_times(device)
        run_hours([trainer, device], 3.5)
        messages = [message for message, _ in device.observer.exchanges]
        messages = [dataclasses.replace(m, spent_bytes=0, carried_bytes=0) for m in messages]
        captures.append((messages, [round(time) for time in times]))
        assert device.agent.model.version >= coordinator.view.head.version - 1 >= 2
        assert not device.trainer.step_times
    assert captures[0] == captures[1]


def test_coordinator_cannot_make_a_device_share(start_fleet, monkeypatch):
    _, [device] = start_fleet()
    replace_credential(device, sharing="none")
    assignment = Assignment(1, START_TIME + SECONDS_PER_DAY, 1, 0.1, 0, 10, 10_000, 1_000)
    force_replies(monkeypatch, action=Action.TRAIN, assignment=assignment)
    run_hours([device], 2.5)
    assert len(list_messages(device, CheckIn)) == 3
    assert not device.trainer.step_times
    assert not list_messages(device, UpdateHeader)


def test_site_setting_outlasts_a_reboot_and_can_end(start_fleet, monkeypatch):
    _, [device] = start_fleet()
    with monkeypatch.context() as patch:
        force_replies(patch, site_shares_nothing=True)
        run_hours([device], 0.5)
    device.reboot()
    run_hours([device], 3)
    shares_nothing = [check_in.shares_nothing for check_in in list_messages(device, CheckIn)]
    assert shares_nothing[:3] == [False, True, False]
    assert count_acknowledgements(device) >= 1


def test_none_of_a_new_enrollment_overrides_the_stored_site_setting(start_fleet, monkeypatch):
    _, [device] = start_fleet()
    with monkeypatch.context() as patch:
        force_replies(patch, site_shares_nothing=True)
        run_hours([device], 0.5)
    run_hours([device], 3)

    def restart_and_read_sharing(**changes):
        replace_credential(device, **changes)
        check_in_count = len(list_messages(device, CheckIn))
        run_hours([device], 3)
        return list_messages(device, CheckIn)[check_in_count].shares_nothing

    assert restart_and_read_sharing(site_sharing="none")
    assert not restart_and_read_sharing()
    assert restart_and_read_sharing(location_digest=b"another site")


def test_device_sends_one_sample_from_the_operating_system(start_private_fleet):
    coordinator, devices = start_private_fleet(tiers=(128, 512))
    assert devices[0].runner._privacy._random_source is os.urandom
    run_hours(devices, 8)
    assert sum(record.update_counts[0] for record in coordinator.read_versions()) == 2
    assert coordinator.view.head.aborted_count == 0
    for device in devices:
        assert device.samples == [8.0]
        assert count_acknowledgements(device) == 1
        assert not device.agent.updates.read_residual().any()
        device.observer.assert_mass_reconciles(device.agent.updates)
        assert device.observer.exchanges[-1][1].reason is Reason.ALLOWANCE_SPENT


def test_uploaded_payload_has_only_the_signs_of_the_sample(start_private_fleet, monkeypatch):
    def draw_sample(change, calibration, _source, draw=randomizer.draw_sample):
        draws.append((calibration, draw(change, calibration, np.random.default_rng(1).bytes)))
        return draws[-1][1].copy()

    draws = []
    monkeypatch.setattr(randomizer, "draw_sample", draw_sample)
    _, [device] = start_private_fleet()
    run_hours([device], 0.5)
    [(calibration, sample)], [(_, payload)] = draws, device.observer.list_acknowledged_updates()
    assert calibration == randomizer.calibrate_randomizer(8.0)
    add_payload(values := np.zeros(len(sample), np.int32), payload)
    threshold = np.sort(np.abs(sample))[-np.count_nonzero(values)]
    assert np.array_equal(values, values.max() * np.sign(sample) * (np.abs(sample) >= threshold))


def test_size_and_time_of_the_upload_do_not_depend_on_training(start_private_fleet):
    def fail(*_):
        raise ValueError("the telemetry has no variance")

    captures = set()
    for name, train in {"normal": None, "busy": None, "empty": lambda *_: False, "x": fail}.items():
        _, [device] = start_private_fleet(name=name)
        device.trainer.train = train or device.trainer.train
        if name == "busy":
            add_telemetry(device)
        times = record_request_times(device)
        run_hours([device], 0.5)
        [check_in] = list_messages(device, CheckIn)
        assert count_acknowledgements(device) == 1
        captures.add((dataclasses.replace(check_in, spent_bytes=0, carried_bytes=0), *times))
    assert len(captures) == 1


@pytest.mark.parametrize("side", [124, 800], ids=["residual_file", "residual_log"])
def test_refused_sample_is_sent_again_as_it_is(start_private_fleet, side):
    _, [late, other] = start_private_fleet(tiers=(128, 128), side=side)
    while late.agent.updates.pending is None:
        late.run_step()
    late.reboot(2 * SECONDS_PER_HOUR)
    run_hours([other], 1.5)
    run_hours([late], 6)
    assert list(late.observer.verdicts.values()) == [Verdict.REFUSED, Verdict.ACKNOWLEDGED]
    assert late.observer.updates[1][1] == late.observer.updates[2][1]
    assert len(late.samples) == 1
    late.observer.assert_mass_reconciles(late.agent.updates)


@pytest.mark.parametrize("is_write_durable", [False, True])
def test_no_power_loss_repeats_a_sample(start_private_fleet, is_write_durable):
    _, devices = start_private_fleet(replace(PRIVATE, cohort_size=16), tiers=(128,) * 16)
    for device, countdown in zip(devices, itertools.count()):
        device.storage.crash_countdown = countdown
        device.storage.is_write_durable = is_write_durable
    run_hours(devices, 4)
    assert all(count_acknowledgements(d) <= len(d.samples) <= 1 for d in devices)
    assert {count_acknowledgements(device) for device in devices} == {0, 1}


@pytest.mark.parametrize("fault", ["wipe", "lost_count", "old_count", "old_state", "restore"])
def test_nothing_renews_the_allowance(start_private_fleet, fault):
    coordinator, [device] = start_private_fleet()
    backup, first_files = coordinator.copy_metadata(), dict(device.storage.files)
    run_hours([device], 1.5)
    files = device.storage.files
    if fault in ("wipe", "old_state"):
        files.clear()
        files.update(first_files if fault == "old_state" else {})
    elif fault == "lost_count":
        files[ADOPTED_FILE_NAME] = b"damaged"
    elif fault == "old_count":
        files[ADOPTED_FILE_NAME] = first_files[ADOPTED_FILE_NAME]
    if fault != "old_state":  # The coordinator forgets the update too.
        coordinator.restore_metadata(backup)
    device.reboot(2 * SECONDS_PER_DAY)
    run_hours([device], 30)
    assert len(device.samples) == 1
    assert list_messages(device, CheckIn)[-1].is_allowance_spent


def test_residual_from_before_the_setting_is_never_sent(start_fleet):
    _, [device] = start_fleet()
    while device.agent.updates.pending is None:
        device.run_step()
    write_first_allowance(device.storage, dataclasses.replace(device.credential, privacy_epsilon=8))
    replace_credential(device, privacy_epsilon=8.0)
    run_hours([device], 3)
    assert not list_messages(device, UpdateHeader)


def test_agent_without_the_epsilon_gets_no_assignment(start_fleet):
    coordinator, [device] = start_fleet(PRIVATE)
    add_telemetry(device)
    run_hours([device], 6)
    assert {reply.reason for _, reply in device.observer.exchanges} == {Reason.PRIVACY_MISMATCH}
    assert coordinator.read_record(0).agent.faults == 0


def test_yearly_allowance_needs_a_year_of_uptime(start_private_fleet):
    _, [device] = start_private_fleet()
    storage, host = MemoryStorage(), device.host
    write_first_allowance(storage, device.credential)
    Allowance(storage, device.observer, host.get_uptime, True).count_sample()
    for index in range(4):
        host.reboot(10 * YEAR_SECONDS)
        allowance = Allowance(storage, device.observer, host.get_uptime, True)
        host.sleep(YEAR_SECONDS / 4)
        allowance.count_uptime()
        assert allowance.is_available == (index == 3)
    assert not Allowance(storage, device.observer, host.get_uptime, False).is_available


def test_device_trains_again_after_a_year(start_private_fleet):
    _, [device] = start_private_fleet(replace(PRIVATE, is_privacy_yearly=True))
    for day_count, sample_count in ((0, 1), (360, 1), (6, 2)):
        device.host.sleep(day_count * SECONDS_PER_DAY)
        run_hours([device], 3)
        assert len(device.samples) == count_acknowledgements(device) == sample_count
