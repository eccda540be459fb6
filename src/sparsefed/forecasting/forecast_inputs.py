"""Turns weights and guards into forecasts, from inputs that depend on neither."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import cycle, zip_longest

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
from sparsefed.forecasting.quantiles.branch import BranchInputs
from sparsefed.forecasting.quantiles.correction import MAXIMUM_BRANCH_SHARE
from sparsefed.forecasting.scale_mixture import ScaleMixture
from sparsefed.forecasting.surge.onsets import Values
from sparsefed.forecasting.training import BATCH_SIZE


@dataclass(frozen=True)
class ForecastInputs:
    """The last axis of each array is the origin row."""

    mixture: ScaleMixture
    candidates: list[CandidateInputs]
    """For each scale of `mixture`."""
    branches: list[BranchInputs]
    """The same, or none if the format does not mix the quantile branch in."""
    scaling: Scaling
    latest_values: Floats
    change_shares: Floats
    bounds: Values
    """The lowest and the highest forecast, in the target's unit."""

    def select_rows(self, indices: slice | Rows) -> "ForecastInputs":
        return replace(
            self,
            candidates=[inputs.select_rows(indices) for inputs in self.candidates],
            branches=[inputs.select_rows(indices) for inputs in self.branches],
            latest_values=self.latest_values[indices],
            change_shares=self.change_shares[indices],
            bounds=self.bounds[:, indices],
        )

    def compute_forecasts(
        self, network: Network | None, guards: Sequence[Guard], batch_size: int = BATCH_SIZE
    ) -> Values:
        """Return the forecasts in the target's unit. `guards` has one for each row, or for all."""
        return self.compute_outputs(network, guards, batch_size)[0]

    def compute_outputs(
        self, network: Network | None, guards: Sequence[Guard], batch_size: int = BATCH_SIZE
    ) -> tuple[Values, Floats | None]:
        """Return the forecasts, and the terms that correct the last branch's distribution."""
        correction, terms, parts = network.correction if network else None, None, []
        branch_share = correction.branch_share if correction else MAXIMUM_BRANCH_SHARE
        guards = self._select_guards(guards)
        trusts, correction_trusts, correction_shares = np.array(
            [
                (guard.branch_trust, guard.correction_trust, guard.correction_share)
                for guard in guards
            ],
            np.float32,
        ).T
        for inputs, branch in zip_longest(self.candidates, self.branches):
            mixed = mix_candidates(guards, inputs.compute_candidates(network, batch_size))
            if branch and inputs is self.candidates[-1]:
                loads = inputs.scaling.restore_target(mixed)
                terms = branch.compute_mixed_terms(correction, loads, trusts, correction_trusts)
            if branch:
                means = inputs.compute_branch_means(branch, network, correction_shares)
                mixed += branch_share * trusts * (means - mixed)
            parts.append(inputs.scaling.restore_target(mixed))
        forecasts = self.mixture.mix_forecasts(np.array(parts))
        changes = self.scaling.standardize_target(forecasts) - self.latest_values
        forecasts = self.scaling.restore_target(self.latest_values + self.change_shares * changes)
        return np.asarray(forecasts.clip(*self.bounds)), terms

    def list_sources(self, guard: Guard, has_model: bool) -> list[Source]:
        return [
            each.get_source(LOCAL_CANDIDATE_COUNT + has_model if share > SOURCE_SHARE else 1)
            for each, share in zip(self._select_guards([guard]), self.change_shares, strict=True)
        ]

    def _select_guards(self, guards: Sequence[Guard]) -> list[Guard]:
        return list(map(Guard.select_guard, cycle(guards), self.latest_values.tolist()))
