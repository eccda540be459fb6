"""The privacy allowance in an enrollment directory whose files are installed, lost or copied."""

import dataclasses
import shutil
import time

import pytest

import sparsefed
from sparsefed.device.enrollment.storage import EnrollmentStorage
from sparsefed.device.meter import WireMeter
from sparsefed.device.privacy.guard import PrivacyGuard
from sparsefed.device.state.origin import discard_copied_meter, prepare_first_meter
from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.operations.enrollment_directory import write_enrollment_directory
from sparsefed.protocol.credentials import Credential
from tests.support.operated_cluster import MANIFEST

CREDENTIAL = Credential("ap", 0, 512, b"secret", ("127.0.0.1:1",), "", 1, 10**7, privacy_epsilon=8)
SUCCESSOR = dataclasses.replace(CREDENTIAL, device_number=1, secret=b"other")


@pytest.fixture
def directory(tmp_path):
    write_enrollment_directory(tmp_path / "ap", CREDENTIAL, MANIFEST)
    return tmp_path / "ap"


def start_agent(directory):
    """Return the allowance and the meter, which are opened in the order of `run_agent`."""
    with sparsefed.open_agent(directory, observer := sparsefed.Observer()) as agent:
        discard_copied_meter(agent.storage, observer)
        meter = WireMeter(agent.storage, agent.credential, time.monotonic, observer)
        storage = EnrollmentStorage(directory)
        guard = PrivacyGuard(agent.credential, agent.storage, sparsefed.Host(), observer, storage)
    meter.commit_bytes(1_000)
    return guard._allowance, meter


def is_available_after_restart(directory):
    return start_agent(directory)[0].is_available


def copy_files(source, target):
    time.sleep(0.02)  # Change times have the resolution of the kernel's tick.
    shutil.copytree(source, target, dirs_exist_ok=True)


def install_files(directory, credential):
    write_enrollment_directory(source := directory.with_name("new"), credential, MANIFEST)
    copy_files(source, directory)


@pytest.mark.parametrize("is_spent", [False, True])
@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize(
    "credential",
    [CREDENTIAL, dataclasses.replace(CREDENTIAL, has_checked_in=True), SUCCESSOR],
    ids=["first", "repeated", "successor"],
)
def test_enrollment_files_do_not_change_the_allowance(directory, credential, is_running, is_spent):
    allowance, meter = start_agent(directory)
    if is_spent:
        allowance.count_sample(0, 1)

    install_files(directory, credential)
    if is_running:
        meter.commit_bytes(1_000)

    for _ in range(2):
        assert start_agent(directory)[0].record.sample_count == int(is_spent)


@pytest.mark.parametrize("is_damaged", [False, True])
def test_enrollment_files_do_not_renew_a_lost_count(directory, is_damaged):
    _, meter = start_agent(directory)
    for path in directory.glob("state/privacy-*"):
        path.write_bytes(b"damaged") if is_damaged else path.unlink()

    install_files(directory, SUCCESSOR)
    meter.commit_bytes(1_000)

    assert not is_available_after_restart(directory)


@pytest.mark.parametrize("pattern", ["privacy-*", "privacy-[!a]*", "*"])
def test_restored_count_is_spent(directory, tmp_path, pattern):
    allowance, meter = start_agent(directory)
    (backup := tmp_path / "backup").mkdir()
    for path in directory.glob(f"state/{pattern}"):
        shutil.copy(path, backup)
    allowance.count_sample(0, 1)

    copy_files(backup, directory / "state")
    meter.commit_bytes(1_000)

    assert not is_available_after_restart(directory)


def test_copied_directory_has_no_allowance(directory, tmp_path):
    start_agent(directory)

    copy_files(directory, tmp_path / "copy")

    assert not is_available_after_restart(tmp_path / "copy")
    assert is_available_after_restart(directory)


@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_first_boot_with_a_copied_state_writes_no_allowance(
    directory, tmp_path, is_earlier_release
):
    start_agent(directory)[0].count_sample(0, 1)
    copy_files(directory, copy := tmp_path / "copy")
    for path in copy.rglob("privacy-*") if is_earlier_release else ():
        path.unlink()

    prepare_first_meter(DirectoryStorage(copy / "state"), CREDENTIAL, sparsefed.Observer())

    assert not is_available_after_restart(copy)
