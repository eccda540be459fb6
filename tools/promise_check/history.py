"""The recorded events, as JSON Lines. Times are seconds on the recorder's monotonic clock."""

import gzip
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from sparsefed.protocol.messages import DEFAULT_MODEL_ID

HISTORY_FILE_NAME = "history.jsonl.gz"


class Event(msgspec.Struct, frozen=True, tag=True, kw_only=True):
    model_id: int = DEFAULT_MODEL_ID
    """The model of an `Exchange` or an `AgentRequest` is in its message instead."""


class Model(Event, frozen=True):
    manifest_text: str


class Enrollment(Event, frozen=True):
    device_numbers: dict[str, int]
    sites: dict[int, str]
    """By device number."""
    shares_nothing: bool


class Exchange(Event, frozen=True):
    """One request to a gateway. `status` is 0 if no whole response arrived."""

    start: float
    end: float
    request: bytes
    is_cut: bool
    """Whether the recorder closed the connection before the last byte of `request`."""
    status: int
    response: bytes


class Operation(Event, frozen=True):
    """An operator's change, from its first attempt to its final answer."""

    start: float
    end: float
    path: str
    body: Any
    is_accepted: bool
    result: Any


class Observation(Event, frozen=True):
    """Version records that a node listed. `lattices` holds int8 indices, by version."""

    end: float
    records: list[dict[str, Any]]
    lattices: dict[int, bytes]


class FinalState(Event, frozen=True):
    """What one node reports after the faults, with training paused."""

    node: str
    record_digests: dict[int, str]
    lattice_digests: dict[int, str]
    staged_updates: list[dict[str, Any]]
    device_ids: list[str]


class AgentRequest(Event, frozen=True):
    """The decrypted bytes that a real agent sent."""

    device_number: int
    head: bytes
    body: bytes


class AgentResult(Event, frozen=True):
    """A real agent's log and final state. Vectors are little-endian int64 at full width."""

    device_number: int
    is_rebooting: bool
    has_spent_budget: bool
    """By the agent's log. No check depends on it."""
    kill_count: int
    wire_bytes: dict[int, int]
    """From the interface counters, by UTC day."""
    activations: list[tuple[int, int, int]]
    """The version, the shell count and the lattice's CRC-32."""
    servings: list[tuple[int, int, int, int]]
    """The number that the firmware sees, and the same three values for the serving weights."""
    produced: bytes
    residual: bytes
    sequence: int
    pending_sequence: int | None


AnyEvent = (
    Model
    | Enrollment
    | Exchange
    | Operation
    | Observation
    | FinalState
    | AgentRequest
    | AgentResult
)


class HistoryWriter:
    def __init__(self, directory: Path) -> None:
        self._file = gzip.GzipFile(directory / HISTORY_FILE_NAME, "xb", compresslevel=1)

    def write_event(self, event: AnyEvent) -> None:
        self._file.write(msgspec.json.encode(event) + b"\n")

    def close(self) -> None:
        self._file.close()


def read_events(directory: Path) -> Iterator[AnyEvent]:
    with gzip.open(directory / HISTORY_FILE_NAME) as file:
        yield from map(msgspec.json.Decoder(AnyEvent).decode, file)
