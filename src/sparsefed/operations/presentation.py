"""The text that `sparsefed status` and the dashboard both show."""

import unicodedata
from collections.abc import Iterable, Mapping
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from rich.filesize import decimal as format_bytes

from sparsefed.budget.sites import DEFAULT_SITE_SETTINGS, SiteSettings
from sparsefed.coordinator.devices.totals.activity import DeviceState
from sparsefed.coordinator.devices.totals.summary import FleetSummary, GroupSummary
from sparsefed.coordinator.rollouts.records import FLEET_PIN
from sparsefed.operations.cluster_status import ClusterStatus
from sparsefed.operations.device_status import DeviceStatus
from sparsefed.operations.models.messages import ModelStatus
from sparsefed.operations.node import NodeStatus
from sparsefed.operations.rollouts.messages import RolloutStatus

MISSING = "-"

Fields = dict[str, str]
"""Values by label."""


class TextTable(NamedTuple):
    columns: tuple[str, ...]
    rows: list[tuple[str, ...]]


def format_number(value: float | None, specification: str = ".2f") -> str:
    return MISSING if value is None else format(value, specification)


def format_gain(gain: float | None) -> str:
    return format_number(gain, "z.1%")


def describe_report_age(group: GroupSummary) -> str:
    """Return a suffix for the group's error ratio and gain."""
    if not group.errors.report_count:
        return ""
    age = round(group.error_age_sum / group.errors.report_count)
    return f" (measured {format_count(age, 'version')} ago on average)"


def format_count(count: int, noun: str) -> str:
    return f"1 {noun}" if count == 1 else f"{count:,} {noun}s"


def isolate_name(name: str) -> str:
    """Keep a name that is written from right to left from reordering the text around it."""
    is_right_to_left = any(unicodedata.bidirectional(letter) in ("R", "AL") for letter in name)
    isolated = f"\N{FIRST STRONG ISOLATE}{name}\N{POP DIRECTIONAL ISOLATE}"
    return isolated if is_right_to_left else name


def format_time(time: float | None, now: float | None = None) -> str:
    """Return `time` in UTC, and its distance from `now` if that is given."""
    if time is None:
        return MISSING
    text = f"{datetime.fromtimestamp(time, UTC):%Y-%m-%d %H:%M:%S} UTC"
    if now is None:
        return text
    distance = timedelta(seconds=round(abs(time - now)))
    return f"{text} (in {distance})" if time > now else f"{text} ({distance} ago)"


def describe_model_health(status: ClusterStatus) -> str:
    if status.plan.privacy:
        return "not reported, because of local privacy"
    if status.last_good_version is None:
        return "too few devices have compared the model with their regression"
    if status.is_worse_than_regression:
        return f"worse than most regressions; the last good version is {status.last_good_version}"
    if status.last_good_version == 0:
        return "no alert; no trained version has been confirmed as good yet"
    return f"no alert; the last version confirmed as good is {status.last_good_version}"


def describe_serving(status: RolloutStatus) -> str:
    if status.serving_version is None:
        text = "the head" + (f", because {status.gate_obstacle}" if status.gate_obstacle else "")
    else:
        text = f"version {status.serving_version}"
    if rollout := status.running:
        share = f"on {rollout.percent:g}% of the devices" if rollout.percent else "in shadow"
        text += f"; candidate {rollout.candidate_version} {share}"
    if FLEET_PIN in status.pins:
        return f"version {status.pins[FLEET_PIN]}, which is pinned; without pins: {text}"
    return text + (f"; {format_count(len(status.pins), 'site')} pinned" if status.pins else "")


def list_round_fields(status: ClusterStatus) -> Fields:
    plan, count = status.plan, status.participant_count
    participants = f", planned for the {count:,} devices that take part" if count else ""
    cohort_size = min(plan.cohort_size, count or status.device_count)
    return {
        "Time": format_time(status.time) + (" (simulated)" if status.is_simulated else ""),
        "Training": status.phase,
        "Version": f"{status.version} (retained from {status.oldest_version})",
        "Serving": describe_serving(status.rollouts),
        "Published": format_time(status.version_time, status.time),
        "Updates": f"{status.staged_update_count:,} acknowledged, quorum {plan.quorum:,}",
        "Deadline": format_time(status.deadline, status.time),
        "Rounds": f"{plan.round_seconds:,.0f} s each, cohort {cohort_size:,.0f}, "
        f"{status.aborted_count:,} aborted{participants}",
        "Pace": plan.pace.value,
        "Model": f"{status.parameter_count:,} parameters",
        "Quality": describe_model_health(status),
        "Budget": f"{plan.daily_bytes:,} bytes per device and day"
        + (f", {plan.budget_share:.0%} for this model" if plan.budget_share < 1 else ""),
        "Last backup": format_time(status.backup_time, status.time),
    }


def list_loss_fields(fleet: FleetSummary | None) -> dict[str, str]:
    if fleet is None or (loss := fleet.loss) is None:
        return {}
    source = f"the median loss of {loss.report_count:,} devices"
    source = "the loss of one device" if loss.report_count == 1 else source
    return {"Loss": f"{loss.median:.2g} at version {loss.median_version}, {source}"}


def list_privacy_fields(status: ClusterStatus, fleet: FleetSummary | None) -> Fields:
    """Return only the settings that are in use."""
    fields = {}
    if privacy := status.plan.privacy:
        fields["Privacy"] = privacy.describe()
    if fleet and privacy:
        fields["Spent devices"] = f"{fleet.spent_count:,} of {fleet.total.device_count:,}"
    if fleet and fleet.unshared_count:
        fields["Sharing none"] = f"{fleet.unshared_count:,} of {fleet.total.device_count:,} devices"
    if count := status.settings.minimum_update_count:
        fields["Minimum updates"] = f"{count:,} in each version that is served or exported"
    return fields


def list_device_fields(device: DeviceStatus) -> Fields:
    version = verdict = quarantine = MISSING
    error_age, serving = "", device.serving_version
    if device.error_version is not None:
        age = format_count(device.head_version - device.error_version, "version")
        error_age = f" (measured on version {device.error_version}, {age} ago)"
    if device.version is not None:
        version = f"{device.version} (newest: {device.head_version})"
    if device.sent_version is not None:
        version = (
            f"{device.sent_version}, sent at its last contact "
            f"(confirmed: {device.version}; newest: {device.head_version})"
        )
    if device.last_verdict:
        reason = f": {device.last_verdict_reason}" if device.last_verdict_reason else ""
        verdict = f"{device.last_verdict}{reason} (base version {device.last_verdict_version})"
    if device.quarantine_cause:
        quarantine = f"{device.quarantine_cause}, since {format_time(device.quarantine_time)}"
        if device.next_probe_time is not None:
            quarantine += f"; next probe from {format_time(device.next_probe_time)}"
    return {
        "Device": f"{isolate_name(device.device_id)} (site {isolate_name(device.site)}, "
        f"{device.tier} MB)",
        "State": device.state,
        "Diagnosis": device.diagnosis,
        "Software": device.agent_version or MISSING,
        "Version": version,
        "Serving": "the same" if serving is None else f"version {serving}, at its last check-in",
        "Error ratio": format_number(device.error_percent and device.error_percent / 100)
        + error_age,
        "Vs regression": format_number(
            device.regression_percent and device.regression_percent / 100
        ),
        "Faults": ", ".join(device.faults) or MISSING,
        "Quarantine": quarantine,
        "Bytes today": f"{device.charged_bytes:,} charged, {device.metered_bytes:,} metered, "
        f"budget {device.daily_bytes:,}{' (over budget)' if device.is_over_budget else ''}, "
        f"{device.used_share:.0%} used",
        "Last verdict": verdict,
        "Last contact": format_time(device.last_contact, device.time),
        "Last reason": device.last_reason or MISSING,
        "Next check-in": format_time(device.next_check_in, device.time),
    }


def list_quality_fields(group: GroupSummary) -> Fields:
    return {
        "Gain": format_gain(group.gain),
        "Onsets flagged": format_number(group.surges.onset_recall, ".1%"),
        "False alarms/day": format_number(group.surges.false_alarms_per_day),
    }


def list_site_fields(status: ClusterStatus, name: str, group: GroupSummary) -> Fields:
    fields = {
        "Devices": f"{group.device_count:,}" + (", none checks in" if group.has_outage else ""),
        "Error ratio": format_number(group.errors.mean_ratio) + describe_report_age(group),
        **list_quality_fields(group),
    }
    settings = tabulate_site_settings(status)
    for row in settings.rows:
        if row[0] == name:
            fields.update(zip(settings.columns[1:], row[1:], strict=True))
    return fields


def tabulate_models(models: list[ModelStatus], headlines: dict[str, str]) -> TextTable:
    rows: list[tuple[str, ...]] = [
        (
            model.name,
            f"{model.parameter_count:,}",
            f"{model.budget_share:.0%}",
            f"{model.minimum_tier} MB",
            str(model.version),
            headlines[model.name] + ", paused" * model.paused,
        )
        for model in models
    ]
    return TextTable(("Model", "Parameters", "Share", "From tier", "Version", "Health"), rows)


def tabulate_nodes(status: ClusterStatus) -> TextTable:
    return tabulate_members(status.nodes, status.leader)


def tabulate_members(nodes: Iterable[NodeStatus], leader_name: str | None) -> TextTable:
    rows = [_format_node(node, leader_name) for node in nodes]
    return TextTable(("Node", "Address", "Role", "State", "Clock", "Disk free", "Software"), rows)


def tabulate_tiers(fleet: FleetSummary) -> TextTable:
    groups = [(f"{tier} MB", group) for tier, group in fleet.tiers.items()]
    return _tabulate_groups("Tier", [*groups, ("All", fleet.total)])


def sort_sites(
    fleet: FleetSummary, settings: Mapping[str, SiteSettings]
) -> list[tuple[str, GroupSummary]]:
    """Return the sites that have devices or `settings`: outages first, then paused ones.

    Devices that were never seen count last, because a rollout has many.
    """

    def rank_site(item: tuple[str, GroupSummary]) -> tuple[bool, bool, int, int, str]:
        name, group = item
        count = group.states[DeviceState.SILENT] + group.states[DeviceState.QUARANTINED]
        return (
            not group.has_outage,
            not settings.get(name, DEFAULT_SITE_SETTINGS).paused,
            -count - group.over_budget_count - group.overrun_count,
            -group.states[DeviceState.NEVER_SEEN],
            name,
        )

    return sorted((dict.fromkeys(settings, GroupSummary()) | fleet.sites).items(), key=rank_site)


def list_site_marks(status: ClusterStatus, name: str, group: GroupSummary) -> list[str]:
    marks = {
        "outage": group.has_outage,
        "paused": status.sites.get(name, DEFAULT_SITE_SETTINGS).paused,
        "sharing none": status.sites.get(name, DEFAULT_SITE_SETTINGS).sharing == "none",
    }
    return [mark for mark, is_set in marks.items() if is_set]


def tabulate_sites(status: ClusterStatus, fleet: FleetSummary) -> TextTable:
    sites = sort_sites(fleet, status.sites)
    columns, rows = _tabulate_groups("Site", sites)
    marks = [", ".join(list_site_marks(status, *site)) or MISSING for site in sites]
    rows = [(*row, mark) for row, mark in zip(rows, marks, strict=True)]
    return TextTable((*columns, "State"), rows)


def tabulate_devices(devices: Iterable[DeviceStatus]) -> TextTable:
    rows: list[tuple[str, ...]] = [
        (device.device_id, device.site, device.state, format_time(device.last_contact))
        for device in devices
    ]
    return TextTable(("Device", "Site", "State", "Last contact"), rows)


def tabulate_quarantines(devices: Iterable[DeviceStatus]) -> TextTable:
    rows: list[tuple[str, ...]] = [
        (
            device.device_id,
            device.site,
            device.quarantine_cause or MISSING,
            format_time(device.quarantine_time),
        )
        for device in devices
    ]
    return TextTable(("Device", "Site", "Cause", "Since"), rows)


def tabulate_faults(fleet: FleetSummary) -> TextTable:
    counts = sorted(fleet.fault_counts.items())
    return TextTable(
        ("Reported fault", "Devices"), [(name, f"{count:,}") for name, count in counts]
    )


def tabulate_agent_versions(fleet: FleetSummary) -> TextTable:
    counts = fleet.agent_versions.items()
    return TextTable(
        ("Agent software", "Devices"), [(name, f"{count:,}") for name, count in counts]
    )


def tabulate_site_settings(status: ClusterStatus) -> TextTable:
    rows: list[tuple[str, ...]] = [
        (
            name,
            f"{site.daily_bytes or status.plan.daily_bytes:,}",
            f"{site.training_hours} {site.time_zone}" if site.training_hours else "any",
            "yes" if site.paused else "no",
            site.sharing or "updates",
        )
        for name, site in sorted(
            status.sites.items(), key=lambda item: (not item[1].paused, item[0])
        )
    ]
    return TextTable(("Site", "Daily bytes", "Training hours", "Paused", "Sharing"), rows)


def _format_node(node: NodeStatus, leader_name: str | None) -> tuple[str, ...]:
    follower_role = "voter" if node.is_voter else "non-voter"
    offset_seconds, free_bytes = node.clock_offset_seconds, node.disk_free_bytes
    return (
        node.name,
        node.operator_address,
        "leader" if node.name == leader_name else follower_role,
        (node.unready_reason or "ready") if node.is_reachable else "unreachable",
        MISSING if offset_seconds is None else f"{offset_seconds:+z.1f} s",
        MISSING if free_bytes is None else format_bytes(free_bytes),
        node.software_version or MISSING,
    )


def _tabulate_groups(label: str, groups: Iterable[tuple[str, GroupSummary]]) -> TextTable:
    states = [state.replace("_", " ").capitalize() for state in DeviceState]
    rows = [
        (
            name,
            *(f"{group.state_counts[state]:,}" for state in DeviceState),
            format_number(group.errors.mean_ratio),
            format_bytes(group.maximum_used_bytes),
            format_number(group.mean_version_lag, ",.0f"),
            *list_quality_fields(group).values(),
        )
        for name, group in groups
    ]
    figures = ("Error ratio", "Max bytes", "Mean lag", *list_quality_fields(GroupSummary()))
    return TextTable((label, *states, *figures), rows)
