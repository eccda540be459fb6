"""The results of one scan of all devices.

Counts and sums are exact, but for `pack_byte_count`. What needs a Python object per device comes
from a sample: the whole fleet, or beyond `SAMPLE_SIZE` devices the same pseudorandom ones.
"""

import copy
import itertools
import math
import operator
from collections import Counter, defaultdict
from collections.abc import Collection
from functools import cached_property
from typing import Any, Self

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from sparsefed.budget.sites import DEFAULT_SITE_SETTINGS
from sparsefed.coordinator.devices import summary_row
from sparsefed.coordinator.devices.records import ErrorReport
from sparsefed.coordinator.devices.summary_row import NO_PERCENT
from sparsefed.coordinator.devices.table.slots import ROW_DTYPE
from sparsefed.coordinator.devices.totals import kernel
from sparsefed.coordinator.devices.totals.activity import (
    ABSENT,
    FAILED,
    STOPPED_BY_METER,
    Activity,
    DeviceState,
)
from sparsefed.coordinator.devices.totals.classification import (
    ACTIVITIES,
    ACTIVITY,
    STATE,
    STATES,
    create_criteria,
    create_site_rule,
)
from sparsefed.coordinator.devices.totals.directory import DeviceDirectory, fold_text
from sparsefed.coordinator.devices.totals.index import DeviceIndex
from sparsefed.coordinator.devices.totals.summary import (
    LISTED_SITE_COUNT,
    FleetSummary,
    GroupSummary,
    LossSummary,
    is_outage,
)
from sparsefed.coordinator.models.records import ErrorReports
from sparsefed.coordinator.state.surges import SurgeTotals
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.protocol.faults import list_fault_names
from sparsefed.protocol.tiers import TIERS
from sparsefed.units import MINUTES_PER_DAY
from sparsefed.version import format_version_code

SAMPLE_SIZE = 65_536

_GOLDEN_MULTIPLIER = np.uint32(2_654_435_761)
_SAMPLE_FIELDS = ["flags", "tier", "report_version", "report_percent", "regression_percent"]
_SAMPLE_DTYPE = np.dtype([(name, np.int32) for name in ["number", *_SAMPLE_FIELDS]])
_HISTOGRAM_CHUNK_SIZE = 2**18
_HISTOGRAM_SITE_COUNT = 2**14  # 50 MB.


class FleetScan:
    def __init__(
        self,
        view: ClusterView,
        directory: DeviceDirectory,
        secret_generation: int = 0,
        rollback_version: int = 0,
        untrained_version: int = 0,
    ) -> None:
        self.view, self.directory = view, directory
        self.device_count = sum(view.control.device_counts.values())
        self.rollback_version = rollback_version
        self.untrained_version = untrained_version
        """The version at which training last started from the initial weights."""
        directory.resize(self.device_count)
        self._criteria = create_criteria(view)
        self._rules = kernel.ScanRules(
            secret_generation,
            # After an undo, a device may have trained the current model at any earlier version.
            0 if view.head.resumed_age else view.head.model_version,
            untrained_version,
            rollback_version,
            tuple(float(view.schedule.get_period_seconds(tier)) for tier in TIERS),
        )
        self._counters = kernel.create_counters(0, self.device_count)
        self._site_rules = np.empty(0, kernel.SITE_RULE_DTYPE)
        self._idle_times = np.empty(0)
        self.loss: LossSummary | None = None
        self._agent_versions: Counter[int] = Counter()
        self._samples = [np.empty(0, _SAMPLE_DTYPE)]

    def add_rows(
        self, start: int, rows: NDArray[Any], sites: NDArray[np.uint32], add_rows: kernel.Kernel
    ) -> None:
        """Add the devices from the number `start` on. `sites` is from the directory."""
        self._add_new_sites()
        counters = kernel.slice_counters(self._counters, start, start + len(rows))
        add_rows(rows, sites, self._criteria, self._rules, self._site_rules, counters)
        versions, counts = np.unique(counters.agent_versions, return_counts=True)
        self._agent_versions.update(dict(zip(versions.tolist(), counts.tolist(), strict=True)))
        self._add_idle_times(counters.idle_times)
        # A larger fleet's sample is a subset of a smaller one's.
        shift = max(math.ceil(math.log2(self.device_count / SAMPLE_SIZE)), 0)
        hashes = np.arange(start, start + len(rows), dtype=np.uint32) * _GOLDEN_MULTIPLIER
        indices = np.flatnonzero(hashes <= np.uint32((2**32 - 1) >> shift))
        self._samples.append(sample := np.empty(len(indices), _SAMPLE_DTYPE))
        sample["number"], sample[_SAMPLE_FIELDS] = (
            start + indices,
            rows.take(indices)[_SAMPLE_FIELDS],
        )

    def create_part(self) -> Self:
        """Return a scan to which another thread can add other devices, until `merge_part`."""
        part, empty = copy.copy(self), kernel.create_counters(0, 0)
        names = "sums", "fleet", "extremes", "histograms"
        part._counters = self._counters._replace(**{name: getattr(empty, name) for name in names})
        part._agent_versions, part._samples = Counter(), []
        return part

    def merge_part(self, part: Self) -> None:
        self._add_new_sites()
        part._add_new_sites()
        kernel.merge_counters(self._counters, part._counters, len(self._site_rules))
        self._agent_versions += part._agent_versions
        self._add_idle_times(part._idle_times)
        sample = np.concatenate(self._samples + part._samples)
        self._samples = [sample[np.argsort(sample["number"])]]

    def prepare_kernel(self, add_rows: kernel.Kernel) -> None:
        """Call `add_rows` without rows, which compiles it."""
        rows, sites = np.empty(0, ROW_DTYPE), np.empty(0, np.uint32)
        counters = kernel.slice_counters(self._counters, 0, 0)
        add_rows(rows, sites, self._criteria, self._rules, self._site_rules, counters)

    def _add_new_sites(self) -> None:
        if names := self.directory.site_names[len(self._site_rules) :]:
            view, default = self.view, create_site_rule(self.view, DEFAULT_SITE_SETTINGS)
            rules = np.full(len(names), np.array(default, kernel.SITE_RULE_DTYPE))
            for name in view.sites.keys() & names:
                index = self.directory.site_indices[name] - len(self._site_rules)
                rules[index] = create_site_rule(view, view.sites[name])
            self._site_rules = np.concatenate([self._site_rules, rules])
            sums, size = (
                self._counters.sums,
                (len(TIERS) + len(self._site_rules)) * kernel.COLUMN_COUNT,
            )
            if size > len(sums):  # A first scan finds new sites in every chunk.
                padding = max(size - len(sums), len(sums) // 2)
                self._counters = self._counters._replace(sums=np.pad(sums, (0, padding)))

    def _add_idle_times(self, times: NDArray[np.float64]) -> None:
        """Keep as many of the earliest ones as a quorum needs."""
        count = self.view.control.plan.quorum
        limit = self._idle_times[-1] if len(self._idle_times) >= count else math.inf
        self._idle_times = np.sort(np.concatenate([self._idle_times, times[times < limit]]))[:count]

    @property
    def _sums(self) -> NDArray[np.int64]:
        size = (len(TIERS) + len(self._site_rules)) * kernel.COLUMN_COUNT
        return np.reshape(self._counters.sums[:size], (-1, kernel.COLUMN_COUNT))

    @cached_property
    def index(self) -> DeviceIndex:
        return DeviceIndex(self.directory, self._counters.conditions, self._sums[len(TIERS) :])

    @cached_property
    def _sample(self) -> NDArray[Any]:
        """The sampled devices that have checked in and are not revoked."""
        sample = np.concatenate(self._samples)
        flags = sample["flags"] & (summary_row.HAS_CONTACT | summary_row.REVOKED)
        return np.asarray(sample[flags == summary_row.HAS_CONTACT])

    @cached_property
    def _reporters(self) -> NDArray[Any]:
        # A faulty device can name a version that has not been published.
        versions, head = self._sample["report_version"], self.view.head
        is_current = (head.model_version <= versions) & (versions <= head.version)
        return np.asarray(self._sample[is_current & (self._sample["report_percent"] != NO_PERCENT)])

    def sample_devices(self, count: int) -> list[int]:
        """Return the numbers of at most `count` devices that have checked in, evenly spaced."""
        return list(self._sample["number"][:: len(self._sample) // count + 1].tolist())

    def list_surge_reporters(self) -> list[int]:
        """Return the numbers of the sampled devices that have a surge report."""
        has_report = self._sample["flags"] & summary_row.HAS_SURGE_REPORT != 0
        return list(self._sample["number"][has_report].tolist())

    @cached_property
    def active_reports(self) -> list[ErrorReport]:
        """The latest report of each sampled device that is active."""
        conditions = self._counters.conditions[self._reporters["number"]]
        is_active = conditions % 2**kernel.ACTIVITY_SHIFT >> kernel.STATE_SHIFT == STATE.ACTIVE
        return [
            ErrorReport(version, percent, None if other == NO_PERCENT else other)
            for *_, version, percent, other in self._reporters[is_active].tolist()
        ]

    @cached_property
    def device_percents(self) -> dict[tuple[int, int], dict[int, int]]:
        """By version and tier, the percentage that each sampled device has last reported."""
        percents: defaultdict[tuple[int, int], dict[int, int]] = defaultdict(dict)
        for number, _, tier, version, percent, _ in self._reporters.tolist():
            percents[version, tier][number] = percent
        return dict(percents)

    @cached_property
    def reports(self) -> dict[int, dict[int, ErrorReports]]:
        """`device_percents` by version and tier, without the devices."""
        reports: defaultdict[int, dict[int, ErrorReports]] = defaultdict(dict)
        for (version, tier), percents in self.device_percents.items():
            reports[version][tier] = _create_reports(dict(Counter(percents.values())))
        return dict(reports)

    def count_participants(self, requires_update: bool) -> dict[int, int]:
        """Count by tier. `requires_update` omits the devices whose last assignment has failed."""
        counts = self._sums[:, kernel.FIRST_ACTIVITY : kernel.FIRST_MARK]
        return {
            tier: _count_participants(counts[TIERS.index(tier)], requires_update)
            for tier in self.view.control.device_counts
        }

    def count_contributors(self, requires_update: bool) -> tuple[int, int]:
        """Count the devices that have trained the current model, and the participants in them."""
        counts = self._counters.fleet[kernel.CONTRIBUTORS : kernel.FAULTS]
        return int(counts.sum()), _count_participants(counts, requires_update)

    def count_contributors_with(self, activities: Collection[Activity]) -> int:
        counts = self._counters.fleet[kernel.CONTRIBUTORS : kernel.FAULTS]
        return sum(int(counts[ACTIVITIES.index(activity)]) for activity in activities)

    def count_remaining_contributors(self, view: ClusterView, time: float) -> int:
        """Count the participating contributors that cannot have left by the later `time`.

        A device's absence shows at its next check-in at the earliest, unless its site stops.
        """
        is_remaining = self._counters.contributor_delays > np.float32(time - self.view.time)
        stopped_names = [
            name
            for name, site in view.sites.items()
            if site.paused or not site.is_within_hours(view.convert_to_utc(time))
        ]
        if stopped_names:
            is_stopped = np.zeros(len(self.directory.site_names), np.bool_)
            is_stopped[self._find_site_indices(stopped_names)] = True
            is_remaining &= ~is_stopped[self.directory.device_sites[: self.device_count]]
        return int(np.count_nonzero(is_remaining))

    @cached_property
    def median_interval_seconds(self) -> int:
        """The fleet's row interval, or 0 if no device that is in use has reported one."""
        counts = self._counters.fleet[kernel.INTERVALS + 1 :]
        if not len(indices := np.flatnonzero(counts)):
            return 0
        ranks = np.cumsum(counts[indices])
        return int(indices[ranks.searchsorted((ranks[-1] + 1) // 2)]) + 1

    @cached_property
    def summary(self) -> FleetSummary:
        fleet, extremes = self._counters.fleet, self._counters.extremes
        total = GroupSummary()
        tiers = _create_groups(self._sums[: len(TIERS)], self._counters.histograms)
        for group in tiers:
            total.merge(group)
        site_sums, first_report_time = self._sums[len(TIERS) :], extremes[kernel.FIRST_REPORT_TIME]
        device_counts = site_sums[:, : len(STATES)].sum(axis=1) - site_sums[:, STATE.REVOKED]
        return FleetSummary(
            time=self.view.convert_to_utc(self.view.time),
            total=total,
            tiers=dict(zip(TIERS, tiers, strict=True)),
            sites=self._summarize_sites(),
            site_count=int(np.count_nonzero(device_counts)),
            outage_count=int(np.count_nonzero(_find_outages(site_sums))),
            lag_counts=fleet[kernel.LAGS : kernel.BUDGETS].tolist(),
            budget_counts=fleet[kernel.BUDGETS : kernel.CONTRIBUTORS].tolist(),
            fault_counts={
                name: count
                for bit, count in enumerate(fleet[kernel.FAULTS : kernel.INTERVALS].tolist())
                for name in list_fault_names(1 << bit if count else 0)
            },
            agent_versions={
                format_version_code(code): count
                for code, count in sorted(self._agent_versions.items())
                if code >= 0
            },
            maximum_budget_share=float(extremes[kernel.MAXIMUM_SHARE]),
            current_model_count=int(fleet[kernel.CURRENT_MODELS]),
            loss=self.loss,
            unshared_count=int(fleet[kernel.UNSHARED]),
            spent_count=int(fleet[kernel.SPENT]),
            retired_secret_count=int(fleet[kernel.RETIRED_SECRETS]),
            quorum_time=self.view.convert_to_utc(self._find_quorum_time(total)),
            untrained_version=self.untrained_version,
            first_report_time=self.view.convert_to_utc(
                float(first_report_time) if first_report_time < math.inf else None
            ),
        )

    def select_sites(
        self, names: Collection[str] = (), text: str = "", limit: float = LISTED_SITE_COUNT
    ) -> FleetSummary:
        """Return `summary` with the sites `names`, and at least `limit` that contain `text`."""
        if len(self._site_rules) <= LISTED_SITE_COUNT or not (
            names or text or limit > LISTED_SITE_COUNT
        ):
            return self.summary
        return replace(self.summary, sites=self._summarize_sites(names, text, limit))

    def _summarize_sites(
        self, names: Collection[str] = (), text: str = "", limit: float = LISTED_SITE_COUNT
    ) -> dict[str, GroupSummary]:
        sums, all_names = self._sums[len(TIERS) :], self.directory.site_names
        is_listed = np.asarray(sums[:, : len(STATES)].any(axis=1))
        has_devices = is_listed.copy()
        if pattern := fold_text(text):
            is_listed &= [pattern in fold_text(name) for name in all_names[: len(sums)]]
        if np.count_nonzero(is_listed) > limit:
            # The order of `presentation.sort_sites`. Paused sites have settings.
            columns = [STATE.SILENT, STATE.QUARANTINED]
            columns += [kernel.FIRST_MARK + mark for mark in (kernel.OVER_BUDGET, kernel.OVERRUN)]
            keys = sums[:, STATE.NEVER_SEEN], sums[:, columns].sum(axis=1), _find_outages(sums)
            is_listed[np.lexsort([*keys, is_listed])[: -int(limit)]] = False
        required = self._find_site_indices([*names, *self.view.sites])
        is_listed[[index for index in required if index < len(sums)]] = True
        indices = np.flatnonzero(is_listed & has_devices)
        groups: list[GroupSummary] = []
        for start in range(0, len(indices), _HISTOGRAM_SITE_COUNT):
            part = indices[start : start + _HISTOGRAM_SITE_COUNT]
            groups += _create_groups(sums[part], self._count_percents(part))
        return dict(zip((all_names[index] for index in indices.tolist()), groups, strict=True))

    def _count_percents(self, site_indices: NDArray[np.intp]) -> NDArray[np.int32]:
        """Return the histograms of these sites, like those of the tiers."""
        histograms = np.zeros(3 * kernel.PERCENT_COUNT * len(site_indices), np.int32)
        # The last one is for the sites that a concurrent scan adds to the directory.
        offsets = np.full(len(self._site_rules) + 1, -1, np.int32)
        offsets[site_indices] = np.arange(0, len(histograms), 3 * kernel.PERCENT_COUNT)
        percents = self._counters.percents.reshape(-1, 3)
        for start in range(0, self.device_count, _HISTOGRAM_CHUNK_SIZE):
            stop = min(start + _HISTOGRAM_CHUNK_SIZE, self.device_count)
            starts = offsets.take(self.directory.device_sites[start:stop], mode="clip")
            indices = np.flatnonzero(starts >= 0)
            starts, values = starts.take(indices), percents[start:stop].take(indices, axis=0)
            for kind in range(3):
                cells = starts + kind * kernel.PERCENT_COUNT + values[:, kind]
                np.add.at(histograms, cells, np.int32(1))
        return histograms

    def _find_site_indices(self, names: Collection[str]) -> list[int]:
        indices = self.directory.site_indices
        return [indices[name] for name in names if name in indices]

    def _find_quorum_time(self, total: GroupSummary) -> float | None:
        counts, times = Counter(total.activities), self._idle_times
        count = self.view.control.plan.quorum - counts[Activity.STAGED] - counts[Activity.TRAINING]
        return float(times[count - 1]) if 0 < count <= len(times) else None


def _count_participants(counts: NDArray[np.int64], requires_update: bool) -> int:
    excluded = ABSENT | FAILED if requires_update else ABSENT
    pairs = zip(ACTIVITIES, counts.tolist(), strict=True)
    return sum(count for activity, count in pairs if activity not in excluded)


def _find_outages(sums: NDArray[np.int64]) -> NDArray[np.bool_]:
    counts = sums[:, kernel.FIRST_ACTIVITY :]
    stopped = counts[:, [ACTIVITIES.index(activity) for activity in STOPPED_BY_METER]].sum(axis=1)
    return np.asarray(
        is_outage(sums[:, kernel.CONNECTED_COUNT], counts[:, ACTIVITY.UNREACHABLE], stopped)
    )


def _create_reports(percent_counts: dict[int, int]) -> ErrorReports:
    percent_sum = sum(map(operator.mul, percent_counts, percent_counts.values()))
    return ErrorReports(sum(percent_counts.values()), percent_sum, percent_counts)


def _create_groups(sums: NDArray[np.int64], histograms: NDArray[Any]) -> list[GroupSummary]:
    counts = histograms.reshape(-1, kernel.PERCENT_COUNT)[:, :NO_PERCENT]
    rows, percents = np.nonzero(counts)
    items = zip(percents.tolist(), counts[rows, percents].tolist(), strict=True)
    sizes = np.bincount(rows, minlength=len(counts)).tolist()
    reports = (_create_reports(dict(itertools.islice(items, size))) for size in sizes)
    return [_create_group(row, *itertools.islice(reports, 3)) for row in sums.tolist()]


def _create_group(
    sums: list[int],
    errors: ErrorReports,
    regression_errors: ErrorReports,
    forecast_errors: ErrorReports,
) -> GroupSummary:
    states, marks = dict(zip(STATES, sums, strict=False)), sums[kernel.FIRST_MARK :]
    activities = zip(ACTIVITIES, sums[kernel.FIRST_ACTIVITY :], strict=False)
    return GroupSummary(
        behind_count=states.pop(DeviceState.BEHIND),
        states=states,
        activities={activity: count for activity, count in activities if count},
        errors=errors,
        regression_errors=regression_errors,
        forecast_errors=forecast_errors,
        used_bytes=sums[kernel.USED_BYTES],
        maximum_used_bytes=sums[kernel.MAXIMUM_USED_BYTES],
        version_lag_sum=sums[kernel.VERSION_LAG_SUM],
        error_age_sum=sums[kernel.ERROR_AGE_SUM],
        connected_count=sums[kernel.CONNECTED_COUNT],
        over_budget_count=marks[kernel.OVER_BUDGET],
        overrun_count=marks[kernel.OVERRUN],
        unreachable_quarantined_count=marks[kernel.UNREACHABLE_QUARANTINED],
        zero_update_count=marks[kernel.ZERO_UPDATE],
        surges=SurgeTotals(
            sums[kernel.MINUTE_COUNT] / MINUTES_PER_DAY,
            *sums[kernel.ONSET_COUNT : kernel.FALSE_ALARM_COUNT + 1],
        ),
    )
