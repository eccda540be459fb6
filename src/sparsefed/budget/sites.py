"""A site's own budget, training hours and pause."""

import re
from datetime import datetime, time, timedelta
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

import msgspec

from sparsefed.errors import InputError

_HOURS_PATTERN = re.compile(r"([01]\d|2[0-3]):[0-5]\d-(([01]\d|2[0-3]):[0-5]\d|24:00)", re.ASCII)


class SiteSettings(
    msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True
):
    """`None` means the fleet's budget, and training at any time."""

    daily_bytes: int | None = None
    training_hours: str | None = None
    """HH:MM-HH:MM in `time_zone`. An end that is not after the start is on the next day."""
    time_zone: str | None = None
    paused: bool = False

    def check_hours(self) -> None:
        """Raise InputError unless `find_training_window` can use the values."""
        if self.time_zone is not None:
            try:
                ZoneInfo(self.time_zone)
            except (ZoneInfoNotFoundError, ValueError, OSError) as error:
                raise InputError(
                    f"time_zone {self.time_zone!r} is not an IANA time zone that is installed on "
                    "the node, such as Europe/Prague"
                ) from error
        if self.training_hours is None:
            return
        if not _HOURS_PATTERN.fullmatch(self.training_hours):
            raise InputError(
                f"training_hours {self.training_hours!r} is not HH:MM-HH:MM, such as 22:00-06:00"
            )
        if self.time_zone is None:
            raise InputError("training_hours needs the site's time_zone, such as Europe/Prague")

    def find_training_window(self, unix_time: float) -> tuple[float, float]:
        """Return the Unix start and end of the first training hours that end after `unix_time`."""
        if self.training_hours is None or self.time_zone is None:
            return float("-inf"), float("inf")
        zone = ZoneInfo(self.time_zone)
        start, end = map(time.fromisoformat, self.training_hours.replace("24:", "00:").split("-"))
        date = datetime.fromtimestamp(unix_time, zone).date() - timedelta(days=1)
        while True:
            start_time = datetime.combine(date, start, zone).timestamp()
            end_time = datetime.combine(date + timedelta(days=end <= start), end, zone).timestamp()
            # The start of daylight saving time can remove a whole window.
            if end_time > max(unix_time, start_time):
                return start_time, end_time
            date += timedelta(days=1)

    def is_within_hours(self, unix_time: float) -> bool:
        return self.find_training_window(unix_time)[0] <= unix_time


DEFAULT_SITE_SETTINGS = SiteSettings()
