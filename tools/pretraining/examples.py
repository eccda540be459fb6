"""Training rows from the prior, with random horizons, target scales and history lengths."""

import numpy as np

from sparsefed.forecasting.features import compute_target_scale
from sparsefed.forecasting.quantiles.outputs import compute_labels
from sparsefed.forecasting.quantiles.statistics import TargetScales, compute_statistics
from sparsefed.forecasting.quantiles.training import RowSampler
from sparsefed.telemetry.measurements import list_origin_rows
from tools.pretraining.prior import draw_telemetry

HORIZON_SHARES = {1: 0.14, 2: 0.3, 3: 0.3, 4: 0.05, 6: 0.09, 12: 0.06, 24: 0.04, 48: 0.02}
ROW_COUNT_SHARES = {150: 0.12, 700: 0.16, 2200: 0.36, 4500: 0.24, 8000: 0.12}
SAMPLE_COUNT = 384
CHUNK_ROW_COUNT = 1 << 16


def draw_device_examples(generator: np.random.Generator) -> np.ndarray | None:
    """Return `[row, value]`: the inputs, the three labels, and the weights of their losses."""
    row_count = generator.choice([*ROW_COUNT_SHARES], p=[*ROW_COUNT_SHARES.values()])
    horizon_steps = int(generator.choice([*HORIZON_SHARES], p=[*HORIZON_SHARES.values()]))
    telemetry = draw_telemetry(generator, row_count)
    target, first_row = telemetry.values[:, 0], max(row_count // 4 * (row_count > 150), 16)
    rows = list_origin_rows(target, horizon_steps)
    # The scale must not reveal later rows, and an agent's is some rows old.
    known_rows = np.flatnonzero(target > 0)
    rows = rows[rows >= max(first_row, known_rows[0] + 1 if len(known_rows) else row_count)]
    if len(rows) < 16:
        return None
    own_scale = compute_target_scale(target[: rows[0]]) * generator.lognormal(0, 0.2)
    scales = TargetScales(own_scale * generator.lognormal(0.3, 2.4), own_scale)
    sampler = RowSampler.from_target(target, rows, horizon_steps, scales.loss)
    count = min(SAMPLE_COUNT, len(rows) // 2)
    samples, weights = sampler.draw_samples(np.ones(len(rows)), count, generator)
    statistics = compute_statistics(telemetry, rows[samples], horizon_steps, scales)
    labels = compute_labels(statistics, target, rows[samples], horizon_steps).clip(-60, 60)
    return np.vstack([statistics.inputs, labels, weights]).T.astype(np.float16)


def draw_chunk(seed: int) -> np.ndarray:
    """Return `CHUNK_ROW_COUNT` examples."""
    generator, parts = np.random.default_rng(seed), []
    while sum(map(len, parts)) < CHUNK_ROW_COUNT:
        if (examples := draw_device_examples(generator)) is not None:
            parts.append(examples)
    return np.vstack(parts)[:CHUNK_ROW_COUNT]
