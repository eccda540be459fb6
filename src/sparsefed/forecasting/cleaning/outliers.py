"""Bounds the influence of episodes that are far above the rest of their column.

A large value is no evidence of a fault: a crowd on a quiet link has the shape of a spike. So an
episode keeps its onset, and counts fully while it lasts and once such episodes recur.
"""

import numpy as np

from sparsefed.forecasting.cleaning.runs import (
    MAXIMUM_LEVEL_RATIO,
    OVERFLOW_RATIO,
    select_quantiles,
)
from sparsefed.forecasting.features import Floats, Rows

CREDIBLE_FACTOR = 20.0
"""Above the other rows' peak, for one episode. Each further episode multiplies it by itself."""
_MAXIMUM_EPISODE_COUNT = 4.5  # A factor of about a million is never traffic, however often.
_MAXIMUM_DAY_COUNT = 1.5  # Longer episodes can be the usual load of a link that is often idle.
_SEPARATION_DAY_SHARE = 0.8  # Longer than a night, and shorter than the gap between nightly jobs.
_BOUND_FACTOR = 3.0  # Enough for a surge onset after any other row.
_ONSET_ROW_COUNT = 3
_SCHEDULE_JITTER_ROW_COUNT = 2


def bound_outliers(column: Floats, rows_per_day: int) -> list[Rows]:
    """Clip the first rows of each outlying episode in place, and mark the others as missing.

    Return the episodes that are beyond any link's range. Those keep no row.
    """
    magnitudes = np.fmax(np.abs(column), 0)
    newest_magnitude = float(magnitudes[~np.isnan(column)][-1:].max(initial=0))
    outliers: list[tuple[Rows, bool]] = []
    usual_peak = 0.0
    while found := _find_highest_episodes(magnitudes, newest_magnitude, rows_per_day):
        episodes, usual_peak = found
        outliers += [(e, magnitudes[e].max() / OVERFLOW_RATIO > usual_peak) for e in episodes]
        magnitudes[np.concatenate(episodes)] = 0
    limit = min(_BOUND_FACTOR * usual_peak, float(np.finfo(np.float32).max))
    for episode, is_overflow in outliers:
        values = column[episode[0] : episode[-1] + 1]
        # A missing value repeats the previous one, so an onset would fill a long episode.
        has_onset = len(values) < rows_per_day / 4 and not is_overflow
        values[_ONSET_ROW_COUNT if has_onset else 0 :] = np.nan
        np.clip(values, -limit, limit, out=values)
    return [episode for episode, is_overflow in outliers if is_overflow]


def _find_highest_episodes(
    magnitudes: Floats, minimum_peak: float, rows_per_day: int
) -> tuple[list[Rows], float] | None:
    """Return the episodes that are not credible beside the other rows, and the others' peak."""
    block_length = min(rows_per_day, len(magnitudes) // 8 + 1)
    peaks = np.sort(np.maximum.reduceat(magnitudes, np.arange(0, len(magnitudes), block_length)))
    for peak in np.maximum(peaks[len(peaks) // 2 :], minimum_peak)[::-1].tolist():
        if not 0 < peak < peaks[-1] / CREDIBLE_FACTOR:
            continue
        rows = np.flatnonzero(magnitudes > _BOUND_FACTOR * peak)
        is_separate = np.diff(rows) > _SEPARATION_DAY_SHARE * rows_per_day
        episodes = np.split(rows, np.flatnonzero(is_separate) + 1)
        count = sum(1 if len(episode) > 1 else 0.5 for episode in episodes)
        if _is_scheduled(episodes, rows_per_day):
            count = _MAXIMUM_EPISODE_COUNT
        limit = peak * CREDIBLE_FACTOR ** min(max(count, 1), _MAXIMUM_EPISODE_COUNT)
        limit *= max(7 * rows_per_day / len(magnitudes), 1)  # Few rows prove little.
        is_outlying = all(float(magnitudes[episode].max()) > limit for episode in episodes)
        length = sum(np.ptp(episode) for episode in episodes)
        if not is_outlying or length > len(magnitudes) / 4:
            continue
        if length <= _MAXIMUM_DAY_COUNT * rows_per_day or _has_absurd_level(magnitudes, rows):
            return episodes, peak
    return None


def _has_absurd_level(magnitudes: Floats, rows: Rows) -> bool:
    """Return whether even the low values of `rows` are beyond any multiple of the usual load."""
    [level] = select_quantiles(magnitudes[rows], [0.1])
    [usual_level] = select_quantiles(magnitudes[magnitudes > 0], [0.5])
    return bool(level / MAXIMUM_LEVEL_RATIO > usual_level)


def _is_scheduled(episodes: list[Rows], rows_per_day: int) -> bool:
    """Return whether an episode starts a day or a week after another."""
    starts = np.array([episode[0] for episode in episodes])
    offsets = np.subtract.outer(starts - starts[:, None], [rows_per_day, 7 * rows_per_day])
    return bool(np.abs(offsets).min() <= _SCHEDULE_JITTER_ROW_COUNT)
