"""Decodes a history into requests, updates and versions."""

import dataclasses
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from sparsefed.compression.codec import add_payload
from sparsefed.model.manifest import Manifest
from sparsefed.operations.erasure import ERASURE_PATH
from sparsefed.protocol import framing
from sparsefed.protocol.binary import decode_record
from sparsefed.protocol.messages import DEFAULT_MODEL_ID, CheckIn, Reply, UpdateHeader, Verdict

from ..gateways import decode_response
from ..history import AgentRequest, AnyEvent, Enrollment, Exchange, Model, Observation, Operation
from ..operator_session import REVOKE_PATH, SETTINGS_PATH

EventT = TypeVar("EventT")


@dataclass(frozen=True)
class Request:
    start: float
    end: float
    device_number: int
    message: CheckIn | UpdateHeader
    reply: Reply | None
    download: bytes


@dataclass
class Update:
    device_number: int
    header: UpdateHeader
    first_start: float = math.inf
    """When the whole payload was first sent."""
    payload: bytes | None = None
    verdicts: dict[Verdict, float] = field(default_factory=dict)
    """Each verdict, and when it first arrived."""

    @property
    def is_acknowledged(self) -> bool:
        return Verdict.ACKNOWLEDGED in self.verdicts

    def __str__(self) -> str:
        return f"update {self.header.sequence} of device {self.device_number}"


def decode_request(body: bytes) -> tuple[int, CheckIn | UpdateHeader, bytes]:
    """Return the device number, the message and the bytes after it."""
    start = framing.REQUEST_PREFIX_BYTES
    prefix = framing.decode_request_prefix(body[:start])
    stop = start + prefix.message_size
    message_type: Any = (CheckIn, UpdateHeader)[prefix.kind]
    return prefix.device_number, decode_record(message_type, body[start:stop]), body[stop:]


def _concerns_model(event: AnyEvent, model_id: int) -> bool:
    if isinstance(event, Exchange | AgentRequest):
        body = event.request if isinstance(event, Exchange) else event.body
        return decode_request(body)[1].model_id == model_id
    if isinstance(event, Operation) and event.path in (REVOKE_PATH, ERASURE_PATH):
        return True
    return isinstance(event, Enrollment) or event.model_id == model_id


class Timeline:
    """The events of one model, with the enrollments, revocations and budgets that all share."""

    def __init__(self, events: Sequence[AnyEvent], model_id: int = DEFAULT_MODEL_ID) -> None:
        self.model_id = model_id
        self._events = [event for event in events if _concerns_model(event, model_id)]
        self.manifest = Manifest.from_json(self.list_events(Model)[0].manifest_text)
        self.requests: list[Request] = []
        """In the order of their ends."""
        self.updates: dict[tuple[int, UpdateHeader], Update] = {}
        for exchange in self.list_events(Exchange):
            self._add_exchange(exchange)
        self.acknowledged_updates: dict[int, list[Update]] = defaultdict(list)
        """By base version."""
        for update in self.updates.values():
            if update.is_acknowledged:
                self.acknowledged_updates[update.header.base_version].append(update)
        self.records: dict[int, dict[str, Any]] = {}
        self.lattices = {0: np.zeros(self.manifest.parameter_count, np.int8)}
        self.publication_times: dict[int, float] = {}
        """An upper bound for each version."""
        for observation in self.list_events(Observation):
            for record in observation.records:
                version = record["version"]
                self.records[version] = record
                self.lattices[version] = np.frombuffer(observation.lattices[version], np.int8)
                self.publication_times[version] = observation.end
        self._changes = [
            item for item in events if isinstance(item, Operation) and item.path == SETTINGS_PATH
        ]

    def list_events(self, event_type: type[EventT]) -> list[EventT]:
        return [event for event in self._events if isinstance(event, event_type)]

    def list_replies(self) -> list[tuple[Request, Reply]]:
        return [(request, request.reply) for request in self.requests if request.reply]

    def list_changes(self, setting: str) -> list[Operation]:
        model_id = DEFAULT_MODEL_ID if setting == "daily_bytes" else self.model_id
        return [
            item for item in self._changes if setting in item.body and item.model_id == model_id
        ]

    def list_possible_values(self, setting: str, start: float, end: float) -> list[Any]:
        """Return each value that `setting` may have had between `start` and `end`."""
        changes = self.list_changes(setting)
        replacement_times = [*(change.end for change in changes[1:]), math.inf]
        return [
            change.body[setting]
            for change, replacement_time in zip(changes, replacement_times, strict=True)
            if change.start <= end and replacement_time >= start
        ]

    def sum_payloads(self, updates: Iterable[Update]) -> NDArray[np.int64]:
        sums = np.zeros(self.manifest.parameter_count, "<i8")
        for update in updates:
            add_payload(sums, update.payload or b"")
        return sums

    def _add_exchange(self, exchange: Exchange) -> None:
        number, message, payload = decode_request(exchange.request)
        reply, download = None, b""
        if exchange.status == HTTPStatus.OK:
            reply, download = decode_response(exchange.response)
        self.requests.append(
            Request(exchange.start, exchange.end, number, message, reply, download)
        )
        header = message.pending if isinstance(message, CheckIn) else message
        if header is None:
            return
        header = dataclasses.replace(header, model_id=self.model_id)
        update = self.updates.setdefault((number, header), Update(number, header))
        if isinstance(message, UpdateHeader) and not exchange.is_cut:
            update.payload = payload
            update.first_start = min(update.first_start, exchange.start)
        if reply and reply.verdict is not None:
            update.verdicts.setdefault(reply.verdict, exchange.end)
