"""What the leader needs from the cluster's clock."""

from typing import NamedTuple, Protocol

from sparsefed.coordinator.state.view import ClusterView
from sparsefed.storage.watches import Watch


class RoundTime(NamedTuple):
    now: float
    can_seal_early: bool = True
    """False while requests from before `now` may still arrive."""


class ClockDriver(Protocol):
    """Only the node that holds the lease calls these methods."""

    async def synchronize_clock(self) -> None:
        """Update the clock record, and wait until the next update is due."""

    def get_round_time(self, view: ClusterView) -> RoundTime | None:
        """Return the time at which to decide on the round, or None if there is none yet."""

    async def wait_for_time(self, view: ClusterView, watch: Watch, poll_seconds: float) -> None:
        """Let time pass. The round in `view` needs nothing more at the last round time.

        `watch` covers the view and the segments, which need a read at most every `poll_seconds`.
        """

    def list_standby_candidates(self) -> list[str]:
        """Return the nodes that answer, or none if this clock waits for a late leader anyway."""

    def stop_driving(self) -> None:
        """Called when this node has lost the lease."""
