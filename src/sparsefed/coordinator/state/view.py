"""A consistent snapshot of the cluster-wide records."""

import time
from collections.abc import Sequence
from dataclasses import dataclass

from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import (
    CLOCK_KEY,
    CONTROL_KEY,
    HEAD_KEY,
    Clock,
    Control,
    Head,
    decode_value,
    encode_value,
)
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.storage.metadata import Entry, MetadataUnavailableError


@dataclass(frozen=True)
class ClusterView:
    head: Head
    control: Control
    clock: Clock
    revisions: dict[str, int]
    """By key, for the comparisons of a transaction."""
    time: float
    """The cluster's time at the read; on a simulated clock, the start of the window."""

    @property
    def schedule(self) -> Schedule:
        return Schedule(self.control.plan, self.control.schedule_origin)

    def get_comparisons(self, *keys: str) -> dict[str, int]:
        return {key: self.revisions[key] for key in keys}


async def read_view(context: CoordinatorContext) -> ClusterView:
    view, _ = await read_view_with(context, ())
    return view


async def read_view_with(
    context: CoordinatorContext, keys: Sequence[str]
) -> tuple[ClusterView, list[Entry | None]]:
    """Read the view and `keys` in one linearizable snapshot."""
    head, control, clock, *entries = await context.metadata.read(
        [HEAD_KEY, CONTROL_KEY, CLOCK_KEY, *keys]
    )
    if head is None or control is None or clock is None:
        raise MetadataUnavailableError("the cluster is not initialized yet")
    clock_record = decode_value(Clock, clock.value)
    if clock_record.window is None:
        now = time.time() + clock_record.offsets.get(context.node_name, 0.0)
    else:
        now = clock_record.window.start
    view = ClusterView(
        head=decode_value(Head, head.value),
        control=decode_value(Control, control.value),
        clock=clock_record,
        revisions={entry.key: entry.revision for entry in (head, control, clock)},
        time=now,
    )
    return view, entries


async def write_head(context: CoordinatorContext, view: ClusterView, head: Head) -> bool:
    """Replace the head of `view`. Return False if it has changed since."""
    puts = {HEAD_KEY: encode_value(head)}
    return await context.metadata.transact(view.get_comparisons(HEAD_KEY), puts) is not None
