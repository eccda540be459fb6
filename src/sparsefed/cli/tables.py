"""Aligns fields and tables for a terminal."""

from rich.cells import cell_len

from sparsefed.operations.presentation import Fields, TextTable


def format_fields(fields: Fields) -> str:
    return _align_columns(list(fields.items()))


def format_table(table: TextTable) -> str:
    return _align_columns([table.columns, *table.rows])


def _align_columns(rows: list[tuple[str, ...]]) -> str:
    # One unwrapped line per row, for grep. rich.table wraps, and is slow for 40,000 rows.
    columns = [_pad_column([row[index] for row in rows]) for index in range(len(rows[0]))]
    return "\n".join("  ".join(row).rstrip() for row in zip(*columns, strict=True))


def _pad_column(cells: list[str]) -> list[str]:
    widths = [len(cell) if cell.isascii() else cell_len(cell) for cell in cells]
    column_width = max(widths)
    return [cell + " " * (column_width - width) for cell, width in zip(cells, widths, strict=True)]
