"""Several models on a real cluster, with real agents on its simulated clock."""

import shutil
import threading
from contextlib import ExitStack

import numpy as np
import pytest
from msgspec.structs import replace

from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.coordinator.fleet.records import Clock
from sparsefed.operations.backup.transfer import restore_backup
from sparsefed.storage.blob_directory import BlobDirectory
from tests.support.backups import call_after_request, lose_all_disks, restart_nodes
from tests.support.devices.model_fleet import HOURLY, DriftTrainer, ModelFleet, create_manifest
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration


def list_added_blobs(fleet):
    (node,) = fleet.cluster.nodes.values()
    keys = BlobDirectory(node.data_directory / "blobs").list_keys()
    return [key for key in keys if key.startswith("models_")]


def assert_has_cluster_weights(fleet, device, name):
    model = device.trainers[name].agent.head
    expected = fleet.client.select_model(name).download_lattice(model.published_version)
    assert expected.any()
    np.testing.assert_array_equal(model.get_lattice(), expected[: len(model.get_lattice())])


def test_model_is_added_operated_replaced_and_removed_beside_the_default_one(create_fleet):
    fleet = create_fleet()
    device, small_device = (fleet.add_device(tier, second=DriftTrainer) for tier in (512, 128))
    old_device = fleet.add_device()
    fleet.run_hours(2)

    assert "now trains second" in fleet.add_model("second", 0.25, "--minimum-tier", 256)
    assert "already trains" in fleet.add_model("second", 0.25)
    fleet.run_hours(2)
    connection_count = device.connection_count
    fleet.run_hours(18)

    assert device.connection_count - connection_count == 18
    assert fleet.get_versions() == {"default": 22, "second": pytest.approx(19, abs=1)}
    assert "second" not in small_device.trainers | old_device.trainers
    # `budget.memory` has no room for a residual's cache beside an added model.
    agents = device.trainers["second"].agent, device.group._agent, old_device.group._agent
    assert [agent.updates.has_spare_memory for agent in agents] == [False, False, True]
    for name in "default", "second":
        assert_has_cluster_weights(fleet, device, name)
    status = fleet.read_status("--model", "second")
    assert (status["plan"]["budget_share"], status["parameter_count"]) == (0.25, 48 * 48)
    assert set(status["fleet"]["tiers"]) >= {"512"}
    assert fleet.client.get_status().plan.budget_share == 0.75
    assert fleet.client.select_model("second").get_device("ap-2").state == "never_seen"
    assert "25%" in fleet.read_output("status")

    fleet.read_output("tag", "--model", "second", 5, "--name", "stable")
    fleet.read_output("configure", "--model", "second", "--site", "site", "--pin-version", "stable")
    fleet.read_output("export", "--model", "second", "--output", fleet.directory / "weights")
    assert not fleet.client.get_rollouts().tags
    authorization = f"Bearer {fleet.config.load_operator_token()}"
    for path in "/?model=second", "/metrics?model=second":
        status_code, _, body = fleet.send_request("GET", path, authorization)
        assert (status_code, b"model=second" in body) == (200, path.startswith("/?"))

    assert "still train: default" in fleet.read_output("pause", "--model", "second")
    fleet.read_output("configure", "--daily-bytes", 8_000_000)
    fleet.read_output("configure", "--model", "second", "--budget-share", 0.5)
    versions = fleet.get_versions()
    fleet.run_hours(2)
    assert fleet.get_versions() == versions | {"default": 24}
    assert device.trainers["second"].agent.model.published_version == 5
    assert device.trainers["default"].agent.model.published_version == 23
    for name in "default", "second":
        assert fleet.client.select_model(name).get_status().plan.share_bytes == 4_000_000
    fleet.read_output("resume", "--model", "second")
    fleet.read_output("rollback", "--model", "second", 3)
    restart_nodes(fleet, wipes_disks=False)
    fleet.cluster.wait_until_ready()
    fleet.run_hours(2)
    assert_has_cluster_weights(fleet, device, "second")

    (path := fleet.directory / "larger.json").write_text(create_manifest(80).to_json())
    fleet.read_output("replace-model", "--model", "second", "--manifest", path)
    fleet.run_hours(4)
    assert device.trainers["second"].agent.manifest.parameter_count == 80 * 80
    assert_has_cluster_weights(fleet, device, "second")
    assert list_added_blobs(fleet)

    assert "has 100% of the budget" in fleet.read_output("remove-model", "second")
    fleet.run_hours(2)
    wait_until(lambda: not list_added_blobs(fleet))
    assert not list((device.directory / "state" / "models").iterdir())
    assert fleet.get_versions() == {"default": 32}
    assert fleet.client.get_status().plan.share_bytes == 8_000_000
    assert_has_cluster_weights(fleet, device, "default")

    fleet.add_model("second", 0.5)
    fleet.run_hours(4)
    assert_has_cluster_weights(fleet, device, "second")


def test_invalid_changes_name_their_cause(create_fleet):
    fleet = create_fleet(replace(HOURLY, daily_bytes=100_000, round_seconds=None))
    fleet.add_model("second", 0.5)
    manifest = "--manifest", fleet.directory / "second.json"
    cases = {
        "must match": ("add-model", "Second/", "--budget-share", 0.1, *manifest),
        "not be 'default'": ("add-model", "default", "--budget-share", 0.1, *manifest),
        "between 0.01 and 0.99": ("add-model", "third", "--budget-share", 0, *manifest),
        "default model needs": ("add-model", "third", "--budget-share", 0.5, *manifest),
        "'third' does not fit": ("add-model", "third", "--budget-share", 0.02, *manifest),
        "'default' does not fit": ("add-model", "third", "--budget-share", 0.48, *manifest),
        "other settings": ("add-model", "second", "--budget-share", 0.4, *manifest),
        "no model 'third', only default, second": ("status", "--model", "third"),
        "no model 'secnod'": ("remove-model", "secnod"),
        "cannot be removed": ("remove-model", "default"),
        "daily_bytes applies to all": ("configure", "--model", "second", "--daily-bytes", 10**6),
        "applies to all models": (
            "configure",
            "--model",
            "second",
            "--site",
            "a",
            "--daily-bytes",
            10**6,
        ),
        "has control groups": ("configure", "--model", "second", "--control-share", 0.1),
        "only an added model": ("configure", "--budget-share", 0.3),
        "does not pay": ("configure", "--daily-bytes", 12_000),
    }
    for expected, command in cases.items():
        assert expected in fleet.read_error(*command)
    assert [model.budget_share for model in fleet.client.list_models()] == [0.5, 0.5]


@pytest.mark.parametrize("is_removed", [False, True])
def test_backup_holds_every_model_and_an_update_that_arrives_during_it(
    create_fleet, monkeypatch, is_removed
):
    fleet = create_fleet()
    device = fleet.add_device(second=DriftTrainer)
    fleet.add_model("second", 0.5)
    fleet.run_hours(17)
    path, versions = fleet.directory / "backup", fleet.get_versions()
    call_after_request(monkeypatch, "/devices$", lambda: device.run_window(fleet.window))
    fleet.read_output("backup", "--output", path)
    second = fleet.client.select_model("second")
    staged, records = second.list_staged_updates(), second.list_versions()
    fleet.run_hours(2)
    if is_removed:
        fleet.read_output("remove-model", "second")
        fleet.run_hours(1)
    clock = fleet.client.request("GET", "/v1/clock", None, Clock)

    lose_all_disks(fleet)
    restore_backup(fleet.client, path, setting_changes={"paused": True}, simulated_clock=clock)
    fleet.cluster.wait_until_ready()
    assert [model.paused for model in fleet.client.list_models()] == [True, True]

    assert [item.sum_digests for item in second.list_versions()[: len(records)]] == [
        item.sum_digests for item in records
    ]
    assert [item.sequence for item in staged] == [
        second.get_device_records([0])[0].receipt.sequence
    ]
    for name in versions:
        fleet.read_output("resume", "--model", name)
    fleet.run_hours(4 - is_removed)  # Both end before the day does.
    for name, version in versions.items():
        assert device.get_version(name) > version + 1
        assert_has_cluster_weights(fleet, device, name)


def test_restore_refuses_a_budget_that_an_added_model_does_not_fit(create_fleet):
    fleet = create_fleet(replace(HOURLY, daily_bytes=1_000_000, round_seconds=None))
    fleet.add_model("second", 0.05)
    fleet.read_output("backup", "--output", path := fleet.directory / "backup")
    lose_all_disks(fleet)

    for options in ("--daily-bytes",), ("--site-setting", "a", "daily-bytes"):
        assert "'second' does not fit" in fleet.read_error("restore", path, *options, 40_000)
    fleet.read_output("restore", path, "--daily-bytes", 800_000)
    assert fleet.client.select_model("second").get_status().plan.share_bytes == 40_000


def run_two_days_with_reboots(stack, directory, daily_bytes, added_share):
    settings = Settings(daily_bytes=daily_bytes, quorum=1, recipe=Recipe(server_rate=64.0))
    directory.mkdir()
    fleet = ModelFleet(stack, directory, settings, side=300)
    device = fleet.add_device(second=DriftTrainer)
    if added_share:
        fleet.add_model("second", added_share, side=300)
    fleet.run_hours(3)
    device.failing_model_ids.add(1)
    for _ in range(45):
        fleet.run_hours(1)
        # Without its backoff, the model retries as often as a device in a crash loop does.
        (device.directory / "state" / "models" / "1-second" / "schedule").unlink(missing_ok=True)
        device.reboot()
    return fleet, device.daily_bytes


def test_failing_model_takes_no_guaranteed_byte_across_reboots_and_midnight(tmp_path):
    with ExitStack() as stack:
        alone, alone_bytes = run_two_days_with_reboots(stack, tmp_path / "alone", 84_000, 0)
        fleet, daily_bytes = run_two_days_with_reboots(stack, tmp_path / "shared", 120_000, 0.3)

        assert fleet.get_versions()["default"] >= alone.get_versions()["default"] - 1
        for day in range(2):
            assert 18_000 <= daily_bytes[day][1] <= 36_000
            assert 0.9 * alone_bytes[day][0] <= daily_bytes[day][0] <= 84_000

        fleet.read_output("remove-model", "second")
        fleet.run_hours(48)
        assert 84_000 < max(daily_bytes[2][0], daily_bytes[3][0]) <= 120_000


def test_trainer_that_hangs_stops_neither_the_polls_nor_the_default_model(create_fleet):
    has_started, release = threading.Event(), threading.Event()

    class HangingTrainer(DriftTrainer):
        def train(self, *arguments):
            has_started.set()
            release.wait()
            return super().train(*arguments)

    fleet = create_fleet()
    device, poll_times = fleet.add_device(second=HangingTrainer), []

    def advance_clock():
        is_waiting = (
            device.group._current.model_id and device.time < device.runner.latest_contact + 3
        )
        if has_started.is_set() and is_waiting and len(poll_times) < 3:
            device.time = max(device.time + 1.5, device.runner.latest_contact + 0.1)
            poll_times.append(device.time)

    device.poll = advance_clock
    fleet.add_model("second", 0.5)
    fleet.run_hours(8)

    assert len(poll_times) == 3
    assert fleet.get_versions() == {"default": 8, "second": 0}
    release.set()
    wait_until(lambda: device.trainers["second"].call_count)
    fleet.run_hours(4)
    assert_has_cluster_weights(fleet, device, "second")


def test_pretrained_model_needs_its_files_and_a_move_deletes_its_rows(create_fleet):
    fleet = create_fleet()
    device = fleet.add_device(second=DriftTrainer)
    np.save(path := fleet.directory / "initial_weights.npy", np.full(48 * 48, 0.5, np.float32))
    fleet.add_model("second", 0.5, "--initial-weights", path)
    fleet.run_hours(2)
    assert fleet.get_versions() == {"default": 2, "second": 0}

    (directory := device.directory / "models" / "second").mkdir(parents=True)
    shutil.copy(path, directory)
    shutil.copy(fleet.directory / "second.json", directory / "manifest.json")
    device.reboot()
    fleet.run_hours(5)
    assert_has_cluster_weights(fleet, device, "second")

    (rows_path := device.directory / "state" / "models" / "1-second" / "history").touch()
    options = "--device", "ap-0", "--site", "elsewhere", "--tier", 512
    device.shut_down()
    fleet.read_output("enroll", *options, "--output-directory", device.directory)
    device.reboot()
    assert not rows_path.exists()
    assert device.get_version("second") > 0
