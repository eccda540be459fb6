"""A scan's totals and index, against each device's status, and that against its record."""

import dataclasses
import random
from collections import Counter
from unittest.mock import Mock

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from sparsefed.budget.sites import SiteSettings
from sparsefed.coordinator.devices.log_format import Position, Rows
from sparsefed.coordinator.devices.records import (
    Contact,
    DeviceRecord,
    Enrollment,
    Ledger,
    encode_record,
)
from sparsefed.coordinator.devices.store import StoredDevice
from sparsefed.coordinator.devices.table import RecordTable, TableDamagedError
from sparsefed.coordinator.devices.totals import scan as scan_module
from sparsefed.coordinator.devices.totals import scanner as scanner_module
from sparsefed.coordinator.devices.totals.activity import Activity, DeviceState
from sparsefed.coordinator.devices.totals.classification import DeviceClassifier
from sparsefed.coordinator.devices.totals.device_ids import read_device_ids
from sparsefed.coordinator.devices.totals.directory import DeviceDirectory, fold_text
from sparsefed.coordinator.devices.totals.scanner import FleetScanner
from sparsefed.operations import device_search
from sparsefed.operations.device_status import describe_device
from sparsefed.operations.presentation import sort_sites
from tests.support.coordinator_harness import CoordinatorHarness
from tests.support.expected_classification import classify_record
from tests.support.random_records import create_random_record

DEVICE_COUNT = 5000
TEXTS = st.text("aAsß東\n", min_size=1, max_size=4)


class RandomFleet:
    async def create(self, directory, seed=0, site_count=12):
        harness = await CoordinatorHarness.create(directory, tiers=())
        self.context, view = harness.context, await harness.read_view()
        time, generator = view.time + 40_350, random.Random(seed)
        clock = replace(
            view.clock,
            outage=(time - 30_000, time - 1000),
            recoveries=((time - 25_000, time - 3000),),
        )
        self.view = dataclasses.replace(
            view,
            time=time,
            clock=clock,
            head=replace(view.head, version=700, model_version=695),
            control=replace(view.control, interval_seconds=60, device_counts={128: DEVICE_COUNT}),
            sites={
                "site0": SiteSettings(paused=True),
                "site1": SiteSettings(daily_bytes=20_000),
                "site2": SiteSettings(training_hours="01:00-02:00", time_zone="UTC"),
            },
        )
        self.records = [
            create_random_record(generator, number, self.view, site_count)
            for number in range(DEVICE_COUNT)
        ]
        revoked = [record for record in self.records[:500] if record.enrollment.revoked]
        for number, record in enumerate(revoked[:9], 1000):
            device_id = record.enrollment.device_id
            self.records[number] = self.records[number].replace_enrollment(device_id=device_id)
        self.records[7] = self.records[7].replace_enrollment(device_id="Zürich-7", revoked=False)
        devices = [StoredDevice(number, record, 0) for number, record in enumerate(self.records)]
        assert await self.context.devices.write_records(devices)
        classifier = DeviceClassifier(self.view)
        statuses = [describe_device(device, classifier) for device in devices]
        self.statuses = list({status.device_id: status for status in statuses}.values())
        self.statuses.sort(key=lambda status: status.device_number)
        return self


@pytest.fixture
async def fleet(tmp_path):
    yield (fleet := await RandomFleet().create(tmp_path))
    await fleet.context.metadata.close()


def describe_scan(scan):
    return (
        scan.summary,
        scan.index.conditions.tolist(),
        scan.count_contributors(True),
        scan.count_remaining_contributors(scan.view, scan.view.time + 500),
        scan.median_interval_seconds,
        scan.active_reports,
    )


async def test_status_follows_from_the_record(fleet):
    for status in fleet.statuses:
        record = fleet.records[status.device_number]
        expected = classify_record(record, fleet.view)
        assert (status.state, status.activity, status.is_over_budget) == expected, record


async def test_compiled_scan_equals_the_scan_in_python(fleet, monkeypatch):
    expected = describe_scan(await FleetScanner(fleet.context).scan(fleet.view))
    monkeypatch.setattr(scanner_module, "COMPILED_DEVICE_COUNT", 0)
    monkeypatch.setattr(scanner_module, "_COMPILED_PAGE_SIZE", 700)

    assert describe_scan(await FleetScanner(fleet.context).scan(fleet.view)) == expected
    assert set(Activity) - expected[0].total.activities.keys() == {Activity.PAUSED}


async def test_totals_are_the_sums_of_the_devices(fleet):
    summary = (await FleetScanner(fleet.context).scan(fleet.view)).summary

    assert len(fleet.statuses) < DEVICE_COUNT
    for key, group in [(None, summary.total), *summary.tiers.items(), *summary.sites.items()]:
        statuses = [item for item in fleet.statuses if key in (None, item.tier, item.site)]
        assert +Counter(group.state_counts) == Counter(item.state for item in statuses)
        assert group.activities == Counter(item.activity for item in statuses)
        assert group.over_budget_count == sum(item.is_over_budget for item in statuses)
        assert group.errors.percent_counts == Counter(
            item.error_percent
            for item in statuses
            if item.state == "active" and 695 <= (item.error_version or 0) <= 700
        )
        reports = [
            fleet.records[item.device_number].progress.surge_report
            for item in statuses
            if item.last_contact and item.state != "revoked"
        ]
        ages = Counter(fleet.view.clock.day - item.arrival_day for item in filter(None, reports))
        assert ages.keys() == {0, 6, 7}
        assert group.surges.device_days == ages[0] + ages[6]
        assert (group.surges.onset_recall, group.surges.false_alarms_per_day) == (0.6, 2)


async def test_index_finds_and_counts_the_devices_with_each_condition(fleet):
    scan = await (scanner := FleetScanner(fleet.context)).scan(fleet.view)
    await scanner.read_ids(scan)
    predicates = {
        "": lambda item: True,
        "silent": lambda item: item.state == "silent",
        "staged": lambda item: item.activity == "staged",
        "unreachable": lambda item: item.activity == "unreachable" and item.state == "silent",
        "over_budget": lambda item: item.is_over_budget,
        "overrun": lambda item: item.overrun_bytes,
    }
    for condition, predicate in predicates.items():
        for site, text in [("", ""), ("site4", ""), ("unknown", ""), ("", "P12"), ("", "zurich")]:
            expected_numbers = [
                item.device_number
                for item in filter(predicate, fleet.statuses)
                if site in ("", item.site) and fold_text(text) in fold_text(item.device_id)
            ]
            assert sorted(scan.index.find_numbers(site, condition, text)) == expected_numbers
            if condition and not text:
                counts = scan.index.counts[condition]
                assert (counts[site] if site else counts.total()) == len(expected_numbers)


def create_table(directory, device_ids):
    values = [encode_record(DeviceRecord(Enrollment(item, "site", 128, 0))) for item in device_ids]
    (table := RecordTable(directory)).discard()
    table.load_chunk(Rows(list(range(len(values))), [1] * len(values), values))
    table.finish_loading(Position(0, 1, 1), {})
    return table


def test_ids_are_read_without_decoding_unless_one_is_damaged(tmp_path, monkeypatch):
    ids = ["a", "b" * 31, "c" * 32, "ü" * 40]
    table = create_table(tmp_path, ids)
    with monkeypatch.context() as patch:
        patch.setattr(table, "read_rows", Mock(side_effect=AssertionError))
        assert read_device_ids(table, range(9)) == [item.encode() for item in ids]

    (tmp_path / "slots").write_bytes((tmp_path / "slots").read_bytes().replace(b"bbb", b"bBb"))
    with pytest.raises(TableDamagedError):
        read_device_ids(table, range(9))


@given(st.lists(st.lists(TEXTS, min_size=1), min_size=1, max_size=3), TEXTS)
def test_part_of_an_id_matches_like_a_substring(tmp_path_factory, chunks, text):
    directory = DeviceDirectory()
    table = create_table(tmp_path_factory.mktemp("table"), [item for ids in chunks for item in ids])
    for ids in chunks:
        directory.add_ids(table, len(ids))

    expected = [text.casefold() in device_id.casefold() for ids in chunks for device_id in ids]
    assert directory.match_ids(text).tolist() == expected


@pytest.mark.parametrize("state", [None, *DeviceState])
async def test_search_finds_the_devices_with_each_state(fleet, monkeypatch, state):
    async def read_view(_):
        return fleet.view

    monkeypatch.setattr(device_search, "read_view", read_view)
    monkeypatch.setattr(device_search, "DEVICE_PAGE_SIZE", 100)
    number, statuses = 0, []
    while number is not None:
        numbers, states = range(number, number + 2000), [state] if state else []
        page = await device_search.search_devices(fleet.context, numbers, "site5", states)
        number, statuses = page.next_number, statuses + page.devices

    assert statuses == [s for s in fleet.statuses if s.site == "site5" and state in (None, s.state)]


async def test_next_scan_follows_a_device_to_its_new_site(fleet):
    await (scanner := FleetScanner(fleet.context)).scan(fleet.view)
    [device] = await fleet.context.devices.read_devices([7])
    moved = device._replace(record=device.record.replace_enrollment(site="Lima"))
    assert await fleet.context.devices.write_records([moved])

    scan = await scanner.scan(fleet.view)

    assert scan.summary.sites["Lima"].device_count == 1
    assert scan.index.find_numbers("Lima", "", "").tolist() == [7]


async def test_many_sites_are_counted_but_only_those_that_need_attention_are_listed(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(scan_module, "_HISTOGRAM_SITE_COUNT", 1500)
    fleet = await RandomFleet().create(tmp_path, site_count=5000)
    scan = await FleetScanner(fleet.context).scan(fleet.view)
    await fleet.context.metadata.close()
    everything, summary = scan.select_sites(limit=5000), scan.summary
    ranked = sort_sites(everything, {})

    assert 2000 <= len(summary.sites) <= 2003 < summary.site_count <= len(ranked)
    assert summary.outage_count == sum(group.has_outage for _, group in ranked) > 0
    for name, group in ranked:
        needs_attention = group.states[DeviceState.SILENT] or name in fleet.view.sites
        assert summary.sites.get(name, None if needs_attention else group) == group
    omitted = min(everything.sites.keys() - summary.sites.keys())
    assert scan.select_sites([omitted]).sites[omitted] == everything.sites[omitted]
    assert omitted in scan.select_sites(text=omitted.upper()).sites


async def test_reports_of_a_large_fleet_are_a_stable_sample(fleet, monkeypatch):
    scanner, samples = FleetScanner(fleet.context), []
    for size in (DEVICE_COUNT, DEVICE_COUNT // 4, DEVICE_COUNT // 8):
        monkeypatch.setattr(scan_module, "SAMPLE_SIZE", size)
        percents = (await scanner.scan(fleet.view)).device_percents.values()
        samples.append({number for items in percents for number in items})

    assert samples[0] > samples[1] > samples[2]
    assert len(samples[2]) == pytest.approx(len(samples[0]) / 8, rel=0.2)


async def test_byte_counts_above_two_gibibytes_are_not_clamped(fleet):
    fleet.view.sites["large"] = SiteSettings(daily_bytes=5_000_000_001)
    time, day = fleet.view.time, fleet.view.clock.day
    devices = []
    for device, (charged_bytes, metered_bytes, check_in_time) in zip(
        await fleet.context.devices.read_devices([10, 11]),
        [(3_000_000_000, 4_000_000_000, time - 40_000), (6_000_000_000, 0, time)],
        strict=True,
    ):
        record = DeviceRecord(
            replace(device.record.enrollment, site="large", revoked=False, enrollment_id=1),
            Ledger(day, charged_bytes, metered_bytes, daily_bytes=5_000_000_001),
        ).replace_progress(contact=Contact(check_in_time, 700, 1, 0, round_seconds=60))
        devices.append(device._replace(record=record))
    assert await fleet.context.devices.write_records(devices)

    site = (await FleetScanner(fleet.context).scan(fleet.view)).summary.sites["large"]

    assert (site.used_bytes, site.maximum_used_bytes) == (10_000_000_000, 6_000_000_000)
    assert site.activities == {Activity.UNREACHABLE: 1, Activity.OVER_BUDGET: 1}
