"""The kinds of node faults, and the targets on which a cluster tolerates each."""

from typing import Literal

FaultKind = Literal[
    "kill",
    "pause",
    "partition",
    "clock_jump",
    "overlapping_restart",
    "wipe_disk",
    "restore_old_disk",
    "restore_backup",
    "flip_bit",
]

_DESTROYS_DATA = "would destroy the only copy of the data"
# These kinds need healthy nodes beside their target. The value says why.
_MINORITY_KINDS: dict[FaultKind, str] = {
    "overlapping_restart": "restarts a second node while its target is dead",
    "wipe_disk": _DESTROYS_DATA,
    "restore_old_disk": _DESTROYS_DATA,
    "flip_bit": _DESTROYS_DATA,
}


def find_target_problem(kind: FaultKind, target: str, node_count: int) -> str | None:
    """Return why a fault of `kind` cannot have `target`, or None if it can."""
    if target == "follower" and node_count == 1:
        return "target 'follower' needs a node_count above 1"
    if kind in _MINORITY_KINDS and (target == "all" or node_count < 3):
        return (
            f"kind {kind!r} {_MINORITY_KINDS[kind]}; "
            "it needs a node_count of at least 3 and a target other than 'all'"
        )
    return None
