"""Files without data whose change times date a meter. No tool can copy or restore a change time.

The meter names one of two anchors. When its count rises, it moves to the other one and renews the
first, which invalidates every earlier copy of the meter. See journal/restored-meters.md.
"""

import os
from dataclasses import dataclass, replace

from sparsefed.device.state.storage import DirectoryStorage

ANCHOR_FILE_NAMES = ("anchor", "anchor-1", "privacy-anchor")
ALLOWANCE_ANCHOR_INDEX = 2
"""Of the anchor that dates the privacy allowance. The meter does not use it."""

_SIZE_COUNT = 4_096


@dataclass(frozen=True, slots=True)
class Anchor:
    change_nanoseconds: int
    index: int = 0
    size: int = 0
    """Tells two renewals apart that are within one tick of the file system's clock.

    It is 0 only in a record of release 0.3.0, which ignores the size.
    """


def read_anchor(storage: DirectoryStorage, index: int) -> Anchor:
    status = (storage.directory / ANCHOR_FILE_NAMES[index]).stat()
    return Anchor(status.st_ctime_ns, index, status.st_size)


def is_anchor_current(storage: DirectoryStorage, anchor: Anchor | None) -> bool:
    if anchor is None:
        return False
    try:
        current = read_anchor(storage, anchor.index)
    except FileNotFoundError:
        return False
    return anchor in (current, replace(current, size=0))


def touch_anchor(storage: DirectoryStorage, index: int) -> Anchor:
    """Durably give an anchor a new change time, which invalidates every record that names it."""
    name = ANCHOR_FILE_NAMES[index]
    if not (path := storage.directory / name).exists():
        storage.replace(name, [])
    path.touch()
    os.truncate(path, path.stat().st_size % _SIZE_COUNT + 1)
    storage.append(name, b"")
    return read_anchor(storage, index)
