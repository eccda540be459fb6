"""The proof that a voter's disk is current: a summary of its log, taken after its etcd exited.

A member that starts from exactly that log behaves as if it had only been paused. A record is
never stored. One node holds it in memory and discards it before the member starts again, so it
cannot validate an old copy of the disk.
"""

import secrets

import msgspec

from sparsefed.etcd.files.log import LogSummary


class RecordTransfer(msgspec.Struct, frozen=True):
    token: str
    """The receiver's `StopRecords.token`."""
    records: dict[str, LogSummary]


class StopRecords:
    """The stop records that this node holds, by node name. They may include its own."""

    def __init__(self) -> None:
        self.token: str | None = _create_token()
        """Changes whenever a member may start, so that a delayed or repeated transfer of its
        record is refused. None once this node is stopping."""
        self._records: dict[str, LogSummary] = {}

    @property
    def node_names(self) -> frozenset[str]:
        return frozenset(self._records)

    def get_record(self, node_name: str) -> LogSummary | None:
        return self._records.get(node_name)

    def add_record(self, node_name: str, record: LogSummary) -> None:
        self._records[node_name] = record

    def accept_transfer(self, transfer: RecordTransfer) -> bool:
        if transfer.token != self.token:
            return False
        self._records |= transfer.records
        return True

    def pop_record(self, node_name: str) -> LogSummary | None:
        self._renew_token()
        return self._records.pop(node_name, None)

    def clear(self) -> None:
        self._renew_token()
        self._records = {}

    def close(self) -> dict[str, LogSummary]:
        """Remove and return all records, and refuse further transfers."""
        records, self._records, self.token = self._records, {}, None
        return records

    def _renew_token(self) -> None:
        self.token = self.token and _create_token()


def _create_token() -> str:
    return secrets.token_hex(8)
