"""Open-loop contacts of a load generator process. Arrivals and results are rows of arrays."""

import asyncio
import sys
import threading
import time
from collections.abc import Sequence
from concurrent.futures import Future
from operator import attrgetter
from typing import Any, NamedTuple

import numpy as np
import uvloop

from sparsefed.benchmark.client import Arrival, ContactResult, Endpoints, ReplayContact
from sparsefed.benchmark.device_table import DEVICE_DTYPE, Rows, decode_device, encode_device
from sparsefed.protocol.messages import Assignment, Identity

_TOLERATED_DELAY_SECONDS = 0.25
ARRIVAL_DTYPE = np.dtype(
    [
        ("device", DEVICE_DTYPE),
        # The other fields of `Arrival`, but with a Unix time.
        ("time", "f8"),
        ("training_seconds", "f4"),
        ("reconnects", "?"),
        ("keeps_download", "?"),
        ("uplink_bytes_per_second", "f4"),
        ("attempt_limit", "f4"),
        ("is_deferrable", "?"),
        ("is_sheddable", "?"),
    ]
)
_CONTACT_FIELDS = {
    "device.number": "u4",
    "device.sequence": "u4",
    "device.next_check_in": "f8",
    "start_time": "f8",
    "check_in_seconds": "f4",
    "upload_time": "f8",
    "acknowledgement_seconds": "f4",
    "contact_seconds": "f4",
    "acknowledged_shell_count": "u1",
    "base_version": "u4",
    "reason": "u1",
    "is_current": "?",
    "has_failed": "?",
    "is_sheddable": "?",
    "uplink_bytes": "u4",
    "downlink_bytes": "u4",
    "egress_bytes": "u4",
    "hedge_count": "u1",
    "retry_count": "u2",
    "retry_seconds": "f4",
    "boot_spread_seconds": "u4",
}
CONTACT_DTYPE = np.dtype(
    [(name.removeprefix("device."), dtype) for name, dtype in _CONTACT_FIELDS.items()]
)
"""Attributes of a `ContactResult` and of its device."""
_encode_contact = attrgetter(*_CONTACT_FIELDS)

Payloads = dict[int, list[bytes]]
"""By shell count."""


class FinishedContacts(NamedTuple):
    contacts: Rows
    devices: Rows
    """The state after each of `contacts`."""
    samples: list[ContactResult]
    """Those that have kept their download."""


def select_payload(payloads: Payloads, index: int, shell_count: int) -> bytes:
    """`index` is the sum of the device's number and the update's sequence."""
    return payloads[shell_count][index % len(payloads[shell_count])]


class ContactRunner:
    """Runs contacts on a thread of its own, so that a round can start before the last has ended."""

    def __init__(self, endpoints: Endpoints, model: Identity, payloads: Payloads) -> None:
        self._endpoints, self._model, self._payloads = endpoints, model, payloads
        self._contacts: list[tuple[Any, ...]] = []
        self._devices: list[tuple[Any, ...]] = []
        self._samples: list[ContactResult] = []
        self._batches: list[Future[None]] = []
        self._loop = uvloop.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def start_contacts(self, arrivals: Rows) -> None:
        """`arrivals` must be sorted by time."""
        self._batches.append(asyncio.run_coroutine_threadsafe(self._dispatch(arrivals), self._loop))

    def collect_contacts(self, waits: bool) -> FinishedContacts:
        """Return what has ended since the last call. Raise the error of a failed contact."""
        for batch in [batch for batch in self._batches if waits or batch.done()]:
            batch.result()
            self._batches.remove(batch)
        contacts, devices, samples = asyncio.run_coroutine_threadsafe(
            self._pop_results(), self._loop
        ).result()
        return FinishedContacts(
            np.array(contacts, CONTACT_DTYPE), np.array(devices, DEVICE_DTYPE), samples
        )

    async def _pop_results(self) -> tuple[list[Any], list[Any], list[ContactResult]]:
        results = self._contacts, self._devices, self._samples
        self._contacts, self._devices, self._samples = [], [], []
        return results

    async def _dispatch(self, arrivals: Rows) -> None:
        times = (arrivals["time"] - time.time() + time.monotonic()).tolist()
        options = arrivals[list(Arrival._fields[2:])].tolist()
        late_seconds = 0.0
        try:
            async with asyncio.TaskGroup() as group:
                for row, arrival_time, items in zip(
                    arrivals["device"], times, options, strict=True
                ):
                    if (seconds := arrival_time - time.monotonic()) > 0:
                        await asyncio.sleep(seconds)
                    late_seconds = max(late_seconds, time.monotonic() - arrival_time)
                    device = decode_device(row, self._model)
                    group.create_task(self._run_contact(Arrival(device, arrival_time, *items)))
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None
        if late_seconds > _TOLERATED_DELAY_SECONDS:
            message = f"a load process started a contact {late_seconds:.1f} s late"
            print(f"{message}, which counts as latency; use more cores", file=sys.stderr)

    async def _run_contact(self, arrival: Arrival) -> None:
        def get_payload(assignment: Assignment) -> bytes:
            index = arrival.device.number + arrival.device.sequence + 1
            return select_payload(self._payloads, index, assignment.shell_count)

        result = await ReplayContact(arrival, self._endpoints, get_payload).run()
        self._contacts.append(_encode_contact(result))
        self._devices.append(encode_device(result.device))
        if result.download:
            self._samples.append(result)


def encode_contacts(results: Sequence[ContactResult]) -> Rows:
    return np.array(list(map(_encode_contact, results)), CONTACT_DTYPE)


def summarize_contacts(contacts: Rows) -> dict[str, float]:
    latencies = contacts["acknowledgement_seconds"][contacts["acknowledged_shell_count"] > 0]
    latencies = latencies if len(latencies) else np.zeros(1)
    return {
        "check_in_p50_seconds": float(np.percentile(contacts["check_in_seconds"], 50)),
        "check_in_p99_seconds": float(np.percentile(contacts["check_in_seconds"], 99)),
        "acknowledgement_p50_seconds": float(np.percentile(latencies, 50)),
        "acknowledgement_p99_seconds": float(np.percentile(latencies, 99)),
        "acknowledgement_maximum_seconds": float(latencies.max()),
        "contact_p99_seconds": float(np.percentile(contacts["contact_seconds"], 99)),
        "failed_contact_count": int(contacts["has_failed"].sum()),
        **{
            name: int(contacts[name].sum())
            for name in ("retry_count", "hedge_count", "uplink_bytes", "downlink_bytes")
        },
    }
