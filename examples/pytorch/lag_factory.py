"""The model of lag_model.py for `sparsefed simulate`. scenario.toml names `create_model`."""

from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from lag_model import HORIZON_STEPS, LAG_COUNT, LagTrainer, create_network
from numpy.typing import NDArray

from sparsefed import Manifest, Telemetry


def compute_series(telemetry: Telemetry) -> torch.Tensor:
    """Return the target's logarithm. A missing value repeats the previous one."""
    target = telemetry.values[:, 0]
    rows = np.maximum.accumulate(np.where(np.isnan(target), 0, np.arange(len(target))))
    return torch.from_numpy(np.nan_to_num(target[rows])).log1p()


class SimulatedLagModel:
    def __init__(self, get_telemetry: Callable[[], Telemetry]) -> None:
        self._get_telemetry = get_telemetry

    def train(self, *arguments: Any) -> bool:
        trainer = self._create_trainer()
        return trainer is not None and trainer.train(*arguments)

    def measure_error_ratio(self, weights: NDArray[np.float32], shell_count: int) -> float | None:
        trainer = self._create_trainer()
        return trainer.measure_error_ratio(weights, shell_count) if trainer else None

    @torch.no_grad()
    def predict(
        self,
        weights: NDArray[np.float32],
        shell_count: int,
        telemetry: Telemetry,
        origin_rows: NDArray[np.intp],
    ) -> NDArray[np.float32]:
        network = create_network(weights, shell_count, compute_series(self._get_telemetry()))
        window_rows = (origin_rows[:, None] + np.arange(1 - LAG_COUNT, 1)).clip(min=0)
        return np.asarray(network(compute_series(telemetry)[window_rows]).expm1())

    def _create_trainer(self) -> LagTrainer | None:
        series = compute_series(self._get_telemetry())
        return LagTrainer(series) if len(series) >= LAG_COUNT + HORIZON_STEPS else None


def create_model(
    manifest: Manifest, get_telemetry: Callable[[], Telemetry], horizon_steps: int
) -> SimulatedLagModel:
    if horizon_steps != HORIZON_STEPS:
        raise ValueError(f"telemetry.horizon_steps must be {HORIZON_STEPS}, not {horizon_steps}")
    return SimulatedLagModel(get_telemetry)
