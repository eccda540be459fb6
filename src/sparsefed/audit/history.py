"""The history of one fleet shard: what its devices sent and received, in order.

A history is two append-only files. `history.events` has a header (magic, format version) and then
frames (size and CRC-32 as little-endian u32, MessagePack): a RunDescription, then events.
`history.payloads` has the sparse payloads that events refer to. An upload reaches the operating
system before it reaches the network, so the history of a killed process still has every update
that the cluster can have.
"""

import struct
import zlib
from collections.abc import Iterable, Iterator
from dataclasses import MISSING, dataclass, fields
from itertools import pairwise
from pathlib import Path
from typing import Any, BinaryIO, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from sparsefed.audit import events
from sparsefed.audit.events import PayloadRange, RunDescription, UpdateName
from sparsefed.compression.codec import add_payload, encode_dense
from sparsefed.errors import InputError
from sparsefed.model.weights import compute_shell_checksum
from sparsefed.protocol.messages import CheckIn, Reply, UpdateHeader, Verdict

EVENTS_FILE_NAME = "history.events"
PAYLOADS_FILE_NAME = "history.payloads"

_FILE_HEADER = b"sparsefed history" + struct.pack("<H", events.FORMAT_VERSION)
_FRAME_HEADER = struct.Struct("<II")

IntegerArray = NDArray[np.signedinteger[Any]]


@dataclass(slots=True)
class _ProducedMass:
    """The exact sum of a device's local changes. It stays int32, at half the memory, if it can."""

    values: IntegerArray
    magnitude_bound: int = 0

    def add_change(self, change: IntegerArray) -> None:
        self.magnitude_bound += max(int(change.max()), -int(change.min()))
        dtype = np.int32 if self.magnitude_bound < 2**31 else np.int64
        if len(change) > len(self.values):
            self.values = np.pad(self.values, (0, len(change) - len(self.values)))
        self.values = self.values.astype(dtype, copy=False)
        self.values[: len(change)] += change


class HistoryWriter:
    """Records a history. It is not thread-safe. Days are UTC day indices on the true clock."""

    def __init__(self, directory: Path, description: RunDescription) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.description = description
        self._event_file = (directory / EVENTS_FILE_NAME).open("wb")
        self._payload_file = (directory / PAYLOADS_FILE_NAME).open("wb")
        self._encoder = msgspec.msgpack.Encoder()
        self._produced: dict[int, _ProducedMass] = {}
        self._unanswered: dict[int, events.UploadSent] = {}
        self._event_file.write(_FILE_HEADER)
        self._append(description)
        self._event_file.flush()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        self.close(is_complete=exception_type is None)

    def close(self, is_complete: bool = True) -> None:
        if is_complete:
            self._append(events.HistoryClosed())
        self._payload_file.close()
        self._event_file.close()

    def record_request(
        self, device_number: int, message: CheckIn | UpdateHeader, payload: bytes = b""
    ) -> None:
        """Record a request before its first byte is sent."""
        if isinstance(message, UpdateHeader):
            self._record_upload(device_number, _get_update_name(message), payload)
            return
        is_restricted = message.shares_nothing or self.description.privacy_epsilon is not None
        self._append(
            events.CheckInSent(
                device_number,
                _get_update_name(message.pending) if message.pending else None,
                message.transfer_number,
                tuple(shell.version for shell in message.shells),
                message.error_percent,
                message.day,
                message.spent_bytes,
                message.carried_bytes,
                message.regression_percent,
                message.shares_nothing,
                _list_optional_fields(message) if is_restricted else (),
                message.serving_version,
                message.shells[0].copy_versions,
            )
        )

    def record_reply(self, device_number: int, reply: Reply) -> None:
        """Record a reply as soon as it is decoded, even if the bytes of its parts never arrive."""
        if reply.verdict is Verdict.SUPERSEDED:
            self._produced.pop(device_number, None)
        elif reply.verdict is not None:
            self._unanswered.pop(device_number, None)
        assignment, serving = reply.assignment, reply.serving
        served_version = None if serving is None else serving.version
        if serving and serving.uses_candidate:
            served_version = serving.candidate_version
        self._append(
            events.ReplyReceived(
                device_number,
                reply.day,
                reply.charged_bytes,
                reply.head_version,
                reply.transfer_number,
                reply.action,
                reply.reason,
                reply.verdict,
                tuple(
                    events.ReceivedPart(
                        p.shell, p.to_version, p.offset, p.length, p.size, p.checksum
                    )
                    for p in reply.parts
                ),
                assignment.shell_count if assignment else 0,
                assignment.upload_bytes if assignment else 0,
                served_version,
            )
        )

    def record_activation(self, device_number: int, version: int, lattice: IntegerArray) -> None:
        """Record that the device now holds `lattice`, its active slice of `version`."""
        checksums = compute_lattice_checksums(lattice, self.description.shell_bounds)
        self._append(events.VersionActivated(device_number, version, checksums))

    def record_sample(self, device_number: int, time: float, epsilon: float) -> None:
        self._append(events.SampleDrawn(device_number, time, epsilon))

    def record_serving(
        self, device_number: int, time: float, number: int, version: int, lattice: IntegerArray
    ) -> None:
        checksums = compute_lattice_checksums(lattice, self.description.shell_bounds)
        self._append(events.VersionServed(device_number, time, number, version, checksums))

    def record_epoch(self, device_number: int, epoch_id: int) -> None:
        self._append(events.EpochEntered(device_number, epoch_id))

    def record_production(self, device_number: int, change: IntegerArray) -> None:
        """Record a fixed-point local change exactly once, when the device has saved it."""
        if device_number not in self._produced:
            self._produced[device_number] = _ProducedMass(np.zeros(len(change), np.int32))
        self._produced[device_number].add_change(change)

    def record_wire_bytes(self, device_number: int, day: int, byte_count: int) -> None:
        """Add independently measured wire bytes, of both directions, to a device-day."""
        self._append(events.WireBytesCounted(device_number, day, byte_count))

    def record_mass(
        self,
        device_number: int,
        residual: IntegerArray,
        pending: UpdateHeader | None,
        pending_payload: bytes,
    ) -> None:
        """Record the mass on a device's disk: before each wipe, and at the end of the run."""
        produced = self._produced.get(device_number, _ProducedMass(np.zeros(0, np.int32))).values
        remainder = np.zeros(max(len(produced), len(residual)), np.int64)
        remainder[: len(produced)] = produced
        remainder[: len(residual)] -= residual
        if pending:
            add_payload(remainder, pending_payload, sign=-1)
        payload_range = self._append_payload(encode_dense(remainder))
        name = _get_update_name(pending) if pending else None
        self._append(events.MassMeasured(device_number, len(remainder), payload_range, name))

    def record_wipe(self, device_number: int, day: int) -> None:
        """Record that a device lost its state."""
        self._produced.pop(device_number, None)
        self._append(events.DiskWiped(device_number, day))

    def record_claim(self, claim: events.Claim) -> None:
        """Record what the coordinator says. The audit checks it against the devices' side."""
        self._append(claim)

    def list_unanswered_devices(self) -> list[int]:
        """Return the numbers of the devices whose last upload has no verdict in this history."""
        return list(self._unanswered)

    def _record_upload(self, device_number: int, name: UpdateName, payload: bytes) -> None:
        upload = self._unanswered.get(device_number)
        if upload is None or upload.update != name:
            upload = events.UploadSent(device_number, name, self._append_payload(payload))
            self._unanswered[device_number] = upload
        self._append(upload)
        self._event_file.flush()

    def _append_payload(self, payload: bytes) -> PayloadRange:
        return append_payload(self._payload_file, payload)

    def _append(self, record: events.Event | RunDescription) -> None:
        frame = self._encoder.encode(record)
        self._event_file.write(_FRAME_HEADER.pack(len(frame), zlib.crc32(frame)) + frame)


def compute_lattice_checksums(lattice: IntegerArray, bounds: tuple[int, ...]) -> tuple[int, ...]:
    """Return the checksum of each shell in the slice `lattice`."""
    return tuple(
        compute_shell_checksum(lattice[start:stop])
        for start, stop in pairwise(bounds)
        if stop <= len(lattice)
    )


def find_files(directories: Iterable[Path], pattern: str) -> list[Path]:
    """Return the files in or below `directories` that match the glob `pattern`, sorted."""
    files: set[Path] = set()
    for directory in directories:
        if not (paths := list(directory.rglob(pattern))):
            raise InputError(f"{directory} contains no {pattern}")
        files.update(path.parent.resolve() / path.name for path in paths)
    return sorted(files)


def find_histories(directories: Iterable[Path]) -> list[Path]:
    """Return the directory of each history in or below `directories`, sorted."""
    return [path.parent for path in find_files(directories, EVENTS_FILE_NAME)]


def read_history(directory: Path) -> tuple[RunDescription, Iterator[events.Event]]:
    """Return a history's description and events. A cut final frame ends the events."""
    path = directory / EVENTS_FILE_NAME
    data = path.read_bytes()
    if not data.startswith(_FILE_HEADER):
        raise InputError(f"{path} is not a history of format version {events.FORMAT_VERSION}")
    frames = _split_frames(memoryview(data), path)
    if (first_frame := next(frames, None)) is None:
        raise InputError(f"{path} ends before the description of its run")
    (description,) = _decode_frames([first_frame], RunDescription, path)
    return description, _decode_frames(frames, events.Event, path)


def append_payload(file: BinaryIO, payload: bytes) -> PayloadRange:
    offset = file.tell()
    file.write(payload)
    file.flush()
    return PayloadRange(offset, len(payload), zlib.crc32(payload))


def read_payload(path: Path, payload_range: PayloadRange) -> bytes:
    with path.open("rb", buffering=0) as file:
        file.seek(payload_range.offset)
        payload = file.read(payload_range.size)
    if zlib.crc32(payload) != payload_range.checksum:
        raise InputError(f"{path} is cut or corrupt at {payload_range}")
    return payload


def _decode_frames(frames: Iterable[memoryview], record_type: Any, path: Path) -> Iterator[Any]:
    try:
        yield from map(msgspec.msgpack.Decoder(record_type).decode, frames)
    except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
        raise InputError(f"{path} has an invalid record: {error}") from error


def _split_frames(data: memoryview, path: Path) -> Iterator[memoryview]:
    stop = len(_FILE_HEADER)
    while (start := stop + _FRAME_HEADER.size) <= len(data):
        size, checksum = _FRAME_HEADER.unpack_from(data, stop)
        if (stop := start + size) > len(data):
            return
        if zlib.crc32(frame := data[start:stop]) != checksum:
            raise InputError(f"{path} is corrupt at offset {start}")
        yield frame


def _list_optional_fields(check_in: CheckIn) -> tuple[str, ...]:
    return tuple(
        field.name
        for field in fields(check_in)
        if field.default is not MISSING and getattr(check_in, field.name) != field.default
    )


def _get_update_name(header: UpdateHeader) -> UpdateName:
    return UpdateName(header.sequence, header.base_version, header.shell_count, header.digest)
