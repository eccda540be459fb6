"""P2: wire bytes and charges."""

import math

import pytest

from sparsefed.budget.costs import compute_contact_bytes
from sparsefed.protocol.messages import Action, Reason, Verdict
from tests.support.histories import (
    DAILY_BYTES,
    PART_BYTES,
    UPLOAD_BYTES,
    UPLOAD_LIMITS,
    ScriptedRun,
    assert_only_violation,
)

TRANSFER_BYTES = 3 * PART_BYTES + UPLOAD_BYTES


@pytest.fixture
def run(run):
    """A run in which device 0 is one version behind."""
    run.publish_version([run.contribute_update(1)])
    return run


def test_wire_bytes_add_up_by_day(run):
    for day, byte_count in [(0, DAILY_BYTES), (1, DAILY_BYTES), (1, 1)]:
        run.writer.record_wire_bytes(0, day, byte_count)
    result = run.run_audit()
    assert_only_violation(result, "P2", f"device 0 moved {DAILY_BYTES + 1} wire bytes on day 1")
    assert result.maximum_wire_bytes == DAILY_BYTES + 1


def test_charge_above_the_budget_is_reported(run):
    for _ in range(DAILY_BYTES // TRANSFER_BYTES + 1):
        run.send_check_in(0)
        run.charge_transfer(0)
        run.receive_assignment(0)
        run.receive_verdict(run.send_update(0), Verdict.REFUSED)
        run.devices[0].transfer_number += 1
    assert any("above the budget" in v.message for v in run.run_audit().violations)


@pytest.mark.parametrize("is_first_reply_received", [False, True])
@pytest.mark.parametrize("charge_count", [1, 2])
def test_retry_must_be_free(run, is_first_reply_received, charge_count):
    run.send_check_in(0)
    run.charge_transfer(0)
    if is_first_reply_received:
        run.receive_assignment(0)
    run.send_check_in(0)
    run.devices[0].charged_bytes *= charge_count
    run.receive_assignment(0)

    result = run.run_audit()

    if charge_count == 1:
        assert result.violations == []
    else:
        assert_only_violation(result, "P2", f"{TRANSFER_BYTES} more than its distinct transfers")


@pytest.mark.parametrize(("extra_bytes", "violation_count"), [(0, 0), (1, 1)])
def test_lost_reply_explains_at_most_one_upload_charge(run, extra_bytes, violation_count):
    run.send_check_in(0)
    run.charge_transfer(0)
    run.devices[0].charged_bytes += extra_bytes
    run.send_check_in(0)
    run.receive_reply(0, parts=run.list_parts(0), reason=Reason.ROUND_CLOSING)
    assert len(run.run_audit().violations) == violation_count


@pytest.mark.parametrize(
    ("reason", "violation_count"), [(Reason.OVER_BUDGET, 0), (Reason.PAUSED, 1)]
)
def test_charged_download_may_be_withheld_only_with_a_reason(run, reason, violation_count):
    run.send_check_in(0)
    run.charge_transfer(0)
    run.send_check_in(0)
    run.receive_reply(0, reason=reason)
    assert len(run.run_audit().violations) == violation_count


@pytest.mark.parametrize("has_bytes_for_the_wider_upload", [False, True])
def test_repeat_has_a_narrower_assignment_only_for_lack_of_wire_bytes(
    run, has_bytes_for_the_wider_upload
):
    run.send_check_in(0)
    run.charge_transfer(0)
    spent_bytes = math.ceil(DAILY_BYTES - compute_contact_bytes(TRANSFER_BYTES))
    run.send_check_in(0, spent_bytes=spent_bytes - has_bytes_for_the_wider_upload)
    run.receive_assignment(0, shell_count=2)

    result = run.run_audit()

    if has_bytes_for_the_wider_upload:
        assert_only_violation(result, "P2", f"{UPLOAD_BYTES - UPLOAD_LIMITS[1]} more than")
    else:
        assert result.violations == []


@pytest.mark.parametrize("has_expired", [False, True])
def test_narrow_upload_that_is_charged_twice_after_a_lost_reply_is_reported(run, has_expired):
    run.send_check_in(0)
    run.charge_transfer(0, shell_count=1)
    run.devices[0].charged_bytes += UPLOAD_LIMITS[0]
    run.send_check_in(0, spent_bytes=DAILY_BYTES)
    if has_expired:
        run.receive_reply(0, parts=run.list_parts(0), reason=Reason.ROUND_CLOSING)
    else:
        run.receive_assignment(0, shell_count=1)
    assert_only_violation(run.run_audit(), "P2", "more than its distinct transfers")


@pytest.mark.parametrize(("charged_bytes", "violation_count"), [(20, 0), (33, 0), (34, 1)])
def test_lost_assignment_may_have_the_limit_of_either_pace(
    tmp_path, charged_bytes, violation_count
):
    run = ScriptedRun(tmp_path / "shard-0", first_day_upload_limits=(33, 50, UPLOAD_BYTES))
    run.send_check_in(0)
    run.devices[0].charged_bytes += charged_bytes
    run.send_check_in(0)
    run.receive_reply(0, reason=Reason.ROUND_CLOSING)
    assert len(run.run_audit().violations) == violation_count


@pytest.mark.parametrize(("extra_bytes", "violation_count"), [(13, 0), (14, 1)])
def test_pace_may_change_between_a_lost_assignment_and_its_repeat(
    tmp_path, extra_bytes, violation_count
):
    run = ScriptedRun(tmp_path / "shard-0", first_day_upload_limits=(33, 50, UPLOAD_BYTES))
    run.send_check_in(0)
    run.charge_transfer(0, shell_count=1)
    run.devices[0].charged_bytes += extra_bytes
    run.send_check_in(0)
    run.receive_assignment(0, shell_count=1)
    assert len(run.run_audit().violations) == violation_count


def test_earlier_pace_explains_no_charge_once_the_device_has_had_the_later_one(tmp_path):
    run = ScriptedRun(tmp_path / "shard-0", first_day_upload_limits=(33, 50, UPLOAD_BYTES))
    for extra_bytes in (0, 13):
        run.send_check_in(0)
        run.charge_transfer(0, shell_count=1)
        run.devices[0].charged_bytes += extra_bytes
        run.send_check_in(0)
        run.receive_assignment(0, shell_count=1)
        run.receive_verdict(run.send_update(0), Verdict.REFUSED)
        run.devices[0].transfer_number += 1
    assert_only_violation(run.run_audit(), "P2", "13 more than its distinct transfers")


def test_lost_repeat_of_a_known_transfer_explains_no_charge(run):
    run.send_check_in(0)
    run.charge_transfer(0, shell_count=1)
    run.receive_assignment(0, shell_count=1)
    for _ in range(2):
        run.send_check_in(0)
    run.devices[0].charged_bytes = TRANSFER_BYTES
    run.receive_reply(0, parts=run.list_parts(0), reason=Reason.ROUND_CLOSING)
    assert_only_violation(run.run_audit(), "P2", f"{UPLOAD_BYTES - UPLOAD_LIMITS[0]} more than")


def test_upload_that_is_charged_again_after_a_lost_check_in_is_reported(run):
    run.send_check_in(0)
    update = run.upload_update(0)
    run.devices[0].charged_bytes += UPLOAD_BYTES
    run.receive_verdict(update, Verdict.REFUSED, transfer_number=1)
    assert_only_violation(run.run_audit(), "P2", f"{UPLOAD_BYTES} more than")


@pytest.mark.parametrize(("extra_bytes", "violation_count"), [(0, 0), (1, 1)])
def test_free_refusal_after_midnight_hides_no_later_charge(run, extra_bytes, violation_count):
    update = run.upload_update(0)
    run.devices[0].charged_bytes = 0
    run.receive_verdict(update, Verdict.REFUSED, day=1)
    run.send_check_in(0)
    run.receive_reply(0, day=1, charged_bytes=extra_bytes, reason=Reason.PAUSED)
    assert len(run.run_audit().violations) == violation_count


@pytest.mark.parametrize("upload_charge", [0, 70])
def test_lost_reply_after_midnight_may_have_a_verdict_and_an_assignment(run, upload_charge):
    update = run.upload_update(0)
    for _ in range(2):
        run.send_check_in(0)
    run.devices[0].charged_bytes = upload_charge + UPLOAD_BYTES
    run.receive_verdict(update, Verdict.REFUSED, day=1, reason=Reason.ROUND_CLOSING)
    assert run.run_audit().violations == []


@pytest.mark.parametrize(("charge_count", "violation_count"), [(1, 0), (2, 1)])
def test_repeat_after_midnight_may_get_only_the_new_day(run, charge_count, violation_count):
    for _ in range(2):
        run.send_check_in(0)
    run.devices[0].charged_bytes = charge_count * 3 * PART_BYTES
    run.receive_reply(0, day=1, action=Action.CHECK_IN)
    run.send_check_in(0)
    run.receive_reply(0, day=1, parts=run.list_parts(0))
    assert len(run.run_audit().violations) == violation_count


def test_check_in_that_timed_out_may_be_charged_after_a_later_reply(run):
    for _ in range(2):
        run.send_check_in(0)
    run.receive_reply(0, transfer_number=0, reason=Reason.ROUND_CLOSING)
    run.charge_transfer(0)
    run.send_check_in(0)
    run.receive_reply(0, parts=run.list_parts(0))
    assert run.run_audit().violations == []


def test_transfer_is_charged_again_on_a_new_day(run):
    for day in range(2):
        run.send_check_in(0)
        run.receive_reply(0, day=day, parts=run.list_parts(0), charged_bytes=3 * PART_BYTES)
    assert run.run_audit().violations == []


def test_uncharged_download_is_reported(run):
    run.send_check_in(0)
    run.receive_reply(0, parts=run.list_parts(0))
    assert_only_violation(run.run_audit(), "P2", f"but it was sent {3 * PART_BYTES}")


def test_ledger_that_forgets_a_charge_is_reported(run):
    run.send_check_in(1)
    run.receive_reply(1, charged_bytes=0, reason=Reason.PAUSED)
    assert_only_violation(run.run_audit(), "P2", f"an earlier reply had {UPLOAD_BYTES}")
