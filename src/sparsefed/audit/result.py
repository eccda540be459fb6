"""What an audit finds."""

from dataclasses import dataclass
from typing import Literal, NamedTuple

Promise = Literal["P1", "P2", "P3", "P4", "P5", "P6"]


class Violation(NamedTuple):
    promise: Promise
    message: str
    """The evidence: which device or version, what was expected, and what was recorded."""


@dataclass(slots=True)
class AuditResult:
    violations: list[Violation]
    gaps: list[str]
    """What could not be checked, and why. Without violations and gaps, the audit is complete."""
    device_count: int
    maximum_wire_bytes: int
    maximum_charged_bytes: int
    unreconciled_device_count: int
    lost_with_disk_device_count: int
    acknowledged_count: int
    """Includes the updates whose acknowledgement never reached the device."""
    refused_count: int
    duplicate_request_count: int
    applied_count: int = 0
    staged_count: int = 0
    committed_version_count: int = 0
    unverified_version_count: int = 0
    minimum_update_count: int = 0
    lost_in_restore_count: int = 0
    """Acknowledged after a backup that was then restored. `acknowledged_count` omits them."""
