"""The log events that mark the phases of a round."""

from enum import StrEnum


class RoundEvent(StrEnum):
    SEALED = "round_sealed"
    ABORTED = "round_aborted"
    MERGED = "round_merged"
    PUBLISHED = "version_published"
