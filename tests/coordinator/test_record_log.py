"""Forces the races and crashes of the record log. Each context is a node with its own table."""

import asyncio
import dataclasses
import itertools
import random
import shutil
import sqlite3
from contextlib import closing, suppress
from unittest.mock import Mock

import msgspec
import pytest

from sparsefed.coordinator.devices import log_pages
from sparsefed.coordinator.devices.commits import RecordWrite, commit_writes
from sparsefed.coordinator.devices.log_checkpoints import (
    is_checkpoint_due,
    list_live_log_blobs,
    read_next_chunk_version,
    write_checkpoint,
)
from sparsefed.coordinator.devices.log_format import SEED_REVISION, TABLE_KIND, encode_rows
from sparsefed.coordinator.devices.log_pages import PAGE_ENTRY_COUNT
from sparsefed.coordinator.devices.store import create_rows
from sparsefed.coordinator.gateway.admission import Admission
from sparsefed.coordinator.leader.publisher import Publisher
from sparsefed.coordinator.leader.retention import save_checkpoint
from sparsefed.coordinator.models.records import Segment
from sparsefed.coordinator.models.segments import count_updates
from sparsefed.coordinator.state.context import get_table_directory
from sparsefed.coordinator.state.records import decode_value
from sparsefed.coordinator.state.transactions import Transaction
from sparsefed.operations.backup import snapshot
from sparsefed.protocol.messages import Reason, Verdict
from sparsefed.storage.blob_directory import BlobDirectory
from sparsefed.storage.blobs import BlobUnavailableError, Replica, get_incarnation_key
from sparsefed.storage.metadata import CorruptMetadataError, FailoverError, MetadataUnavailableError
from sparsefed.storage.sqlite_store import SqliteStore
from sparsefed.storage.store_wrapper import StoreWrapper
from tests.support.admission_calls import submit_message
from tests.support.coordinator_harness import CoordinatorHarness

LONG_SITE = "s" * 3000  # A batch with this record needs a blob.
node_numbers = itertools.count()


class InterruptedStore(StoreWrapper):
    """Runs an action before or after the transaction with a given index."""

    def __init__(self, metadata):
        super().__init__(metadata)
        self.before, self.after, self.count = {}, {}, 0

    async def transact(self, *arguments):
        index, self.count = self.count, self.count + 1
        if index in self.before:
            await self.before[index]()
        revision = await self._metadata.transact(*arguments)
        if index in self.after:
            await self.after[index]()
        return revision


def create_node(harness, **changes):
    directory = harness.context.cache_directory.with_name(f"node{next(node_numbers)}")
    directory.mkdir()
    changes = {"metadata": InterruptedStore(harness.context.metadata), **changes}
    return dataclasses.replace(harness.context, cache_directory=directory / "cache", **changes)


async def prepare_change(context, number, **changes):
    [device] = await context.devices.read_devices([number])
    return device._replace(record=device.record.replace_enrollment(**changes))


async def commit_change(context, number, **changes):
    """Write like a gateway."""
    device = await prepare_change(context, number, **changes)
    [settings] = await context.metadata.read([context.fleet.settings.key])
    [result] = await commit_writes(context, [RecordWrite(device, settings.revision)], lambda: None)
    return result


async def fill_pages(context, page_count, number=0):
    for index in range(page_count * PAGE_ENTRY_COUNT):
        assert await commit_change(context, number, renewal_key_serial=index)


async def read_all(context):
    return await context.devices.read_range(range(100))


async def delete_garbage(harness):
    watermarks, _ = await list_live_log_blobs(harness.context.metadata)
    BlobDirectory(harness.context.cache_directory.with_name("blobs")).delete_garbage(watermarks)


async def upload_through(context, device, header, payload):
    reply, _ = await submit_message(Admission(context), device.sender, header, payload)
    return reply


async def upload_twice(harness, device):
    """Commit two segments with the same update, of which the second loses its comparison."""
    update, other = await device.train(), create_node(harness)
    other.metadata.before[0] = lambda: device.upload(*update)
    reply = await upload_through(other, device, *update)
    assert reply.verdict == Verdict.ACKNOWLEDGED
    assert len(await harness.context.model.list_batch_ids(2**62)) >= 2


async def read_update_count(harness, version):
    [record] = await harness.context.model.read_versions(version, version)
    return record.update_counts[0]


async def test_update_that_lost_against_a_copy_counts_once(harness):
    await upload_twice(harness, harness.devices[0])
    await harness.advance_time()
    head = (await harness.read_view()).head
    assert (head.version, head.aborted_count) == (0, 1)  # The quorum is 2.

    await harness.run_round(harness.devices[1:2])
    assert await read_update_count(harness, 1) == 2


async def test_backup_omits_an_update_that_lost_against_a_copy(harness):
    await upload_twice(harness, harness.devices[0])
    _, stored = await snapshot._read_snapshot(harness.context)

    values = await snapshot._filter_segments(create_node(harness), stored, 0)

    assert [len(snapshot.list_updates(item, 0, 0)[0]) for item in (stored, values)] == [2, 1]
    # A restored cluster has another log, which knows no batch of this one.
    [segment] = [value for key, value in values.items() if key.startswith("segment/")]
    assert decode_value(Segment, segment).batch_id == 0


async def test_update_that_lost_against_its_refusal_is_not_acknowledged(harness):
    device, other = harness.devices[0], create_node(harness)
    header, payload = await device.train()

    async def query_until_refused():
        while (await device.check_in(pending=header)).verdict is None:
            pass

    other.metadata.before[0] = query_until_refused
    reply = await upload_through(other, device, header, payload)

    assert (reply.verdict, reply.verdict_reason) == (Verdict.REFUSED, Reason.TOO_MANY_REPEATS)
    assert len(await harness.context.model.list_batch_ids(2**62)) == 1
    assert await create_node(harness).model.read_segments(0) == {}


@pytest.mark.parametrize(
    ("moment", "verdict", "update_count"),
    [("before", Verdict.REFUSED, 2), ("after", Verdict.ACKNOWLEDGED, 3)],
)
async def test_seal_beside_a_commit_that_no_table_has_applied(
    harness, moment, verdict, update_count
):
    for device in harness.devices[:2]:
        await device.contribute()
    device, other = harness.devices[2], create_node(harness)
    update = await device.train()
    getattr(other.metadata, moment)[0] = harness.advance_time

    assert (await upload_through(other, device, *update)).verdict == verdict
    assert await read_update_count(harness, 1) == update_count


async def test_commit_with_an_unknown_outcome_is_found_in_the_log(harness):
    async def lose_answer():
        raise FailoverError("the answer is lost")

    other = create_node(harness)
    other.metadata.after[0] = lose_answer
    assert await commit_change(other, 0, site="Oslo") is True
    assert other.metadata.count == 2


@pytest.mark.parametrize("page_count", [1, 2, 5])
async def test_delayed_commit_reaches_every_table(harness, page_count):
    reader, writer = create_node(harness), create_node(harness)

    async def advance_log():
        await fill_pages(harness.context, page_count)
        await reader.log.catch_up()

    writer.metadata.before[0] = advance_log
    assert await commit_change(writer, 1, site=LONG_SITE) is True

    assert (await read_all(reader))[1].record.enrollment.site == LONG_SITE
    assert writer.metadata.count == (1 if page_count == 1 else 2)


async def test_late_entry_of_the_previous_page_survives_a_trim(harness):
    writer = create_node(harness)
    await fill_pages(harness.context, 3)

    async def advance_log():
        await fill_pages(harness.context, 1)
        for _ in range(2):
            await write_checkpoint(harness.context)

    writer.metadata.before[0] = advance_log
    assert await commit_change(writer, 1, site="Oslo") is True

    checkpoint = await log_pages.read_checkpoint(writer.metadata)
    position = writer.log.table.get_position()
    assert position.page == checkpoint.previous_position.page - 1
    assert await log_pages.read_tail(writer.metadata, position) is not None


async def test_device_that_never_stops_writing_can_be_revoked(harness, monkeypatch):
    monkeypatch.setattr("sparsefed.coordinator.devices.log._CLAIM_WAIT_SECONDS", 600)
    operator = create_node(harness)

    async def revoke_device():
        device = await prepare_change(operator, 0, revoked=True)
        transaction = Transaction(puts={"cluster/marker": b""})
        return await operator.devices.write_records([device], transaction)

    operator.metadata.before[0] = lambda: commit_change(harness.context, 0, site="Oslo")
    assert not await revoke_device()
    gateway, is_waiting = create_node(harness), asyncio.Event()
    wait_for_claim = gateway.log._wait_for_claim
    gateway.log._wait_for_claim = lambda *arguments: is_waiting.set() or wait_for_claim(*arguments)
    write = asyncio.create_task(commit_change(gateway, 0, site="Lima"))
    await is_waiting.wait()

    assert await revoke_device()
    assert await write is False


@pytest.mark.parametrize("timeout_seconds", [0, 3600])
async def test_abandoned_claim_ends_after_its_timeout(harness, monkeypatch, timeout_seconds):
    """Otherwise every read of the log's tail would transfer it until one of its devices writes."""
    monkeypatch.setattr("sparsefed.coordinator.devices.log._CLAIM_TIMEOUT_SECONDS", timeout_seconds)
    monkeypatch.setattr("sparsefed.coordinator.devices.log._FOLLOW_INTERVAL_SECONDS", 0)
    operator, follower = create_node(harness), create_node(harness)
    devices = [await prepare_change(operator, number, revoked=True) for number in (0, 1)]
    assert not await operator.devices.write_records(devices, Transaction({"cluster/marker": 1}))
    catch_up, ends = follower.log.catch_up, []

    async def record_three_ends():
        if len(ends) == 3:
            raise asyncio.CancelledError
        ends.append(await catch_up())
        return ends[-1]

    follower.log.catch_up = record_three_ends
    with suppress(asyncio.CancelledError):
        await follower.log.follow()

    assert ends[0].claim.numbers == {0, 1}
    assert ends[-1].claim.numbers == ({0, 1} if timeout_seconds else set())


async def test_concurrent_writers_lose_no_increment(harness, monkeypatch):
    monkeypatch.setattr("sparsefed.coordinator.devices.log._CLAIM_WAIT_SECONDS", 0)
    monkeypatch.setattr(log_pages, "_READ_LIMIT", 5 * PAGE_ENTRY_COUNT)
    nodes, counts = [create_node(harness) for _ in range(3)], [0, 0, 0]
    # These two share the table of the first, like the processes of a node.
    nodes += [dataclasses.replace(nodes[0]) for _ in range(2)]

    async def increment_serials(context, generator):
        [settings] = await context.metadata.read([context.fleet.settings.key])
        for _ in range(40):
            numbers = generator.sample(range(3), generator.randint(1, 2))
            devices = [
                item._replace(
                    record=item.record.replace_enrollment(
                        renewal_key_serial=item.record.enrollment.renewal_key_serial + 1
                    )
                )
                for item in await context.devices.read_devices(numbers)
            ]
            if generator.random() < 0.3:
                results = [await context.devices.write_records(devices)] * len(devices)
            else:
                writes = [RecordWrite(item, settings.revision) for item in devices]
                results = await commit_writes(context, writes, lambda: None)
            for number, is_effective in zip(numbers, results, strict=True):
                counts[number] += is_effective

    await asyncio.gather(*map(increment_serials, nodes, map(random.Random, range(5))))

    assert sum(counts) > 0
    for context in (*nodes, create_node(harness)):
        devices = await read_all(context)
        assert [item.record.enrollment.renewal_key_serial for item in devices] == counts


@pytest.mark.parametrize(
    ("moment", "index", "number", "is_committed"),
    [
        ("before", 0, 1, False),
        ("after", 0, 1, False),
        ("before", 1, 1, False),
        ("before", 1, 2, True),
    ],
)
async def test_records_and_keys_commit_together_beside_a_gateway(
    harness, moment, index, number, is_committed
):
    operator = create_node(harness)
    devices = [await prepare_change(operator, number, revoked=True) for number in (0, 1)]

    async def write_as_gateway():
        assert await commit_change(harness.context, number, site="Oslo") is True

    getattr(operator.metadata, moment)[index] = write_as_gateway
    transaction = Transaction(puts={"cluster/marker": b""})
    assert await operator.devices.write_records(devices, transaction) == is_committed

    stored = await read_all(create_node(harness))
    assert [item.record.enrollment.revoked for item in stored[:2]] == [is_committed] * 2
    assert stored[number].record.enrollment.site == "Oslo"
    assert (await operator.metadata.read(["cluster/marker"]) != [None]) == is_committed


async def test_gateway_that_decided_before_a_revocation_loses(harness):
    gateway = create_node(harness)
    devices = [await prepare_change(harness.context, number, revoked=True) for number in (0, 1)]
    gateway.metadata.before[0] = lambda: harness.context.devices.write_records(devices)

    assert await commit_change(gateway, 1, site="Oslo") is False
    assert (await read_all(gateway))[1].record.enrollment.revoked


async def test_rebuilt_leader_replays_the_outcomes_of_trimmed_batches(harness):
    await upload_twice(harness, harness.devices[0])
    await harness.run_round(harness.devices[1:])
    await upload_twice(harness, harness.devices[0])
    lagging = create_node(harness)
    await lagging.log.catch_up()
    await harness.devices[1].contribute()
    for _ in range(2):
        await fill_pages(harness.context, 3, number=2)
        checkpoint = await write_checkpoint(harness.context)
    await harness.context.log.prune_outcomes(checkpoint)
    await delete_garbage(harness)
    assert await log_pages.read_tail(lagging.metadata, lagging.log.table.get_position()) is None

    for context in (harness.context, lagging, create_node(harness)):
        assert await read_all(context) == await read_all(harness.context)
        assert [count_updates(await context.model.read_segments(v)) for v in (0, 1)] == [3, 2]
    harness.context, harness.publisher = lagging, Publisher(lagging)
    await harness.advance_time()
    assert await read_update_count(harness, 2) == 2


async def test_delayed_pruning_keeps_the_outcomes_of_a_later_checkpoint(harness):
    for _ in range(2):
        await fill_pages(harness.context, 3, number=2)
        earlier_checkpoint = await write_checkpoint(harness.context)
    await harness.devices[0].contribute()
    await write_checkpoint(harness.context)
    rebuilt = create_node(harness)
    await rebuilt.log.catch_up()

    await rebuilt.log.prune_outcomes(earlier_checkpoint)

    assert count_updates(await rebuilt.model.read_segments(0)) == 1


async def test_question_about_a_deleted_segment_discards_no_table(harness):
    """A leader that was paused can ask every other node about outcomes that they have pruned."""
    await harness.run_round(harness.devices)
    context, witness = harness.context, create_node(harness)
    leader = create_node(harness, witness=witness.log.check_outcomes)
    batch_ids = await context.model.list_batch_ids(2**62)
    outcomes = await leader.log.read_outcomes(batch_ids)
    assert await save_checkpoint(context, 1, b"")
    await write_checkpoint(context)
    await witness.log.catch_up()
    load_id = witness.log.table.read_header().load_id

    with pytest.raises(MetadataUnavailableError, match="is unknown"):
        await leader.log.confirm_outcomes(batch_ids, outcomes)

    assert witness.log.table.read_header().load_id == load_id


async def test_checkpoint_under_restarts_of_a_replica_leaves_no_other_chunks(harness):
    """Garbage collection keeps the chunks of failed attempts until two checkpoints later."""
    context, key, write_numbers = harness.context, get_incarnation_key("other"), itertools.count()
    incarnations = [await context.metadata.transact({}, {key: b""})]

    class RestartingBlobs:
        read = context.blobs.read

        async def write(self, *arguments):
            pointer = await context.blobs.write(*arguments)
            pointer = msgspec.structs.replace(
                pointer, replicas=(Replica("other", incarnations[-1]),)
            )
            assert await commit_change(context, 0, renewal_key_serial=len(incarnations))
            if next(write_numbers) in (0, 2):
                incarnations.append(await context.metadata.transact({}, {key: b""}))
            return pointer

    checkpoint = await write_checkpoint(dataclasses.replace(context, blobs=RestartingBlobs()))

    pointers = [*checkpoint.chunks, checkpoint.outcomes]
    assert {pointer.replicas for pointer in pointers} == {(Replica("other", incarnations[-1]),)}
    stored_keys = BlobDirectory(context.cache_directory.with_name("blobs")).list_keys()
    assert {key for key in stored_keys if key.startswith(TABLE_KIND)} == {p.key for p in pointers}
    assert await read_all(create_node(harness)) == await read_all(context)


async def test_checkpoint_without_a_witness_writes_no_chunk(harness):
    await harness.devices[0].contribute()
    leader = create_node(harness, witness=Mock(side_effect=BlobUnavailableError))

    with pytest.raises(BlobUnavailableError):
        await write_checkpoint(leader)

    assert not any(harness.context.cache_directory.with_name("blobs").glob(f"{TABLE_KIND}.*"))


@pytest.mark.parametrize("failing_step", range(5))
async def test_crash_at_each_step_of_a_checkpoint_loses_nothing(harness, failing_step):
    """The steps: two blobs, before and after the transaction that also trims, and none."""
    context, steps = harness.context, itertools.count()
    await upload_twice(harness, harness.devices[0])
    assert await commit_change(context, 1, site=LONG_SITE)
    await fill_pages(context, 3)
    await write_checkpoint(context)
    await fill_pages(context, 1)

    async def take_step():
        # Requests continue during a checkpoint, and its records must not be ahead of its position.
        step = next(steps)
        assert await commit_change(context, 2, site=f"{LONG_SITE}{step}")
        await delete_garbage(harness)
        if step == failing_step:
            raise MetadataUnavailableError("the process is killed")

    class InterruptedBlobs:
        read = context.blobs.read

        async def write(self, *arguments):
            pointer = await context.blobs.write(*arguments)
            await take_step()
            return pointer

    writer = dataclasses.replace(
        context, metadata=InterruptedStore(context.metadata), blobs=InterruptedBlobs()
    )
    writer.metadata.before[0] = writer.metadata.after[0] = take_step
    with suppress(MetadataUnavailableError):
        await write_checkpoint(writer)

    checkpoint = await log_pages.read_checkpoint(context.metadata)
    assert checkpoint.number == (2 if failing_step >= 3 else 1)
    rebuilt = create_node(harness)
    assert await read_all(rebuilt) == await read_all(context)
    assert count_updates(await rebuilt.model.read_segments(0)) == 1


async def test_checkpoints_bound_the_keys_and_blobs_of_the_log(harness, monkeypatch):
    monkeypatch.setattr("sparsefed.coordinator.devices.log._BLOB_PAGE_COUNT", 1)
    monkeypatch.setattr("sparsefed.coordinator.devices.log_checkpoints._MINIMUM_ENTRY_COUNT", 32)
    context, blobs = harness.context, harness.context.cache_directory.with_name("blobs")
    assert await commit_change(context, 0, site=LONG_SITE)
    for _ in range(5):
        assert not await is_checkpoint_due(context)
        await fill_pages(context, 2)
        assert await is_checkpoint_due(context)
        await write_checkpoint(context)
        await delete_garbage(harness)

    assert len(await context.metadata.read_range("log/", "log0")) < 6 * PAGE_ENTRY_COUNT
    _, pointers = await list_live_log_blobs(context.metadata)
    stored_keys = BlobDirectory(blobs).list_keys()
    assert {pointer.key for pointer in pointers} <= stored_keys
    assert len(stored_keys) < 7 * PAGE_ENTRY_COUNT


async def test_unreadable_batch_is_never_skipped(harness):
    other = create_node(harness)
    await other.log.catch_up()
    assert await commit_change(harness.context, 0, site=LONG_SITE)
    assert await commit_change(harness.context, 1, site="Oslo")
    [path] = harness.context.cache_directory.with_name("blobs").glob("records.*")
    hidden_path = path.rename(path.with_name("hidden"))

    with pytest.raises(MetadataUnavailableError, match="cannot read blob"):
        await other.devices.read_devices([1])
    hidden_path.rename(path)
    assert await read_all(other) == await read_all(harness.context)


async def test_table_that_is_ahead_of_restored_metadata_is_rebuilt(harness, tmp_path):
    with (
        closing(sqlite3.connect(tmp_path / "metadata.sqlite")) as source,
        closing(sqlite3.connect(tmp_path / "old.sqlite")) as target,
    ):
        source.backup(target)
    for path in tmp_path.glob("metadata*revision*"):
        shutil.copy(path, path.with_name(path.name.replace("metadata", "old")))
    await harness.change_record(harness.devices[0], revoked=True)
    restored = dataclasses.replace(harness.context, metadata=SqliteStore(tmp_path / "old.sqlite"))
    assert get_table_directory(restored.cache_directory).exists()

    harness.admission = Admission(restored)
    assert (await harness.devices[0].check_in()).reason != Reason.REVOKED
    await restored.metadata.close()


async def test_new_log_replaces_every_table_and_refuses_earlier_batches(harness):
    context, writer = harness.context, create_node(harness)
    seed = (await prepare_change(context, 0, site="Lima"))._replace(revision=SEED_REVISION)
    version = await read_next_chunk_version(context.metadata)
    chunk = await context.blobs.write(TABLE_KIND, version, encode_rows(create_rows([seed])))

    async def replace_log():
        await delete_garbage(harness)
        await log_pages.start_log(context.metadata, transaction := Transaction(), [chunk])
        assert await transaction.commit(context.metadata)

    writer.metadata.before[0] = replace_log
    assert await commit_change(writer, 0, site="Oslo") is False
    assert await read_all(context) == await read_all(writer) == [seed]


async def test_outcomes_that_a_second_node_contradicts_are_not_published(tmp_path, monkeypatch):
    harness = await CoordinatorHarness.create(tmp_path)
    await upload_twice(harness, harness.devices[0])
    await harness.devices[1].contribute()
    leader = create_node(harness, witness=create_node(harness).log.check_outcomes)
    table, apply_batch = leader.log.table, leader.log.table.apply_batch

    def ignore_comparisons(position, rows):
        rows.revisions[:] = [row[0] if row else 0 for row in table.read_rows(rows.numbers)]
        apply_batch(position, rows)

    with monkeypatch.context() as patch:
        patch.setattr(table, "apply_batch", ignore_comparisons)
        assert count_updates(await leader.model.read_segments(0)) == 3
    harness.context, harness.publisher = leader, Publisher(leader)
    with pytest.raises(CorruptMetadataError, match="other outcomes"):
        await harness.advance_time()

    await harness.advance_time(0)
    assert await read_update_count(harness, 1) == 2
    await leader.metadata.close()
