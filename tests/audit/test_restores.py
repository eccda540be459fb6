"""The audit checks both sides of a restore, and counts what survives it."""

import pytest
from msgspec.structs import replace

from sparsefed.audit import events
from sparsefed.protocol.messages import Reason, Verdict
from tests.support.histories import UPLOAD_BYTES, assert_only_violation

EPOCH_ID = 77


def start_backup(run):
    for number in run.devices:
        run.writer.record_claim(events.BackupStarted(number))


def restore_backup(run, version, staged=()):
    run.writer.record_claim(events.ClusterObserved(tuple(run.claims), (), ()))
    del run.claims[version:]
    run.epoch = EPOCH_ID, version
    digests = {update.device_number: update.header.digest for update in staged}
    for number, device in run.devices.items():
        run.writer.record_claim(events.BackupRestored(number, *run.epoch, digests.get(number)))
        run.writer.record_epoch(number, EPOCH_ID)
        device.charged_bytes = device.version = 0


def answer_query(run, update, verdict):
    run.send_check_in(update.device_number)
    run.receive_verdict(update, verdict)


def test_only_what_follows_the_backup_is_lost(run):
    run.publish_version([run.contribute_update(0)])
    staged = run.contribute_update(0)
    start_backup(run)
    lost, pending = run.contribute_update(1), run.upload_update(2)
    run.publish_version([staged, lost, pending])
    restore_backup(run, 1, [staged])
    answer_query(run, pending, Verdict.REFUSED)
    run.publish_version([staged, run.contribute_update(2)])

    result = run.run_audit()

    assert (result.violations, result.gaps) == ([], [])
    assert result.acknowledged_count == result.applied_count == 3
    assert result.lost_in_restore_count == 1


def test_backup_must_hold_every_earlier_acknowledgement(run):
    update = run.contribute_update(0)
    start_backup(run)
    run.publish_version([update])
    restore_backup(run, 0)

    assert_only_violation(run.run_audit(), "P1", "acknowledged before a backup that lacks it")


@pytest.mark.parametrize(("count", "evidence"), [(0, "lacks acknowledged"), (2, "repeated")])
def test_restored_update_must_be_applied_once(run, count, evidence):
    staged = run.contribute_update(0)
    run.publish_version([staged, run.contribute_update(1)])
    restore_backup(run, 0, [staged])
    run.publish_version([*[staged] * count, run.contribute_update(1)])

    assert_only_violation(run.run_audit(), "P1", evidence)


def test_update_in_a_restored_version_must_not_be_refused(run):
    run.publish_version([update := run.upload_update(0)])
    restore_backup(run, 1)
    answer_query(run, update, Verdict.REFUSED)

    assert_only_violation(run.run_audit(), "P1", "version 1 has refused")


def test_lost_versions_are_audited_too(run):
    update = run.contribute_update(0)
    run.publish_version([update, update], counted_updates=[update])
    restore_backup(run, 0)

    assert_only_violation(run.run_audit(), "P1", "version 1 has the sum digests")


def test_restore_must_not_change_a_version(run):
    run.publish_version([run.contribute_update(0)])
    restore_backup(run, 1)
    run.claims[0] = replace(run.claims[0], quorum=0)

    assert_only_violation(run.run_audit(), "P4", "the restore changed a record")


def test_device_may_hold_a_lost_version_only_until_its_first_reply(run):
    run.publish_version([run.contribute_update(0)])
    restore_backup(run, 0)
    run.activate_version(0, 1)  # A reboot before the device has dropped the version.
    run.activate_version(0, 0)
    staged = run.contribute_update(0)
    run.activate_version(0, 1)

    assert_only_violation(run.run_audit(staged=[staged]), "P4", "1 versions have no record")


def test_charges_in_the_backup_are_not_taken_for_a_lost_assignment(run):
    run.publish_version([run.contribute_update(0)])
    restore_backup(run, 1)
    run.devices[0].charged_bytes = UPLOAD_BYTES
    run.send_check_in(0)
    run.send_check_in(0)
    run.receive_reply(0, reason=Reason.ROUND_CLOSING)
    run.devices[0].transfer_number += 1
    run.publish_version([run.contribute_update(0)])

    assert run.run_audit().violations == []


def test_device_must_not_return_to_an_earlier_epoch(run):
    run.publish_version([run.contribute_update(0)])
    restore_backup(run, 1)
    run.writer.record_epoch(0, 0)

    assert_only_violation(run.run_audit(), "P4", "entered epoch 0")
