"""Real runners against a coordinator whose metadata returns to an earlier state."""

import contextlib

import numpy as np
import pytest

from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.device.state.epochs import IdentityError
from sparsefed.protocol.messages import Reason, Verdict
from sparsefed.units import SECONDS_PER_HOUR
from tests.support.devices.device_coordinator import ThreadedCoordinator
from tests.support.devices.device_doubles import VirtualDevice, create_square_manifest, run_devices

RECIPE = Recipe(server_rate=64.0)
HOURLY = Settings(daily_bytes=10**8, round_seconds=SECONDS_PER_HOUR, quorum=1, recipe=RECIPE)
with_and_without_new_epoch = pytest.mark.parametrize("is_new_epoch", [True, False])


class Fleet:
    def __init__(self, coordinator):
        self.coordinator = coordinator
        self.devices = [VirtualDevice(coordinator, item) for item in coordinator.credentials]
        self._time = coordinator.time + SECONDS_PER_HOUR / 2
        self._activations = {}

    def run(self, hour_count, devices=None):
        self._time += hour_count * SECONDS_PER_HOUR
        for device in devices or self.devices:
            device.host.time = max(device.host.time, self.coordinator.time)
        run_devices(devices or self.devices, self._time, self._check_activation)

    def _check_activation(self, device):
        """A host sees no lower version, and never two sets of weights with one version."""
        model = device.agent.head
        activation = model.version, model.get_identity().checksums[0]
        previous = self._activations.get(device, activation)
        assert activation == previous or activation[0] > previous[0]
        self._activations[device] = activation

    def assert_has_published_weights(self, device):
        model = device.agent.head
        assert model.published_version >= self.coordinator.view.head.version - 1
        expected = self.coordinator.read_lattice(model.published_version)
        np.testing.assert_array_equal(model.get_lattice(), expected)


@pytest.fixture
def start_fleet(tmp_path):
    with contextlib.ExitStack() as stack:

        def start(settings=HOURLY, tiers=(512, 512), side=124):
            coordinator = ThreadedCoordinator(
                tmp_path, create_square_manifest(side), settings, tiers
            )
            fleet = Fleet(stack.enter_context(coordinator))
            for device in fleet.devices:
                stack.callback(device.close)
            return fleet

        yield start


def count_acknowledgements(device):
    return len(device.observer.list_acknowledged_updates())


def upload_without_reply(device):
    while device.agent.updates.pending is None:
        device.run_step()
    device.response_loss = 1.0
    device.run_step()
    device.response_loss = 0.0
    return device.agent.updates.pending


@with_and_without_new_epoch
@pytest.mark.parametrize("hours_before_backup", [0, 2])
def test_device_that_is_ahead_trains_within_two_contacts(
    start_fleet, is_new_epoch, hours_before_backup
):
    fleet = start_fleet()
    fleet.run(hours_before_backup)
    backup = fleet.coordinator.copy_metadata()
    fleet.run(4)
    fleet.coordinator.restore_metadata(backup, is_new_epoch)
    counts = [(len(device.sockets), count_acknowledgements(device)) for device in fleet.devices]
    fleet.run(2)
    for device, (contact_count, acknowledged_count) in zip(fleet.devices, counts, strict=True):
        assert len(device.sockets) <= contact_count + 2
        assert count_acknowledgements(device) > acknowledged_count
        assert device.observer.failures == []
        device.observer.assert_mass_reconciles(device.agent.updates)
        fleet.assert_has_published_weights(device)


@with_and_without_new_epoch
@pytest.mark.parametrize("hours_offline", [3, 5])
def test_device_does_not_use_a_version_whose_number_was_published_again(
    start_fleet, is_new_epoch, hours_offline
):
    # The outer shell is large enough for the node's file cache.
    fleet = start_fleet(side=640)
    offline, online = fleet.devices
    fleet.run(1)
    backup = fleet.coordinator.copy_metadata()
    fleet.run(3)
    fleet.coordinator.restore_metadata(backup, is_new_epoch)
    fleet.run(hours_offline, [online])
    assert fleet.coordinator.view.head.version >= offline.agent.model.published_version
    fleet.run(1, [offline])
    fleet.assert_has_published_weights(offline)
    for device in fleet.devices:
        assert device.observer.lost_names == ["shell-0", "shell-1", "shell-2"]


def test_device_that_is_not_ahead_keeps_its_weights_and_its_version_numbers(start_fleet):
    fleet = start_fleet()
    offline, online = fleet.devices
    fleet.run(2)
    backup = fleet.coordinator.copy_metadata()
    fleet.run(2, [online])
    fleet.coordinator.restore_metadata(backup)
    fleet.run(2)
    assert offline.observer.lost_names == []
    assert offline.agent.model.version == offline.agent.model.published_version
    fleet.assert_has_published_weights(offline)


@with_and_without_new_epoch
@pytest.mark.parametrize("is_in_backup", [True, False])
@pytest.mark.usefixtures("lose_only_final_replies")
def test_pending_update_is_applied_at_most_once(start_fleet, is_new_epoch, is_in_backup):
    fleet = start_fleet(tiers=[512])
    [device], coordinator = fleet.devices, fleet.coordinator
    fleet.run(1)
    backup = coordinator.copy_metadata()
    pending = upload_without_reply(device)
    assert coordinator.read_record(0).progress.receipt.sequence == pending.sequence
    coordinator.restore_metadata(
        coordinator.copy_metadata() if is_in_backup else backup, is_new_epoch
    )
    fleet.run(3)
    coordinator.set_time(coordinator.time + SECONDS_PER_HOUR)
    expected_verdict = Verdict.ACKNOWLEDGED if is_in_backup else Verdict.REFUSED
    assert device.observer.verdicts[pending.sequence] is expected_verdict
    applied_count = sum(record.update_counts[0] for record in coordinator.read_versions())
    assert applied_count == count_acknowledgements(device)
    device.observer.assert_mass_reconciles(device.agent.updates)


def test_device_never_returns_to_an_epoch_that_it_left(start_fleet):
    fleet = start_fleet(tiers=[512])
    [device], coordinator = fleet.devices, fleet.coordinator
    fleet.run(1)
    first_epoch = coordinator.copy_metadata()
    coordinator.restore_metadata(first_epoch)
    fleet.run(2)
    while device.agent.updates.pending is None:
        device.run_step()
    pending, version = device.agent.updates.pending, device.agent.model.version
    coordinator.restore_metadata(first_epoch, is_new_epoch=False)
    receipt = coordinator.read_record(0).progress.receipt
    fleet.run(2)
    device.reboot()
    fleet.run(2)
    assert (device.agent.updates.pending, device.agent.model.version) == (pending, version)
    assert isinstance(device.observer.failures[-1], IdentityError)
    record = coordinator.read_record(0)
    assert (record.progress.receipt, record.progress.contact.reason) == (
        receipt,
        Reason.IDENTITY_MISMATCH,
    )

    coordinator.restore_metadata(first_epoch)
    fleet.run(4)
    fleet.assert_has_published_weights(device)
    device.observer.assert_mass_reconciles(device.agent.updates)


@pytest.mark.parametrize("is_write_durable", [False, True])
def test_power_loss_at_every_write_of_an_epoch_change(start_fleet, is_write_durable):
    fleet = start_fleet(tiers=[512])
    [device] = fleet.devices
    fleet.run(1)
    backup = fleet.coordinator.copy_metadata()
    for write_count in range(14):
        fleet.run(3)
        fleet.assert_has_published_weights(device)
        fleet.coordinator.restore_metadata(backup)
        device.storage.crash_countdown = write_count
        device.storage.is_write_durable = is_write_durable
    device.observer.assert_mass_reconciles(device.agent.updates)


@with_and_without_new_epoch
@pytest.mark.usefixtures("lose_only_final_replies")
def test_restored_ledger_does_not_renew_the_budget(start_fleet, is_new_epoch):
    daily_bytes = 30_000
    fleet = start_fleet(Settings(daily_bytes=daily_bytes, recipe=RECIPE), (128, 256, 512))
    fleet.run(25)
    backup = fleet.coordinator.copy_metadata()
    counts = list(map(count_acknowledgements, fleet.devices))
    for _ in range(8):
        fleet.run(5)
        fleet.coordinator.restore_metadata(backup, is_new_epoch)
    for device, count in zip(fleet.devices, counts, strict=True):
        assert count_acknowledgements(device) > count + 2
        assert max(device.daily_wire_bytes.values()) <= daily_bytes


def restore_earlier_then_later_backup(fleet, restore_count, crash_countdown=None):
    """Only the later backup holds an update whose acknowledgement is lost."""
    [device], coordinator = fleet.devices, fleet.coordinator
    earlier_backup = coordinator.copy_metadata()
    pending = upload_without_reply(device)
    later_backup = coordinator.copy_metadata()
    coordinator.restore_metadata(earlier_backup)
    while device.agent.updates.pending is not None:
        device.run_step()
    assert device.observer.verdicts[pending.sequence] is Verdict.REFUSED
    for _ in range(restore_count):
        fleet.run(2)
        coordinator.restore_metadata(earlier_backup)
    coordinator.restore_metadata(later_backup)
    device.storage.crash_countdown = crash_countdown
    fleet.run(4)
    # P3 counts every update that the last history holds.
    device.observer.verdicts[pending.sequence] = Verdict.ACKNOWLEDGED
    device.observer.assert_mass_reconciles(device.agent.updates)


@pytest.mark.parametrize("side", [124, 640])
@pytest.mark.parametrize("restore_count", [0, 2])
def test_refused_update_that_a_later_backup_holds_leaves_the_residual(
    start_fleet, restore_count, side
):
    fleet = start_fleet(tiers=[512], side=side)
    fleet.run(1)
    restore_earlier_then_later_backup(fleet, restore_count)


@pytest.mark.parametrize("is_write_durable", [False, True])
def test_power_loss_at_every_write_of_a_late_acknowledgement(start_fleet, is_write_durable):
    fleet = start_fleet(tiers=[512])
    fleet.run(1)
    fleet.devices[0].storage.is_write_durable = is_write_durable
    for write_count in range(20):
        restore_earlier_then_later_backup(fleet, 1, write_count)


def test_update_is_refused_by_another_history_with_the_same_version_number(start_fleet):
    fleet = start_fleet(tiers=[512])
    [device], coordinator = fleet.devices, fleet.coordinator

    def train_until_pending(base_version):
        while getattr(device.agent.updates.pending, "base_version", None) != base_version:
            device.run_step()
        return device.agent.updates.pending, device.agent.head.get_identity().checksums

    first_backup = coordinator.copy_metadata()
    _, checksums = train_until_pending(3)
    backup_with_assignment = coordinator.copy_metadata()
    fleet.run(5)
    coordinator.restore_metadata(first_backup)
    fleet.run(1)
    pending, other_checksums = train_until_pending(3)
    assert other_checksums != checksums
    coordinator.restore_metadata(backup_with_assignment)
    while device.agent.updates.pending is not None:
        device.run_step()
    assert device.observer.verdicts[pending.sequence] is Verdict.REFUSED
    device.observer.assert_mass_reconciles(device.agent.updates)


@pytest.mark.parametrize("is_from_earlier_release", [False, True])
def test_version_does_not_decrease_when_the_epoch_file_is_lost(
    start_fleet, is_from_earlier_release
):
    fleet = start_fleet(tiers=[512])
    [device] = fleet.devices
    backup = fleet.coordinator.copy_metadata()
    fleet.run(4)
    fleet.coordinator.restore_metadata(backup)
    fleet.run(2)
    if is_from_earlier_release:
        device.storage.delete("version-offset")
        device.reboot()
        fleet.run(1)
    version = device.agent.model.version
    assert version > device.agent.model.published_version
    device.storage.delete("epoch")
    device.reboot()
    assert device.agent.model.version == version
