"""The versions that rollbacks have undone. No download may lead to one of them."""

from collections.abc import Iterable
from dataclasses import dataclass

from sparsefed.coordinator.models.records import VersionRecord


@dataclass(frozen=True)
class RejectedVersions:
    ranges: tuple[range, ...] = ()
    """Disjoint and ascending. Each one stops at the version that a rollback has published."""

    def __contains__(self, version: int) -> bool:
        return any(version in versions for versions in self.ranges)

    @property
    def last_rollback_version(self) -> int:
        """The version that the newest rollback has published, or 0."""
        return self.ranges[-1].stop if self.ranges else 0

    def add_records(self, records: Iterable[VersionRecord]) -> "RejectedVersions":
        """Return a copy with the rollbacks among `records`, which are in ascending order."""
        ranges = list(self.ranges)
        for record in records:
            if record.rollback_target is None or (ranges and record.version <= ranges[-1].stop):
                continue
            start = record.rollback_target + 1
            while ranges and start <= ranges[-1].stop:
                start = min(start, ranges.pop().start)
            ranges.append(range(start, record.version))
        return RejectedVersions(tuple(ranges))


NONE_REJECTED = RejectedVersions()
