"""The stored sums of one day."""

from sparsefed.coordinator.state.records import Record

IMPACT_PREFIX = "impact/"
"""Followed by the day on which the counts arrived."""


class ImpactDay(Record, frozen=True):
    sums: bytes
    """`history.Sums` as little-endian float32."""
