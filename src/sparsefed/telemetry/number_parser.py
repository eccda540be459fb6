"""Converts table cells to numbers, with a decimal point or a decimal comma."""

import math
import re
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from sparsefed.errors import InputError
from sparsefed.telemetry.read_options import DecimalSeparator

_MISSING_VALUES = frozenset(
    {"", "-", "--", "\N{EN DASH}", "\N{EM DASH}", "na", "n/a", "#n/a", "nan", "null", "none"}
)
_MAXIMUM_MAGNITUDE = float(np.finfo(np.float32).max)
_MINUS_SIGN = "\N{MINUS SIGN}"
_GROUP_SEPARATORS = " '\N{NO-BREAK SPACE}\N{NARROW NO-BREAK SPACE}\N{RIGHT SINGLE QUOTATION MARK}"


def _compile_number(decimal: str, group: str) -> re.Pattern[str]:
    integer = rf"\d+|[1-9]\d{{0,2}}(?:[{group}{_GROUP_SEPARATORS}]\d{{3}})+"
    mantissa = rf"(?:{integer})(?:[{decimal}]\d*)?|[{decimal}]\d+"
    return re.compile(rf"[-+{_MINUS_SIGN}]?(?:{mantissa})(?:[eE][-+]?\d+)?")


def _build_translation(decimal: str, group: str) -> dict[int, int | None]:
    return str.maketrans(decimal + _MINUS_SIGN, ".-", group + _GROUP_SEPARATORS)


_PATTERNS: dict[DecimalSeparator, re.Pattern[str]] = {
    ".": _compile_number(".", ","),
    ",": _compile_number(",", "."),
}
_TRANSLATIONS = {".": _build_translation(".", ","), ",": _build_translation(",", ".")}


def is_text_column(cells: Sequence[str]) -> bool:
    """Return whether `cells` has a value, but no number, not even one such as `(5)` or `5%`."""
    values = [cell.strip("()%+- ") for cell in cells if cell.lower() not in _MISSING_VALUES]
    return bool(values) and not any(map(_list_separators, values))


class NumberParser:
    """Parses the batches of one file, which has one decimal separator throughout."""

    def __init__(self, delimiter: str, decimal_separator: DecimalSeparator | None) -> None:
        self._delimiter = delimiter
        self.decimal_separator = decimal_separator
        self.is_separator_assumed = False
        """Whether no value proved `decimal_separator`, because all had three decimal places."""

    def parse_columns(
        self, columns: Mapping[str, Sequence[str]], line_numbers: Sequence[int]
    ) -> NDArray[np.float64]:
        """Return `values[row, column]`, with NaN for missing values."""
        if self.decimal_separator is None:
            self.decimal_separator = self._infer_separator(columns, line_numbers)
        return np.column_stack(
            [self._parse_column(name, cells, line_numbers) for name, cells in columns.items()]
        )

    def _infer_separator(
        self, columns: Mapping[str, Sequence[str]], line_numbers: Sequence[int]
    ) -> DecimalSeparator | None:
        """Return the separator that the first unambiguous value has, or `None` for integers."""
        ambiguous: list[tuple[str, int]] = []
        for name, cells in columns.items():
            for row, cell in enumerate(cells):
                if "." in cell or "," in cell:
                    separators = _list_separators(cell)
                    if len(separators) == 1:
                        return separators[0]
                    if separators:
                        ambiguous.append((name, row))

        separator = None
        for name, row in ambiguous:
            cell = columns[name][row]
            assumed: DecimalSeparator = "." if "." in cell else ","
            if separator is None and self._is_conventional(assumed, columns[name]):
                separator = assumed
            if separator != assumed:
                raise InputError(
                    f"line {line_numbers[row]}: in {name} {cell!r}, {assumed!r} may separate "
                    "decimals or thousands; set decimal_separator to '.' or ','"
                )
        self.is_separator_assumed = separator is not None and self._delimiter != ","
        return separator

    def _is_conventional(self, separator: DecimalSeparator, cells: Sequence[str]) -> bool:
        """Return whether a value such as `1.234` in `cells` can be taken for a decimal fraction."""
        if self._delimiter == ",":
            return separator == "."
        # Thousands separators are absent from values below 1000; fixed decimal places never are.
        has_fixed_places = not any(cell.lstrip("-+").isdigit() for cell in cells)
        return has_fixed_places and (separator == "." or self._delimiter == ";")

    def _parse_column(
        self, name: str, cells: Sequence[str], line_numbers: Sequence[int]
    ) -> NDArray[np.float64]:
        try:
            values = np.array(self._parse_plain_cells(cells))
        except ValueError:
            rows = zip(line_numbers, cells, strict=True)
            values = np.array([self._parse_cell(name, *row) for row in rows])
        if (is_too_large := np.abs(values) > _MAXIMUM_MAGNITUDE).any():
            row = int(is_too_large.argmax())
            raise InputError(
                f"line {line_numbers[row]}: {name} {cells[row]!r} exceeds "
                f"{_MAXIMUM_MAGNITUDE:.1e}; correct it or leave the cell empty"
            )
        return values

    def _parse_plain_cells(self, cells: Sequence[str]) -> list[float]:
        """The fast path. Raises `ValueError` for thousands separators and missing-value markers."""
        if self.decimal_separator == ",":
            # `float` must not accept a point, which separates thousands here.
            cells = [cell.replace(".", " ? ").replace(",", ".") for cell in cells]
        return list(map(float, [cell or "nan" for cell in cells] if "" in cells else cells))

    def _parse_cell(self, name: str, line_number: int, cell: str) -> float:
        if cell.lower() in _MISSING_VALUES:
            return math.nan
        separator = self.decimal_separator or "."
        if _PATTERNS[separator].fullmatch(cell):
            return float(cell.translate(_TRANSLATIONS[separator]))
        if _list_separators(cell):
            raise InputError(
                f"line {line_number}: {name} {cell!r} does not have the file's decimal separator "
                f"{separator!r}; correct it or set decimal_separator"
            )
        raise InputError(
            f"line {line_number}: {name} {cell!r} is not a number; "
            "write it like -12.5, without a unit, or leave the cell empty"
        )


def _list_separators(cell: str) -> list[DecimalSeparator]:
    """Return the decimal separators with which `cell` is a number."""
    return [separator for separator, pattern in _PATTERNS.items() if pattern.fullmatch(cell)]
