"""Notices that the meter is a copy, which may lack bytes that were sent since."""

import os
from pathlib import Path

from sparsefed.device.meter import METER_FILE_NAME, load_meter_state, write_first_meter
from sparsefed.device.observer import Observer
from sparsefed.device.privacy.allowance import (
    ADOPTED_FILE_NAME,
    ALLOWANCE_FILE_NAME,
    COPY_CAUSE,
    write_first_allowance,
)
from sparsefed.device.state.anchors import Anchor, is_anchor_current, touch_anchor
from sparsefed.device.state.state_files import load_record, write_state
from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.files import write_atomically
from sparsefed.protocol.credentials import CREDENTIAL_FILE_NAME, Credential

ORIGIN_FILE_NAME = "origin"
"""The anchor of a meter that names none: one from an enrollment, or from release 0.2.0."""

# Beside the state directory, where it outlasts a restore of the state as enrollment wrote it.
_STARTED_FILE_NAME = "started"


def prepare_first_meter(
    storage: DirectoryStorage, bootstrap: Credential, observer: Observer
) -> None:
    """Give a unit that is about to use its factory key an empty meter, if it has never sent."""
    directory, meter = storage.directory.parent, load_meter_state(storage, observer)
    has_credential = (directory / CREDENTIAL_FILE_NAME).exists()
    if meter and has_credential:
        discard_copied_meter(storage, observer)
        if not (meter := load_meter_state(storage, observer)):  # It was another unit's.
            storage.delete(ORIGIN_FILE_NAME)
            (directory / _STARTED_FILE_NAME).unlink()
    if not meter and not _has_started(directory):
        if not has_credential:  # The copied state may be this unit's own, with another key.
            write_first_allowance(storage, bootstrap)
        write_first_meter(storage, bootstrap)
    discard_copied_meter(storage, observer)


def discard_copied_meter(storage: DirectoryStorage, observer: Observer) -> None:
    """Delete the meter unless this is the first start, or the meter is the last one saved.

    An allowance that the agent has not adopted yet goes with it, because it has no own anchor.
    """
    enrollment_directory = storage.directory.parent
    origin = load_record(storage, ORIGIN_FILE_NAME, Anchor, observer)
    if not _has_started(enrollment_directory):
        if origin is None:
            origin = touch_anchor(storage, 0)
            write_state(storage, ORIGIN_FILE_NAME, origin)
        write_atomically(enrollment_directory / _STARTED_FILE_NAME, [])
    meter = load_meter_state(storage, observer)
    if meter and is_anchor_current(storage, meter.anchor or origin):
        return
    if (storage.directory / ALLOWANCE_FILE_NAME).exists():
        if not (storage.directory / ADOPTED_FILE_NAME).exists():
            observer.record_state_loss(ALLOWANCE_FILE_NAME, COPY_CAUSE)
        storage.delete(ALLOWANCE_FILE_NAME)
    if meter:
        observer.record_state_loss(METER_FILE_NAME, "the state was replaced by a copy")
        storage.delete(METER_FILE_NAME)


def _has_started(enrollment_directory: Path) -> bool:
    # Without the marker file, every start could be mistaken for the first.
    is_writable = os.access(enrollment_directory, os.W_OK)
    return (enrollment_directory / _STARTED_FILE_NAME).exists() or not is_writable
