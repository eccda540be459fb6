"""What contacts and downloads cost on the wire."""

import math

from sparsefed.budget.recipe import Downlink
from sparsefed.compression.sizes import estimate_difference_bytes
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.slack import FULL_SEGMENT_BYTES, compute_segment_bytes

CONTACT_OVERHEAD_BYTES = 2_400
"""TCP, TLS, HTTP and control messages of one check-in, download, upload and verdict."""
PAYLOAD_EXPANSION = 1.07
"""Wire bytes per payload byte in full segments, with TLS records, headers and acknowledgements."""
_SEGMENT_OVERHEAD_BYTES = 132
"""The headers of a segment and of its acknowledgement."""
_SEGMENTED_CONTROL_BYTES = 1_000
"""The handshake and the messages that smaller segments split."""
RESERVE_SHARE = 0.07
"""The share of the budget that the schedule leaves for retries and catch-up."""
_MAGNITUDE_BITS = 4.5
"""What an index of a ternary difference costs more than a unit move; see journal/stc.md."""


def compute_scheduled_bytes(daily_bytes: int) -> float:
    """Return the part of the budget that scheduled contacts may use."""
    return daily_bytes * (1 - RESERVE_SHARE)


def compute_payload_expansion(daily_bytes: int, is_gateway: bool = True) -> float:
    """Return the wire bytes per payload byte, with the segment size for `daily_bytes`."""
    segment_bytes = compute_segment_bytes(daily_bytes, is_gateway)
    extra_segments_per_byte = 1 / segment_bytes - 1 / FULL_SEGMENT_BYTES
    return PAYLOAD_EXPANSION + _SEGMENT_OVERHEAD_BYTES * extra_segments_per_byte


def compute_contact_bytes(payload_bytes: float, expansion: float = PAYLOAD_EXPANSION) -> float:
    """Return the wire bytes of one contact that moves `payload_bytes`."""
    return CONTACT_OVERHEAD_BYTES + expansion * payload_bytes


def compute_split_overhead_bytes(expansion: float) -> float:
    """Return the most that smaller segments add to a contact's overhead. The reserve pays it."""
    return (expansion - PAYLOAD_EXPANSION) * _SEGMENTED_CONTROL_BYTES


def compute_mean_upload_bytes(narrow_bytes: int, wide_bytes: int, wide_round_share: float) -> float:
    """Return the mean bound on an upload, over the rounds with and without outer shells."""
    return narrow_bytes + wide_round_share * (wide_bytes - narrow_bytes)


def get_shell_size(manifest: Manifest, shell: int) -> int:
    return manifest.shell_bounds[shell + 1] - manifest.shell_bounds[shell]


def estimate_download_bytes(
    manifest: Manifest, downlink: Downlink, shell: int, move_limit: float, version_count: float
) -> float:
    """Return the payload that brings one shell forward by `version_count` versions."""
    size = get_shell_size(manifest, shell)
    move_count = move_limit * version_count
    difference_bytes = estimate_difference_bytes(size, move_count)
    if downlink == Downlink.TERNARY:
        return difference_bytes + min(move_count, size) * _MAGNITUDE_BITS / 8
    # An index that is clamped takes at most a fixed number of bits, however long it has moved.
    clamped_bytes = size * math.log2(2 * manifest.index_limit + 1) / 8
    return min(difference_bytes, clamped_bytes)
