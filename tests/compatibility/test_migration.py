"""The migration of released metadata gives one result, whatever interrupts or overlaps it."""

import asyncio
import itertools

import msgspec
import pytest
from msgspec.structs import asdict, replace

from sparsefed.budget.recipe import Recipe, ServerOptimizer
from sparsefed.coordinator.devices import log_pages
from sparsefed.coordinator.devices.flat_records import FlatRecord
from sparsefed.coordinator.devices.log import RecordLog
from sparsefed.coordinator.devices.store import DeviceStore
from sparsefed.coordinator.devices.totals.scanner import FleetScanner
from sparsefed.coordinator.fleet.keys import CLOCK_KEY
from sparsefed.coordinator.leader.pacing import update_pace
from sparsefed.coordinator.leader.publisher import Publisher
from sparsefed.coordinator.migration import metadata as migration
from sparsefed.coordinator.migration.control import CONTROL_KEY, EarlierControl
from sparsefed.coordinator.migration.devices import DEVICE_PREFIX, INDEX_PREFIXES, get_device_key
from sparsefed.coordinator.migration.formats import FORMAT_KEY, INCARNATION_VALUE, MetadataFormat
from sparsefed.coordinator.state.records import MEMBERSHIP_KEY, decode_value, encode_value
from sparsefed.coordinator.state.schema import encode_control
from sparsefed.errors import InputError
from sparsefed.storage.blob_directory import LocalBlobStore
from sparsefed.storage.blobs import get_incarnation_key
from sparsefed.storage.metadata import ALL_KEYS, MetadataUnavailableError, get_key_range
from sparsefed.storage.sqlite_store import SqliteStore
from sparsefed.storage.store_wrapper import StoreWrapper
from tests.support.coordinator_harness import CoordinatorHarness
from tests.support.release_fixtures import extract_fixture


class InterruptedStore(StoreWrapper):
    """Awaits `interrupt` before and after each transaction."""

    def __init__(self, metadata, interrupt):
        super().__init__(metadata)
        self._interrupt = interrupt

    async def transact(self, *arguments):
        await self._interrupt()
        revision = await self._metadata.transact(*arguments)
        await self._interrupt()
        return revision


def interrupt_once(metadata, step_index, action):
    indices = itertools.count()

    async def interrupt():
        if next(indices) == step_index:
            await action()

    return InterruptedStore(metadata, interrupt)


async def read_values(metadata):
    return {entry.key: entry.value for entry in await metadata.read_range(*ALL_KEYS)}


async def replace_values(metadata, values):
    await metadata.transact({}, {}, [ALL_KEYS])
    await metadata.transact({}, values)


@pytest.fixture
def blobs(tmp_path):
    return LocalBlobStore(tmp_path / "blobs")


@pytest.fixture
def migrate_metadata(blobs):
    def run_migration(metadata, uses_etcd, report_state=str):
        return migration.migrate_metadata(metadata, blobs, uses_etcd, report_state)

    return run_migration


@pytest.fixture
def store(metadata, blobs, tmp_path):
    return DeviceStore(metadata, RecordLog(metadata, blobs, tmp_path / "table"))


@pytest.fixture
async def metadata(tmp_path, monkeypatch, request):
    """A released node's metadata. Each device is a batch of its own."""
    monkeypatch.setattr(migration, "_BATCH_SIZE", 1)
    monkeypatch.setattr(migration, "_BACKOFF_SECONDS", 0)
    monkeypatch.setattr(log_pages, "generate_batch_id", lambda: 1)
    extract_fixture(f"{getattr(request, 'param', '0.3.1')}/one_node", tmp_path)
    [path] = tmp_path.rglob("metadata.sqlite")
    yield (metadata := SqliteStore(path))
    await metadata.close()


RELEASES = pytest.mark.parametrize("metadata", ["0.1.0", "0.2.0", "0.3.0", "0.3.1"], indirect=True)


@RELEASES
async def test_every_field_of_every_device_is_kept_and_found(metadata, store, migrate_metadata):
    released = await read_values(metadata)
    count = sum(decode_value(EarlierControl, released[CONTROL_KEY]).device_counts.values())
    expected = [decode_value(FlatRecord, released[get_device_key(n)]) for n in range(count)]

    await migrate_metadata(metadata, uses_etcd=False)

    devices = await store.read_devices(range(count))
    assert [FlatRecord.from_record(device.record) for device in devices] == expected != []
    found = await store.find_by_ids([record.device_id for record in expected])
    assert list(found.values()) == devices
    obsolete_prefixes = (CONTROL_KEY, DEVICE_PREFIX, *INDEX_PREFIXES, migration._CHUNK_PREFIX)
    assert [key for key in await read_values(metadata) if key.startswith(obsolete_prefixes)] == []


@RELEASES
async def test_kill_before_or_after_any_transaction_changes_no_result(metadata, migrate_metadata):
    async def kill_node():
        raise ChildProcessError

    released = await read_values(metadata)
    await migrate_metadata(metadata, uses_etcd=False)
    expected = await read_values(metadata)

    for step_index in itertools.count():
        await replace_values(metadata, released)
        try:
            await migrate_metadata(interrupt_once(metadata, step_index, kill_node), uses_etcd=False)
            break
        except ChildProcessError:
            await migrate_metadata(metadata, uses_etcd=False)
        assert await read_values(metadata) == expected
    assert step_index >= 10


@pytest.mark.parametrize("step_index", range(0, 10, 2))
async def test_paused_node_commits_nothing_after_another_has_finished(
    metadata, step_index, migrate_metadata
):
    expected = {}

    async def migrate_and_serve():
        await migrate_metadata(metadata, uses_etcd=False)
        values = await read_values(metadata)
        later_values = {key: b"later" for key in values if key != FORMAT_KEY}
        await metadata.transact({}, later_values | {"lookup/0000000009": b"later"})
        expected.update(await read_values(metadata))

    await migrate_metadata(interrupt_once(metadata, step_index, migrate_and_serve), uses_etcd=False)

    assert await read_values(metadata) == expected


async def test_write_of_an_earlier_release_during_a_batch_is_kept(
    metadata, store, migrate_metadata
):
    async def change_site():
        [entry] = await metadata.read([get_device_key(0)])
        record = replace(decode_value(FlatRecord, entry.value), site="moved")
        await metadata.transact({}, {entry.key: encode_value(record)})

    await migrate_metadata(interrupt_once(metadata, 2, change_site), uses_etcd=False)

    [device] = await store.read_devices([0])
    assert device.record.enrollment.site == "moved"


async def test_write_of_an_earlier_release_after_its_batch_fails(metadata, store, migrate_metadata):
    [entry] = await metadata.read([get_device_key(0)])
    revisions = []

    async def write_record():
        revisions.append(await metadata.transact({entry.key: entry.revision}, {entry.key: b""}))

    await migrate_metadata(interrupt_once(metadata, 3, write_record), uses_etcd=False)

    assert revisions == [None]
    [device] = await store.read_devices([0])
    assert FlatRecord.from_record(device.record) == decode_value(FlatRecord, entry.value)


async def test_migration_waits_for_a_majority_of_the_voters(metadata, migrate_metadata):
    nodes = [{"name": name, "voter": name != "d"} for name in "abcd"]
    registrations = {"a": INCARNATION_VALUE, "b": b"301", "d": INCARNATION_VALUE}
    puts = {get_incarnation_key(name): value for name, value in registrations.items()}
    puts[MEMBERSHIP_KEY] = msgspec.json.encode({"format_version": 3, "nodes": nodes})
    await metadata.transact({}, puts)
    released = await read_values(metadata)

    reasons = asyncio.Queue()
    migrations = asyncio.gather(
        *(migrate_metadata(metadata, True, reasons.put_nowait) for _ in range(3))
    )
    assert (await reasons.get()).startswith("waiting for b, c to start")
    assert await read_values(metadata) == released

    await metadata.transact({}, {get_incarnation_key("c"): INCARNATION_VALUE})
    await migrations
    membership = msgspec.json.decode((await read_values(metadata))[MEMBERSHIP_KEY])
    assert membership == {"format_version": 4, "nodes": nodes}


@pytest.mark.parametrize("metadata", ["0.4.0"], indirect=True)
async def test_format_4_keeps_its_values_and_changes_only_with_a_majority(
    metadata, migrate_metadata
):
    nodes = [{"name": name, "voter": True} for name in "abc"]
    registrations = {"a": INCARNATION_VALUE, "b": b"4", "c": b"4"}
    puts = {get_incarnation_key(name): value for name, value in registrations.items()}
    puts[MEMBERSHIP_KEY] = msgspec.json.encode({"format_version": 4, "nodes": nodes})
    await metadata.transact({}, puts)
    released = await read_values(metadata)

    reasons = asyncio.Queue()
    task = asyncio.create_task(migrate_metadata(metadata, True, reasons.put_nowait))
    assert (await reasons.get()).startswith("waiting for b, c to start")
    assert await read_values(metadata) == released
    await metadata.transact({}, registration := {get_incarnation_key("c"): INCARNATION_VALUE})
    await task

    migrated = await read_values(metadata)
    assert released[FORMAT_KEY] == encode_value(MetadataFormat(4))
    clock = released.pop("clock")  # A running node of 0.4.0 has no view without this key.
    changes = {CLOCK_KEY: clock, FORMAT_KEY: encode_value(MetadataFormat(5))}
    assert migrated == released | registration | changes


async def test_migration_that_0_4_0_has_begun_is_finished(metadata, migrate_metadata):
    released = await read_values(metadata)
    await migrate_metadata(metadata, uses_etcd=False)
    expected = await read_values(metadata)
    progress = MetadataFormat(4, 0, released.pop(CONTROL_KEY))
    await replace_values(metadata, released | {FORMAT_KEY: encode_value(progress)})

    await migrate_metadata(metadata, uses_etcd=False)

    assert await read_values(metadata) == expected


async def test_metadata_of_a_later_format_is_refused(metadata, migrate_metadata):
    await metadata.transact({}, {FORMAT_KEY: encode_value(MetadataFormat(6))})

    with pytest.raises(InputError, match="has format 6, but this release needs format 5"):
        await migrate_metadata(metadata, uses_etcd=False)


@pytest.mark.parametrize("step_count", [None, 5])
async def test_default_recipe_of_0_2_0_is_replaced_and_training_continues(
    tmp_path, step_count, migrate_metadata
):
    harness = await CoordinatorHarness.create(tmp_path)
    context, control = harness.context, (await harness.read_view()).control
    recipe = Recipe(server_optimizer=ServerOptimizer.RMS, server_rate=0.9, damping=0.9)
    settings = replace(control.settings, recipe=step_count and replace(recipe, step_count=5))
    control = replace(control, settings=settings, plan=replace(control.plan, recipe=recipe))
    await context.metadata.transact({}, encode_control(control))
    await harness.run_round()
    fields = {k: v for k, v in asdict(control).items() if k in EarlierControl.__struct_fields__}
    puts = {CONTROL_KEY: encode_value(EarlierControl(**fields))}
    await context.metadata.transact({}, puts, list(map(get_key_range, encode_control(control))))
    with pytest.raises(MetadataUnavailableError, match="not been migrated"):
        await harness.read_view()

    await migrate_metadata(context.metadata, uses_etcd=False)
    view = await harness.read_view()
    assert await update_pace(context, FleetScanner(context), view, view.time)

    control = (await harness.read_view()).control
    assert control.settings.recipe == (step_count and Recipe(step_count=5))
    assert control.plan.recipe.server_optimizer is ServerOptimizer.KRONECKER
    assert not control.plan.is_outdated
    await harness.run_round()
    harness.publisher = Publisher(context)  # A new leader replays both optimizers.
    await harness.run_round()
    assert (await harness.read_view()).head.version == 3
    await context.metadata.close()
