"""What one model's damage, absence or trainer must not cost another model."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from sparsefed.access_point.fault_log import FaultLog
from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.coordinator.fleet.records import Clock
from sparsefed.device import meter
from sparsefed.operations.backup.transfer import restore_backup
from sparsefed.protocol.faults import DeviceFault
from sparsefed.units import SECONDS_PER_DAY
from tests.support.backups import lose_all_disks
from tests.support.devices.model_fleet import HOURLY, DriftTrainer
from tests.support.operated_cluster import START_TIME

pytestmark = pytest.mark.integration


def create_backup(fleet):
    fleet.read_output("backup", "--output", path := fleet.directory / "backup")
    return path


def restore_cluster(fleet, path, **changes):
    clock = fleet.client.request("GET", "/v1/clock", None, Clock)
    lose_all_disks(fleet)
    restore_backup(fleet.client, path, setting_changes=changes, simulated_clock=clock)
    fleet.cluster.wait_until_ready()


def get_added_directory(device):
    (directory,) = (device.directory / "state" / "models").iterdir()
    return directory


def test_fault_of_an_added_model_is_logged_with_its_name(caplog):
    for name in "default", "second":
        FaultLog(lambda: 0.0, name).record_fault(DeviceFault.OUTPUT, "cause", "text")
    assert caplog.messages == ["fault output: text", "model second: fault output: text"]


def test_pause_and_resume_concern_all_models_unless_they_name_one(create_fleet):
    fleet = create_fleet()
    fleet.add_model("second", 0.5)
    for command, expected in (
        (["pause"], [True, True]),
        (["resume", "--model", "default"], [False, True]),
        (["pause", "--model", "default"], [True, True]),
        (["resume"], [False, False]),
    ):
        fleet.read_output(*command)
        assert [model.paused for model in fleet.client.list_models()] == expected


def test_empty_model_name_selects_no_model(create_fleet):
    fleet = create_fleet()
    for command in ["pause"], ["resume"], ["configure", "--quorum", 2], ["rollback", 0]:
        assert "no model" in fleet.read_error(*command, "--model", "")


@pytest.mark.parametrize("is_removed", [False, True])
def test_damaged_list_of_models_deletes_only_the_state_of_a_removed_one(create_fleet, is_removed):
    fleet = create_fleet()
    device = fleet.add_device(second=DriftTrainer)
    fleet.add_model("second", 0.5)
    fleet.run_hours(3)
    sequence = device.trainers["second"].agent.updates.sequence
    (rows_path := get_added_directory(device) / "history").touch()
    device.shut_down()
    (device.directory / "state" / "added-models").write_bytes(b"damaged")
    if is_removed:
        fleet.read_output("remove-model", "second")

    device.reboot()
    fleet.run_hours(2)

    assert rows_path.exists() != is_removed
    if not is_removed:
        assert device.trainers["second"].agent.updates.sequence > sequence > 0


def test_new_enrollment_at_the_same_location_keeps_only_the_rows(create_fleet):
    fleet = create_fleet()
    device = fleet.add_device(second=DriftTrainer)
    fleet.add_model("second", 0.5)
    fleet.run_hours(3)
    (rows_path := get_added_directory(device) / "history").touch()
    device.shut_down()
    fleet.read_output("revoke", "--device", "ap-0")
    options = "--device", "ap-0", "--site", "site", "--tier", 512, "--replace-revoked"
    fleet.read_output("enroll", *options, "--output-directory", device.directory)

    device.reboot()
    assert list(rows_path.parent.iterdir()) == [rows_path]
    fleet.run_hours(3)
    assert rows_path.exists()
    assert device.get_version("second") > 0


@pytest.mark.parametrize("is_added_model_first", [False, True])
def test_model_inherits_nothing_from_one_that_had_its_id_before_a_restore(
    create_fleet, is_added_model_first
):
    fleet = create_fleet(replace(HOURLY, round_seconds=4 * 3600))
    device = fleet.add_device(second=DriftTrainer, third=DriftTrainer)
    path = create_backup(fleet)
    fleet.add_model("second", 0.5, "--round-seconds", 3600 if is_added_model_first else 4 * 3600)
    fleet.run_hours(5)
    (rows_path := get_added_directory(device) / "history").touch()
    call_count = (trainer := device.trainers["second"]).call_count

    restore_cluster(fleet, path)
    fleet.add_model("third", 0.5, "--round-seconds", 3600)
    fleet.run_hours(12)

    assert trainer.call_count == call_count > 0
    assert list(rows_path.parent.parent.glob("*/history")) == [rows_path]
    third = device.trainers["third"]
    assert third.agent.updates.sequence == third.call_count > 0


def test_restart_after_a_removed_model_is_restored_costs_no_budget(create_fleet):
    fleet = create_fleet()
    device = fleet.add_device(second=DriftTrainer)
    fleet.add_model("second", 0.5)
    fleet.run_hours(4)
    path = create_backup(fleet)
    fleet.read_output("remove-model", "second")
    fleet.run_hours(1)
    restore_cluster(fleet, path)
    device.failing_model_ids.add(1)
    fleet.run_hours(2)

    device.failing_model_ids.clear()
    device.reboot()
    fleet.run_hours(6)

    assert device.get_version("second") > 0
    assert device.runner.meter.get_spent_bytes() < HOURLY.daily_bytes / 2


def test_download_after_a_night_without_power_leaves_the_other_share(create_fleet, monkeypatch):
    monkeypatch.setattr(meter, "_read_boot_id", lambda: None)  # A reboot hides the downtime.
    settings = Settings(daily_bytes=100_000, quorum=1, recipe=Recipe(server_rate=256.0))
    fleet = create_fleet(settings, side=700)
    device = fleet.add_device(second=DriftTrainer)
    fleet.add_model("second", 0.7)
    fleet.run_hours(14)
    device.shut_down()
    fleet.devices = [fleet.add_device()]
    fleet.read_output("configure", "--daily-bytes", 10_000_000, "--round-seconds", 1800)
    fleet.run_hours(10)
    fleet.read_output("configure", "--daily-bytes", 100_000, "--round-seconds", "auto")

    device.time = fleet.window.start
    device.reboot()
    fleet.devices = [device]
    head = device.trainers["default"].agent.head
    monkeypatch.setattr(head, "receive_part", Mock(wraps=head.receive_part))
    fleet.run_hours(2)

    (record,) = fleet.client.get_device_records([0])
    assert record.ledger.day == device.runner.meter.day == START_TIME // SECONDS_PER_DAY + 1
    assert 10_000 < sum(len(call.args[1]) for call in head.receive_part.call_args_list) <= 30_000
    # The added model has spent most of its share of the day before.
    assert device.runner.meter._state.split_dated_bytes()[1] < 15_000


@pytest.mark.parametrize("is_busy", [False, True])
def test_default_model_is_not_delayed_by_a_trainer_that_keeps_calling_should_continue(
    create_fleet, is_busy
):
    class LoopingTrainer(DriftTrainer):
        def train(self, weights, shell_count, step_count, learning_rate, seed, should_continue):
            device.is_busy = lambda: is_busy
            for _ in range(100 if not self.call_count else 0):
                should_continue()
            self.call_count += 1
            return False

    def advance_clock():
        if device.group._current.model_id:
            device.time += 120

    fleet = create_fleet()
    device = fleet.add_device(second=LoopingTrainer)
    device.poll, device.sleep = advance_clock, lambda _: None
    fleet.add_model("second", 0.5, "--round-seconds", 6 * 3600)
    while "second" not in device.trainers or not device.trainers["second"].call_count:
        fleet.run_hours(1)
        assert device.time < fleet.window.start + 3600
