"""The forecasts that a guard mixes, and the rows on which it compares them."""

from collections.abc import Iterable

import numpy as np

from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.guard import (
    LOCAL_CANDIDATE_COUNT,
    Guard,
    fit_cold_start_guard,
    fit_guard,
)
from sparsefed.forecasting.network import Batch, Network
from sparsefed.forecasting.series import (
    Series,
    TrainingSet,
)
from sparsefed.forecasting.training import BATCH_SIZE, gather_batch

GUARD_ROW_COUNT = 384
OUTPUT_LIMIT = 20.0
"""In scales. A diverged model must not give the firmware an arbitrary value."""


def select_guard_samples(data: TrainingSet, has_model: bool) -> Rows:
    """Return the newest indices of `data.rows` that no candidate was fitted on.

    A new device has had little influence on the model, so it uses all of its rows.
    """
    # Without a model all rows are free, and fewer could be one idle weekend.
    if not has_model or data.statistics.is_cold:
        return np.arange(len(data.rows))
    return np.flatnonzero(data.is_held_out)[-GUARD_ROW_COUNT:]


def fit_sample_guard(data: TrainingSet, samples: Rows, errors: Floats) -> Guard:
    """Return the guard for `errors[candidate, sample]`."""
    if data.statistics.is_cold and len(errors) > LOCAL_CANDIDATE_COUNT:
        return fit_cold_start_guard(errors, data.is_held_out[samples])
    local_errors = compute_candidates(None, data.series, data.rows) - data.targets
    return fit_guard(errors, data.rows[-1] - data.rows[samples], local_errors)


def compute_candidates(
    network: Network | None, series: Series, origin_rows: Rows, batches: Iterable[Batch] = ()
) -> Floats:
    """Return the standardized forecasts of persistence, the regression and each width.

    `batches` are the network's inputs for `origin_rows`, if they were gathered before.
    """
    candidates = np.array([series.latest_values[origin_rows], series.linear_forecasts[origin_rows]])
    floors = series.floors[origin_rows]
    clamped: Floats = np.maximum(candidates, floors)
    if network is not None:
        series = series.cold_start or series
        batches = batches or (gather_batch(series, rows) for rows in split_batches(origin_rows))
        outputs = np.hstack([network.compute_outputs(batch) for batch in batches])
        outputs = np.nan_to_num(outputs, nan=OUTPUT_LIMIT).clip(-OUTPUT_LIMIT, OUTPUT_LIMIT)
        widths = series.bases[origin_rows] + series.scales[origin_rows] * outputs
        # The floor would hide from the guard how far a diverged model is off.
        widths = np.where(outputs > -OUTPUT_LIMIT, np.maximum(widths, floors), widths)
        clamped = np.vstack([clamped, widths])
    return clamped


def split_batches(rows: Rows) -> list[Rows]:
    """Return parts that are small enough for the memory of a device."""
    return np.split(rows, range(BATCH_SIZE, len(rows), BATCH_SIZE))
