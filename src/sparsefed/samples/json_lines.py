"""Samples as JSON Lines, from an appended file or from a stream such as standard input."""

import json
import math
import os
import select
from abc import abstractmethod
from collections import deque
from contextlib import suppress
from pathlib import Path
from weakref import WeakSet

import numpy as np

from sparsefed.protocol.binary import decode_record, encode_record
from sparsefed.samples.line_follower import (
    LineBatch,
    LineFollower,
    Position,
    decode_lines,
    trim_partial_line,
)
from sparsefed.samples.sample import Sample, SampleSource
from sparsefed.telemetry.faults import FileFault
from sparsefed.telemetry.tables import MAXIMUM_LINE_LENGTH, normalize_name

_MAXIMUM_COPIED_SAMPLE_COUNT = 16_384
_TAIL_BYTES = 32_768
_MAXIMUM_SECONDS = 1e11  # In the year 5138.
_MINIMUM_TIMESTAMP = -86_400  # An unset clock starts at 1970 in local time.
_MAXIMUM_MAGNITUDE = float(np.finfo(np.float32).max)


class _JsonLinesSource(SampleSource):
    def read_samples(self) -> list[Sample]:
        self.faults, samples = {}, []
        try:
            batch = self._read_batch()
        except OSError as error:
            self.faults[FileFault.UNREADABLE], batch = error.strerror or str(error), None
        for number, line in enumerate(batch.lines, batch.first_line_number) if batch else ():
            try:
                if line.strip():
                    samples.append(parse_sample(line, number))
            except ValueError as error:
                self.faults.setdefault(FileFault.INVALID_ROWS, f"line {number}: {error}")
        return samples

    @abstractmethod
    def _read_batch(self) -> LineBatch | None: ...


class SampleFile(_JsonLinesSource):
    has_past = True

    def __init__(self, path: Path) -> None:
        super().__init__(str(path))
        self._path, self._follower = path, LineFollower(path, Position())

    def read_newest_samples(self) -> list[Sample]:
        data, samples = b"", []
        with suppress(OSError):
            descriptor = os.open(self._path, os.O_RDONLY | os.O_NONBLOCK)
            try:
                offset = max(os.fstat(descriptor).st_size - _TAIL_BYTES, 0)
                data = os.pread(descriptor, _TAIL_BYTES, offset)
            finally:
                os.close(descriptor)
        for line in decode_lines(data):
            with suppress(ValueError):  # The first and the last line can be partial.
                samples.append(parse_sample(line))
        return samples

    def get_position(self) -> bytes:
        return encode_record(self._follower.position)

    def seek(self, position: bytes) -> None:
        start = decode_record(Position, position) if position else Position()
        self._follower = LineFollower(self._path, start)

    def _read_batch(self) -> LineBatch | None:
        batch = next(self._follower.read_batches(), None)
        self.write_time = self._follower.modification_time
        return batch


class StreamCopy(SampleSource):
    def __init__(self, name: str) -> None:
        super().__init__(name)
        self.samples: deque[Sample] = deque(maxlen=_MAXIMUM_COPIED_SAMPLE_COUNT)

    def read_samples(self) -> list[Sample]:
        samples = list(self.samples)
        self.samples.clear()
        return samples


class SampleStream(_JsonLinesSource):
    def __init__(self, name: str, descriptor: int) -> None:
        super().__init__(name)
        self._descriptor, self._remainder, self._line_count = descriptor, b"", 0
        self._copies: WeakSet[StreamCopy] = WeakSet()
        self._last_samples: list[Sample] = []

    def create_copy(self) -> SampleSource:
        """Return a source of the samples that this one has last read, and of all later ones."""
        self._copies.add(copy := StreamCopy(self.name))
        copy.samples += self._last_samples
        return copy

    def has_lagging_copy(self) -> bool:
        # A full copy has no reader.
        limit = _MAXIMUM_COPIED_SAMPLE_COUNT
        return any(limit / 2 < len(copy.samples) < limit for copy in self._copies)

    def read_samples(self) -> list[Sample]:
        samples = self._last_samples = super().read_samples()
        for copy in self._copies:
            copy.samples += samples
        return samples

    def _read_batch(self) -> LineBatch | None:
        # `O_NONBLOCK` would also affect the other processes that share the stream.
        if not select.select([self._descriptor], [], [], 0)[0]:
            return None
        # The end of the stream completes its last line.
        data = self._remainder + (os.read(self._descriptor, MAXIMUM_LINE_LENGTH) or b"\n")
        complete_data = trim_partial_line(data)
        lines, self._remainder = decode_lines(complete_data), data[len(complete_data) :]
        self._line_count += len(lines)
        return LineBatch(self._line_count - len(lines) + 1, lines, None)


def parse_sample(line: str, line_number: int = 0) -> Sample:
    """Raise ValueError, with the field at fault, unless `line` is a sample."""
    try:
        fields = json.loads(line)
    except (ValueError, RecursionError) as error:
        raise ValueError(f"{line[:100]!r} is not JSON ({error})") from None
    if not isinstance(fields, dict):
        raise ValueError(f"{line[:100]!r} is not a JSON object")
    boot_id, values = fields.get("boot_id"), fields.get("values")
    if not isinstance(boot_id, str) or not boot_id:
        raise ValueError(f"boot_id must be a string that changes at each boot, not {boot_id!r:.50}")
    if not isinstance(values, dict):
        raise ValueError(f"values must be an object of numbers, not {values!r:.50}")
    return Sample(
        boot_id,
        _parse_number("uptime_seconds", fields.get("uptime_seconds"), 0, _MAXIMUM_SECONDS),
        _parse_number("timestamp", fields.get("timestamp"), _MINIMUM_TIMESTAMP, _MAXIMUM_SECONDS),
        {
            normalize_name(name): _parse_number(name, x, -_MAXIMUM_MAGNITUDE, _MAXIMUM_MAGNITUDE)
            for name, x in values.items()
            if x is not None and not (isinstance(x, float) and math.isnan(x))
        },
        line_number,
    )


def _parse_number(name: str, value: object, minimum: float, maximum: float) -> float:
    is_number = isinstance(value, int | float) and not isinstance(value, bool)
    if is_number and isinstance(value, int | float) and minimum <= value <= maximum:
        return float(value)
    raise ValueError(
        f"{name!r:.50} must be a number from {minimum:g} to {maximum:g}, not {value!r:.50}"
    )
