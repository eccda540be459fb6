"""Checks the promises that span an upgrade, a rotation, a restore and a new model."""

import hashlib
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import combinations, pairwise
from pathlib import Path

import msgspec
import numpy as np
import xxhash

from sparsefed.compression.codec import add_payload

from ..report import run_checks
from .record import RECORD_FILE_NAME, AgentRecord, ClusterRecord, Update, Version

_ACKNOWLEDGED = "ACKNOWLEDGED"

Agents = list[AgentRecord]


def check_lifecycle(directory: Path) -> set[str]:
    """Print the report, and return the names of the checks that failed."""
    cluster = msgspec.json.decode((directory / RECORD_FILE_NAME).read_bytes(), type=ClusterRecord)
    agents = [AgentRecord(path) for path in sorted(directory.glob("*.record"))]
    verdicts = Counter(u.verdicts[-1][1] if u.verdicts else "NONE" for u in _list_updates(agents))
    print(f"versions: {len(cluster.versions)}, last verdicts: {dict(verdicts)}")
    checks = check_verdicts, check_sums, check_charges, check_mass, check_models, check_forecasts
    return run_checks(checks, cluster, agents)


def check_verdicts(cluster: ClusterRecord, agents: Agents) -> Iterator[str]:
    """P1: only a restore changes a verdict, and never one from before the backup."""
    for update in _list_updates(agents):
        for (time, verdict), (later_time, later_verdict) in pairwise(update.verdicts):
            may_change = cluster.backup_time < time < cluster.restore_time < later_time
            if verdict != later_verdict and not may_change:
                yield f"{update.name} was {verdict} and then {later_verdict}"
        for time, verdict in update.verdicts:
            if verdict == "SUPERSEDED":
                yield f"{update.name} was superseded"
            is_restored = update.time < cluster.restore_time < time and verdict == _ACKNOWLEDGED
            if is_restored and update.base_version > cluster.backup_version:
                yield f"{update.name} was acknowledged after the restore had undone its version"


def check_sums(cluster: ClusterRecord, agents: Agents) -> Iterator[str]:
    """P1: each acknowledged update is in one version's sums or staged, unless a restore lost it."""
    groups: dict[tuple[int, bool | None], list[Update]] = defaultdict(list)
    for update in _list_updates(agents):
        groups[update.base_version, _is_applied(cluster, update)].append(update)
    head = max(cluster.versions)
    for base in range(head):
        version, required = cluster.versions[base + 1], groups[base, True]
        subsets = combinations(groups[base, None], max(version.update_counts[0] - len(required), 0))
        if not any(_has_sums(version, [*required, *subset]) for subset in subsets):
            yield f"version {base + 1} does not have the sums of its {len(required)} updates"
    required_digests, optional_digests = (
        {hashlib.sha256(update.payload).digest()[:16] for update in groups[head, is_applied]}
        for is_applied in (True, None)
    )
    if not required_digests <= set(cluster.staged_digests) <= required_digests | optional_digests:
        yield f"other updates are staged on version {head} than were acknowledged"
    if any(base > head and is_applied for base, is_applied in groups):
        yield f"updates were acknowledged on a version after the last one, {head}"


def check_charges(_cluster: ClusterRecord, agents: Agents) -> Iterator[str]:
    """P2: no charge exceeds the budget."""
    for agent in agents:
        for event in agent.events:
            if event["kind"] == "reply" and event["charged_bytes"] > event["daily_bytes"]:
                yield f"{agent.name} was charged {event['charged_bytes']} bytes"


def check_mass(cluster: ClusterRecord, agents: Agents) -> Iterator[str]:
    """P3: no state is lost; for each model, produced = residual + pending + acknowledged."""
    size = max(version.shell_bounds[-1] for version in cluster.versions.values())
    for agent in agents:
        sequence, ends = 0, {}
        for event in agent.events:
            sequence = event["sequence"] if event["kind"] == "reply" else sequence
            if event["kind"] == "retirement":
                ends["retired"] = sequence
            elif event["kind"] == "loss" and not (
                event["name"].startswith("shell-") and event["time"] > cluster.restore_time
            ):
                yield f"{agent.name} lost its file {event['name']}: {event['cause']}"
        ends["residual"] = last_sequence = agent.final_state["sequence"]
        for name, (start, end) in zip(ends, pairwise([0, *ends.values()]), strict=True):
            balance, residual = np.zeros(size, np.int64), agent.read_vector(name)
            balance[: len(residual)] = residual
            for sequence in range(start + 1, end + 1):
                update, change = agent.updates[sequence], agent.read_vector(f"change-{sequence}")
                balance[: len(change)] -= change
                is_pending = sequence == last_sequence and agent.final_state["is_pending"]
                if is_pending or (update.verdicts and update.verdicts[-1][1] == _ACKNOWLEDGED):
                    add_payload(balance, update.payload)
            if count := np.count_nonzero(balance):
                yield f"the {name} mass of {agent.name} differs at {count} indices"


def check_models(cluster: ClusterRecord, agents: Agents) -> Iterator[str]:
    """P4: an agent activates and trains only the weights that its epoch has published."""
    for agent in agents:
        activation, is_restored = None, not cluster.is_restored
        for event in agent.events:
            if event["kind"] == "activation":
                activation = event
            elif event["kind"] != "update" or activation is None:
                continue
            is_restored |= event["kind"] == "update" and event["time"] > cluster.restore_time
            histories = [cluster.versions] + [cluster.lost_versions] * (not is_restored)
            # A version is unknown if it was undone or replaced before the recorder could read it.
            versions = [history.get(activation["version"]) for history in histories]
            checksums = {item and item.checksums.get(activation["size"]) for item in versions}
            if checksums.isdisjoint({None, activation["crc"]}):
                yield f"{agent.name} has other weights than version {activation['version']}"


def check_forecasts(_cluster: ClusterRecord, agents: Agents) -> Iterator[str]:
    """P4: forecasts are finite, and the version that the firmware sees never decreases."""
    for agent in agents:
        for earlier, later in pairwise(item["model_version"] for item in agent.forecasts):
            if later < earlier:
                yield f"{agent.name} forecast with version {later} after version {earlier}"
        if not all(0 <= item["forecast"] < math.inf for item in agent.forecasts):
            yield f"{agent.name} has a forecast that is negative or not finite"


def _list_updates(agents: Agents) -> list[Update]:
    return [update for agent in agents for update in agent.updates.values()]


def _is_applied(cluster: ClusterRecord, update: Update) -> bool | None:
    """Return whether the final history must hold `update`, or None if it may."""
    time, verdict = update.verdicts[-1] if update.verdicts else (update.time, None)
    if verdict not in (None, _ACKNOWLEDGED):
        return False
    if cluster.is_restored and cluster.backup_time < time < cluster.restore_time:
        if update.base_version > cluster.backup_version:
            return False
        if update.base_version == cluster.backup_version:
            return None
    return True if verdict else None


def _has_sums(version: Version, updates: Sequence[Update]) -> bool:
    sums = np.zeros(version.shell_bounds[-1], "<i8")
    for update in updates:
        add_payload(sums, update.payload)
    shells = list(pairwise(version.shell_bounds))
    counts = [sum(update.shell_count > index for update in updates) for index in range(len(shells))]
    digests = [xxhash.xxh3_128_digest(sums[start:stop].tobytes()) for start, stop in shells]
    return (counts, digests) == (version.update_counts, version.sum_digests)
