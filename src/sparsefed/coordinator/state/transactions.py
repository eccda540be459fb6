"""Compare-and-swap loops."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from sparsefed.coordinator.state.records import (
    CONTROL_KEY,
    Control,
    RecordT,
    decode_value,
    encode_value,
)
from sparsefed.storage.metadata import Entry, FailoverError, KeyRange, MetadataStore

_FAILOVER_RETRY_COUNT = 4
_CONTROL_ATTEMPT_COUNT = 32


class ControlCondition(NamedTuple):
    """What a decision has assumed about the control record."""

    revision: int
    """Of the record that the decision has read."""
    is_met_by: Callable[[Control], bool]
    """Whether the decision is also valid under a later record."""


async def read_record(
    metadata: MetadataStore, key: str, record_type: type[RecordT]
) -> RecordT | None:
    (entry,) = await metadata.read([key])
    return decode_value(record_type, entry.value) if entry else None


async def update_value(
    metadata: MetadataStore, key: str, change: Callable[[Entry | None], bytes]
) -> bytes:
    """Store and return the result of `change`, which is called again after each conflict."""
    while True:
        (entry,) = await metadata.read([key])
        value = change(entry)
        if await metadata.transact({key: entry.revision if entry else 0}, {key: value}):
            return value


async def update_record(
    metadata: MetadataStore, key: str, default: RecordT, change: Callable[[RecordT], RecordT]
) -> RecordT:
    def change_entry(entry: Entry | None) -> bytes:
        return encode_value(change(decode_value(type(default), entry.value) if entry else default))

    return decode_value(type(default), await update_value(metadata, key, change_entry))


async def transact_across_failovers(
    metadata: MetadataStore,
    comparisons: dict[str, int],
    puts: dict[str, bytes],
    delete_ranges: Sequence[KeyRange] = (),
    report_failover: Callable[[], None] = lambda: None,
) -> int | None:
    """`puts` must change a key of `comparisons`, so that at most one attempt commits.

    After None, an earlier attempt may have committed.
    """
    for _ in range(_FAILOVER_RETRY_COUNT):
        try:
            return await metadata.transact(comparisons, puts, delete_ranges)
        except FailoverError:
            report_failover()
    return await metadata.transact(comparisons, puts, delete_ranges)


async def transact_under_control(
    metadata: MetadataStore,
    condition: ControlCondition,
    comparisons: dict[str, int],
    puts: dict[str, bytes],
    delete_ranges: Sequence[KeyRange] = (),
    report_failover: Callable[[], None] = lambda: None,
) -> int | None:
    """Like `transact_across_failovers`, but commit only while `condition` is met.

    Each enrollment changes the control record, and must not invalidate an expensive decision.
    """
    control_revision = condition.revision
    for _ in range(_CONTROL_ATTEMPT_COUNT):
        if revision := await transact_across_failovers(
            metadata,
            comparisons | {CONTROL_KEY: control_revision},
            puts,
            delete_ranges,
            report_failover,
        ):
            return revision
        (entry,) = await metadata.read([CONTROL_KEY])
        if entry is None or entry.revision == control_revision:
            break
        if not condition.is_met_by(decode_value(Control, entry.value)):
            break
        control_revision = entry.revision
    return None
