"""Settings that resolve what a telemetry file leaves ambiguous."""

import math
from dataclasses import dataclass
from datetime import UTC, tzinfo
from typing import Literal

from sparsefed.errors import InputError
from sparsefed.telemetry.numeric_timestamps import NAMED_FORMATS, is_valid_format

DateOrder = Literal["day_first", "month_first"]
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

    def __post_init__(self) -> None:
        if self.interval_seconds is not None and not 0 < self.interval_seconds < math.inf:
            raise InputError(f"interval_seconds must be positive, not {self.interval_seconds}")
        if self.timestamp_format is not None and not is_valid_format(self.timestamp_format):
            raise InputError(
                f"timestamp_format must be {', '.join(NAMED_FORMATS)} or a pattern without "
                f"separators, such as %Y%m%d%H, not {self.timestamp_format!r}"
            )
        self.load_time_zone()

    def load_time_zone(self) -> tzinfo:
        if self.time_zone == "UTC":
            return UTC  # Firmware images often have no time zone database.
        from zoneinfo import ZoneInfo, ZoneInfoNotFoundError  # Lazily: it takes 0.3 MB.

        try:
            return ZoneInfo(self.time_zone)
        except (ZoneInfoNotFoundError, ValueError, OSError) as error:
            raise InputError(
                f"time_zone {self.time_zone!r} is not an installed IANA time zone, "
                "such as Europe/Prague"
            ) from error


DEFAULT_READ_OPTIONS = ReadOptions()
