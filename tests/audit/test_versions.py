"""P4 and P6: the versions that devices hold, and what check-ins disclose."""

import pytest

from sparsefed.audit.checker import audit_histories
from sparsefed.audit.events import VersionDownload
from sparsefed.protocol.messages import Reason
from tests.support.histories import (
    ScriptedRun,
    assert_only_violation,
    compute_checksums,
    create_lattice,
)


@pytest.fixture
def run(run):
    for _ in range(2):
        run.publish_version([run.contribute_update(1)])
    return run


def test_lower_version_is_reported(run):
    for version in (2, 2, 1):
        run.activate_version(0, version)
    assert_only_violation(run.run_audit(), "P4", "(1, 3) after (2, 3)")


def test_wiped_device_starts_again_from_version_0(run):
    run.activate_version(0, 2)
    run.wipe_device(0)
    run.activate_version(0, 0)
    assert run.run_audit().violations == []


def test_wrong_lattice_on_a_device_is_reported(run):
    lattice = create_lattice(2)
    lattice[-1] += 1
    run.writer.record_activation(0, 2, lattice)
    assert_only_violation(run.run_audit(), "P4", "device 0 saw shell 2 of version 2")


def test_lost_version_is_reported(run):
    run.send_check_in(0)
    run.receive_reply(0, head_version=3, reason=Reason.OVER_BUDGET)
    assert_only_violation(run.run_audit(), "P4", "have no record, first version 3")


def test_activated_version_that_was_never_published_is_reported(run):
    run.activate_version(0, 3)
    assert_only_violation(run.run_audit(), "P4", "have no record, first version 3")


@pytest.mark.parametrize(
    ("checksums", "evidence"),
    [(None, "cannot be downloaded"), (compute_checksums(1), "downloads with the checksums")],
)
def test_version_must_download_unchanged(run, checksums, evidence):
    downloads = (VersionDownload(1, compute_checksums(1)), VersionDownload(2, checksums))
    assert_only_violation(run.run_audit(downloads=downloads), "P4", "version 2", evidence)


def test_downloads_of_all_observers_are_checked(tmp_path):
    runs = [ScriptedRun(tmp_path / str(i), shard_index=i, shard_count=2) for i in range(2)]
    for run, checksums in zip(runs, [compute_checksums(1), None], strict=True):
        run.publish_version([], quorum=0)
        run.finish_history(downloads=(VersionDownload(1, checksums),))
    result = audit_histories([run.directory for run in runs])
    assert_only_violation(result, "P4", "version 1 cannot be downloaded")


def test_stale_device_needs_a_catch_up_or_a_reason(run):
    for number, reason in [(2, Reason.OVER_BUDGET), (3, Reason.NONE)]:
        run.send_check_in(number)
        run.receive_reply(number, reason=reason)
    assert_only_violation(run.run_audit(), "P4", "device 3", "neither a catch-up")


def test_assignment_without_a_catch_up_is_reported(run):
    run.send_check_in(0)
    run.devices[0].version = 2
    run.receive_assignment(0)
    assert_only_violation(run.run_audit(), "P4", "train version 2 without a catch-up")


def test_precise_error_ratio_is_reported(run):
    for error_percent in (None, 0, 85, 200, 87):
        run.send_check_in(0, error_percent=error_percent)
    assert_only_violation(run.run_audit(), "P6", "error_percent=87")
