"""Merging the recorded restrictions, and applying them to a backup's settings."""

import asyncio
import itertools
import random
from types import SimpleNamespace

import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from sparsefed.budget.sites import SiteSettings
from sparsefed.cluster.config.revocation_files import load_pages
from sparsefed.cluster.rotation import revocation_sync
from sparsefed.cluster.rotation.revocation_sync import (
    PageSaver,
    maintain_revocation_files,
    record_earlier_settings,
)
from sparsefed.coordinator.devices.restrictions import (
    PlacementIndex,
    SettingEntry,
    SettingIndex,
    decode_settings,
    encode_setting_pages,
)
from sparsefed.coordinator.devices.revocations import create_page_puts, read_pages, redact_pages
from sparsefed.coordinator.fleet.records import Sites
from sparsefed.coordinator.state.control_parts import split_control
from sparsefed.coordinator.state.restriction_log import record_settings
from sparsefed.coordinator.state.transactions import Transaction
from sparsefed.coordinator.state.view import read_view
from sparsefed.operations.backup.sites import restore_sites
from sparsefed.operations.connection import LAST_CHANGE_HEADER
from tests.support.coordinator_harness import CoordinatorHarness
from tests.support.polling import wait_until


@pytest.fixture
async def context(tmp_path):
    harness = await CoordinatorHarness.create(tmp_path)
    yield harness.context
    await harness.context.metadata.close()


async def read_index(context):
    return SettingIndex(decode_settings(await read_pages(context.metadata)))


def test_pages_merge_to_the_same_ones_in_any_order():
    generator = random.Random(0)
    entries = [
        SettingEntry.from_value(
            f"site{index % 7}", "daily_bytes", generator.choice([None, 1, 2]), n
        )
        for index, n in enumerate(generator.choices(range(5), k=60))
    ]
    entries += [SettingEntry(entry.bucket, "daily_bytes", 3) for entry in entries[:3]]
    for _ in range(20):
        generator.shuffle(entries)
        pages = set()
        for entry in entries:
            pages = set(redact_pages({*pages, *encode_setting_pages([entry]).values()}).values())
        assert pages == set(encode_setting_pages(entries).values())


def test_stricter_value_decides_between_equal_serials():
    for name, values in [("daily_bytes", [1, 2, None]), ("widening", ["off", "reactive", None])]:
        for order in itertools.permutations(values):
            index = SettingIndex(SettingEntry.from_value("a", name, value, 0) for value in order)
            assert index.find_entry("a", name).value == values[0]


async def test_change_supersedes_an_entry_from_a_clock_that_was_ahead(context):
    entry = SettingEntry.from_value("Oslo", "sharing", None, 2**62)
    await context.metadata.transact({}, create_page_puts(*encode_setting_pages([entry]).values()))

    await record_settings(context.metadata, change := Transaction(), {"Oslo": {"sharing": "none"}})
    await change.commit(context.metadata)

    assert (await read_index(context)).find_entry("Oslo", "sharing").value == "none"
    assert len(await read_pages(context.metadata)) == 1


async def test_node_saves_a_change_before_it_confirms_it(context, tmp_path, monkeypatch):
    async def change_site(request):
        values = {"Oslo": {"sharing": "none"}}
        await record_settings(context.metadata, transaction := Transaction(), values)
        await transaction.commit(context.metadata)

    monkeypatch.setattr(revocation_sync, "_SAVE_TIMEOUT_SECONDS", 3600)
    saver = PageSaver(config := SimpleNamespace(directory=tmp_path), context.metadata)
    request = make_mocked_request("PATCH", "/v1/sites", {LAST_CHANGE_HEADER: "0-0"})

    await saver.save_before_response(request, change_site)

    assert [entry.site for entry in decode_settings(load_pages(config))] == ["Oslo"]


async def test_settings_of_an_earlier_release_are_recorded_once(context):
    settings = split_control((await read_view(context)).control).settings
    settings = replace(settings, settings=replace(settings.settings, widening="off"))
    sites = Sites({"Oslo": SiteSettings(sharing="none")})
    context.fleet.set_sites(transaction := Transaction(), settings, sites)
    await transaction.commit(context.metadata)

    await record_earlier_settings(context)

    pages, index = await read_pages(context.metadata), await read_index(context)
    subjects = [(None, "widening"), ("Oslo", "sharing"), ("Lima", "sharing")]
    assert [index.find_entry(*item).value for item in subjects] == ["off", "none", None]
    await record_earlier_settings(context)
    assert await read_pages(context.metadata) == pages


@pytest.mark.parametrize(
    "fields", [{"shares_nothing": True}, {"site": "Lima", "location_digest": bytes(16)}]
)
async def test_placement_of_an_earlier_release_is_recorded(context, tmp_path, fields):
    (device,) = await context.devices.read_devices([0])
    record = device.record.replace_enrollment(**fields)
    await context.devices.write_records([device._replace(record=record)], Transaction())

    await record_earlier_settings(context)
    config = SimpleNamespace(directory=tmp_path)
    task = asyncio.create_task(maintain_revocation_files(config, context))
    try:
        await asyncio.to_thread(wait_until, lambda: PlacementIndex(load_pages(config)).last_serial)
    finally:
        task.cancel()

    (placement,) = PlacementIndex(load_pages(config)).list_placements()
    assert placement.apply_to_record(device.record) == record


@pytest.mark.parametrize(
    ("later_fleet_bytes", "later_site_bytes", "expected_bytes"),
    [(4, 8, 8), (20, 15, 10), (10, 15, None)],
)
async def test_site_keeps_a_limit_but_gets_no_more_than_in_the_backup(
    context, later_fleet_bytes, later_site_bytes, expected_bytes
):
    control = (await read_view(context)).control
    saved, restored = (
        replace(control, plan=replace(control.plan, daily_bytes=size))
        for size in (10, min(10, later_fleet_bytes))
    )
    values = [(None, later_fleet_bytes), ("Oslo", later_site_bytes)]
    index = SettingIndex(SettingEntry.from_value(site, "daily_bytes", x, 1) for site, x in values)

    sites = restore_sites({}, {}, index, saved, restored)

    assert sites.get("Oslo", SiteSettings()).daily_bytes == expected_bytes
