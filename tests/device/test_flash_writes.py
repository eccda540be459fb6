"""The log of a large residual and the records that are overwritten in place."""

import os

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from sparsefed.device.observer import Observer
from sparsefed.device.state.state_files import load_record, overwrite_record
from sparsefed.device.state.storage import COPY_OFFSET, DirectoryStorage
from sparsefed.protocol.messages import PartialDownload, Verdict
from tests.device.test_state import create_agent, deliver_verdict, reboot, train
from tests.support.devices.device_doubles import PowerLoss, create_square_manifest

# The residual of the two wider slices is a log, and that of the narrowest is not.
MANIFEST = create_square_manifest(512)
OLD_RECORD, NEW_RECORD = PartialDownload(1, 2, 3), PartialDownload(4, 5, 6)
CONTACTS = st.tuples(
    st.sampled_from([3, 3, 2, 2, 1]),
    st.sampled_from([Verdict.ACKNOWLEDGED, Verdict.REFUSED]),
    st.sampled_from([None, None, 0, 1]),
    st.booleans(),
)


def create_trained_agent(update_count, manifest=MANIFEST):
    agent = create_agent(manifest=manifest)
    for index in range(update_count):
        train(agent, 1e-5, nonzero_count=manifest.parameter_count // 100)
        deliver_verdict(agent, Verdict.ACKNOWLEDGED if index % 5 else Verdict.REFUSED)
    return agent


def compute_entropy_bytes(values):
    """Return the size below which no exact encoding of independent `values` can go."""
    _, counts = np.unique(values, return_counts=True)
    return -(counts * np.log2(counts / len(values))).sum() / 8


def read_record(directory):
    return load_record(DirectoryStorage(directory), "record", PartialDownload, Observer())


@settings(max_examples=15, deadline=None)
@given(st.lists(CONTACTS, min_size=4, max_size=10))
def test_mass_reconciles_after_a_power_loss_at_any_write(contacts):
    agent = create_agent(manifest=MANIFEST)
    for shell_count, verdict, crash_countdown, is_write_durable in contacts:
        agent.storage.crash_countdown = crash_countdown
        agent.storage.is_write_durable = is_write_durable
        try:
            train(agent, shell_count=shell_count, nonzero_count=2000)
            deliver_verdict(agent, agent.observer.verdicts.get(agent.updates.sequence, verdict))
        except PowerLoss:
            agent = reboot(agent)
        agent.observer.assert_mass_reconciles(agent.updates)
    assert agent.observer.lost_names == []


def test_dense_changes_write_under_a_fifth_more_than_their_entropy_across_rewrites():
    agent = create_trained_agent(70, create_square_manifest(1224))
    entropy_bytes = sum(map(compute_entropy_bytes, agent.observer.changes.values()))
    assert agent.storage.written_bytes["update"] < min(1.2 * entropy_bytes, 70 * 1_200_000)
    agent.observer.assert_mass_reconciles(reboot(agent).updates)


@pytest.mark.parametrize("tail", [b"\x01", bytes(4096), b"\x04\0\0\0" + b"garbage!"])
def test_torn_entry_loses_no_mass(tail):
    agent = create_trained_agent(3)
    agent.storage.files["update"] += tail
    agent = reboot(agent)
    train(agent)
    agent.observer.assert_mass_reconciles(reboot(agent).updates)
    assert (agent.updates.sequence, agent.observer.lost_names) == (4, [])


@pytest.mark.parametrize("offset", [10, COPY_OFFSET + 10])
def test_overwritten_record_keeps_its_inode_and_survives_one_corrupt_copy(tmp_path, offset):
    storage, path = DirectoryStorage(tmp_path), tmp_path / "record"
    overwrite_record(storage, "record", OLD_RECORD)
    with path.open("r+b") as file:
        overwrite_record(storage, "record", NEW_RECORD)
        assert os.fstat(file.fileno()).st_ino == path.stat().st_ino
        os.pwrite(file.fileno(), b"\xff", offset)
    assert read_record(tmp_path) == NEW_RECORD


@pytest.mark.parametrize(("offset", "expected"), [(0, OLD_RECORD), (COPY_OFFSET, NEW_RECORD)])
def test_power_loss_that_tears_a_copy_leaves_the_other(tmp_path, monkeypatch, offset, expected):
    def tear_last_block(descriptor):
        if os.lseek(descriptor, 0, os.SEEK_CUR) == offset + COPY_OFFSET:
            os.pwrite(descriptor, bytes(COPY_OFFSET), offset)
            raise PowerLoss

    storage = DirectoryStorage(tmp_path)
    overwrite_record(storage, "record", OLD_RECORD)
    monkeypatch.setattr(os, "fdatasync", tear_last_block)
    with pytest.raises(PowerLoss):
        overwrite_record(storage, "record", NEW_RECORD)
    assert read_record(tmp_path) == expected
