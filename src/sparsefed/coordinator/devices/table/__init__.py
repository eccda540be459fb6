"""A node's copy of all device records, which its processes share."""

from sparsefed.coordinator.devices.table.errors import TableDamagedError, TableUnavailableError
from sparsefed.coordinator.devices.table.record_table import RecordTable
from sparsefed.coordinator.devices.table.snapshots import TableSnapshot

__all__ = ["RecordTable", "TableDamagedError", "TableSnapshot", "TableUnavailableError"]
