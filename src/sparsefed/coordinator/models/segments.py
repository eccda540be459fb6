"""The updates that are staged on a version."""

from sparsefed.coordinator.models.records import Segment

Segments = dict[str, Segment]
"""By metadata key, which names the base version. The value of a key never changes."""


def count_updates(segments: Segments) -> int:
    return sum(len(segment.updates) for segment in segments.values())


def count_bytes(segments: Segments) -> int:
    return sum(segment.blob.size for segment in segments.values())
