"""Settings that resolve what a telemetry file leaves ambiguous."""

from dataclasses import dataclass, fields
from datetime import UTC, tzinfo
from pathlib import Path
from typing import Literal

from sparsefed.errors import InputError
from sparsefed.telemetry.numeric_timestamps import NAMED_FORMATS, is_valid_format

DateOrder = Literal["day_first", "month_first", "year_first"]
DecimalSeparator = Literal[".", ","]


@dataclass(frozen=True)
class ReadOptions:
    """How to read a telemetry file. `None` derives a value from the file's content."""

    timestamp_column: str | None = None
    interval_seconds: float | None = None
    time_zone: str = "UTC"
    """The IANA time zone of timestamps without an offset."""
    date_order: DateOrder | None = None
    decimal_separator: DecimalSeparator | None = None
    counter_columns: tuple[str, ...] = ()
    """Cumulative counters, which are converted to their increase per interval."""
    gauge_columns: tuple[str, ...] = ()
    """Columns that are read unchanged although they resemble counters."""
    timestamp_format: str | None = None
    """How to read timestamps that are numbers: one of `NAMED_FORMATS`, or a pattern."""
    row_filter: tuple[str, ...] = ()
    """Conditions `COLUMN=VALUE` that select one series of a file that has several."""
    state_columns: tuple[str, ...] = ()
    """Columns that describe one series, although their values seem to separate several."""
    negated_columns: tuple[str, ...] = ()
    """Columns whose sign is inverted, because the file has sent traffic as negative numbers."""

    def __post_init__(self) -> None:
        if self.interval_seconds is not None and not 1e-3 <= self.interval_seconds <= 1e9:
            raise InputError(
                f"interval_seconds must be positive (0.001 to 1e9), not {self.interval_seconds}"
            )
        if self.timestamp_format is not None and not is_valid_format(self.timestamp_format):
            raise InputError(
                f"timestamp_format must be {', '.join(NAMED_FORMATS)} or a pattern without "
                f"separators, such as %Y%m%d%H, not {self.timestamp_format!r}"
            )
        if not all("=" in condition for condition in self.row_filter):
            raise InputError(f"row_filter must list COLUMN=VALUE, not {self.row_filter}")
        load_time_zone(self.time_zone)


def load_time_zone(name: str) -> tzinfo:
    if name == "UTC":
        return UTC  # Firmware images often have no time zone database.
    from zoneinfo import ZoneInfo, ZoneInfoNotFoundError  # Lazily: it takes 0.3 MB.

    try:
        return ZoneInfo(name)
    # zoneinfo imports the directories of `name` as nested packages of tzdata.
    except (ZoneInfoNotFoundError, ValueError, OSError, TypeError, RecursionError) as error:
        raise InputError(
            f"time_zone {name[:100]!r} is not an installed IANA time zone, such as Europe/Prague"
        ) from error


DEFAULT_READ_OPTIONS = ReadOptions()


def format_fault(path: Path, message: str) -> str:
    """Add `path`, and the command-line spelling of each option that `message` names."""
    names = [option.name for option in fields(ReadOptions) if option.name in message]
    flags = ", ".join("--" + name.replace("_", "-") for name in names)
    return f"{path}: {message} ({flags})" if flags else f"{path}: {message}"
