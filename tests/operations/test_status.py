import pytest

from sparsefed.coordinator.devices.totals.summary import LISTED_SITE_COUNT
from sparsefed.coordinator.models.keys import get_quality_key
from sparsefed.coordinator.models.store import ModelStore
from sparsefed.operations.quality import (
    ErrorReports,
    VersionQuality,
    pool_reports,
    prune_quality,
    read_quality,
    store_quality,
)
from sparsefed.operations.registry import DEVICE_PAGE_SIZE
from sparsefed.storage.sqlite_store import SqliteStore
from tests.support.operated_cluster import SETTINGS
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration


def test_device_status_shows_version_bytes_verdict_and_next_check_in(cluster, devices):
    for _ in range(2):
        replies = [device.contribute(spent_bytes=7000, error_percent=85) for device in devices]
        cluster.start_next_round()

    status = cluster.read_status("--device", "a")
    assert (status["state"], status["version"], status["head_version"]) == ("active", 1, 2)
    assert (status["last_verdict"], status["last_verdict_version"]) == ("acknowledged", 1)
    assert (status["charged_bytes"], status["metered_bytes"]) == (replies[0].charged_bytes, 7000)
    assert status["next_check_in"] == replies[0].next_check_in
    assert "Error ratio    0.85" in cluster.read_output("status", "--device", "a")


def test_diagnosis_names_the_cause(cluster):
    names = ["unseen", "revoked", "no-data", "spent", "faulty", "staged"]
    rows = [(name, "Oslo", 128 << index % 2) for index, name in enumerate(names)]
    _, _, without_data, spent, faulty, staged = cluster.enroll(rows)
    cluster.start_next_round()
    cluster.read_output("revoke", "--device", "revoked")
    without_data.check_in(can_train=False)
    spent.check_in(spent_bytes=SETTINGS.daily_bytes)
    faulty.upload(faulty.check_in().assignment, payload=b"\xff\xff")
    staged.contribute()

    expected = ["never checked in", "revoked", "too few rows", "budget", "malformed", "quorum"]
    for name, cause in zip(names, expected, strict=True):
        assert cause in cluster.read_status("--device", name)["diagnosis"]
    assert [device["device_id"] for device in cluster.read_status("--silent")] == ["unseen"]
    assert "refused: invalid_payload" in cluster.read_output("status", "--device", "faulty")
    assert "'typo' is not enrolled" in cluster.read_error("status", "--device", "typo")


def test_device_that_checks_in_but_never_uploads_is_not_called_healthy(cluster, devices):
    devices[0].check_in()
    assert "is training" in cluster.read_status("--device", "a")["diagnosis"]
    cluster.start_next_round()
    assert "sent no update" in cluster.read_status("--device", "a")["diagnosis"]


def test_overdue_device_is_listed_as_silent(cluster, devices):
    devices[0].contribute()
    devices[2].contribute(spent_bytes=SETTINGS.daily_bytes * 98 // 100)
    for _ in range(4):
        devices[1].check_in()
        cluster.start_next_round()

    states = {device["device_id"]: device["state"] for device in cluster.read_status("--silent")}
    assert states == {"a": "silent", "c": "silent"}
    assert "cannot reach" in cluster.read_output("status", "--device", "a")
    assert "budget does not pay" in cluster.read_output("status", "--device", "c")
    assert [device["device_id"] for device in cluster.read_status("--site", "Oslo")] == ["a", "b"]
    rows = [line.split()[:4] for line in cluster.read_output("status", "--sites").splitlines()[1:3]]
    assert rows == [["Lima", "0", "1", "0"], ["Oslo", "1", "1", "0"]]


def test_listing_continues_after_a_page_without_matches(cluster):
    site = "東京 & a+b"
    cluster.client.enroll_devices([("first", site, 128)])
    cluster.client.enroll_devices((f"ap-{i}", "Oslo", 128) for i in range(2 * DEVICE_PAGE_SIZE))
    cluster.client.enroll_devices([("last", site, 128)])
    cluster.client.revoke_devices(["last"])

    assert cluster.read_output("status", "--site", site).splitlines() == [
        "Device  Site        State       Last contact",
        "first   東京 & a+b  never_seen  -",
        "last    東京 & a+b  revoked     -",
    ]
    assert len(cluster.read_status("--silent")) == 2 * DEVICE_PAGE_SIZE + 1
    wait_until(cluster.client.get_fleet)
    assert cluster.client.get_fleet().total.device_count == 2 * DEVICE_PAGE_SIZE + 1


def test_fleet_has_all_sites_unless_the_request_limits_them(cluster):
    sites = {f"site-{index}" for index in range(LISTED_SITE_COUNT + 2)}
    cluster.client.enroll_devices((f"ap-{site}", site, 128) for site in sites)

    def has_all_devices():
        fleet = cluster.client.get_fleet()
        return fleet and fleet.total.device_count == len(sites)

    wait_until(has_all_devices)
    assert cluster.client.get_fleet().sites.keys() == sites
    assert cluster.read_status("--sites").keys() == sites
    omitted, _ = sites - cluster.client.get_fleet(limit_sites=True).sites.keys()
    assert omitted in cluster.client.get_fleet(omitted, limit_sites=True).sites


def test_error_reports_are_kept_per_version_and_tier(cluster, devices):
    for device in devices:
        device.contribute()
    cluster.start_next_round()
    for device in devices:
        device.contribute()
    cluster.start_next_round()
    for device, error_percent in zip(devices, (70, 80, 120), strict=True):
        device.check_in(error_percent=error_percent)
        device.check_in()
    devices[0].check_in(error_percent=10_000)

    status = cluster.read_status()
    (quality,) = status["quality"]
    assert quality["version"] == 1
    percent_sums = {tier: sample["percent_sum"] for tier, sample in quality["tiers"].items()}
    assert percent_sums == {"128": 70, "256": 80, "512": 120}
    assert status["fleet"]["total"]["errors"] == {
        "report_count": 3,
        "percent_sum": 270,
        "percent_counts": {"70": 1, "80": 1, "120": 1},
    }


def test_a_few_capped_reports_do_not_hide_the_gain(cluster):
    devices = cluster.enroll([(f"ap{index}", "Oslo", 128) for index in range(10)])
    cluster.start_next_round()
    for device, percent in zip(devices, [90] * 8 + [200] * 2, strict=True):
        device.check_in(error_percent=percent, regression_percent=percent)
    assert "10.0%" in cluster.read_output("status")
    assert cluster.read_status()["fleet"]["sites"]["Oslo"]["gain"] == pytest.approx(0.1)


def test_single_report_on_the_newest_version_is_pooled_with_older_ones():
    history = [VersionQuality(version, {128: ErrorReports(9, 9 * 70)}) for version in range(4)]
    history.append(VersionQuality(4, {128: ErrorReports(1, 200)}))
    assert pool_reports(history, 128, point_count=4) == [(2, 0.7), (4, 0.7)]
    assert pool_reports(history, 256, point_count=4) == []


async def test_repeated_scans_count_each_report_once(tmp_path):
    store = SqliteStore(tmp_path / "metadata.sqlite")
    for sample in (ErrorReports(2, 180), ErrorReports(3, 240), ErrorReports(1, 60)):
        await store_quality(ModelStore(store), {5: {128: sample}})
    await store_quality(ModelStore(store), {5: {256: ErrorReports(1, 90)}})
    (quality,) = await read_quality(ModelStore(store), last_version=5)
    await store.close()
    assert quality.tiers == {128: ErrorReports(3, 240), 256: ErrorReports(1, 90)}


@pytest.mark.parametrize("early_count", [128, 129])
async def test_late_reports_are_added_to_a_large_sample(tmp_path, early_count):
    store = SqliteStore(tmp_path / "metadata.sqlite")
    for numbers, percent in ((range(early_count), 80), (range(200, 300), 120)):
        sample = ErrorReports(len(numbers), percent * len(numbers))
        await store_quality(
            ModelStore(store), {5: {128: sample}}, {(5, 128): dict.fromkeys(numbers, percent)}
        )
    (quality,) = await read_quality(ModelStore(store), last_version=5)
    await store.close()
    assert quality.tiers[128].percent_counts == {80: early_count, 120: 100}


async def test_pruned_history_counts_each_device_once_also_with_an_outdated_scan(tmp_path):
    store = SqliteStore(tmp_path / "metadata.sqlite")

    async def store_scan(numbers, revision):
        sample = ErrorReports(len(numbers), 80 * len(numbers))
        percents = {(5, 128): dict.fromkeys(numbers, 80)}
        await store_quality(ModelStore(store), {5: {128: sample}}, percents, revision)

    async def advance_revision():
        return await store.transact({}, {"other": b""})

    first_revision = await advance_revision()
    await store_scan(range(5000), first_revision)
    await prune_quality(
        ModelStore(store), 5, {}, first_revision
    )  # This scan preceded those reports.
    await store_scan(range(5000), await advance_revision())
    await prune_quality(ModelStore(store), 5, {(5, 128): {7: 80}}, await advance_revision())
    await store_scan(range(5000), first_revision)
    await store_scan([7, 6000], await advance_revision())

    (quality,) = await read_quality(ModelStore(store), last_version=5)
    [entry] = await store.read([get_quality_key(5)])
    await store.close()
    assert quality.tiers[128].report_count == 5001
    assert len(entry.value) < 100


def test_history_of_a_large_tier_has_early_and_late_reports(cluster):
    devices = cluster.enroll([(f"ap{index}", "Oslo", 128) for index in range(150)])
    for group, percent in ((devices[:135], 80), (devices[135:], 120)):
        for device in group:
            device.check_in(error_percent=percent)
        cluster.client.get_fleet()
        cluster.client.revoke_devices([f"ap{index}" for index in range(100)])
    (quality,) = cluster.client.list_quality(0)
    assert quality.tiers[128].percent_counts == {80: 135, 120: 15}
