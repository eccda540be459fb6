"""The health table: every condition, its advice and its alert.

`sparsefed status`, the dashboard and the metric `sparsefed_condition` show the rows that apply.
"""

from collections.abc import Callable, Iterator, Mapping
from typing import NamedTuple

from sparsefed.budget.privacy import RECOMMENDED_DEVICE_COUNT
from sparsefed.coordinator.devices.totals.activity import Activity
from sparsefed.coordinator.devices.totals.index import OVERRUN, ZERO_UPDATE
from sparsefed.operations.health.activities import ACTIVITIES, ZERO_UPDATE_ADVICE, Severity
from sparsefed.operations.health.facts import Facts
from sparsefed.protocol.slack import MINIMUM_CHANGED_DAILY_BYTES, MINIMUM_DAILY_BYTES

NOTICE, WARNING, CRITICAL = Severity


class Condition(NamedTuple):
    """The texts, `query` and `labels` are format strings with `status`, `facts` and `value`."""

    name: str
    severity: Severity
    find: Callable[[Facts], object]
    """Returns the `value`, which is false if the row does not apply, or a list of values."""
    cause: str
    advice: str
    """A label of the metric, so it must have no count that changes while the condition lasts."""
    alert: str = "SparsefedNeedsAttention"
    """A rule of deploy/prometheus/alerts.yml. A notice raises no alert."""
    query: Mapping[str, str] = {}
    """Of the dashboard page that has the details."""
    labels: Mapping[str, str] = {}
    """The alert's `node` or `tier`."""


def _create_stall_condition(activity: Activity) -> Condition:
    row = ACTIVITIES[activity]
    effect = "Rounds end without a quorum" if row.stall_severity is CRITICAL else "Training waits"
    return Condition(
        f"stalled_{activity}",
        row.stall_severity,
        lambda facts: facts.stall_cause is activity and facts.count_devices(activity),
        f"{effect}: {{value:device}} {row.label}, of {{facts.device_count:,}}.",
        row.advice,
        "SparsefedNoNewVersion",
        {"condition": activity},
    )


def _create_device_conditions(
    activity: Activity, warning_share: float, alert: str = "SparsefedNeedsAttention"
) -> Iterator[Condition]:
    """Yield a notice for up to `warning_share` of the devices, and a warning for more."""

    def create_condition(severity: Severity) -> Condition:
        return Condition(
            f"devices_{activity}",
            severity,
            lambda facts: (
                (facts.get_share(activity) > warning_share) == (severity is WARNING)
                and facts.count_devices(activity)
            ),
            f"{{value:device}} {ACTIVITIES[activity].label}.",
            ACTIVITIES[activity].advice,
            alert,
            {"condition": activity},
        )

    return map(create_condition, (NOTICE, WARNING))


CONDITIONS = (
    # Rounds
    Condition(
        "no_leader",
        CRITICAL,
        lambda facts: facts.status.leader is None,
        "No node leads the rounds.",
        "An election takes seconds. If this lasts, read the logs of the nodes.",
    ),
    Condition(
        "no_devices",
        CRITICAL,
        lambda facts: facts.status.device_count == 0,
        "No device is enrolled.",
        "Run 'sparsefed enroll' or 'sparsefed provision'. If the cluster has lost its disks, run "
        "'sparsefed restore' instead.",
        alert="",
    ),
    Condition(
        "all_revoked",
        CRITICAL,
        lambda facts: facts.device_count == 0 and facts.count_devices(Activity.REVOKED),
        "Every device is revoked.",
        ACTIVITIES[Activity.REVOKED].advice,
    ),
    Condition(
        "merge_stalled",
        CRITICAL,
        lambda facts: facts.status.is_merge_late,
        "The next version is sealed, but is not being published.",
        "Start all nodes, free disk space, and look for 'leader_step_failed' in the leader's log.",
        "SparsefedMergeStalled",
    ),
    Condition(
        "paused",
        WARNING,
        lambda facts: facts.status.settings.paused,
        ACTIVITIES[Activity.PAUSED].diagnosis,
        ACTIVITIES[Activity.PAUSED].advice,
        alert="",
    ),
    Condition(
        "minimum_too_large",
        CRITICAL,
        lambda facts: facts.is_minimum_too_large,
        "A version needs {status.plan.minimum_update_count:update}, but fewer devices send any.",
        "Lower 'sparsefed configure --minimum-update-count', or enroll more devices.",
        "SparsefedNoNewVersion",
    ),
    Condition(
        "quorum_too_large",
        CRITICAL,
        lambda facts: facts.is_quorum_too_large and facts.status.settings.quorum,
        "The quorum is {status.plan.quorum:,}, but the fleet has {facts.device_count:device}.",
        "Run 'sparsefed configure --quorum auto', or enroll more devices.",
        "SparsefedNoNewVersion",
    ),
    Condition(
        "too_few_devices",
        CRITICAL,
        lambda facts: facts.is_quorum_too_large and not facts.status.settings.quorum,
        "The quorum is {status.plan.quorum:,}, but the fleet has {facts.device_count:device}.",
        "The automatic quorum follows the fleet after a round. If this lasts, enroll more devices.",
        "SparsefedNoNewVersion",
    ),
    Condition(
        "model_untrainable",
        CRITICAL,
        lambda facts: facts.is_model_untrainable and facts.count_devices(Activity.OTHER_MODEL),
        "The fleet cannot train the new model: {value:device} did not switch to it.",
        "An agent's log names the cause, such as a missing telemetry column or an old agent. "
        "'sparsefed replace-model --undo' returns to the previous model.",
        query={"condition": Activity.OTHER_MODEL},
    ),
    *map(_create_stall_condition, Activity),
    Condition(
        "too_few_participants",
        WARNING,
        lambda facts: facts.is_model_protected,
        "Training waits to protect the model: fewer than {status.required_count:,} of its devices "
        "take part.",
        "It continues when they return, when you revoke the missing ones, or by itself after days: "
        "the requirement halves every week.",
    ),
    Condition(
        "stalled_without_cause",
        WARNING,
        lambda facts: facts.is_stall_unexplained,
        "No version has been published for hours, although enough devices seem ready.",
        "That is normal just after a pause or an outage. If it lasts, run 'sparsefed configure "
        "--quorum auto --cohort-size auto', and read the logs of the leader and of an agent.",
        "SparsefedNoNewVersion",
    ),
    Condition(
        "rows_overdue",
        WARNING,
        lambda facts: facts.are_rows_overdue,
        "After two days, too few devices have enough telemetry to train.",
        "Run 'sparsefed check-telemetry' on a device's telemetry file.",
        "SparsefedNoNewVersion",
    ),
    Condition(
        "version_late",
        NOTICE,
        lambda facts: facts.is_version_late and not facts.stall_cause and facts.has_missed_turns,
        "The next version is late, with {status.staged_update_count:,} of "
        "{status.plan.quorum:update}.{facts.quorum_note}",
        "It is published once enough devices have had their turn.",
    ),
    # The model
    Condition(
        "zero_updates",
        CRITICAL,
        lambda facts: facts.status.zero_version_count,
        "The model does not learn: every update of the last {value:version} was zero.",
        ZERO_UPDATE_ADVICE,
        query={"condition": ZERO_UPDATE},
    ),
    Condition(
        "devices_zero_update",
        NOTICE,
        lambda facts: facts.total.zero_update_count,
        "The last update of {value:device} was zero.",
        ZERO_UPDATE_ADVICE,
        query={"condition": ZERO_UPDATE},
    ),
    Condition(
        "worse_than_regression",
        CRITICAL,
        lambda facts: facts.status.is_worse_than_regression and not facts.status.rollback_version,
        "The model is worse than most devices' own regression.",
        "Undo the last change of firmware or settings, or quarantine the affected devices. "
        "Then run 'sparsefed rollback {status.last_good_version}'.",
        "SparsefedModelWorseThanRegression",
    ),
    Condition(
        "rollback_unconfirmed",
        WARNING,
        lambda facts: facts.status.rollback_version,
        "Version {value} has rolled back a bad model, and too few devices have reported on it.",
        "Do not roll back again. Devices report every 6 hours.",
        alert="",
    ),
    Condition(
        "rollout_aborted",
        WARNING,
        lambda facts: facts.status.rollouts.last_abort,
        "The candidate {value.rollout.candidate_version} was aborted: {value.cause}.",
        "No device keeps it. If 'sparsefed rollout status' shows more aborts, look for faulty "
        "devices or changed settings, and roll back to the serving version.",
        "SparsefedRolloutAborted",
        {"view": "rollouts"},
    ),
    Condition(
        "worse_than_persistence",
        WARNING,
        lambda facts: facts.list_tiers_worse_than_persistence(),
        "In the {value} MB tier, the model's error exceeds that of persistence.",
        "If a few sites have a high error ratio, check their telemetry. If it rose at one "
        "version, run 'sparsefed rollback VERSION' with an earlier one.",
        "SparsefedModelWorseThanPersistence",
        labels={"tier": "{value}"},
    ),
    Condition(
        "backup_needed",
        WARNING,
        lambda facts: ", ".join(facts.status.changes_since_backup),
        "A new backup is needed. Changed since the last backup: {value}.",
        "Run 'sparsefed backup', and copy the configuration directory.",
        "SparsefedBackupNeeded",
    ),
    Condition(
        "backup_missing",
        WARNING,
        lambda facts: facts.status.is_backup_overdue and facts.status.backup_time is None,
        "The cluster has run for over a day without a backup.",
        "Run 'sparsefed backup' every day, and copy the configuration directory.",
        "SparsefedBackupNeeded",
    ),
    Condition(
        "backup_old",
        WARNING,
        lambda facts: facts.status.is_backup_overdue and facts.status.backup_time,
        "The last backup is over a day old: it is from {value:time}.",
        "Run 'sparsefed backup', and repair its daily schedule.",
        "SparsefedBackupNeeded",
    ),
    # Nodes. SparsefedNodeDown follows the scrapes, because no node can report the loss of all.
    Condition(
        "node_unreachable",
        WARNING,
        lambda facts: [node for node in facts.status.nodes if not node.is_reachable],
        "{value.name} is unreachable.",
        "Start {value.name}, or check the network between the nodes. If it runs, read its /readyz.",
        alert="",
    ),
    Condition(
        "node_unready",
        WARNING,
        lambda facts: [node for node in facts.status.nodes if node.unready_reason],
        "{value.name} is not ready: {value.unready_reason}.",
        "If this lasts, do what /readyz of {value.name} says, or read its log.",
        alert="",
    ),
    Condition(
        "node_leaving",
        WARNING,
        lambda facts: [node for node in facts.status.nodes if node.is_leaving],
        "The removal of {value.name} is unfinished, and its credentials are still valid.",
        "Unless it is running, repeat 'sparsefed cluster remove-node {value.name}'.",
    ),
    Condition(
        "disk_low",
        WARNING,
        lambda facts: [
            node
            for node in facts.status.nodes
            if node.disk_free_bytes is not None and node.disk_free_bytes < 5e9
        ],
        "{value.name} has less than 5 GB of free disk space.",
        "Free some on {value.name}, outside its data directory, or enlarge its disk.",
        "SparsefedDiskLow",
        labels={"node": "{value.name}"},
    ),
    Condition(
        "clock_skew",
        WARNING,
        lambda facts: [
            node for node in facts.status.nodes if abs(node.clock_offset_seconds or 0) > 10
        ],
        "The clock of {value.name} differs from this node's by "
        "{value.clock_offset_seconds:+,.0f} s.",
        "Repair NTP. Training continues meanwhile.",
        "SparsefedClockSkew",
    ),
    # Sites and devices
    Condition(
        "devices_unknown",
        WARNING,
        lambda facts: facts.lacks_recent_scan,
        "The current state of the devices is not known yet.",
        "This node is still scanning them, or has release 0.2.0. Look again in a minute.",
        alert="",
    ),
    Condition(
        "site_outage",
        NOTICE,
        lambda facts: len(facts.outages) == 1 and facts.outages,
        "No device checks in at the site {value:name}.",
        "Check the uplink and the power.",
        query={"site": "{value}"},
    ),
    Condition(
        "site_outage",
        NOTICE,
        lambda facts: len(facts.outages) > 1 and facts.outage_count,
        "No device checks in at {value:site}.",
        "Check the uplinks and the power.",
        query={"view": "sites"},
    ),
    Condition(
        "sites_paused",
        NOTICE,
        lambda facts: sum(site.paused for site in facts.status.sites.values()),
        "Training is paused at {value:site}.",
        ACTIVITIES[Activity.SITE_PAUSED].advice,
        query={"view": "settings"},
    ),
    Condition(
        "budget_too_small",
        WARNING,
        lambda facts: facts.lowest_daily_bytes < MINIMUM_DAILY_BYTES,
        "A daily budget of {facts.lowest_daily_bytes:,} bytes pays for no contact, so agents that "
        "have it stay silent.",
        f"Raise it to at least {MINIMUM_CHANGED_DAILY_BYTES:,} with 'sparsefed configure "
        "--daily-bytes', and do what the logs of those agents say.",
        query={"view": "settings"},
    ),
    Condition(
        "share_too_small",
        WARNING,
        lambda facts: facts.status.is_share_too_small,
        "A share of {status.plan.budget_share:g} of the smallest daily budget may not pay for this "
        "model's manifest or versions.",
        "Change the shares with 'sparsefed configure --model NAME --budget-share', raise the "
        "budget of the fleet or the site, or remove a model.",
        query={"view": "settings"},
    ),
    Condition(
        "budget_overrun",
        WARNING,
        lambda facts: facts.total.overrun_count,
        "The wire meter has exceeded a day's budget on {value:device}.",
        "Look for failed transfers in the agent's log, and upgrade an older agent.",
        query={"condition": OVERRUN},
    ),
    *_create_device_conditions(Activity.BACKING_OFF, 1),
    *_create_device_conditions(Activity.UNREACHABLE, 0.3, "SparsefedDevicesSilent"),
    *_create_device_conditions(Activity.OUTDATED_AGENT, 0.3, "SparsefedDevicesSilent"),
    *_create_device_conditions(Activity.QUARANTINED, 0.02, "SparsefedDevicesQuarantined"),
    *_create_device_conditions(Activity.NEVER_SEEN, 0.999),
    *_create_device_conditions(Activity.STATE_LOST, 0.3),
    *_create_device_conditions(Activity.OTHER_INTERVAL, 0.3),
    *_create_device_conditions(Activity.NO_ROWS, 0.3),
    *_create_device_conditions(Activity.COLLECTING_ROWS, 1),
    *_create_device_conditions(Activity.STALE_TELEMETRY, 0.3),
    *_create_device_conditions(Activity.CANNOT_TRAIN, 0.3),
    *_create_device_conditions(Activity.OTHER_MODEL, 0.3),
    *_create_device_conditions(Activity.PRIVACY_MISMATCH, 0.3),
    *_create_device_conditions(Activity.CATCHING_UP, 1),
    *_create_device_conditions(Activity.METER_STOPPED, 1),
    *_create_device_conditions(Activity.EARLIER_METER_STOP, 1),
    *_create_device_conditions(Activity.BUDGET_SPENT, 1),
    *_create_device_conditions(Activity.EARLIER_BUDGET_SPENT, 1),
    *_create_device_conditions(Activity.OVER_BUDGET, 1),
    Condition(
        "private_fleet_small",
        NOTICE,
        lambda facts: facts.status.plan.privacy and facts.device_count < RECOMMENDED_DEVICE_COUNT,
        "With local privacy, a fleet of {facts.device_count:device} learns little.",
        f"Noise takes most of what training adds below {RECOMMENDED_DEVICE_COUNT:,} devices.",
    ),
    # Nothing is to be done about a new model, so it comes last.
    Condition(
        "model_warming_up",
        NOTICE,
        lambda facts: facts.warm_up_note,
        "The model is new, and {value}.",
        "That is normal for its first versions.",
    ),
)
