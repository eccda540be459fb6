"""The metadata's record of the newest certificate rotation.

It lets a repeated command resume, and refuses one from an outdated or competing directory.
"""

import hashlib
from enum import IntEnum
from typing import Self

from sparsefed.coordinator.state.records import Record
from sparsefed.errors import InputError
from sparsefed.protocol.credentials import get_authority_generation

PROGRESS_KEY = "cluster/certificate-rotation"


class RotationStep(IntEnum):
    WIDENING = 0
    """Nodes trust both authorities. Until the next step, another rotation may replace this one."""
    REPLACEMENT = 1
    NARROWING = 2
    FINISHED = 3


class RotationProgress(Record, frozen=True):
    generation: int
    step: RotationStep
    """The last one that has begun."""
    authority_digest: str
    """Of the new device authority. Two directories can create the same generation."""

    @classmethod
    def from_authority(cls, device_authority: str, step: RotationStep) -> Self:
        digest = hashlib.sha256("".join(device_authority.split()).encode()).hexdigest()
        return cls(get_authority_generation(device_authority), step, digest)

    @property
    def position(self) -> tuple[int, RotationStep]:
        return self.generation, self.step


def merge_progress(stored: RotationProgress, requested: RotationProgress) -> RotationProgress:
    """Return the cluster's progress after a request, unless its directory does not fit `stored`."""
    if requested.authority_digest == stored.authority_digest:
        return max(stored, requested, key=lambda item: item.position)
    if requested.position > (stored.generation + 1, RotationStep.REPLACEMENT):
        raise InputError(
            f"the nodes have certificates of generation {stored.generation}, which this "
            "configuration directory has revoked; copy it to every node and restart them"
        )
    is_preparation = stored.step is RotationStep.WIDENING
    if requested.generation > stored.generation or (
        is_preparation and requested.position == stored.position
    ):
        return requested
    if (
        is_preparation
        and requested.generation == stored.generation - 1
        and requested.step > RotationStep.WIDENING
    ):
        return stored
    raise InputError(
        f"this configuration directory lacks the certificates of generation {stored.generation}; "
        "use the directory in which they were rotated"
    )
