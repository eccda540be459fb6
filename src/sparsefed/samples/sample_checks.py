"""Names the samples that give no value, or a doubtful one, although their lines are valid."""

from collections import deque
from itertools import pairwise

from sparsefed.samples.averaging import MAXIMUM_GAP_INTERVAL_COUNT
from sparsefed.samples.sample import Sample
from sparsefed.telemetry.counters import INTEGER_LIMITS

_RECENT_SAMPLE_COUNT = 16
_GROUP_COUNT = 3  # Of lines that follow another almost at once, among the recent ones.
_GROUP_GAP_RATIO = 20
_SUM_ADVICE = "write one line for each time, with the sum of all radios"


class SampleChecks:
    """Each method returns the message of a fault, or None. `columns` starts with the target."""

    def __init__(
        self, columns: tuple[str, ...], counter_columns: list[str], interval_seconds: float
    ) -> None:
        self._target, self._counter_columns = columns[0], counter_columns
        self._interval_seconds = interval_seconds
        self._samples: deque[Sample] = deque(maxlen=_RECENT_SAMPLE_COUNT)
        self._target_samples: deque[Sample] = deque(maxlen=_RECENT_SAMPLE_COUNT)

    def check_skipped_sample(self, sample: Sample) -> str | None:
        """A copy of a recent sample is no fault, nor is an older one, which can be a copy too."""
        if not self._samples or sample in self._samples:
            return None
        newest = self._samples[-1]
        if sample.timestamp < self._samples[0].timestamp:
            return None
        if sample.boot_id != newest.boot_id:
            cause = f"its boot_id {sample.boot_id!r:.50} has ended; all lines of a boot need one ID"
        elif sample.uptime_seconds == newest.uptime_seconds:
            cause = f"it has the uptime_seconds of line {newest.line_number}; {_SUM_ADVICE}"
        else:
            cause = f"its uptime_seconds is before that of line {newest.line_number}"
        return f"line {sample.line_number} is skipped, because {cause}"

    def check_accepted_sample(self, sample: Sample) -> str | None:
        self._samples.append(sample)
        if not sample.line_number:
            return None
        for name in self._counter_columns:
            if (value := sample.values.get(name)) in INTEGER_LIMITS:
                return (
                    f"line {sample.line_number}: the counter {name!r} is {value:.0f}, the limit of "
                    "an integer type, so its increase is missing; write all 64 bits"
                )
        return self._check_gaps(sample) if self._target in sample.values else None

    def _check_gaps(self, sample: Sample) -> str | None:
        if self._target_samples and self._target_samples[-1].boot_id != sample.boot_id:
            self._target_samples.clear()
        self._target_samples.append(sample)
        gaps = [b.uptime_seconds - a.uptime_seconds for a, b in pairwise(self._target_samples)]
        if len(gaps) < 2:
            return None
        maximum_gap = MAXIMUM_GAP_INTERVAL_COUNT * self._interval_seconds
        if self._target in self._counter_columns and min(gaps[-2:]) >= maximum_gap:
            return (
                f"line {sample.line_number}: the counter {self._target!r} has samples "
                f"{gaps[-1]:g} s apart, so its increases are missing; set interval_seconds to that"
            )
        starts_group = [_GROUP_GAP_RATIO * gap < earlier for earlier, gap in pairwise(gaps)]
        if starts_group[-1] and gaps[-1] < 1 and sum(starts_group) >= _GROUP_COUNT:
            return (
                f"line {sample.line_number} follows another after {gaps[-1]:.3g} s, as those of a "
                f"second series do, and is averaged with it; {_SUM_ADVICE}"
            )
        return None
