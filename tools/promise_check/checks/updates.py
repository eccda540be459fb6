"""P1 and P5: each acknowledged update is applied once, in a round with quorum."""

import base64
import math
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

import numpy as np
import xxhash

from sparsefed.compression.codec import CodecError, add_payload
from sparsefed.protocol.messages import Verdict

from ..history import FinalState, Operation
from ..operator_session import ROLLBACK_PATH
from .timeline import Timeline, Update

_FIXED_POINT_SCALE = 2.0**20
_MINIMUM_DIVISOR = 4
# Published indices are rounded, and the coordinator accumulates in float32.
_WEIGHT_TOLERANCE = 0.5 + 1e-3


def check_verdicts(timeline: Timeline) -> Iterator[str]:
    """P1: every update has one final verdict, and a device counts once per version."""
    next_starts: dict[tuple[int, int], float] = {}
    for request in timeline.requests:
        key = request.device_number, request.message.sequence - 1
        next_starts[key] = min(next_starts.get(key, math.inf), request.start)
    for update in timeline.updates.values():
        if len(update.verdicts.keys() - {Verdict.SUPERSEDED}) != 1:
            yield f"{update} has the verdicts {[verdict.name for verdict in update.verdicts]}"
        next_start = next_starts.get((update.device_number, update.header.sequence), math.inf)
        if update.verdicts.get(Verdict.SUPERSEDED, math.inf) < next_start:
            yield f"{update} was superseded before the device had a later one"
        if update.verdicts.get(Verdict.ACKNOWLEDGED, math.inf) < update.first_start:
            yield f"{update} was acknowledged before its whole payload was sent"
    for version, updates in timeline.acknowledged_updates.items():
        for number, count in Counter(update.device_number for update in updates).items():
            if count > 1:
                yield f"device {number} has {count} acknowledged updates on version {version}"


def check_validation(timeline: Timeline) -> Iterator[str]:
    """P1: no update outside its slice or above the norm bound is acknowledged."""
    assignments = (reply.assignment for _, reply in timeline.list_replies() if reply.assignment)
    norm_bound = max(assignment.norm_bound for assignment in assignments)
    for update in timeline.updates.values():
        if update.is_acknowledged and _compute_norm(timeline, update) > norm_bound:
            yield f"{update} is invalid but was acknowledged"


def check_sums(timeline: Timeline) -> Iterator[str]:
    """P1: each version's sums are those of the updates that were acknowledged on its base."""
    for version, record in timeline.records.items():
        updates = timeline.acknowledged_updates[version - 1]
        sums, counts = timeline.sum_payloads(updates), _count_by_shell(timeline, updates)
        digests = [
            base64.b64encode(xxhash.xxh3_128_digest(sums[start:stop].tobytes())).decode()
            for start, stop in pairwise(timeline.manifest.shell_bounds)
        ]
        if counts != record["update_counts"]:
            yield f"version {version} has {record['update_counts']} updates, not {counts}"
        elif digests != record["sum_digests"]:
            yield f"version {version} has other sums than its acknowledged updates"


def check_staged_updates(timeline: Timeline) -> Iterator[str]:
    """P1: every node holds the acknowledged updates that no version contains."""
    expected = {
        (update.device_number, update.header.sequence, base64.b64encode(update.header.digest))
        for version, updates in timeline.acknowledged_updates.items()
        for update in updates
        if version + 1 not in timeline.records
    }
    for state in timeline.list_events(FinalState):
        staged = {
            (item["device_number"], item["sequence"], item["digest"].encode())
            for item in state.staged_updates
        }
        if staged != expected:
            yield f"{state.node} lacks {expected - staged} and has {staged - expected} in addition"


def check_weights(timeline: Timeline) -> Iterator[str]:
    """P1 and P5: with the linear recipe, the published weights follow from the updates."""
    manifest = timeline.manifest
    steps = np.concatenate(
        [np.full(span.stop - span.start, span.tensor.lattice_step) for span in manifest.spans]
    )
    master = np.zeros(manifest.parameter_count)
    for version, record in timeline.records.items():
        if record["recipe"]["downlink"] != "exact":
            return
        if record["rollback_target"] is not None:
            master = timeline.lattices[version].astype(np.float64)
        updates = timeline.acknowledged_updates[version - 1]
        counts = np.repeat(_count_by_shell(timeline, updates), np.diff(manifest.shell_bounds))
        means = timeline.sum_payloads(updates) / np.maximum(counts, _MINIMUM_DIVISOR)
        master += record["recipe"]["server_rate"] * means / _FIXED_POINT_SCALE / steps
        master = master.clip(-manifest.index_limit, manifest.index_limit)
        # A shell with too few updates moves in a later version.
        errors = np.abs(master - timeline.lattices[version])[counts >= _get_minimum_count(timeline)]
        if (error := errors.max(initial=0)) > _WEIGHT_TOLERANCE:
            yield f"a weight of version {version} is {error:.2f} steps from its expected value"


def check_quorums(timeline: Timeline) -> Iterator[str]:
    """P5: a version has the quorum, unless it is a rollback or an operator consented."""
    consents = [
        (item.start, item.end)
        for item in timeline.list_events(Operation)
        if item.path == ROLLBACK_PATH and item.body["allow_below_quorum"]
    ]
    for version, record in timeline.records.items():
        updates = timeline.acknowledged_updates[version - 1]
        if record["rollback_target"] is not None:
            continue
        if not updates:
            yield f"version {version} has no updates"
            continue
        # The leader read the quorum after the previous version existed, and before this one did.
        start = min(update.first_start for update in updates)
        end = timeline.publication_times[version]
        quorum = min(timeline.list_possible_values("quorum", start, end))
        if len(updates) < quorum and not any(a <= end and b >= start for a, b in consents):
            yield f"version {version} has {len(updates)} updates, below the quorum of {quorum}"


def check_minimum_counts(timeline: Timeline) -> Iterator[str]:
    """P6: no version changes a shell that fewer updates than the minimum cover."""
    minimum_count, bounds = _get_minimum_count(timeline), timeline.manifest.shell_bounds
    for version in timeline.records:
        counts = _count_by_shell(timeline, timeline.acknowledged_updates[version - 1])
        is_changed = timeline.lattices[version] != timeline.lattices[version - 1]
        for shell, (start, stop) in enumerate(pairwise(bounds)):
            if counts[shell] < minimum_count and (shell == 0 or is_changed[start:stop].any()):
                yield f"version {version} has changed shell {shell} with {counts[shell]} updates"


def _get_minimum_count(timeline: Timeline) -> int:
    changes = timeline.list_changes("minimum_update_count")
    return changes[0].body["minimum_update_count"] if changes else 0


def _count_by_shell(timeline: Timeline, updates: list[Update]) -> list[int]:
    shells = range(timeline.manifest.shell_count)
    return [sum(update.header.shell_count > shell for update in updates) for shell in shells]


def _compute_norm(timeline: Timeline, update: Update) -> float:
    values = np.zeros(timeline.manifest.shell_bounds[update.header.shell_count], np.int64)
    try:
        add_payload(values, update.payload or b"")
    except CodecError:
        return math.inf
    return math.sqrt(np.square(values).sum())
