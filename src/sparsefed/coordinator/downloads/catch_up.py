"""Chooses the parts of a download: narrowest shell first, as far as the budget allows.

`held_versions` are those of the device's serving assignment. A shell's route leads through each
that is still ahead. One that it has passed without a copy follows as a backward part from the head.
"""

import dataclasses
import itertools
import math
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

from sparsefed.coordinator.downloads.differences import (
    Difference,
    DifferenceKey,
    is_difference_available,
)
from sparsefed.coordinator.downloads.rollbacks import NONE_REJECTED, RejectedVersions
from sparsefed.coordinator.models.records import Head
from sparsefed.coordinator.models.versions import is_version_retained
from sparsefed.protocol.messages import Part, ShellProgress

ANCHOR_INTERVAL = 32
# A shorter piece of a difference is not worth its entry in the reply.
_MINIMUM_PARTIAL_BYTES = 128

DifferenceReader = Callable[[DifferenceKey], Awaitable[Difference]]


class DownloadPlan(NamedTuple):
    parts: tuple[Part, ...]
    shell_count: int
    """The number of leading shells that are at the head version after the parts."""


def find_route(
    head: Head,
    from_version: int,
    period_slots: float,
    rejected: RejectedVersions = NONE_REJECTED,
    held_versions: Sequence[int] = (),
) -> list[int]:
    """Return the versions through which a shell gets to the head, from its first base on.

    A device that is about on schedule gets one difference. Others go through anchors, so a fleet at
    arbitrary versions shares a few large differences, and only small ones are particular to one.
    A device uses every version on its route, so the route skips an anchor in `rejected`.
    """
    if not is_version_retained(head, from_version):
        from_version = 0
    route = {from_version, head.version}
    for version in held_versions:
        if version > from_version and is_valid_step(head, rejected, from_version, version):
            route.add(version)
    if _is_behind_schedule(head, from_version, period_slots):
        for index in math.ceil(from_version / ANCHOR_INTERVAL), head.version // ANCHOR_INTERVAL:
            anchor = index * ANCHOR_INTERVAL
            if is_valid_step(head, rejected, from_version, anchor):
                route.add(anchor)
    return sorted(route)


async def plan_download(
    head: Head,
    rejected: RejectedVersions,
    shells: Sequence[ShellProgress],
    period_slots: float,
    byte_limits: Sequence[int],
    read_difference: DifferenceReader,
    held_versions: Sequence[int] = (),
) -> DownloadPlan:
    """Return a new transfer. `byte_limits[s]` bounds the total of the parts up to shell `s`.

    Each version on a route adds bytes. A site's smallest budget pays for a day's versions with one
    of them, so a late device that cannot reach the head omits the anchors and the candidate.
    """
    plan = await _plan_parts(
        head, rejected, shells, period_slots, byte_limits, read_difference, held_versions
    )
    if (
        plan.shell_count
        or max(held_versions, default=0) <= shells[0].version
        or not _is_behind_schedule(head, shells[0].version, period_slots)
    ):
        return plan
    if any(p.from_version == p.offset == 0 and p.length < p.size for p in plan.parts):
        # A first download of several days needs a target that stays retained: the last anchor.
        held_versions = ()
    else:
        period_slots, held_versions = math.inf, held_versions[:1]
    return await _plan_parts(
        head, rejected, shells[:1], period_slots, byte_limits[:1], read_difference, held_versions
    )


async def _plan_parts(
    head: Head,
    rejected: RejectedVersions,
    shells: Sequence[ShellProgress],
    period_slots: float,
    byte_limits: Sequence[int],
    read_difference: DifferenceReader,
    held_versions: Sequence[int],
) -> DownloadPlan:
    parts: list[Part] = []
    for shell, (progress, byte_limit) in enumerate(zip(shells, byte_limits, strict=True)):
        if progress.version > head.version:
            return DownloadPlan(tuple(parts), shell)
        for key, offset in _list_steps(
            head, rejected, shell, progress, period_slots, held_versions
        ):
            available = byte_limit - sum(part.length for part in parts)
            current_count = shell + (key.from_version == head.version)
            if available < 0:
                return DownloadPlan(tuple(parts), current_count)
            payload, checksum = await read_difference(key)
            offset = offset if offset < len(payload) else 0
            length = min(len(payload) - offset, available)
            is_complete = offset + length == len(payload)
            if is_complete or length >= _MINIMUM_PARTIAL_BYTES:
                parts.append(Part(*key, offset, length, len(payload), checksum))
            if not is_complete:
                return DownloadPlan(tuple(parts), current_count)
    return DownloadPlan(tuple(parts), len(shells))


def resume_download(
    head: Head,
    rejected: RejectedVersions,
    shells: Sequence[ShellProgress],
    parts: Sequence[Part],
    byte_limit: int,
    held_versions: Sequence[int] = (),
) -> DownloadPlan:
    """Return up to `byte_limit` bytes of what a device still lacks of its charged `parts`."""
    progress = list(shells)
    remaining_parts = []
    for charged_part in parts:
        shell, versions = charged_part.shell, (charged_part.from_version, charged_part.to_version)
        if shell >= len(progress) or not is_valid_step(head, rejected, *versions, held_versions):
            continue
        if part := _trim_part(charged_part, progress[shell]):
            if part.length > byte_limit:
                if byte_limit >= _MINIMUM_PARTIAL_BYTES:
                    remaining_parts.append(dataclasses.replace(part, length=byte_limit))
                break
            remaining_parts.append(part)
            byte_limit -= part.length
            if part.offset + part.length == part.size:
                progress[shell] = ShellProgress(max(versions), None, progress[shell].copy_versions)
    return DownloadPlan(tuple(remaining_parts), count_leading_shells(progress, head.version))


def count_leading_shells(shells: Sequence[ShellProgress], version: int) -> int:
    """Return how many leading shells are at `version`."""
    stale = (index for index, progress in enumerate(shells) if progress.version != version)
    return next(stale, len(shells))


def _is_behind_schedule(head: Head, version: int, period_slots: float) -> bool:
    return head.version - version > 2 * period_slots + ANCHOR_INTERVAL


def _list_steps(
    head: Head,
    rejected: RejectedVersions,
    shell: int,
    progress: ShellProgress,
    period_slots: float,
    held_versions: Sequence[int],
) -> list[tuple[DifferenceKey, int]]:
    """Return the differences that bring a shell to the head, each with its first missing byte."""
    steps = []
    version, partial = progress.version, progress.partial
    if (
        partial
        and _can_apply(partial.from_version, partial.to_version, progress)
        and is_valid_step(head, rejected, partial.from_version, partial.to_version, held_versions)
    ):
        key = DifferenceKey(shell, partial.from_version, partial.to_version)
        steps.append((key, partial.received_bytes))
        version = max(version, partial.to_version)
    route = find_route(head, version, period_slots, rejected, held_versions)
    steps += [(DifferenceKey(shell, *pair), 0) for pair in itertools.pairwise(route)]
    if held_versions:
        reached = {progress.version, *progress.copy_versions, *(key.to_version for key, _ in steps)}
        steps += [
            (DifferenceKey(shell, head.version, version), 0)
            for version in held_versions
            if version not in reached
        ]
    return steps


def _trim_part(part: Part, progress: ShellProgress) -> Part | None:
    if not _can_apply(part.from_version, part.to_version, progress):
        return None
    partial, offset, stop = progress.partial, 0, part.offset + part.length
    if partial and (partial.from_version, partial.to_version) == (
        part.from_version,
        part.to_version,
    ):
        offset = partial.received_bytes
    if offset < part.offset or (offset >= stop and part.size > 0):
        return None
    return dataclasses.replace(part, offset=min(offset, stop), length=max(0, stop - offset))


def _can_apply(from_version: int, to_version: int, progress: ShellProgress) -> bool:
    if to_version < from_version:
        return from_version == progress.version and to_version not in progress.copy_versions
    return from_version in (0, progress.version) and to_version > progress.version


def is_valid_step(
    head: Head,
    rejected: RejectedVersions,
    from_version: int,
    to_version: int,
    held_versions: Sequence[int] = (),
) -> bool:
    if to_version < from_version:
        return to_version in held_versions and is_version_retained(head, from_version)
    return to_version not in rejected and is_difference_available(head, from_version, to_version)
