"""Which version a device forecasts with, and how it compares a candidate with that version.

A device trains at the head. Where an assignment names an earlier version, the device keeps a copy
of each shell as the shell moves past it, and gateways route downloads through such versions. Only a
version that a shell has passed without a copy needs a download of its own: a backward `Part`.
"""

from dataclasses import dataclass

SERVING_VERSION_CODE = 400
"""The first `CheckIn.agent_version` that follows assignments."""
MINIMUM_COMPARED_ROW_COUNT = 6
USUAL_ERROR_LEVEL = 8
MAXIMUM_ERROR_LEVEL = 13


@dataclass(frozen=True, slots=True)
class ServingAssignment:
    """The whole desired state. The device holds both versions, and drops its other copies."""

    version: int
    candidate_version: int | None = None
    uses_candidate: bool = False
    """Whether the candidate forecasts instead of `version`."""
    scores_candidate: bool = False
    """Whether the device reports a `Comparison`."""

    @property
    def serving_version(self) -> int:
        """The version that forecasts once the device holds it."""
        if self.uses_candidate and self.candidate_version is not None:
            return self.candidate_version
        return self.version


@dataclass(frozen=True, slots=True)
class Comparison:
    """Both versions of an assignment on the same rows.

    The errors are those of the new rows, which arrived after the reply before the assignment.
    `row_count` and the other counts also include the scored rows of the day before those.
    """

    version: int
    candidate_version: int
    row_count: int
    error_percent: int
    """The candidate's root mean square error, in percent of that of `version`."""
    added_congested_rows: int = 0
    """Congested rows that only the candidate has left uncovered."""
    removed_congested_rows: int = 0
    """Congested rows that only `version` has left uncovered."""
    added_false_alarms: int = 0
    removed_false_alarms: int = 0
    error_level: int = USUAL_ERROR_LEVEL
    """Each level doubles the versions' mean squared error, relative to the device's usual one."""
    day_error_percent: int | None = None
    """`error_percent` on the day before the new rows. None if that has too few rows."""
    day_error_level: int = USUAL_ERROR_LEVEL
