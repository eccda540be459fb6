"""Reads the updates that are staged on a version."""

from sparsefed.coordinator.state.records import Segment, decode_value, get_segment_prefix
from sparsefed.storage.metadata import MetadataStore, scan_prefix

Segments = dict[str, Segment]
"""By metadata key, which names the base version. The value of a key never changes."""


async def read_segments(
    metadata: MetadataStore, base_version: int, decoded: Segments | None = None
) -> Segments:
    """Return the segments, reusing those in `decoded`. Only a sealed version's are complete."""
    decoded = decoded or {}
    return {
        entry.key: decoded.get(entry.key) or decode_value(Segment, entry.value)
        async for entry in scan_prefix(metadata, get_segment_prefix(base_version))
    }


def count_updates(segments: Segments) -> int:
    return sum(len(segment.updates) for segment in segments.values())


def count_bytes(segments: Segments) -> int:
    return sum(segment.blob.size for segment in segments.values())
