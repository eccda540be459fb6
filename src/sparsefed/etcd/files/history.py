"""The identity of a Raft history, which starts whenever a cluster forms on empty disks.

Terms, indices and revisions start again in each history, so they are comparable only within one.
A history forms with a random token, from which etcd derives the cluster ID in each member's log.
Releases before 0.3.0 reused one token, so records in the database identify their histories.
"""

import re
import time
from collections.abc import Iterable, Mapping
from itertools import combinations
from pathlib import Path

import msgspec

from sparsefed.cluster.node.checksummed_json import read_checksummed_json, write_checksummed_json
from sparsefed.coordinator.fleet.keys import RESTORE_KEY
from sparsefed.coordinator.models.keys import EPOCH_KEY
from sparsefed.coordinator.state.records import MEMBERSHIP_KEY
from sparsefed.etcd.files.database_file import get_database_path, search_file
from sparsefed.etcd.files.log import read_cluster_id
from sparsefed.storage.checksummed_store import MAGIC

_FILE_NAME = "history.json"
_VARINT = rb"[\x80-\xff]*[\x00-\x7f]"
_VALUE_PREFIX = _VARINT + re.escape(MAGIC)
# etcd's KeyValue after the key: the creation revision, the revision, the write count, the value.
_RECORD_PATTERN = rb"\x10(%b)\x18(%b)\x20(%b)\x2a%b(.{8})" % (*[_VARINT] * 3, _VALUE_PREFIX)
# etcd's PutRequest after the key.
_PUT_PATTERN = rb"\x12%b(.{8})" % _VALUE_PREFIX


class History(msgspec.Struct, frozen=True, kw_only=True):
    start_time: float = 0.0
    """The median of the voters' wall clocks, or 0 for a history without a random token."""
    is_restored: bool = False
    """Known only without a `start_time`."""
    vote_time: float = 0.0
    """Without a `start_time`: when release 0.3.0 or a later one first voted with this disk."""
    identifiers: dict[str, str] = {}
    """Values that are equal on all disks of one history that have them."""

    @property
    def order(self) -> tuple[float, bool, float]:
        """Higher for a later history. Two that only 0.2.0 has run can be equal."""
        return self.start_time, self.is_restored, self.vote_time

    def conflicts_with(self, other: "History") -> bool:
        return any(
            other.identifiers.get(key, item) != item for key, item in self.identifiers.items()
        )


def save_start_time(data_directory: Path, start_time: float) -> None:
    """Create the directory of a member that is about to get its first log."""
    data_directory.mkdir(mode=0o700)
    write_checksummed_json(data_directory / _FILE_NAME, History(start_time=start_time))


def read_history_times(data_directory: Path) -> History:
    return read_checksummed_json(data_directory / _FILE_NAME, History) or History()


def save_vote_time(data_directory: Path) -> None:
    """Histories do not overlap, so any time at which one had a quorum orders it."""
    if read_history_times(data_directory) == History():
        write_checksummed_json(data_directory / _FILE_NAME, History(vote_time=time.time()))


def repair_start_time(data_directory: Path, histories: Iterable[History | None]) -> None:
    """Take a lost start time from one of `histories` with the cluster ID of the member's log."""
    if read_history_times(data_directory).start_time:
        return
    for history in histories:
        if (
            history
            and history.start_time
            and history.identifiers.get("cluster_id") == _read_cluster_id(data_directory)
        ):
            times = History(start_time=history.start_time)
            write_checksummed_json(data_directory / _FILE_NAME, times)
            return


def _find_last_log_path(data_directory: Path) -> Path:
    return max(data_directory.glob("member/wal/*.wal"))


def _read_cluster_id(data_directory: Path) -> str:
    return f"{read_cluster_id(_find_last_log_path(data_directory)):x}"


def read_history(data_directory: Path) -> History:
    """Return the history of a stopped member that has a log."""
    log_path = _find_last_log_path(data_directory)
    identifiers = {"cluster_id": _read_cluster_id(data_directory)}
    if (times := read_history_times(data_directory)).start_time:
        return History(start_time=times.start_time, identifiers=identifiers)
    for key in (RESTORE_KEY, EPOCH_KEY, MEMBERSHIP_KEY):
        records = search_file(get_database_path(data_directory), _encode_key(key), _RECORD_PATTERN)
        for creation_revision, revision, write_count, checksum in records:
            identifiers[key] = creation_revision.hex()
            identifiers[f"{key}@{write_count.hex()}"] = checksum.hex()
            identifiers[f"{key}@{write_count.hex()} revision"] = revision.hex()
    # The database file lags the log by up to one batch interval.
    is_restored = RESTORE_KEY in identifiers or bool(
        search_file(log_path, _encode_key(RESTORE_KEY), _PUT_PATTERN)
    )
    if is_restored:
        _add_logged_epoch(identifiers, log_path)
    identifiers["is_restored"] = str(is_restored)
    return History(is_restored=is_restored, vote_time=times.vote_time, identifiers=identifiers)


def _add_logged_epoch(identifiers: dict[str, str], log_path: Path) -> None:
    """Take a restore's epoch, which is the second one, from the log if the database lacks it."""
    first_key, second_key = f"{EPOCH_KEY}@01", f"{EPOCH_KEY}@02"
    puts = search_file(log_path, _encode_key(EPOCH_KEY), _PUT_PATTERN)
    checksums = [checksum.hex() for (checksum,) in puts]
    has_later_epoch = any(
        key.startswith(f"{EPOCH_KEY}@") and key >= second_key for key in identifiers
    )
    if checksums and not has_later_epoch:
        later_checksums = set(checksums) - {identifiers.get(first_key, checksums[0])}
        if len(later_checksums) == 1:  # Of several, the log does not show which has succeeded.
            identifiers[second_key] = later_checksums.pop()


def select_history_holders(histories: Mapping[str, History]) -> frozenset[str]:
    """Return the names of the largest set of disks with one history, and of the later in a tie."""
    for count in range(len(histories), 0, -1):
        if groups := [
            frozenset(names)
            for names in combinations(sorted(histories), count)
            if not any(
                histories[first].conflicts_with(histories[second])
                for first, second in combinations(names, 2)
            )
        ]:
            return max(groups, key=lambda names: max(histories[name].order for name in names))
    return frozenset()


def _encode_key(key: str) -> bytes:
    """Return the first field of the protobuf messages that hold `key`."""
    return b"\x0a%c%b" % (len(key), key.encode())
