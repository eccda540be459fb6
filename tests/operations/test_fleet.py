import asyncio
import dataclasses
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from sparsefed.coordinator.devices.totals import scanner as scanner_module
from sparsefed.coordinator.devices.totals.scanner import FleetScanner
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.control import initialize_cluster
from sparsefed.coordinator.state.view import read_view
from sparsefed.errors import InputError
from sparsefed.operations import fleet
from sparsefed.operations.enrollment import EnrollmentRequest, InventoryRow, Registrar
from sparsefed.operations.erasure import erase_devices
from sparsefed.operations.fleet import FleetMonitor
from sparsefed.storage.blob_directory import LocalBlobStore
from sparsefed.storage.sqlite_store import SqliteStore
from tests.support.coordinator_harness import store_cluster_secret
from tests.support.operated_cluster import MANIFEST, SETTINGS, START_TIME

pytestmark = pytest.mark.integration

DEVICE_IDS = ["a", "b", "c"]


@pytest.fixture
async def context(tmp_path):
    metadata = SqliteStore(tmp_path / "metadata.sqlite")
    blobs = LocalBlobStore(tmp_path / "blobs")
    context = CoordinatorContext("node0", MANIFEST, metadata, blobs, tmp_path / "cache")
    await store_cluster_secret(metadata)
    await context.model.register_model(b"digest")
    await initialize_cluster(context, SETTINGS, START_TIME)
    rows = [InventoryRow(device_id, "Oslo", 128) for device_id in DEVICE_IDS]
    await Registrar(context).enroll(EnrollmentRequest(rows))
    yield context
    await metadata.close()


def delay_scans(monkeypatch):
    """Return the scans that have started, and the event that lets them continue."""
    add_devices, scans, may_continue = FleetScanner._add_devices, [], asyncio.Event()

    async def add_devices_slowly(scanner, scan, *arguments):
        scans.append(scan)
        await may_continue.wait()
        await add_devices(scanner, scan, *arguments)

    monkeypatch.setattr(FleetScanner, "_add_devices", add_devices_slowly)
    return scans, may_continue


async def test_callers_share_a_slow_scan_and_do_not_wait_for_it(context, monkeypatch):
    scans, may_continue = delay_scans(monkeypatch)
    monitor = FleetMonitor(context, FleetScanner(context))
    assert await asyncio.gather(monitor.get_summary(), monitor.get_summary()) == [None, None]
    may_continue.set()
    assert (await monitor.get_summary()).total.device_count == len(DEVICE_IDS)
    assert len(scans) == 1


@pytest.mark.parametrize(
    ("scan_seconds", "age_seconds", "is_reused"), [(4, 11, True), (1, 11, False), (4, 31, False)]
)
async def test_large_fleet_gets_a_recent_slow_scan_while_the_next_one_runs(
    context, monkeypatch, scan_seconds, age_seconds, is_reused
):
    monkeypatch.setattr(fleet, "COMPILED_DEVICE_COUNT", len(DEVICE_IDS))
    monkeypatch.setattr(fleet, "_SCAN_WAIT_SECONDS", 3600)
    monitor = FleetMonitor(context, scanner := FleetScanner(context))
    first_scan = await monitor.get_scan()
    scanner.end_time = scanner.start_time + scan_seconds
    now = scanner.start_time + age_seconds
    monkeypatch.setattr(fleet, "time", SimpleNamespace(monotonic=lambda: now))

    assert (await monitor.get_scan() is first_scan) == is_reused
    await monitor._task
    assert scanner.latest is not first_scan


async def test_leader_does_not_wait_for_a_slow_scan(context, monkeypatch):
    scans, may_continue = delay_scans(monkeypatch)
    scanner, view = FleetScanner(context), await read_view(context)
    view = dataclasses.replace(view, clock=replace(view.clock, window=None))
    assert await scanner.poll_scan(view) is None
    may_continue.set()
    while (scan := await scanner.poll_scan(view)) is None:
        await asyncio.sleep(0.01)
    assert scan.summary.total.device_count == len(DEVICE_IDS)
    assert scans == [scan]


async def test_old_result_of_a_long_scan_is_not_renewed_by_another_scan(context, monkeypatch):
    now = [0.0]
    monkeypatch.setattr(scanner_module, "time", SimpleNamespace(monotonic=lambda: now[0]))
    scanner, view = FleetScanner(context), await read_view(context)
    with monkeypatch.context() as patch:
        patch.setattr(scanner_module, "_POLL_WAIT_SECONDS", 0)
        real_clock = replace(view.clock, window=None)
        assert await scanner.poll_scan(dataclasses.replace(view, clock=real_clock)) is None
    await scanner.scan(view)  # Waits for the polled one.

    now[0] += 3600
    await scanner.scan(view)

    assert (await scanner.poll_scan(view)).view is view


async def test_devices_are_read_in_the_requested_order(context):
    devices = await context.devices.read_devices([2, 0, 2])

    assert [(device.number, device.record.enrollment.device_id) for device in devices] == [
        (2, "c"),
        (0, "a"),
        (2, "c"),
    ]


@pytest.mark.parametrize("missing_number", [-1, 3, 10**12])
async def test_missing_device_number_is_named(context, missing_number):
    with pytest.raises(InputError, match=f"no device has the number {missing_number}$"):
        await context.devices.read_devices([0, 1, missing_number])


async def test_revocation_keeps_concurrent_changes_to_the_records(context, monkeypatch):
    metadata, transact = context.metadata, context.metadata.transact
    conflicting_numbers = [0, 2, 0]

    async def transact_after_a_gateway(*arguments):
        if conflicting_numbers:
            (device,) = await context.devices.read_devices([conflicting_numbers.pop()])
            record = device.record.replace_progress(due_time=START_TIME)
            with monkeypatch.context() as patch:
                patch.setattr(metadata, "transact", transact)
                assert await context.devices.write_records([device._replace(record=record)])
        return await transact(*arguments)

    monkeypatch.setattr(metadata, "transact", transact_after_a_gateway)
    await Registrar(context).revoke(DEVICE_IDS)
    records = [
        device.record for device in await context.devices.read_devices(range(len(DEVICE_IDS)))
    ]
    assert all(record.enrollment.revoked for record in records)
    assert [record.progress.due_time for record in records] == [START_TIME, None, START_TIME]


@pytest.mark.parametrize("scan_seconds", [1, 4])
async def test_scan_from_before_an_erasure_is_not_reused(context, monkeypatch, scan_seconds):
    monkeypatch.setattr(fleet, "_SMALL_DEVICE_COUNT", 0)
    monkeypatch.setattr(fleet, "COMPILED_DEVICE_COUNT", len(DEVICE_IDS))
    monkeypatch.setattr(fleet, "_SCAN_WAIT_SECONDS", 3600)
    monkeypatch.setattr(fleet, "_ERASURE_READ_SECONDS", 3600)
    monitor = FleetMonitor(context, scanner := FleetScanner(context))
    first_scan = await monitor.get_scan()
    scanner.end_time = now = scanner.start_time + scan_seconds
    monkeypatch.setattr(fleet, "time", SimpleNamespace(monotonic=lambda: now))
    assert await monitor.get_scan() is first_scan

    await erase_devices(context, DEVICE_IDS)

    assert "Oslo" not in (await monitor.get_summary(is_scrape=True)).sites
