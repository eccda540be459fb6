"""A simulated device's impact counts, and what it would have counted in each group.

A day's rows are replayed once it has ended, with the weights that the device serves then.
"""

import operator
from collections.abc import Callable

import numpy as np

from sparsefed.access_point.impact_counter import ImpactCounter, RowOutputs
from sparsefed.access_point.width.decision import WidthPolicy
from sparsefed.access_point.width.replay import find_warnings, replay_widths
from sparsefed.coordinator.impact.reports import ImpactSums, convert_counts
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.blocks import History, generate_blocks
from sparsefed.forecasting.features import Rows
from sparsefed.forecasting.network import Network
from sparsefed.protocol.impact import ImpactCounts, ImpactGroup
from sparsefed.simulation.devices.agent_replay import BlockInputs
from sparsefed.units import SECONDS_PER_DAY


class ImpactReporter:
    """`get_network` returns the network that the device would serve outside a control group."""

    def __init__(
        self,
        config: ForecasterConfig,
        width_policy: WidthPolicy | None,
        get_history: Callable[[], History],
        get_network: Callable[[], Network | None],
    ) -> None:
        self._config, self._width_policy = config, width_policy
        self._get_history, self._get_network = get_history, get_network
        self.group_sums = {group: ImpactSums() for group in ImpactGroup}
        """Of all days that have ended since the first reply, whichever group the device is in."""
        self._counter = ImpactCounter(config, width_policy, storage=None)
        self._group_counters = {x: ImpactCounter(config, width_policy, None) for x in ImpactGroup}
        for group, counter in self._group_counters.items():
            counter.receive_reply(group, ())
        self._last_time: float | None = None

    def receive_reply(self, group: int, sent_counts: tuple[ImpactCounts, ...]) -> None:
        if group and self._last_time is None:
            self._last_time = self._get_history().telemetry.end_time
        self._counter.receive_reply(group, sent_counts)

    def list_counts(self) -> tuple[ImpactCounts, ...]:
        self.replay_ended_days()
        return self._counter.list_counts()

    def replay_ended_days(self) -> None:
        if self._last_time is None:
            return
        history = self._get_history()
        telemetry = history.telemetry
        # The first outcome of a day is counted when the row after it has arrived.
        times = np.array([self._last_time, telemetry.end_time]) - telemetry.interval_seconds
        if len(set(times // SECONDS_PER_DAY)) == 1:
            return
        rows = np.flatnonzero(np.isfinite(telemetry.values[:, 0]))
        rows = rows[rows >= telemetry.count_rows_until(self._last_time)]
        self._last_time = telemetry.end_time
        if len(rows) == 0:
            return
        origin_times = telemetry.timestamps[rows].tolist()
        for group, outputs in self._replay_rows(history, rows).items():
            by_time, counter = (
                dict(zip(origin_times, outputs, strict=True)),
                self._group_counters[group],
            )
            if group == self._counter.group:
                self._counter.record_outputs(telemetry, by_time)
            counter.record_outputs(telemetry, by_time)
            for counts in counter.list_counts():
                sums = map(operator.add, self.group_sums[group], convert_counts(counts))
                self.group_sums[group] = ImpactSums(*sums)
            counter.receive_reply(group, counter.list_counts())

    def _replay_rows(self, history: History, rows: Rows) -> dict[ImpactGroup, list[RowOutputs]]:
        policy, steps = self._width_policy, self._config.horizon_steps
        regressions, fleet, alone = self._predict_rows(history, rows)
        outputs = {}
        for group, (forecasts, probabilities) in zip(
            ImpactGroup, (fleet, alone, fleet), strict=True
        ):
            is_wide = np.zeros(len(rows), np.bool_)
            if policy:
                is_reactive = group is ImpactGroup.REACTIVE
                is_warned = find_warnings(policy, history, forecasts, probabilities)
                is_wide = replay_widths(
                    policy, history, rows, steps, None if is_reactive else is_warned
                )
            columns = forecasts.tolist(), regressions.tolist(), is_wide.tolist()
            outputs[group] = list(map(RowOutputs, *columns))
        return outputs

    def _predict_rows(self, history: History, origin_rows: Rows) -> tuple[np.ndarray, ...]:
        """Return the regression, and the forecasts and probabilities with and without a version."""
        capacity = self._width_policy.capacity if self._width_policy else 1.0
        networks, parts = (self._get_network(), None), []
        for block, rows in generate_blocks(self._config, history, origin_rows, keeps_series=True):
            columns = [block.predict_regression(rows)]
            inputs = block.gather_forecast_inputs(rows) if block.has_fit else None
            distribution = block.predict_distribution(rows, inputs)
            for network in networks:
                forecasts, terms = columns[0], None
                if inputs:
                    guarded = BlockInputs.from_block(block, rows, network is not None, inputs)
                    forecasts, terms = guarded.compute_outputs(network)
                columns += [forecasts, distribution.correct(terms).compute_exceedances(capacity)]
            parts.append(columns)
        values = np.hstack(parts)
        return values[0], values[1:3], values[3:]
