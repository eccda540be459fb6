"""Empty files whose change times date a meter. No tool can copy or restore a change time.

The meter names one of two anchors. When its count rises, it moves to the other one and renews the
first, which invalidates every earlier copy of the meter. See journal/restored-meters.md.
"""

from dataclasses import dataclass

from sparsefed.device.state.storage import DirectoryStorage

ANCHOR_FILE_NAMES = ("anchor", "anchor-1")


@dataclass(frozen=True, slots=True)
class Anchor:
    change_nanoseconds: int
    index: int = 0


def read_anchor(storage: DirectoryStorage, index: int) -> Anchor:
    return Anchor((storage.directory / ANCHOR_FILE_NAMES[index]).stat().st_ctime_ns, index)


def is_anchor_current(storage: DirectoryStorage, anchor: Anchor) -> bool:
    try:
        return read_anchor(storage, anchor.index) == anchor
    except FileNotFoundError:
        return False


def touch_anchor(storage: DirectoryStorage, index: int) -> Anchor:
    """Give an anchor a new change time. A record may name it only after `sync_anchor`."""
    name = ANCHOR_FILE_NAMES[index]
    if not (path := storage.directory / name).exists():
        storage.replace(name, [])
    path.touch()
    return read_anchor(storage, index)


def sync_anchor(storage: DirectoryStorage, anchor: Anchor) -> None:
    """This writes nothing if another file's journal commit has followed `touch_anchor`."""
    storage.append(ANCHOR_FILE_NAMES[anchor.index], b"")
