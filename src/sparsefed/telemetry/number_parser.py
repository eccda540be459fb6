"""Converts table cells to numbers, with a decimal point or a decimal comma."""

import math
import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from sparsefed.telemetry.faults import AmbiguityError, Diagnostics
from sparsefed.telemetry.read_options import DecimalSeparator

_MISSING_VALUE = re.compile(
    r"\W*(?:n/?a|nan|null|nil|none|undef|undefined|unknown|missing|no data|no value|u|\\n)?[)>\]]?",
    re.IGNORECASE,
)
_MAXIMUM_MAGNITUDE = float(np.finfo(np.float32).max)
# Compiling a named escape loads `unicodedata`, which takes 0.7 MB of the smallest tier.
_MINUS_SIGN = "\u2212"
_GROUP_SEPARATORS = " '\u202f\u2019"  # With a narrow no-break space and a curly apostrophe.


def _compile_number(decimal: str, group: str) -> re.Pattern[str]:
    integer = rf"\d+|[1-9]\d{{0,2}}(?:[{group}{_GROUP_SEPARATORS}]\d{{3}})+"
    mantissa = rf"(?:{integer})(?:[{decimal}]\d*)?|[{decimal}]\d+"
    return re.compile(rf"[-+{_MINUS_SIGN}]?(?:{mantissa})(?:[eE][-+]?\d+)?")


_PATTERNS: dict[DecimalSeparator, re.Pattern[str]] = {
    ".": _compile_number(".", ","),
    ",": _compile_number(",", "."),
}
_TRANSLATIONS = {
    decimal: str.maketrans(decimal + _MINUS_SIGN, ".-", group + _GROUP_SEPARATORS)
    for decimal, group in ((".", ","), (",", "."))
}


def is_text_column(cells: Sequence[str]) -> bool:
    """Return whether `cells` has a value, but no number, not even one such as `(5)` or `5%`."""
    has_number = any(_list_separators(cell.strip("()%+- ")) for cell in set(cells))
    return not has_number and not all(map(_MISSING_VALUE.fullmatch, cells))


@dataclass
class NumberParser:
    """Parses the batches of one file, which has one decimal separator throughout."""

    delimiter: str
    separator: DecimalSeparator | None
    diagnostics: Diagnostics

    def parse_columns(
        self, columns: Mapping[str, Sequence[str]], line_numbers: Sequence[int]
    ) -> NDArray[np.float64]:
        """Return `values[row, column]`, with NaN for missing and for reported, invalid values."""
        self.separator = self.separator or self._infer_separator(columns)
        return np.column_stack(
            [self._parse_column(name, cells, line_numbers) for name, cells in columns.items()]
        )

    def _infer_separator(self, columns: Mapping[str, Sequence[str]]) -> DecimalSeparator | None:
        """Return the separator of the first value with one reading, or `None` for integers."""
        error, has_points = None, False
        for name, cells in columns.items():
            for row, cell in enumerate(cells):
                if ("." in cell or "," in cell) and (separators := _list_separators(cell)):
                    if len(separators) == 1:
                        return separators[0]
                    # Locales that group digits with points do not delimit cells with commas.
                    if self.delimiter == "," and "." in cell:
                        has_points = True
                    elif error is None:
                        cause = f"{cell[-4]!r} may separate decimals or thousands"
                        fix = "set decimal_separator to '.' or ','"
                        error = AmbiguityError(f"in {name} {cell!r}, {cause}; {fix}", row)
        if error:
            raise error
        return "." if has_points else None

    def _parse_column(
        self, name: str, cells: Sequence[str], line_numbers: Sequence[int]
    ) -> NDArray[np.float64]:
        plain_cells = [cell or "nan" for cell in cells] if "" in cells else cells
        if self.separator == ",":
            # `float` must not accept a point, which separates thousands here.
            plain_cells = [cell.replace(".", " ? ").replace(",", ".") for cell in plain_cells]
        with suppress(ValueError):  # The fast path.
            values = np.fromiter(map(float, plain_cells), np.float64, len(cells))
            if not (np.abs(values) > _MAXIMUM_MAGNITUDE).any():
                return values
        rows = zip(line_numbers, cells, strict=True)
        return np.array([self._parse_cell(name, *row) for row in rows])

    def _parse_cell(self, name: str, line_number: int, cell: str) -> float:
        separator = self.separator or "."
        if _PATTERNS[separator].fullmatch(cell):
            if abs(value := float(cell.translate(_TRANSLATIONS[separator]))) <= _MAXIMUM_MAGNITUDE:
                return value
            cause = f"exceeds {_MAXIMUM_MAGNITUDE:.1e}; correct it or leave the cell empty"
        elif _MISSING_VALUE.fullmatch(cell):
            return math.nan
        elif _list_separators(cell):
            cause = (
                f"does not have the file's decimal separator {separator!r}; "
                "correct it or set decimal_separator"
            )
        else:
            cause = "is not a number; write it like -12.5, without a unit, or leave the cell empty"
        self.diagnostics.report_fault(f"line {line_number}: {name} {cell[:100]!r} {cause}")
        return math.nan


def _list_separators(cell: str) -> list[DecimalSeparator]:
    """Return the decimal separators with which `cell` is a number."""
    return [separator for separator, pattern in _PATTERNS.items() if pattern.fullmatch(cell)]
