"""Turns weights and guards into forecasts, from inputs that depend on neither."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from sparsefed.forecasting.candidates import CandidateInputs
from sparsefed.forecasting.features import Floats, Rows, Scaling
from sparsefed.forecasting.guard import (
    LOCAL_CANDIDATE_COUNT,
    SOURCE_SHARE,
    Guard,
    Source,
    mix_candidates,
)
from sparsefed.forecasting.network import Network
from sparsefed.forecasting.scale_mixture import ScaleMixture
from sparsefed.forecasting.surge.onsets import Values
from sparsefed.forecasting.training import BATCH_SIZE


@dataclass(frozen=True)
class ForecastInputs:
    """The last axis of each array is the origin row."""

    mixture: ScaleMixture
    candidates: list[CandidateInputs]
    """For each scale of `mixture`."""
    scaling: Scaling
    latest_values: Floats
    change_shares: Floats
    bounds: Values
    """The lowest and the highest forecast, in the target's unit."""

    def select_rows(self, indices: slice | Rows) -> "ForecastInputs":
        return replace(
            self,
            candidates=[inputs.select_rows(indices) for inputs in self.candidates],
            latest_values=self.latest_values[indices],
            change_shares=self.change_shares[indices],
            bounds=self.bounds[:, indices],
        )

    def compute_forecasts(
        self, network: Network | None, guards: Sequence[Guard], batch_size: int = BATCH_SIZE
    ) -> Values:
        """Return the forecasts in the target's unit. `guards` has one for each row, or for all."""
        parts = [
            inputs.scaling.restore_target(
                mix_candidates(guards, inputs.compute_candidates(network, batch_size))
            )
            for inputs in self.candidates
        ]
        forecasts = self.mixture.mix_forecasts(np.array(parts))
        changes = self.scaling.standardize_target(forecasts) - self.latest_values
        forecasts = self.scaling.restore_target(self.latest_values + self.change_shares * changes)
        return np.asarray(forecasts.clip(*self.bounds))

    def list_sources(self, guard: Guard, has_model: bool) -> list[Source]:
        guard, candidate_count = guard.short_term or guard, LOCAL_CANDIDATE_COUNT + has_model
        return [
            guard.get_source(candidate_count if share > SOURCE_SHARE else 1)
            for share in self.change_shares
        ]
