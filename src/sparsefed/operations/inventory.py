"""Reads inventory CSV files."""

import re
from pathlib import Path

from sparsefed.errors import InputError
from sparsefed.operations.enrollment import InventoryRow, check_inventory_row, deduplicate_inventory
from sparsefed.protocol.tiers import TIERS
from sparsefed.telemetry.tables import RequiredColumns, Table, open_table

_ID_COLUMN: RequiredColumns = {"device_id": ("device", "device_name", "hostname", "id")}
_ALL_COLUMNS: RequiredColumns = {
    **_ID_COLUMN,
    "site": ("site_id", "site_name", "location"),
    "tier": ("tier_mb", "memory_tier", "memory_mb", "memory", "ram_mb", "ram"),
}
# Spreadsheets write 256 as "256", "256.0", "256,00" or "256 MB".
_TIER_PATTERN = re.compile(r"(\d{3})(?:[.,]0{0,2})?\s*(?:m|mb|mib)?", re.IGNORECASE)


def parse_tier(text: str) -> int:
    match = _TIER_PATTERN.fullmatch(text)
    if match is None or int(match[1]) not in TIERS:
        raise InputError(f"tier {text!r} is not a memory size in MB from {TIERS}")
    return int(match[1])


def read_inventory(path: Path) -> list[InventoryRow]:
    """Return the distinct devices of a file with the columns device_id, site and tier."""
    with open_table(path, _ALL_COLUMNS) as table:
        rows = []
        for line_number, (device_id, site, tier) in _read_cells(table, _ALL_COLUMNS):
            try:
                rows.append(InventoryRow(device_id, site, parse_tier(tier)))
                check_inventory_row(rows[-1])
            except InputError as error:
                raise InputError(f"line {line_number}: {error}") from error
        return deduplicate_inventory(rows)


def read_device_ids(path: Path) -> list[str]:
    """Return the distinct values of a file's device_id column."""
    with open_table(path, _ID_COLUMN) as table:
        return list(dict.fromkeys(cells[0] for _, cells in _read_cells(table, _ID_COLUMN)))


def _read_cells(table: Table, columns: RequiredColumns) -> list[tuple[int, list[str]]]:
    indices = [table.columns.index(name) for name in columns]
    rows = [(number, [cells[index] for index in indices]) for number, cells in table.read_rows()]
    if not rows:
        raise InputError("the file has a header but no devices")
    for line_number, cells in rows:
        if not all(cells):
            raise InputError(f"line {line_number}: {list(columns)[cells.index('')]} is empty")
    return rows
