"""The part of a daily budget that both sides leave for packets that the device cannot refuse.

A gateway whose packets are not acknowledged retransmits one segment at doubling intervals. It stops
after a count that depends on the budget, so that the device can reserve the bytes.
"""

RETRANSMISSION_WIRE_BYTES = 1_600
"""A full segment, and the reset or acknowledgement that answers it."""

_MAXIMUM_MARGIN_BYTES = 131_072
_DAILY_BYTES_PER_RETRANSMISSION = 25_000
_MINIMUM_RETRANSMISSION_COUNT = 3
# A loss probe and Linux's default `tcp_retries2`, which a load balancer or a proxy may use.
_MAXIMUM_RETRANSMISSION_COUNT = 16
_MINIMUM_RETRANSMISSION_TIMEOUT_SECONDS = 0.2
_MAXIMUM_DOWNLOAD_SLACK_DIVISOR = 5


def compute_margin_bytes(daily_bytes: int) -> int:
    """Return the bytes that the wire meter leaves unplanned, for retransmissions."""
    one_segment = min(RETRANSMISSION_WIRE_BYTES, daily_bytes // 10)
    return min(max(daily_bytes // 32, one_segment), _MAXIMUM_MARGIN_BYTES)


def count_retransmissions(daily_bytes: int) -> int:
    """Return how often a gateway may repeat a segment for a device that has `daily_bytes`."""
    count = daily_bytes // _DAILY_BYTES_PER_RETRANSMISSION
    return min(max(count, _MINIMUM_RETRANSMISSION_COUNT), _MAXIMUM_RETRANSMISSION_COUNT)


def compute_user_timeout_seconds(daily_bytes: int) -> float:
    """Return a TCP_USER_TIMEOUT that ends a connection within `count_retransmissions`.

    The first is a loss probe. The timeout counts from the second, and retransmission n + 1 follows
    that by at least 2^n - 2 minimal retransmission timeouts.
    """
    return _MINIMUM_RETRANSMISSION_TIMEOUT_SECONDS * ((1 << count_retransmissions(daily_bytes)) - 3)


def compute_download_slack_bytes(daily_bytes: int) -> int:
    """Return the bytes that must be left after a download, of which the margin is a part."""
    size = count_retransmissions(daily_bytes) * RETRANSMISSION_WIRE_BYTES
    size = min(size, daily_bytes // _MAXIMUM_DOWNLOAD_SLACK_DIVISOR)
    return max(size, compute_margin_bytes(daily_bytes))
