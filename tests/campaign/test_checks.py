"""The checks accept what a restore may lose, and report what it may not."""

from types import SimpleNamespace

import numpy as np
import pytest
import xxhash

from sparsefed.campaign.recording.checks import (
    _is_undone_version,
    check_quorums,
    check_sums,
    check_verdicts,
)
from sparsefed.campaign.recording.record import Backup, Branch, Update, Version
from sparsefed.compression.codec import add_payload
from sparsefed.compression.update import compress_update
from sparsefed.protocol.messages import Compression
from tests.support.scripted_fleet import MANIFEST

SIZE = MANIFEST.parameter_count
BACKUP = Backup("backup", branch_index=0, start_time=10, end_time=20, version=0)
BEFORE_BACKUP, DURING_BACKUP, AFTER_BACKUP, RESTORE_TIME, AFTER_RESTORE = 5, 15, 25, 30, 35


def create_update(time, *verdicts):
    change = np.full(SIZE, 1000, np.int32)
    payload = compress_update(change, MANIFEST, next(iter(Compression)), 10, 10**9)
    return Update("update", time, 0, 7, 1, [0, SIZE], payload, list(verdicts))


def create_version(number, updates, quorum=0):
    sums = np.zeros(SIZE, "<i8")
    for update in updates:
        add_payload(sums, update.payload)
    digests = [xxhash.xxh3_128_digest(sums.tobytes())]
    return Version(number, 0.0, [len(updates)], digests, [], None, None, quorum)


def run_check(check, branches, update):
    return list(check(branches, [SimpleNamespace(updates={1: update})]))


@pytest.mark.parametrize(
    ("time", "verdict", "valid_counts"),
    [
        (BEFORE_BACKUP, "ACKNOWLEDGED", [1]),
        (BEFORE_BACKUP, "REFUSED", [0]),
        (DURING_BACKUP, "ACKNOWLEDGED", [0, 1]),
        (AFTER_BACKUP, "ACKNOWLEDGED", [0]),
        (AFTER_RESTORE, "ACKNOWLEDGED", [1]),
    ],
)
@pytest.mark.parametrize("restore_count", [1, 2])
def test_how_often_an_update_may_be_applied_after_restores(
    time, verdict, valid_counts, restore_count
):
    update = create_update(time, (time + 1, verdict))
    second_backup = Backup("second", branch_index=1, start_time=40, end_time=50, version=0)
    branches = [Branch(), Branch(RESTORE_TIME, BACKUP), Branch(60, second_backup)]
    branches = branches[: restore_count + 1]

    for count in range(3):
        branches[-1].versions = {1: create_version(1, [update] * count)}
        assert (run_check(check_sums, branches, update) == []) == (count in valid_counts)


@pytest.mark.parametrize(("time", "violation_count"), [(BEFORE_BACKUP, 1), (AFTER_BACKUP, 0)])
def test_restore_may_change_only_a_verdict_from_after_the_backup(time, violation_count):
    update = create_update(time, (time + 1, "ACKNOWLEDGED"), (AFTER_RESTORE, "REFUSED"))
    branches = [Branch(), Branch(RESTORE_TIME, BACKUP)]
    assert len(run_check(check_verdicts, branches, update)) == violation_count


def test_acknowledgement_on_other_base_weights_is_a_violation():
    update = create_update(1, (2, "ACKNOWLEDGED"))
    assert not run_check(check_verdicts, [Branch(slice_crcs={0: {SIZE: 7}})], update)
    assert run_check(check_verdicts, [Branch(slice_crcs={0: {SIZE: 8}})], update)


def test_acknowledged_update_must_be_staged_on_the_last_version():
    update = create_update(1, (2, "ACKNOWLEDGED"))
    assert run_check(check_sums, [Branch(staged_digests=[])], update)


@pytest.mark.parametrize(("quorum", "violation_count"), [(0, 1), (1, 0), (2, 1)])
def test_version_needs_its_quorum_unless_a_rollback_follows(quorum, violation_count):
    update = create_update(1)
    versions = {1: create_version(1, [update], quorum), 2: create_version(2, [update], 1)}
    assert len(run_check(check_quorums, [Branch(versions=versions)], update)) == violation_count


@pytest.mark.parametrize(
    ("name", "cause", "next_version", "expected"),
    [
        ("shell-0", "its model replaced", 3, True),
        ("shell-0", "its model replaced", 2, False),
        ("shell-0", "its log is damaged", 3, False),
        ("update", "its model replaced", 3, False),
    ],
)
def test_agent_may_discard_weights_only_after_missing_two_replacements(
    name, cause, next_version, expected
):
    branch = Branch(versions={number: create_version(number, []) for number in (1, 2, 3)})
    activations = [(1, 1), (3, 0), (4, next_version)]
    events = [{"kind": "activation", "time": time, "version": item} for time, item in activations]
    loss = {"name": name, "cause": cause, "time": 2}
    assert _is_undone_version([branch], SimpleNamespace(events=events), loss) is expected
