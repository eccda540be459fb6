import asyncio
import dataclasses

import pytest
from msgspec.structs import replace

from sparsefed.coordinator.gateway.admission import Admission
from sparsefed.coordinator.gateway.ledger import MAXIMUM_REPEAT_COUNT
from sparsefed.coordinator.models.head_transitions import seal_round
from sparsefed.coordinator.models.segments import count_updates
from sparsefed.coordinator.state.control import change_settings
from sparsefed.coordinator.state.view import write_head
from sparsefed.protocol.binary import DecodeError
from sparsefed.protocol.messages import Action, Reason, Verdict
from sparsefed.storage.metadata import FailoverError
from sparsefed.units import SECONDS_PER_DAY
from tests.support.admission_calls import submit_message
from tests.support.coordinator_harness import ROUND_SECONDS


async def count_staged(harness, version=0):
    return count_updates(await harness.context.model.read_segments(version))


async def test_concurrent_duplicates_on_several_gateways_are_staged_once(harness):
    header, payload = await harness.devices[0].train()
    gateways = [Admission(harness.context) for _ in range(3)] * 3
    sender = harness.get_sender(0)
    answers = await asyncio.gather(
        *(submit_message(item, sender, header, payload) for item in gateways)
    )
    replies = [answer.reply for answer in answers]
    assert {reply.verdict for reply in replies} == {Verdict.ACKNOWLEDGED}
    assert len({reply.charged_bytes for reply in replies}) == 1
    assert await count_staged(harness) == 1


async def test_conflict_of_one_device_does_not_fail_its_batch(harness):
    updates = [await device.train() for device in harness.devices]
    write = harness.context.blobs.write

    async def write_during_conflict(*arguments):
        await harness.change_record(harness.devices[1], revoked=True)
        return await write(*arguments)

    harness.context.blobs.write = write_during_conflict
    uploads = [
        device.upload(*update) for device, update in zip(harness.devices, updates, strict=True)
    ]
    verdicts = [reply.verdict for reply in await asyncio.gather(*uploads)]
    assert verdicts == [Verdict.ACKNOWLEDGED, Verdict.REFUSED, Verdict.ACKNOWLEDGED]
    assert await count_staged(harness) == 2


async def test_device_that_finds_a_late_version_trains_in_the_same_round(harness):
    view = await harness.read_view()
    deadline = view.schedule.get_deadline(view.time)
    await write_head(harness.context, view, seal_round(view.head, deadline, 0))
    reply = await harness.devices[0].check_in()
    assert reply.reason is Reason.ROUND_CLOSING
    assert reply.time < reply.next_check_in < deadline - reply.round_seconds / 2
    await harness.advance_time(reply.next_check_in - reply.time)
    assert (await harness.devices[0].check_in()).assignment.deadline == deadline


async def test_upload_that_races_with_the_seal_is_refused(harness):
    for device in harness.devices[:2]:
        await device.contribute()
    update = await harness.devices[2].train()
    write = harness.context.blobs.write

    async def write_during_seal(*arguments):
        harness.context.blobs.write = write
        await harness.advance_time()
        return await write(*arguments)

    harness.context.blobs.write = write_during_seal
    reply = await harness.devices[2].upload(*update)
    assert (reply.verdict, reply.verdict_reason) == (Verdict.REFUSED, Reason.VERSION_CLOSED)
    assert await count_staged(harness) == 2


async def test_query_returns_the_original_verdict_many_versions_later(harness):
    header, _ = await harness.devices[0].contribute()
    for _ in range(3):
        await harness.run_round(harness.devices[1:])
    reply = await harness.devices[0].check_in(pending=header)
    assert (reply.verdict, reply.head_version) == (Verdict.ACKNOWLEDGED, 3)


async def test_query_about_an_unseen_update_asks_for_it_without_a_second_charge(harness):
    device = harness.devices[0]
    first = await device.check_in()
    header, payload = device.create_update(first)
    query = await device.check_in(pending=header)
    assert (query.action, query.verdict) == (Action.UPLOAD, None)
    reply = await device.upload(header, payload)
    assert reply.verdict == Verdict.ACKNOWLEDGED
    assert first.charged_bytes == query.charged_bytes == reply.charged_bytes > 0


async def test_recorded_refusal_also_refuses_a_delayed_upload(harness):
    device = harness.devices[0]
    header, payload = await device.train()
    for _ in range(MAXIMUM_REPEAT_COUNT):
        assert (await device.check_in(pending=header)).action == Action.UPLOAD
    assert (await device.check_in(pending=header)).verdict_reason == Reason.TOO_MANY_REPEATS
    assert (await device.upload(header, payload)).verdict == Verdict.REFUSED
    assert await count_staged(harness) == 0


async def test_reused_sequence_is_superseded(harness):
    device = harness.devices[0]
    reply = await device.check_in()
    await device.upload(*device.create_update(reply))
    device.sequence = 0
    assert (await device.check_in()).verdict == Verdict.SUPERSEDED
    assert (await device.upload(*device.create_update(reply))).verdict == Verdict.SUPERSEDED
    assert await count_staged(harness) == 1


async def test_second_update_for_one_version_is_refused(harness):
    device = harness.devices[0]
    reply = await device.check_in()
    await device.upload(*device.create_update(reply))
    second = await device.upload(*device.create_update(reply))
    assert (second.verdict, second.verdict_reason) == (Verdict.REFUSED, Reason.ALREADY_CONTRIBUTED)


async def test_payload_with_another_digest_gets_no_verdict(harness):
    device = harness.devices[0]
    header, payload = await device.train()
    with pytest.raises(DecodeError, match="digest"):
        await device.upload(header, payload[::-1])
    assert (await device.upload(header, payload)).verdict == Verdict.ACKNOWLEDGED


async def test_update_wider_than_the_tier_is_refused(harness):
    device = harness.devices[0]
    header, payload = await device.train()
    reply = await device.upload(dataclasses.replace(header, shell_count=2), payload)
    assert reply.verdict_reason == Reason.INVALID_PAYLOAD


async def test_repeated_transfer_is_free_and_bounded(harness):
    for _ in range(20):
        await harness.run_round(harness.devices[:2])
    device = harness.devices[2]
    first, _ = await device.request()
    assert sum(part.length for part in first.parts) > 0
    for _ in range(MAXIMUM_REPEAT_COUNT):
        assert (await device.request())[0] == first
    last, chunks = await device.request()
    assert (last.reason, chunks) == (Reason.TOO_MANY_REPEATS, [])
    assert last.charged_bytes == first.charged_bytes


async def test_lower_transfer_number_moves_no_bytes(harness):
    for _ in range(2):
        await harness.run_round()
    reply, chunks = await harness.devices[0].request(transfer_number=1)
    assert (reply.reason, reply.transfer_number, chunks) == (Reason.STALE_TRANSFER, 2, [])


async def test_spent_budget_is_refused_until_the_next_day(harness):
    await harness.run_round(harness.devices[:2])
    view, device = await harness.read_view(), harness.devices[2]
    spent = {"day": view.clock.day, "spent_bytes": view.control.plan.daily_bytes}
    reply = await device.check_in(**spent)
    assert (reply.reason, reply.parts, reply.charged_bytes) == (Reason.OVER_BUDGET, (), 0)
    assert reply.next_check_in // SECONDS_PER_DAY == view.clock.day + 1
    await harness.advance_time(SECONDS_PER_DAY)
    assert (await device.check_in(**spent)).action == Action.TRAIN


async def test_ledger_refuses_a_device_that_under_reports_its_bytes(harness):
    await harness.run_round(harness.devices[:2])
    view, device = await harness.read_view(), harness.devices[2]
    ledger = (await harness.read_record(device)).ledger
    full = replace(ledger, day=view.clock.day, charged_bytes=view.control.plan.daily_bytes)
    await harness.change_record(device, ledger=full)
    reply = await device.check_in()
    assert (reply.reason, reply.parts) == (Reason.OVER_BUDGET, ())


async def test_late_device_is_sent_to_the_next_round(harness):
    await harness.advance_time(ROUND_SECONDS - 10)
    reply = await harness.devices[0].check_in()
    assert (reply.action, reply.reason) == (Action.WAIT, Reason.ROUND_CLOSING)
    await harness.advance_time(reply.next_check_in - reply.time)
    assert (await harness.devices[0].check_in()).action == Action.TRAIN


async def test_delayed_duplicate_of_a_late_check_in_is_not_charged(harness):
    await harness.advance_time(ROUND_SECONDS - 10)
    device = harness.devices[0]
    reply = await device.check_in()
    await harness.advance_time(reply.next_check_in - reply.time)
    duplicate, _ = await device.request(transfer_number=1)
    assert (duplicate.charged_bytes, duplicate.assignment) == (0, None)
    assert (await device.check_in()).action == Action.TRAIN


async def test_paused_cluster_serves_downloads_but_selects_nobody(harness):
    await harness.run_round()
    await change_settings(harness.context, lambda settings: replace(settings, paused=True))
    reply = await harness.devices[0].check_in()
    assert (reply.reason, reply.assignment) == (Reason.PAUSED, None)
    assert harness.devices[0].progress[0].version == 1


async def test_revoked_device_gets_no_model_and_its_staged_update_is_applied(harness):
    for device in harness.devices[:2]:
        await device.contribute()
    await harness.change_record(harness.devices[0], revoked=True)
    await harness.advance_time()
    reply = await harness.devices[0].check_in()
    assert (reply.head_version, reply.reason, reply.parts) == (1, Reason.REVOKED, ())


async def test_repeated_transfer_stays_within_the_wire_budget(harness):
    for _ in range(20):
        await harness.run_round(harness.devices[:2])
    view, device = await harness.read_view(), harness.devices[2]
    plan = view.control.plan
    first, _ = await device.request()
    assert sum(part.length for part in first.parts) > 300
    spent_bytes = plan.daily_bytes - plan.contact_overhead_bytes - 300
    repeat, _ = await device.request(day=view.clock.day, spent_bytes=spent_bytes)
    assert 0 < sum(part.length for part in repeat.parts) < 300
    assert (repeat.action, repeat.reason) == (Action.WAIT, Reason.OVER_BUDGET)
    assert repeat.charged_bytes == first.charged_bytes


async def test_lost_reply_with_a_verdict_and_a_download_is_not_charged_again(harness):
    device = harness.devices[0]
    header, _ = await device.train()
    for _ in range(20):
        await harness.run_round(harness.devices[1:])
    first, _ = await device.request(pending=header, can_train=False)
    assert first.verdict == Verdict.REFUSED
    assert sum(part.length for part in first.parts) > 0
    repeat, _ = await device.request(pending=header, can_train=False)
    assert (repeat.parts, repeat.charged_bytes) == (first.parts, first.charged_bytes)


@pytest.mark.parametrize("outcome", ["lost", "committed", "delayed"])
async def test_failover_during_a_commit_needs_no_retry_by_the_device(harness, outcome):
    metadata, device = harness.context.metadata, harness.devices[0]
    transact, delayed_calls = metadata.transact, []

    async def fail_once(*arguments):
        metadata.transact = transact
        if outcome == "committed":
            await transact(*arguments)
        elif outcome == "delayed":
            delayed_calls.append(arguments)
        raise FailoverError

    metadata.transact = fail_once
    first_reply = await device.check_in()
    metadata.transact = fail_once
    reply = await device.upload(*device.create_update(first_reply))

    assert reply.verdict == Verdict.ACKNOWLEDGED
    assert reply.charged_bytes == first_reply.assignment.upload_bytes
    assert [await transact(*arguments) for arguments in delayed_calls] == [None] * len(
        delayed_calls
    )
    assert await count_staged(harness) == 1


@pytest.mark.parametrize("is_delayed", [False, True])
async def test_commit_with_an_unknown_outcome_is_not_a_replayed_download(harness, is_delayed):
    metadata, device = harness.context.metadata, harness.devices[0]
    await harness.run_round(harness.devices[1:])
    transact = metadata.transact

    async def fail_once(*first_arguments):
        async def commit_both(*arguments):
            metadata.transact = transact
            await transact(*first_arguments)
            return await transact(*arguments)

        metadata.transact = commit_both if is_delayed else transact
        if not is_delayed:
            await transact(*first_arguments)
        raise FailoverError

    metadata.transact = fail_once
    reply, _ = await device.request(spent_bytes=5_000, carried_bytes=3_000)

    ledger = (await harness.read_record(device)).ledger
    assert reply.action is Action.TRAIN
    assert sum(part.length for part in reply.parts) > 0
    assert (ledger.replayed_bytes, ledger.unmetered_bytes) == (0, 0)


async def test_concurrent_copies_of_a_check_in_are_separate_repeats(harness):
    device = harness.devices[0]
    await harness.run_round(harness.devices[1:])

    await asyncio.gather(*(device.request() for _ in range(4)))

    assert (await harness.read_record(device)).progress.transfer.repeat_count == 3


@pytest.mark.parametrize("is_committed", [False, True])
async def test_copies_of_a_check_in_do_not_share_a_commit_after_a_failover(harness, is_committed):
    metadata, device = harness.context.metadata, harness.devices[0]
    await harness.run_round(harness.devices[1:])
    transact = metadata.transact

    async def fail_once(*arguments):
        metadata.transact = transact
        if is_committed:
            await transact(*arguments)
        raise FailoverError

    metadata.transact = fail_once
    results = await asyncio.gather(*(device.request() for _ in range(MAXIMUM_REPEAT_COUNT + 3)))

    assert sum(bool(reply.parts) for reply, _ in results) == 1 + MAXIMUM_REPEAT_COUNT
