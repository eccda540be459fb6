"""P4: versions are durable and ordered, and catch-up delivers exactly their weights."""

import hashlib
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterator

import numpy as np

from sparsefed.compression.codec import add_payload
from sparsefed.protocol.messages import CheckIn, Part

from ..history import AgentResult, FinalState, Operation
from ..operator_session import ROLLBACK_PATH, compute_record_digest
from .ordering import find_regressions
from .timeline import Timeline


def check_durability(timeline: Timeline) -> Iterator[str]:
    """P4: in the end, every node has every version as it was first seen."""
    records = {version: compute_record_digest(item) for version, item in timeline.records.items()}
    lattices = {
        version: hashlib.sha256(timeline.lattices[version].data).hexdigest() for version in records
    }
    states = timeline.list_events(FinalState)
    if not states:
        yield "the recording ended before the cluster had recovered"
    for state in states:
        if (state.record_digests, state.lattice_digests) != (records, lattices):
            yield f"{state.node} has other versions than were published"


def check_version_order(timeline: Timeline) -> Iterator[str]:
    """P4: no gateway names an older version than any gateway already has."""
    heads = [(request, reply.head_version) for request, reply in timeline.list_replies()]
    for request, version, earlier_version in find_regressions(heads):
        yield f"version {version} followed version {earlier_version} at {request.end:.1f}"


def check_catch_up(timeline: Timeline) -> Iterator[str]:
    """P4: parts lead forward or to an assigned version; a stale device gets them or a reason."""
    for request, reply in timeline.list_replies():
        if not isinstance(request.message, CheckIn):
            continue
        name = f"device {request.device_number} at {request.end:.1f}"
        versions = [shell.version for shell in request.message.shells]
        serving = reply.serving
        assigned_versions = (serving.version, serving.candidate_version) if serving else ()
        for part in reply.parts:
            held_version = versions[part.shell]
            is_forward = part.from_version in (0, held_version) and part.to_version > held_version
            is_copy = part.from_version == held_version and part.to_version in assigned_versions
            if not (is_forward or is_copy):
                yield f"{name} holds version {held_version} and got {part}"
            if part.offset + part.length == part.size:
                versions[part.shell] = max(part.to_version, held_version)
        shell_count = reply.assignment.shell_count if reply.assignment else 0
        if any(version != reply.head_version for version in versions[:shell_count]):
            yield f"{name} must train version {reply.head_version} but holds {versions}"
        is_answered = reply.reason or reply.action or reply.parts or request.message.pending
        if versions[0] < reply.head_version and not is_answered:
            yield f"{name} is stale and got neither parts nor a reason"


def check_differences(timeline: Timeline) -> Iterator[str]:
    """P4: all copies of a difference are the same bytes, which lead to the published weights."""
    fragments: dict[Part, set[tuple[int, bytes]]] = defaultdict(set)
    for request, reply in timeline.list_replies():
        data = request.download
        for part in reply.parts:
            whole = Part(
                part.shell,
                part.from_version,
                part.to_version,
                0,
                part.size,
                part.size,
                part.checksum,
            )
            fragments[whole].add((part.offset, data[: part.length]))
            data = data[part.length :]
    for part, pieces in fragments.items():
        payload = b""
        for offset, data in sorted(pieces):
            if offset <= len(payload):
                payload += data[len(payload) - offset :]
                if payload[offset : offset + len(data)] != data:
                    yield f"two copies of {part} differ"
        if len(payload) == part.size and not _is_exact_difference(timeline, part, payload):
            yield f"{part} does not lead to the published weights"


def check_activations(timeline: Timeline) -> Iterator[str]:
    """P4: a real agent activates only published weights, in increasing order across kills."""
    for agent in timeline.list_events(AgentResult):
        name = f"agent {agent.device_number}"
        for version, shell_count, checksum in agent.activations:
            lattice = timeline.lattices[version][: timeline.manifest.shell_bounds[shell_count]]
            if zlib.crc32(lattice.data) != checksum:
                yield f"{name} activated other weights than those of version {version}"
        if not agent.is_rebooting and agent.activations != sorted(agent.activations):
            yield f"{name} went back to an older version or a narrower slice"


def check_rollbacks(timeline: Timeline) -> Iterator[str]:
    """P4: each accepted rollback publishes its target's weights, once."""
    expected = Counter(
        (item.result, item.body["target_version"])
        for item in timeline.list_events(Operation)
        if item.path == ROLLBACK_PATH and item.is_accepted
    )
    published = Counter(
        (version, record["rollback_target"])
        for version, record in timeline.records.items()
        if record["rollback_target"] is not None
    )
    if published != expected:
        yield f"the rollbacks {list(published - expected)} stand for {list(expected - published)}"
    for version, target_version in published:
        if not np.array_equal(timeline.lattices[version], timeline.lattices[target_version]):
            yield f"version {version} does not have the weights of version {target_version}"


def check_undone_versions(timeline: Timeline) -> Iterator[str]:
    """P4: after a rollback, no download or assignment leads to a version that it has undone."""
    for item in timeline.list_events(Operation):
        if item.path != ROLLBACK_PATH or not item.is_accepted:
            continue
        undone_versions = set(range(item.body["target_version"] + 1, item.result))
        for request, reply in timeline.list_replies():
            versions: set[int | None] = {part.to_version for part in reply.parts}
            if reply.serving:
                versions |= {reply.serving.version, reply.serving.candidate_version}
            if request.start > item.end and (found := versions & undone_versions):
                yield f"device {request.device_number} got {found} at {request.end:.1f}"


def _is_exact_difference(timeline: Timeline, part: Part, payload: bytes) -> bool:
    shell = slice(*timeline.manifest.shell_bounds[part.shell : part.shell + 2])
    lattice = timeline.lattices[part.from_version][shell].copy()
    add_payload(lattice, payload)
    is_equal = np.array_equal(lattice, timeline.lattices[part.to_version][shell])
    return is_equal and zlib.crc32(lattice.data) == part.checksum
