import pytest
from msgspec.structs import replace

from sparsefed.budget.sites import SiteSettings
from sparsefed.coordinator.devices.totals.activity import DeviceState
from sparsefed.coordinator.devices.totals.summary import GroupSummary
from sparsefed.operations.health.findings import list_findings

pytestmark = pytest.mark.integration


def test_alerts_start_at_their_thresholds(cluster, devices):
    for device in devices:
        device.contribute()
    status, fleet = cluster.client.get_status(), cluster.client.get_fleet()

    def list_alerts(changed_status=status, changed_fleet=fleet):
        return [item.alert for item in list_findings(changed_status, changed_fleet) if item.alert]

    def change_node(**fields):
        return replace(status, nodes=[replace(status.nodes[0], **fields)])

    def change_fleet(state, activity, percent):
        total = GroupSummary(activities={activity: percent, "idle": 100 - percent})
        total.states |= {state: percent, DeviceState.ACTIVE: 100 - percent}
        return replace(fleet, total=total)

    assert list_alerts(change_node(disk_free_bytes=5 * 10**9, clock_offset_seconds=10)) == []
    assert list_alerts(change_node(disk_free_bytes=0)) == ["SparsefedDiskLow"]
    assert list_alerts(change_node(clock_offset_seconds=-11)) == ["SparsefedClockSkew"]
    for daily_bytes, alerts in ((7_000, []), (6_999, ["SparsefedNeedsAttention"])):
        assert (
            list_alerts(replace(status, sites={"Oslo": SiteSettings(daily_bytes=daily_bytes)}))
            == alerts
        )
    sealed = replace(status, is_sealed=True)
    assert list_alerts(sealed) == []
    assert list_alerts(replace(sealed, deadline=status.time - 1)) == ["SparsefedMergeStalled"]
    stalled = replace(status, staged_update_count=0, aborted_count=100)
    nightly = replace(stalled, sites={"Oslo": SiteSettings(training_hours="01:00-05:00")})
    for changed, hours in ((stalled, 6), (nightly, 30)):
        version_time = status.time - hours * 3600
        assert list_alerts(replace(changed, version_time=version_time + 1)) == []
        assert list_alerts(replace(changed, version_time=version_time)) == ["SparsefedNoNewVersion"]
    for state, activity, percent, alert in (
        (DeviceState.SILENT, "unreachable", 30, "SparsefedDevicesSilent"),
        (DeviceState.QUARANTINED, "quarantined", 2, "SparsefedDevicesQuarantined"),
    ):
        assert list_alerts(status, change_fleet(state, activity, percent)) == []
        assert list_alerts(status, change_fleet(state, activity, percent + 1)) == [alert]
    for unknown_fleet in (None, replace(fleet, time=status.time - 3600)):
        assert list_findings(status, unknown_fleet)[0].condition == "devices_unknown"
