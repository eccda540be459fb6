"""Enrollment directories that administration tools have copied, restored or rewritten."""

import dataclasses
import multiprocessing
import shutil
import signal
import subprocess
import time
import warnings
from pathlib import Path

import numpy as np
import pytest

import sparsefed
from sparsefed.coordinator.state.records import ClusterSecrets, RetiredSecret
from sparsefed.device.enrollment.exchange import RenewalFile
from sparsefed.device.enrollment.storage import EnrollmentStorage
from sparsefed.device.meter import WireMeter
from sparsefed.device.state.origin import discard_copied_meter
from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.operations.enrollment import IssuedSecret, compute_retired_secret_digests
from sparsefed.operations.enrollment_directory import (
    write_enrollment_directories,
    write_enrollment_directory,
)
from sparsefed.protocol.credentials import Credential, derive_device_secret
from sparsefed.samples.row_log import RowLog
from sparsefed.simulation.scenario.traffic import generate_telemetry
from tests.support.devices.credential_agents import RenewingAgent
from tests.support.devices.device_doubles import ManualHost, NoiseTrainer
from tests.support.devices.device_processes import enroll_device
from tests.support.devices.recording_agent import PowerLoss
from tests.support.devices.replacing_agent import LARGER
from tests.support.operated_cluster import MANIFEST
from tests.support.row_logs import store_telemetry
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration

CREDENTIAL = Credential("ap", 0, 512, b"secret", ("127.0.0.1:1",), "", 1, 10**7)
SPENT_BYTES = 9_000_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    config = create_config(tmp_path_factory.mktemp("copies"), node_count=1)
    with run_separate_nodes(config) as cluster:
        yield cluster


@pytest.fixture
def directory(tmp_path):
    write_enrollment_directory(tmp_path / "ap", CREDENTIAL, MANIFEST)
    return tmp_path / "ap"


def start_meter(directory):
    storage, observer = DirectoryStorage(directory / "state"), sparsefed.Observer()
    discard_copied_meter(storage, observer)
    return WireMeter(storage, CREDENTIAL, time.monotonic, observer)


def run_shell(directory, command):
    time.sleep(0.02)  # Change times have the resolution of the kernel's tick.
    subprocess.run(command, shell=True, check=True, cwd=directory.parent)


@pytest.mark.parametrize("backed_up_bytes", [0, 1_000])
@pytest.mark.parametrize(
    "command",
    [
        "cp backup/state/meter ap/state/",
        "cp -a backup/state/meter ap/state/",
        "cp -a backup/state/meter copy && mv copy ap/state/meter",  # As rsync does.
        "tar -cC backup . | tar -xC ap",  # As sysupgrade does.
    ],
)
def test_restored_meter_counts_the_day_as_spent(directory, command, backed_up_bytes):
    meter = start_meter(directory)
    if backed_up_bytes:
        meter.commit_bytes(backed_up_bytes)
    run_shell(directory, "cp -a ap backup")
    for _ in range(2):
        meter.reserve(SPENT_BYTES // 2)
        meter.commit_bytes(SPENT_BYTES // 2)
    assert start_meter(directory).get_spent_bytes() == backed_up_bytes + SPENT_BYTES
    for _ in range(2):
        run_shell(directory, command)
        assert start_meter(directory).get_spent_bytes() > backed_up_bytes + SPENT_BYTES


@pytest.mark.parametrize(
    ("owner", "method", "call_count"),
    [
        (Path, "touch", 1),
        (DirectoryStorage, "append", 1),
        (DirectoryStorage, "overwrite", 1),
        (Path, "touch", 2),
    ],
)
def test_power_loss_during_a_save_is_not_mistaken_for_a_copy(
    directory, monkeypatch, owner, method, call_count
):
    start_meter(directory).commit_bytes(1_000)
    original, calls = getattr(owner, method), []

    def write_and_lose_power(*arguments):
        time.sleep(0.02)
        calls.append(original(*arguments))
        if len(calls) == call_count:
            raise PowerLoss

    monkeypatch.setattr(owner, method, write_and_lose_power)
    with pytest.raises(PowerLoss):
        start_meter(directory).commit_bytes(1_000)
    assert start_meter(directory).get_spent_bytes() in (1_000, 2_000)


def test_second_agent_is_refused_after_the_credential_file_was_replaced(directory):
    with sparsefed.open_agent(directory):
        run_shell(directory, "cp ap/credential.json copy && mv copy ap/credential.json")
        with (
            pytest.raises(sparsefed.InputError, match="another agent"),
            sparsefed.open_agent(directory),
        ):
            pass


def test_agent_stops_before_it_writes_to_a_directory_that_has_replaced_its_own(cluster, tmp_path):
    directory = enroll_device(cluster, tmp_path / "swapped", 128)

    class SwappingHost(ManualHost):
        def poll(self):
            if (directory / "started").exists():
                pytest.fail("the agent wrote to a directory that it has not locked")
            if not (tmp_path / "old").exists():
                shutil.copytree(directory.rename(tmp_path / "old"), directory)

    with sparsefed.open_agent(directory) as agent, pytest.raises(SystemExit, match="was replaced"):
        sparsefed.run_agent(agent, NoiseTrainer(), SwappingHost())


@pytest.mark.parametrize(
    ("enrolled_id", "renewed_id", "installed_id", "is_kept"),
    [(0, 0, 0, True), (1, 2, 2, True), (1, 2, 3, False)],
    ids=["first_release", "factory_key", "other_enrollment"],
)
def test_repeated_enrollment_keeps_the_state_after_a_renewal(
    tmp_path, enrolled_id, renewed_id, installed_id, is_kept
):
    enrolled, renewed, installed = (
        dataclasses.replace(CREDENTIAL, secret=derive_device_secret(secret, 0, enrollment_id))
        for secret, enrollment_id in [(b"a", enrolled_id), (b"b", renewed_id), (b"b", installed_id)]
    )
    write_enrollment_directory(directory := tmp_path / "ap", enrolled, MANIFEST)
    with sparsefed.open_agent(directory) as agent:
        agent.storage.replace("rows", [b"data"])
    renewal = RenewalFile(EnrollmentStorage(directory), enrolled.secret, sparsefed.Observer())
    renewal.save_credential(renewed)

    write_enrollment_directory(directory, installed, MANIFEST)

    with sparsefed.open_agent(directory):
        assert (directory / "state" / "rows").exists() == is_kept


@pytest.mark.parametrize(
    "changes", [{}, {"device_number": 1}, {"device_id": "other"}, {"location_digest": b"other"}]
)
def test_device_of_the_first_release_is_identified_by_its_number_and_id(tmp_path, changes):
    enrolled = dataclasses.replace(
        CREDENTIAL, secret=derive_device_secret(b"a", 0), location_digest=b"site"
    )
    write_enrollment_directory(directory := tmp_path / "ap", enrolled, MANIFEST)
    with sparsefed.open_agent(directory) as agent:
        agent.storage.replace("rows", [b"data"])

    installed = dataclasses.replace(enrolled, secret=derive_device_secret(b"b", 0), **changes)
    write_enrollment_directory(directory, installed, MANIFEST)

    with sparsefed.open_agent(directory):
        assert (directory / "state" / "rows").exists() == (not changes)


@pytest.mark.parametrize("has_storage_error", [False, True])
def test_new_enrollment_has_no_telemetry_of_the_earlier_one(
    directory, monkeypatch, has_storage_error
):
    telemetry = generate_telemetry(0, 0, 0, day_count=1)
    new_rows = dataclasses.replace(
        telemetry, start_time=telemetry.end_time, values=telemetry.values[:2]
    )
    with sparsefed.open_agent(directory) as agent:
        store_telemetry(RowLog(agent.storage, telemetry.columns), telemetry)
    write_enrollment_directory(directory, dataclasses.replace(CREDENTIAL, secret=b"new"), MANIFEST)

    def fail_deletion(storage, name):
        raise OSError("read-only file system")

    if has_storage_error:
        monkeypatch.setattr(DirectoryStorage, "delete", fail_deletion)
        with sparsefed.open_agent(directory) as agent:
            history = RowLog(agent.storage, telemetry.columns)
            monkeypatch.undo()
            with pytest.raises(SystemExit, match="restart the agent"):
                agent.load_state()
            store_telemetry(history, new_rows)
    with sparsefed.open_agent(directory) as agent:
        assert len(RowLog(agent.storage, telemetry.columns).list_times()) == 0


def store_history(directory):
    telemetry = generate_telemetry(0, 0, 0, day_count=1)
    with sparsefed.open_agent(directory) as agent:
        store_telemetry(RowLog(agent.storage, telemetry.columns), telemetry)


def starts_with_history(directory):
    with sparsefed.open_agent(directory):
        return (directory / "state" / "history").exists()


@pytest.mark.parametrize("is_revoked", [False, True])
@pytest.mark.parametrize("site", ["site", "other", "renamed"])
def test_history_is_deleted_only_by_a_move(cluster, tmp_path, site, is_revoked):
    name = f"{site}-{is_revoked}"
    command = ["enroll", f"--device={name}", "--tier=128", f"--output-directory={tmp_path}"]
    cluster.read_output(*command, "--site=site")
    store_history(tmp_path)
    if is_revoked:
        cluster.read_output("revoke", f"--device={name}")
    options = ["--rename-sites"] if site == "renamed" else []
    cluster.read_output(*command, f"--site={site}", "--replace-revoked", *options)
    assert starts_with_history(tmp_path) == (site != "other")


def test_unit_that_repeats_its_first_boot_keeps_its_history(cluster, tmp_path):
    cluster.read_output("provision", "--image-directory", unit := tmp_path / "repeating")
    (unit / "factory.key").write_text("repeating" * 4)
    cluster.provision_unit(unit)
    store_history(unit)
    (unit / "credential.json").unlink()
    (unit / "renewal").unlink()
    assert starts_with_history(unit)
    shutil.copy(enroll_device(cluster, tmp_path / "stranger", 512) / "credential.json", unit)
    assert not starts_with_history(unit)


@pytest.mark.parametrize("is_clone", [False, True])
def test_unit_stores_its_rows_while_it_waits_for_its_enrollment(cluster, tmp_path, is_clone):
    class RecordingHost(sparsefed.Host):
        def __init__(self, agent):
            self.history = RowLog(agent.storage, telemetry.columns)

        def poll(self):
            raise SystemExit

        def save_state(self):
            store_telemetry(self.history, telemetry)

    telemetry = generate_telemetry(0, 0, 0, day_count=1)
    cluster.read_output("provision", "--image-directory", unit := tmp_path / f"waiting-{is_clone}")
    (unit / "factory.key").write_text(unit.name * 4)
    with pytest.raises(SystemExit), sparsefed.open_agent(unit, create_host=RecordingHost):
        pass
    if is_clone:
        (unit / "factory.key").write_text("another-unit" * 2)
    cluster.provision_unit(unit)
    assert starts_with_history(unit) != is_clone


def test_clone_of_a_booted_unit_enrolls_with_its_own_factory_key(cluster, tmp_path):
    source = tmp_path / "image"
    cluster.read_output("provision", "--image-directory", source)
    for name in ("original", "clone"):
        source = shutil.copytree(source, tmp_path / name)
        (source / "factory.key").write_text(name * 8)
        cluster.provision_unit(source)
        (agent := RenewingAgent(source)).train_once()
        assert agent.credential.device_id == name
    (source / "factory.key").write_text("damaged")
    agent.train_once()
    device_ids = [event["device_id"] for event in cluster.list_events("factory_key_used")]
    assert device_ids.count("original") == device_ids.count("clone") == 1


@pytest.mark.parametrize("weights", [None, np.ones(LARGER.parameter_count, np.float32)])
def test_repeated_enrollment_writes_the_new_model_and_keeps_other_devices_whole(tmp_path, weights):
    first, second, third = (dataclasses.replace(CREDENTIAL, device_id=name) for name in "abc")
    old_weights = np.ones(MANIFEST.parameter_count, np.float32)
    write_enrollment_directories(tmp_path, [first, second, third], MANIFEST, old_weights)
    write_enrollment_directories(tmp_path, [first], LARGER, weights)
    write_enrollment_directory(tmp_path / "b", second, LARGER, weights)
    for name, manifest in (("a", LARGER), ("b", LARGER), ("c", MANIFEST)):
        with sparsefed.open_agent(tmp_path / name) as agent:
            assert len(agent.model.get_weights()) == manifest.parameter_count


def test_trainer_ends_the_run_with_system_exit(cluster, tmp_path):
    class FinishingTrainer(NoiseTrainer):
        def train(self, *arguments):
            raise SystemExit("finished")

    directory = enroll_device(cluster, tmp_path / "finishing", 128)
    with sparsefed.open_agent(directory) as agent, pytest.raises(SystemExit, match="finished"):
        sparsefed.run_agent(agent, FinishingTrainer())


def test_forked_worker_does_not_keep_the_directory_locked(directory):
    context = multiprocessing.get_context("fork")
    worker = context.Process(target=signal.pause)
    with warnings.catch_warnings(action="ignore"), sparsefed.open_agent(directory):
        worker.start()
    try:
        with sparsefed.open_agent(directory) as agent:
            assert agent.credential == CREDENTIAL
    finally:
        worker.kill()
        worker.join()


@pytest.mark.parametrize("address", ["127.0.0.1:1", "127.0.0.1:2"])
def test_device_of_the_first_release_takes_no_state_to_another_cluster(tmp_path, address):
    enrolled = dataclasses.replace(CREDENTIAL, secret=derive_device_secret(b"a", 0))
    write_enrollment_directory(directory := tmp_path / "ap", enrolled, MANIFEST)
    with sparsefed.open_agent(directory) as agent:
        agent.storage.replace("rows", [b"data"])

    changes = {"secret": derive_device_secret(b"b", 0), "addresses": (address,)}
    changes["authority_certificate"] = "other"  # `init` generates one for each cluster.
    write_enrollment_directory(directory, dataclasses.replace(enrolled, **changes), MANIFEST)

    with sparsefed.open_agent(directory):
        assert not (directory / "state" / "rows").exists()


@pytest.mark.parametrize("is_same_cluster", [True, False])
def test_device_of_the_first_release_identifies_its_cluster_after_rotations_that_it_missed(
    tmp_path, is_same_cluster
):
    enrolled = dataclasses.replace(CREDENTIAL, secret=derive_device_secret(b"a", 0))
    write_enrollment_directory(directory := tmp_path / "ap", enrolled, MANIFEST)
    with sparsefed.open_agent(directory) as agent:
        agent.storage.replace("rows", [b"data"])

    retired = RetiredSecret(b"a" if is_same_cluster else b"other", 0), RetiredSecret(b"b", 0)
    issued = IssuedSecret(0, derive_device_secret(b"c", 0))
    digests = compute_retired_secret_digests({"ap": issued}, ClusterSecrets(b"c", retired))
    installed = dataclasses.replace(
        enrolled,
        secret=issued.secret,
        authority_certificate="rotated",
        retired_secret_digests=digests["ap"],
    )
    write_enrollment_directory(directory, installed, MANIFEST)

    with sparsefed.open_agent(directory):
        assert (directory / "state" / "rows").exists() == is_same_cluster
