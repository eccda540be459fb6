"""A site's own budget, training hours and pause."""

import math
import re
from collections.abc import Mapping
from datetime import datetime, time, timedelta

import msgspec

from sparsefed.budget.costs import compute_contact_bytes, estimate_download_bytes
from sparsefed.budget.plan import Plan
from sparsefed.budget.settings import MAXIMUM_DAILY_BYTES
from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest
from sparsefed.telemetry.read_options import load_time_zone

_HOURS_PATTERN = re.compile(r"([01]\d|2[0-3]):[0-5]\d-(([01]\d|2[0-3]):[0-5]\d|24:00)", re.ASCII)
# The wire meter holds back up to a tenth of a budget.
_SPENDABLE_SHARE = 0.9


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
            load_time_zone(self.time_zone)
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
        zone = load_time_zone(self.time_zone)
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


def compute_minimum_site_bytes(manifest: Manifest, plan: Plan) -> int:
    """Return the smallest daily budget with which a device trains the narrowest slice daily."""
    shell = plan.shells[0]
    download_bytes = estimate_download_bytes(
        manifest, plan.recipe.downlink, 0, shell.move_limit, plan.rounds_per_day
    )
    contact_bytes = compute_contact_bytes(download_bytes + shell.upload_bytes)
    return min(math.ceil(contact_bytes / _SPENDABLE_SHARE), plan.daily_bytes)


def check_site_budgets(sites: Mapping[str, SiteSettings], manifest: Manifest, plan: Plan) -> None:
    minimum_bytes = compute_minimum_site_bytes(manifest, plan)
    for name, site in sites.items():
        size = site.daily_bytes
        if size is not None and not minimum_bytes <= size <= MAXIMUM_DAILY_BYTES:
            raise InputError(
                f"daily_bytes of the site {name!r} must be between {minimum_bytes:,}, which pays "
                f"for one contact with a day's versions, and {MAXIMUM_DAILY_BYTES:,}, not {size:,}"
            )
