"""The part of a daily budget that both sides leave for packets that the device cannot refuse.

A peer whose packets are not acknowledged retransmits one segment at doubling intervals. A gateway
stops after a count that depends on the budget. Any other peer, such as a load balancer or a proxy,
stops when its kernel does. The device limits their size with the maximum segment size that it
announces, and never spends the bytes that they can take. If a budget cannot pay for them and a
contact, the device makes no contact.

A link that reorders or duplicates packets delivers a second copy of what is in flight. So neither
side sends more at once than the rest of the budget can pay for twice.
"""

RETRANSMISSION_WIRE_BYTES = 1_600
"""A full segment, and the reset or acknowledgement that answers it."""
FULL_SEGMENT_BYTES = 1_448
"""The TCP payload of an IPv4 packet of 1,500 bytes with timestamps."""
MINIMUM_DAILY_BYTES = 7_000
"""Below this, a link failure in a handshake can exceed the budget, so a device sends nothing."""
MINIMUM_CHANGED_DAILY_BYTES = 9_000
"""Also pays for a renewal through a proxy, so that no change can silence a working device."""
GATEWAY_WINDOW_BYTES = 56_000
"""The TCP_WINDOW_CLAMP of a gateway that limits its retransmissions. Linux's default is larger."""

_MAXIMUM_MARGIN_BYTES = 131_072
_DAILY_BYTES_PER_RETRANSMISSION = 25_000
_MINIMUM_RETRANSMISSION_COUNT = 3
# A loss probe and Linux's default `tcp_retries2`.
_MAXIMUM_RETRANSMISSION_COUNT = 16
_MINIMUM_RETRANSMISSION_TIMEOUT_SECONDS = 0.2
_RETRANSMISSION_HEADER_BYTES = RETRANSMISSION_WIRE_BYTES - FULL_SEGMENT_BYTES
# A gateway that has given up resets each delayed packet.
_ABORT_BYTES = 700
_RESET_WIRE_BYTES = 54
# The wait for a FIN's acknowledgement. A device that cannot pay for it closes with a reset.
_MAXIMUM_FIN_BYTES = 1_300
_FIN_BUDGET_DIVISOR = 75
_MINIMUM_BUFFER_BYTES = 16_384
MAXIMUM_BUFFER_BYTES = 65_536
# The most retransmissions take a third of the budget, unless that needs even smaller segments,
# whose headers would cost more than they save.
_SLACK_DIVISOR = 3
_MINIMUM_SEGMENT_BYTES = 240
# Below this budget, 16 such segments would leave nothing for a day's versions. A peer that is no
# gateway then gets the smallest size that Linux also allows over IPv6.
_REDUCED_SEGMENT_DAILY_BYTES = 14_000
_REDUCED_SEGMENT_BYTES = 96
# A share of this many slacks borrows nothing, so its failures cost the other models nothing.
_SHARE_SLACK_DIVISOR = 4
# Two copies of each segment. The rest is for control packets, and a few further retransmissions.
_RESPONSE_COPY_COUNT = 2.5
_CONTACT_BYTES = 4_400
_IPV6_BUDGET_DIVISOR = 10
_MAXIMUM_IPV6_BYTES = 2_000


def compute_margin_bytes(daily_bytes: int) -> int:
    """Return the bytes that the wire meter leaves unplanned, for retransmissions."""
    one_segment = min(RETRANSMISSION_WIRE_BYTES, daily_bytes // 10)
    return min(max(daily_bytes // 32, one_segment), _MAXIMUM_MARGIN_BYTES)


def compute_ipv6_bytes(daily_bytes: int) -> int:
    """Return the bytes that a device leaves for the larger headers of IPv6."""
    return min(daily_bytes // _IPV6_BUDGET_DIVISOR, _MAXIMUM_IPV6_BYTES)


def is_gateway_window(window_bytes: int) -> bool:
    """Return whether a SYN-ACK's window is a gateway's, which Linux rounds down to segments."""
    return 0 <= GATEWAY_WINDOW_BYTES - window_bytes < FULL_SEGMENT_BYTES


def count_retransmissions(daily_bytes: int, is_gateway: bool = True) -> int:
    """Return how many retransmissions of its peer a device with `daily_bytes` leaves room for."""
    if not is_gateway:
        return _MAXIMUM_RETRANSMISSION_COUNT
    count = daily_bytes // _DAILY_BYTES_PER_RETRANSMISSION
    return min(max(count, _MINIMUM_RETRANSMISSION_COUNT), _MAXIMUM_RETRANSMISSION_COUNT)


def compute_user_timeout_seconds(daily_bytes: int) -> float:
    """Return a TCP_USER_TIMEOUT that ends a connection within `count_retransmissions`.

    The first is a loss probe. The timeout counts from the second, and retransmission n + 1 follows
    that by at least 2^n - 2 minimal retransmission timeouts.
    """
    return _MINIMUM_RETRANSMISSION_TIMEOUT_SECONDS * ((1 << count_retransmissions(daily_bytes)) - 3)


def compute_segment_bytes(daily_bytes: int, is_gateway: bool = True) -> int:
    """Return the largest TCP payload of an IPv4 packet for a device that has `daily_bytes`."""
    if not is_gateway and daily_bytes < _REDUCED_SEGMENT_DAILY_BYTES:
        return _REDUCED_SEGMENT_BYTES
    wire_bytes = daily_bytes // _SLACK_DIVISOR // _MAXIMUM_RETRANSMISSION_COUNT
    size = wire_bytes - _RETRANSMISSION_HEADER_BYTES
    return min(max(size, _MINIMUM_SEGMENT_BYTES), FULL_SEGMENT_BYTES)


def compute_retransmission_bytes(daily_bytes: int, is_gateway: bool = True) -> int:
    """Return the bytes that must be left after every step of a connection."""
    wire_bytes = compute_segment_bytes(daily_bytes, is_gateway) + _RETRANSMISSION_HEADER_BYTES
    gateway_bytes = count_retransmissions(daily_bytes) * wire_bytes + _ABORT_BYTES
    return max(count_retransmissions(daily_bytes, is_gateway) * wire_bytes, gateway_bytes)


def compute_buffer_bytes(daily_bytes: int) -> int:
    """Return the size of a device's socket buffers, which bounds the payload in flight."""
    return min(max(daily_bytes // 8, _MINIMUM_BUFFER_BYTES), MAXIMUM_BUFFER_BYTES)


def compute_reset_bytes(daily_bytes: int) -> int:
    """Return the bytes beyond the slack that a stalled close after a download can take."""
    segment_bytes = compute_segment_bytes(daily_bytes)
    segment_count = min(
        (daily_bytes - _CONTACT_BYTES) // (segment_bytes + _RETRANSMISSION_HEADER_BYTES),
        compute_buffer_bytes(daily_bytes) // segment_bytes,
    )
    spare_bytes = compute_download_slack_bytes(daily_bytes) + _ABORT_BYTES
    spare_bytes -= compute_retransmission_bytes(daily_bytes)
    fin_bytes = min(daily_bytes // _FIN_BUDGET_DIVISOR, _MAXIMUM_FIN_BYTES)
    return max(segment_count * _RESET_WIRE_BYTES + fin_bytes - spare_bytes, 0)


def compute_download_slack_bytes(daily_bytes: int, is_gateway: bool = True) -> int:
    """Return the bytes that must be left after a download, of which the margin is a part."""
    size = compute_retransmission_bytes(daily_bytes, is_gateway)
    return max(size, compute_margin_bytes(daily_bytes))


def compute_borrowed_slack_bytes(daily_bytes: int, share_bytes: int, is_gateway: bool) -> int:
    """Return the part of the slack that a model with `share_bytes` leaves in the others' shares.

    A device has one connection at a time, so its models need only one slack.
    """
    slack_bytes = compute_download_slack_bytes(daily_bytes, is_gateway)
    own_bytes = max(slack_bytes * share_bytes // daily_bytes, share_bytes // _SHARE_SLACK_DIVISOR)
    return max(slack_bytes - own_bytes, 0)


def compute_response_limit(daily_bytes: int, wire_bytes: int) -> int:
    """Return the largest payload of which `wire_bytes` pay for two copies of each segment.

    If the slack pays for a copy of the whole buffer, the meter ends any response in time.
    """
    copy_bytes = _compute_copy_bytes(daily_bytes, compute_buffer_bytes(daily_bytes))
    if copy_bytes <= compute_download_slack_bytes(daily_bytes):
        return daily_bytes
    segment_bytes = compute_segment_bytes(daily_bytes)
    segment_wire_bytes = _RESPONSE_COPY_COUNT * (segment_bytes + _RETRANSMISSION_HEADER_BYTES)
    return int(wire_bytes * segment_bytes / segment_wire_bytes)


def compute_upload_copy_bytes(daily_bytes: int, size: int) -> int:
    """Return the bytes beyond the slack that a second copy of `size` uploaded bytes can take."""
    copy_bytes = _compute_copy_bytes(daily_bytes, min(size, compute_buffer_bytes(daily_bytes)))
    return max(copy_bytes - compute_retransmission_bytes(daily_bytes), 0)


def _compute_copy_bytes(daily_bytes: int, size: int) -> int:
    segment_count = -(-size // compute_segment_bytes(daily_bytes))
    return size + segment_count * _RETRANSMISSION_HEADER_BYTES
