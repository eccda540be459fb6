"""A site's own budget, training hours and pause."""

import bisect
import functools
import importlib.resources
import math
import re
from collections.abc import Mapping
from datetime import datetime, time, timedelta, tzinfo

import msgspec
import structlog

from sparsefed.budget.capacity import estimate_daily_download_bytes, is_contact_affordable
from sparsefed.budget.pace import Pace
from sparsefed.budget.plan import RETAINED_VERSION_COUNT, Plan
from sparsefed.budget.settings import MAXIMUM_DAILY_BYTES
from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.privacy import Sharing
from sparsefed.protocol.slack import MINIMUM_CHANGED_DAILY_BYTES
from sparsefed.protocol.widening import Widening
from sparsefed.telemetry.read_options import load_time_zone

_HOURS_PATTERN = re.compile(r"([01]\d|2[0-3]):[0-5]\d-(([01]\d|2[0-3]):[0-5]\d|24:00)", re.ASCII)
# The estimate of a difference assumes that moves cancel, and a route through anchors is longer. A
# device that can pay for no more than a day's versions would never catch up.
_DOWNLOAD_HEADROOM_FACTOR = 1.5
_MODEL_AGE_DAYS = 365  # A first download grows with the logarithm of the age from then on.
_PLACEHOLDER_ZONE = "Factory"  # It means that the time zone is unknown, and acts as UTC.
_POSIX_ZONE_PREFIX = "posix/"  # Some systems have a second copy of each zone there.

_logger = structlog.get_logger()


class SiteSettings(
    msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True
):
    """`None` means the fleet's budget and widening, and training at any time."""

    daily_bytes: int | None = None
    training_hours: str | None = None
    """HH:MM-HH:MM in `time_zone`. An end that is not after the start is on the next day."""
    time_zone: str | None = None
    paused: bool = False
    widening: Widening | None = None
    sharing: Sharing | None = None

    def check_hours(self) -> None:
        """Raise InputError unless `find_training_window` can use the values on every node."""
        if self.time_zone is not None:
            names = importlib.resources.files("tzdata").joinpath("zones").read_text("ascii").split()
            names = [name for name in names if name != _PLACEHOLDER_ZONE]
            if self.time_zone.removeprefix(_POSIX_ZONE_PREFIX) not in names:
                raise InputError(
                    f"time_zone {self.time_zone[:100]!r} is not an IANA time zone of the package "
                    "tzdata, such as Europe/Prague"
                )
        if self.training_hours is None:
            return
        if not _HOURS_PATTERN.fullmatch(self.training_hours):
            raise InputError(
                f"training_hours {self.training_hours!r} is not HH:MM-HH:MM, such as 22:00-06:00"
            )
        if self.time_zone is None:
            raise InputError("training_hours needs the site's time_zone, such as Europe/Prague")

    def find_training_window(self, unix_time: float) -> tuple[float, float]:
        """Return the Unix start and end of the first training hours that end after `unix_time`.

        They never start on a node that lacks the time zone.
        """
        if self.training_hours is None or self.time_zone is None:
            return float("-inf"), float("inf")
        if (zone := _find_time_zone(self.time_zone)) is None:
            return math.inf, math.inf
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


@functools.cache
def _find_time_zone(name: str) -> tzinfo | None:
    try:
        return load_time_zone(name.removeprefix(_POSIX_ZONE_PREFIX))
    except InputError as error:
        remedy = "change the site's time zone, or upgrade tzdata and restart this node"
        _logger.error("time_zone_missing", error=str(error), remedy=remedy)
        return None


def compute_minimum_site_bytes(manifest: Manifest, plan: Plan, manifest_bytes: int = 0) -> int:
    """Return the smallest daily budget with which a device trains the narrowest slice daily."""
    download_bytes = estimate_daily_download_bytes(manifest, plan)
    if plan.pace != Pace.FAST:  # The fast pace never lasts for a whole day.
        download_bytes *= _DOWNLOAD_HEADROOM_FACTOR
        retained_day_count = max(RETAINED_VERSION_COUNT / plan.rounds_per_day, 1)
        first_download_bytes = estimate_daily_download_bytes(manifest, plan, _MODEL_AGE_DAYS)
        download_bytes = max(download_bytes, first_download_bytes / retained_day_count)
    return bisect.bisect_left(
        range(plan.daily_bytes),
        True,
        math.ceil(MINIMUM_CHANGED_DAILY_BYTES / plan.budget_share),
        key=functools.partial(is_contact_affordable, plan, download_bytes, manifest_bytes),
    )


def check_site_budgets(sites: Mapping[str, SiteSettings], minimum_bytes: int) -> None:
    for name, site in sites.items():
        size = site.daily_bytes
        if size is not None and not minimum_bytes <= size <= MAXIMUM_DAILY_BYTES:
            raise InputError(
                f"daily_bytes of the site {name!r} must be between {minimum_bytes:,}, which pays "
                f"for one contact with a day's versions or a day's share of a first download, "
                f"and {MAXIMUM_DAILY_BYTES:,}, not {size:,}"
            )
