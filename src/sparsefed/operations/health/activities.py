"""The device rows of the health table: what each activity means, and what to do about it."""

from enum import IntEnum
from typing import NamedTuple

from sparsefed.coordinator.devices.totals.activity import Activity
from sparsefed.coordinator.gateway.quarantine import OPERATOR_CAUSE


class Severity(IntEnum):
    NOTICE = 0
    WARNING = 1
    CRITICAL = 2

    @property
    def headline(self) -> str:
        return ("Training is healthy", "Training needs attention", "Training is not healthy")[self]


class ActivityRow(NamedTuple):
    label: str
    """Follows a count of devices."""
    diagnosis: str
    """Of one device."""
    advice: str = ""
    """For one device or many."""
    stall_severity: Severity = Severity.CRITICAL
    """If this activity is why no version is published."""


ACTIVITIES = {
    Activity.REVOKED: ActivityRow(
        "revoked",
        "Its credential is revoked.",
        "'sparsefed enroll --replace-revoked' issues a new credential.",
    ),
    Activity.NEVER_SEEN: ActivityRow(
        "never checked in",
        "It has never checked in.",
        "An agent that starts with its busy signal set waits for up to 2 minutes. Otherwise check "
        "that it runs and can reach the device port. In its log, status 401 means another "
        "cluster's credential, and 426 that the agent needs an upgrade.",
    ),
    Activity.STATE_LOST: ActivityRow(
        "with lost state",
        "Its state directory is lost or restored when it restarts, or two devices share its "
        "credential.",
        "Keep the enrollment directory on persistent storage. A loss costs that UTC day's budget.",
    ),
    Activity.METER_STOPPED: ActivityRow(
        "stopped by the daily budget",
        "It missed its check-in, and the rest of today's budget does not pay for one.",
        "Training continues there on the next UTC day. If this repeats, look for packet loss.",
        Severity.WARNING,
    ),
    Activity.EARLIER_METER_STOP: ActivityRow(
        "stopped by an earlier budget",
        "It missed its check-in, after it had spent the previous day's budget, or one that has "
        "been raised since.",
        "It checks in by itself, early in the UTC day after its last contact.",
        Severity.WARNING,
    ),
    Activity.OUTDATED_AGENT: ActivityRow(
        "last seen with agent 0.1.0",
        "Its last check-in came from agent 0.1.0, which this cluster refuses with status 426.",
        "Upgrade the agent. It keeps its state.",
    ),
    Activity.BACKING_OFF: ActivityRow(
        "backing off after an outage of the cluster",
        "It missed its check-in while the cluster was unavailable.",
        "Devices return by themselves, within about twice the length of the outage.",
        Severity.WARNING,
    ),
    Activity.UNREACHABLE: ActivityRow(
        "silent for an unknown reason",
        "It missed its check-in, and its record shows no cause. Perhaps it is off, its agent has "
        "stopped, it cannot reach a gateway, or failed transfers have spent its budget.",
        "For a whole site, check its uplink and power; for all sites, the load balancer and the "
        "device port. Otherwise read the agent's log: status 426 means that it needs an upgrade.",
    ),
    Activity.QUARANTINED: ActivityRow(
        "in quarantine",
        "It gets new versions, but no regular assignment.",
        "Look for a common firmware or site. After a repair, run 'sparsefed release'.",
    ),
    Activity.PAUSED: ActivityRow(
        "paused", "Training is paused.", "Run 'sparsefed resume'.", Severity.NOTICE
    ),
    Activity.SITE_PAUSED: ActivityRow(
        "at paused sites",
        "Its site is paused.",
        "'sparsefed configure --site SITE --resume' continues a site's training.",
        Severity.WARNING,
    ),
    Activity.OUTSIDE_HOURS: ActivityRow(
        "outside the training hours",
        "Its site is outside its training hours.",
        "Training continues by itself when the training hours begin.",
        Severity.NOTICE,
    ),
    Activity.BUSY: ActivityRow(
        "busy",
        "Its busy signal was set at its last contact. It still gets new versions.",
        "Training continues once the firmware clears the busy signal.",
        Severity.WARNING,
    ),
    Activity.OTHER_INTERVAL: ActivityRow(
        "with another row interval",
        "It gets no assignment, because its telemetry has another row interval than the fleet's.",
        "Write the rows at the fleet's interval.",
    ),
    Activity.NO_ROWS: ActivityRow(
        "waiting for the first telemetry rows",
        "It has never trained, and its telemetry is absent, empty or gets no new rows.",
        "If this lasts, check the program that writes the telemetry file, and the file's path.",
        Severity.WARNING,
    ),
    Activity.COLLECTING_ROWS: ActivityRow(
        "still collecting telemetry",
        "It has too few rows to train yet, and reports no fault in them.",
        "Training starts by itself with a few dozen rows. Telemetry with history starts it sooner.",
        Severity.NOTICE,
    ),
    Activity.STALE_TELEMETRY: ActivityRow(
        "without new telemetry rows",
        "It cannot train, because its telemetry file is absent or gets no new rows with a target.",
        "Check the program that writes the telemetry file. The agent's log dates the newest row.",
    ),
    Activity.CANNOT_TRAIN: ActivityRow(
        "without usable telemetry",
        "It cannot train, because it has too few usable telemetry rows, or the newest are faulty.",
        "Read the agent's log. With a CSV file, run 'sparsefed check-telemetry' on it.",
    ),
    Activity.OTHER_MODEL: ActivityRow(
        "without the cluster's model",
        "It cannot train the cluster's model.",
        "The agent's log names the cause. After 'sparsefed replace-model', upgrade an older agent, "
        "supply the missing telemetry column or model files, or run 'sparsefed replace-model "
        "--undo'. Otherwise copy the model files of the enrollment again, or, if the cluster runs "
        "on data directories from before a restore, use 'sparsefed backup' and 'sparsefed "
        "restore'.",
    ),
    Activity.NOT_SHARING: ActivityRow(
        "with sharing none",
        "It gets every version, and sends no update and no report, as its enrollment or its site "
        "demands.",
        "Only devices and sites with '--sharing updates' train.",
        Severity.NOTICE,
    ),
    Activity.PRIVACY_MISMATCH: ActivityRow(
        "without the cluster's privacy epsilon",
        "It gets no assignment, because its enrollment has another epsilon than the cluster, or "
        "its agent is older than 0.4.0.",
        "Upgrade the agent, and install the files of a new enrollment.",
    ),
    Activity.ALLOWANCE_SPENT: ActivityRow(
        "with the privacy allowance spent",
        "It has sent its randomized update, or has lost the count. It still gets new versions.",
        stall_severity=Severity.NOTICE,
    ),
    Activity.LATE_CHECK_IN: ActivityRow(
        "late for a check-in",
        "Its check-in is late. Perhaps it is busy, off or cut off.",
        "A device retries in every round, and counts as silent after two.",
        Severity.WARNING,
    ),
    Activity.OVER_BUDGET: ActivityRow(
        "over budget",
        "The bytes charged to it today exceed the budget now in force.",
        "This is expected on the day on which a budget is lowered. Training continues there on the "
        "next UTC day.",
        Severity.WARNING,
    ),
    Activity.BUDGET_SPENT: ActivityRow(
        "with the daily budget spent",
        "The rest of its daily budget does not pay for another contact.",
        "Training continues there on the next UTC day. If this repeats, look for packet loss.",
        Severity.WARNING,
    ),
    Activity.EARLIER_BUDGET_SPENT: ActivityRow(
        "waiting under an earlier, lower budget",
        "It spent its budget before that was raised, and waits until its next check-in.",
        "A device learns a new budget at its next check-in, on the next UTC day at the earliest.",
        Severity.WARNING,
    ),
    Activity.REPEATED_TRANSFER: ActivityRow(
        "repeating one transfer",
        "It repeated one transfer too often.",
        "Look for a reboot loop, a read-only state directory or a link that drops long transfers.",
    ),
    Activity.CATCHING_UP: ActivityRow(
        "catching up",
        "It is downloading the current model, and trains once it has it.",
        "The download continues on the next UTC day. If it takes many, raise the budget.",
        Severity.WARNING,
    ),
    Activity.NO_UPDATE: ActivityRow(
        "sent no update",
        "It sent no update for its last assignment. Perhaps it has no usable telemetry, became "
        "busy, lost its link, or is too slow for the round.",
        "Read the agent's log, and run 'sparsefed check-telemetry' on its telemetry file.",
    ),
    Activity.INVALID_UPDATE: ActivityRow(
        "sent an invalid update",
        "Its last update was malformed or exceeded the norm bound.",
        "Check the agent's version and the hardware.",
    ),
    Activity.LATE_UPDATE: ActivityRow(
        "sent a late update",
        "Its last update arrived after the version was sealed.",
        "If this repeats, the link or the processor is too slow for the round: raise 'sparsefed "
        "configure --round-seconds N'.",
    ),
    Activity.TRAINING: ActivityRow("training", "It is training for this round."),
    Activity.STAGED: ActivityRow(
        "with a staged update",
        "Its update is acknowledged, and is applied when the version reaches its quorum.",
    ),
    Activity.IDLE: ActivityRow(
        "idle", "It is on schedule. A device is idle between its check-ins."
    ),
}
QUARANTINE_CAUSES = {
    "unrelated": "Its updates kept changing weights that other devices' updates do not change.",
    "opposed": "Its large updates kept pointing against those of the other devices.",
    "repeated": "It kept sending nearly the same large update, unlike the other devices.",
    OPERATOR_CAUSE: "An operator has quarantined it.",
}
ZERO_UPDATE_ADVICE = (
    "Check that the trainer's 'train' changes 'weights' in place, and that the initial weights "
    "have nonzero gradients."
)
REPEATED_CHECK_IN_NOTE = (
    "Its last check-in repeated an earlier one. If its files were restored from a copy, it waits "
    "for the next UTC day."
)
