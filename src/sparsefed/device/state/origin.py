"""Notices that the state directory is a copy, whose meter may lack bytes that were sent since.

Any copy gives a file a new change time, which no tool can preserve.
"""

import os
from dataclasses import dataclass
from pathlib import Path

from sparsefed.device.meter import METER_FILE_NAME, has_meter
from sparsefed.device.observer import Observer
from sparsefed.device.state.state_files import load_record, write_state
from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.files import write_atomically

_ANCHOR_FILE_NAME = "anchor"
_ORIGIN_FILE_NAME = "origin"
# Beside the state directory, where it outlasts a restore of the state as enrollment wrote it.
_STARTED_FILE_NAME = "started"


@dataclass(frozen=True, slots=True)
class _OriginRecord:
    anchor_change_nanoseconds: int


def has_started(enrollment_directory: Path) -> bool:
    # Without the marker file, every start could be mistaken for the first.
    is_writable = os.access(enrollment_directory, os.W_OK)
    return (enrollment_directory / _STARTED_FILE_NAME).exists() or not is_writable


def discard_copied_meter(storage: DirectoryStorage, observer: Observer) -> None:
    """Delete the meter unless this is the first start, or the files are those of the last one."""
    enrollment_directory = storage.directory.parent
    anchor_path = storage.directory / _ANCHOR_FILE_NAME
    is_first_start = not has_started(enrollment_directory)
    origin = load_record(storage, _ORIGIN_FILE_NAME, _OriginRecord, observer)
    if origin is None or not anchor_path.exists() or origin != _read_origin(anchor_path):
        is_copy = origin is not None or not is_first_start
        if is_copy and has_meter(storage, observer):
            observer.record_state_loss(METER_FILE_NAME, "the state was replaced by a copy")
            storage.delete(METER_FILE_NAME)
        storage.replace(_ANCHOR_FILE_NAME, [])
        storage.append(_ANCHOR_FILE_NAME, b"")  # Makes the change time of the rename durable.
        write_state(storage, _ORIGIN_FILE_NAME, _read_origin(anchor_path))
    if is_first_start:
        write_atomically(enrollment_directory / _STARTED_FILE_NAME, [])


def _read_origin(anchor_path: Path) -> _OriginRecord:
    return _OriginRecord(anchor_path.stat().st_ctime_ns)
