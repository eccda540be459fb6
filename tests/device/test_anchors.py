"""The files that date the meter, with coarse clocks, power losses and lost files."""

import dataclasses
import os
import time

import pytest

import sparsefed
from sparsefed.device.meter import load_meter_state
from sparsefed.device.state import anchors
from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.operations.enrollment_directory import write_enrollment_directory
from tests.device.test_copied_files import CREDENTIAL, SPENT_BYTES, run_shell, start_meter
from tests.support.operated_cluster import MANIFEST

pytestmark = pytest.mark.integration


@pytest.fixture
def directory(tmp_path):
    write_enrollment_directory(tmp_path / "ap", CREDENTIAL, MANIFEST)
    return tmp_path / "ap"


def test_copy_from_the_same_tick_of_the_clock_is_noticed(directory, monkeypatch):
    read_anchor, path = anchors.read_anchor, directory / "state" / "meter"
    monkeypatch.setattr(
        anchors,
        "read_anchor",
        lambda *arguments: dataclasses.replace(read_anchor(*arguments), change_nanoseconds=0),
    )
    (meter := start_meter(directory)).commit_bytes(1_000)
    copy = path.read_bytes()
    for _ in range(3):
        meter.commit_bytes(1_000)
        assert start_meter(directory).get_spent_bytes() == meter.get_spent_bytes()
    path.write_bytes(copy)
    assert start_meter(directory).get_spent_bytes() > SPENT_BYTES


def test_anchor_of_an_earlier_copy_is_durably_renewed_before_bytes_move(directory, monkeypatch):
    meter, synced_times, fsync = start_meter(directory), {}, os.fsync

    def record_fsync(descriptor):
        fsync(descriptor)
        synced_times[os.fstat(descriptor).st_ino] = os.fstat(descriptor).st_ctime_ns

    meter.save()
    monkeypatch.setattr(os, "fsync", record_fsync)
    for size in (100_000, 1_000_000):
        time.sleep(0.02)
        copied_anchor = load_meter_state(meter._storage, sparsefed.Observer()).anchor
        meter.reserve(size)
        status = (directory / "state" / anchors.ANCHOR_FILE_NAMES[copied_anchor.index]).stat()
        assert synced_times.get(status.st_ino) == status.st_ctime_ns


@pytest.mark.parametrize("command", ["rm ap/state/anchor*", "rm -r ap/state"])
def test_running_meter_outlasts_the_loss_of_its_files(directory, command):
    (meter := start_meter(directory)).commit_bytes(1_000)
    for size in (1_000, 0):
        run_shell(directory, command)
        meter.commit_bytes(size)
        assert start_meter(directory).get_spent_bytes() == 2_000


def test_anchor_that_0_3_0_has_recorded_after_a_downgrade_is_current(tmp_path):
    """That release records no size, although the file has one."""
    storage = DirectoryStorage(tmp_path)
    change_nanoseconds = anchors.touch_anchor(storage, 0).change_nanoseconds
    assert anchors.is_anchor_current(storage, anchors.Anchor(change_nanoseconds))
    assert not anchors.is_anchor_current(storage, anchors.Anchor(change_nanoseconds - 1))
    assert not anchors.is_anchor_current(storage, anchors.Anchor(change_nanoseconds, size=2))
