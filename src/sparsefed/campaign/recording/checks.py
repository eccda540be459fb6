"""Checks the promises across any number of upgrades, rotations, restores and new models."""

import hashlib
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import combinations, pairwise
from typing import Any

import numpy as np
import xxhash

from sparsefed.campaign.recording.record import AgentRecord, Branch, Update, Version
from sparsefed.compression.codec import add_payload

_ACKNOWLEDGED = "ACKNOWLEDGED"

Branches = list[Branch]
Agents = list[AgentRecord]


def check_verdicts(branches: Branches, agents: Agents) -> Iterator[str]:
    """P1: only a restore changes a verdict, and never one from before the backup."""
    for update in _list_updates(agents):
        for index, branch in enumerate(branches):
            verdicts = _get_verdicts(branches, index, update)
            if _is_inherited(branches, index, update):
                verdicts.add(_ACKNOWLEDGED)
            if len(verdicts) > 1 or "SUPERSEDED" in verdicts:
                yield f"{update.name} has the verdicts {sorted(verdicts)} in branch {index}"
            crcs = branch.slice_crcs.get(update.base_version)
            if _ACKNOWLEDGED in verdicts and crcs and update.base_crc not in crcs.values():
                yield f"{update.name} is acknowledged in branch {index} on other base weights"


def check_sums(branches: Branches, agents: Agents) -> Iterator[str]:
    """P1: each acknowledged update is in one version's sums or staged, unless a restore lost it."""
    for index, branch in enumerate(branches):
        groups: dict[tuple[int, bool | None], list[Update]] = defaultdict(list)
        for update in _list_updates(agents):
            groups[update.base_version, _is_accepted(branches, index, update)].append(update)
        for number, version in branch.versions.items():
            required = groups[number - 1, True]
            optional_count = max(version.update_counts[0] - len(required), 0)
            subsets = combinations(groups[number - 1, None], optional_count)
            if not any(_has_sums(version, [*required, *subset]) for subset in subsets):
                names = [update.name for update in required]
                yield f"version {number} of branch {index} does not have the sums of {names}"
        if branch.staged_digests is None:
            continue
        required_digests, optional_digests = (
            {hashlib.sha256(update.payload).digest()[:16] for update in groups[branch.head, key]}
            for key in (True, None)
        )
        if set(branch.staged_digests) - optional_digests != required_digests:
            yield f"other updates are staged on version {branch.head} than were acknowledged"
        if any(base > branch.head and is_accepted for base, is_accepted in groups):
            yield f"updates were acknowledged on a version after the last one, {branch.head}"


def check_charges(_branches: Branches, agents: Agents) -> Iterator[str]:
    """P2: no charge exceeds the budget."""
    for agent in agents:
        for event in agent.events:
            if event["kind"] == "reply" and event["charged_bytes"] > event["daily_bytes"]:
                yield f"{agent.name} was charged {event['charged_bytes']} bytes"


def check_mass(branches: Branches, agents: Agents) -> Iterator[str]:
    """P3: no state is lost; for each model, produced = residual + pending + acknowledged."""
    size = max(update.shell_bounds[-1] for update in _list_updates(agents))
    for agent in agents:
        residual_names: dict[int, str] = {}
        for event in agent.events:
            if event["kind"] == "retirement":
                residual_names.setdefault(event["sequence"], event["name"])
            elif event["kind"] == "loss" and not _is_undone_version(branches, agent, event):
                yield f"{agent.name} lost its file {event['name']}: {event['cause']}"
        residual_names.setdefault(last_sequence := agent.final_state["sequence"], "residual")
        for start, end in pairwise([0, *residual_names]):
            balance, residual = np.zeros(size, np.int64), agent.read_vector(residual_names[end])
            balance[: len(residual)] = residual
            for sequence in range(start + 1, end + 1):
                update, change = agent.updates[sequence], agent.read_vector(f"change-{sequence}")
                balance[: len(change)] -= change
                is_pending = sequence == last_sequence and agent.final_state["is_pending"]
                if is_pending or is_acknowledged(update):
                    add_payload(balance, update.payload)
            if count := np.count_nonzero(balance):
                yield f"the mass of {agent.name} up to update {end} differs at {count} indices"


def _is_undone_version(branches: Branches, agent: AgentRecord, loss: dict[str, Any]) -> bool:
    """An agent discards its weights after a restore, or if its model has left and come back."""
    is_shell = str(loss["name"]).startswith("shell-")
    if not is_shell or _find_branch(branches, loss["time"]) > 0:
        return is_shell
    activations = [item for item in agent.events if item["kind"] == "activation"]
    versions = [(item["time"] > loss["time"], item["version"]) for item in activations]
    held = max((version for is_later, version in versions if not is_later), default=0)
    following = next((version for is_later, version in versions if is_later and version), math.inf)
    missed = (item for item in branches[0].versions.values() if held < item.version <= following)
    # The first version of a model has no updates.
    return "replaced" in loss["cause"] and sum(not item.update_counts[0] for item in missed) >= 2


def check_durability(branches: Branches, _agents: Agents) -> Iterator[str]:
    """P4: a published version stays, and so does every version of a restored backup."""
    for index, branch in enumerate(branches):
        if branch.lost_versions:
            yield f"branch {index} has lost or changed the versions {sorted(branch.lost_versions)}"


def check_models(branches: Branches, agents: Agents) -> Iterator[str]:
    """P4: an agent activates only weights that the cluster has published by then."""
    for agent in agents:
        for event in agent.events:
            if event["kind"] == "activation" and (number := event["version"]):
                earlier_branches = branches[: _find_branch(branches, event["time"]) + 1]
                crcs = [branch.slice_crcs.get(number) for branch in earlier_branches]
                if all(item and item.get(event["size"]) != event["crc"] for item in crcs):
                    yield f"{agent.name} has other weights than version {number}"


def check_forecasts(_branches: Branches, agents: Agents) -> Iterator[str]:
    """P4: forecasts are finite, and the version that the firmware sees never decreases."""
    for agent in agents:
        for earlier, later in pairwise(item["model_version"] for item in agent.forecasts):
            if later < earlier:
                yield f"{agent.name} forecast with version {later} after version {earlier}"
        if not all(0 <= item["forecast"] < math.inf for item in agent.forecasts):
            yield f"{agent.name} has a forecast that is negative or not finite"


def check_quorums(branches: Branches, _agents: Agents) -> Iterator[str]:
    """P5: a version has its quorum, except at a rollback or a new model and just before it."""
    for index, branch in enumerate(branches):
        for version, successor in pairwise(branch.versions.values()):
            count = version.update_counts[0]
            is_forced = 0 in (count, successor.update_counts[0])
            if count < version.quorum or not (version.quorum or is_forced):
                yield f"version {version.version} of branch {index} has no quorum: {count} updates"


CHECKS = (
    check_verdicts,
    check_sums,
    check_charges,
    check_mass,
    check_durability,
    check_models,
    check_forecasts,
    check_quorums,
)


def list_violations(branches: Branches, agents: Agents) -> list[str]:
    return [f"{check.__name__}: {text}" for check in CHECKS for text in check(branches, agents)]


def count_acknowledged(agents: Agents) -> int:
    return sum(map(is_acknowledged, _list_updates(agents)))


def is_acknowledged(update: Update) -> bool:
    return bool(update.verdicts) and update.verdicts[-1][1] == _ACKNOWLEDGED


def _list_updates(agents: Agents) -> list[Update]:
    return [update for agent in agents for update in agent.updates.values()]


def _find_branch(branches: Branches, time: float) -> int:
    return sum(branch.start_time <= time for branch in branches) - 1


def _get_verdicts(
    branches: Branches, index: int, update: Update, end_time: float = math.inf
) -> set[str]:
    return {
        verdict
        for time, verdict in update.verdicts
        if time < end_time and _find_branch(branches, time) == index
    }


def _is_accepted(
    branches: Branches, index: int, update: Update, end_time: float = math.inf
) -> bool | None:
    """Return whether branch `index` must hold `update` at `end_time`, or None if it may."""
    if verdicts := _get_verdicts(branches, index, update, end_time):
        return _ACKNOWLEDGED in verdicts
    last_time = update.verdicts[-1][0] if update.verdicts else math.inf
    was_pending = _find_branch(branches, update.time) <= index <= _find_branch(branches, last_time)
    is_inherited = _is_inherited(branches, index, update)
    return None if was_pending and not is_inherited else is_inherited


def _is_inherited(branches: Branches, index: int, update: Update) -> bool | None:
    """Return whether the backup of branch `index` must hold `update`, or None if it may."""
    backup = branches[index].backup
    if backup is None or update.time > backup.end_time or update.base_version > backup.version:
        return False
    is_accepted = _is_accepted(branches, backup.branch_index, update)
    if is_accepted and update.base_version == backup.version:
        return _is_accepted(branches, backup.branch_index, update, backup.start_time)
    return is_accepted


def _has_sums(version: Version, updates: Sequence[Update]) -> bool:
    if not updates:
        return not any(version.update_counts)
    bounds = max(update.shell_bounds for update in updates)
    sums = np.zeros(max(update.shell_bounds[-1] for update in updates), "<i8")
    for update in updates:
        add_payload(sums, update.payload)
    shells = list(pairwise(bounds))
    counts = [sum(update.shell_count > index for update in updates) for index in range(len(shells))]
    digests = [xxhash.xxh3_128_digest(sums[start:stop].tobytes()) for start, stop in shells]
    return (counts, digests) == (version.update_counts, version.sum_digests)
