"""A pool of devices' telemetry, prepared once, and the error of a model on its test rows."""

from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.candidates import (
    CandidateInputs,
    gather_guard_inputs,
    measure_local_errors,
)
from sparsefed.forecasting.fitted_history import fit_history
from sparsefed.forecasting.guard import Guard, mix_candidates
from sparsefed.forecasting.network import Network
from sparsefed.forecasting.series import Series, TrainingSet, create_series
from sparsefed.forecasting.surge.classifier import fit_classifier
from sparsefed.forecasting.surge.examples import create_examples
from sparsefed.forecasting.surge.flag import DEFAULT_FALSE_ALARMS_PER_DAY, flag_surges
from sparsefed.simulation.evaluation.baselines import fit_reference_regression
from sparsefed.simulation.evaluation.device_evaluation import sample_rows
from sparsefed.simulation.scenario.definition import list_telemetry_files, load_scenario
from sparsefed.simulation.scenario.traffic import generate_telemetry
from sparsefed.telemetry.measurements import Telemetry, apply_log_scale, list_origin_rows
from sparsefed.telemetry.reader import read_telemetry
from tools.learning import client_sessions
from tools.learning.campus import generate_campus_telemetry
from tools.learning.precursors import generate_precursor_telemetry

TRAINING_SHARE = 0.75
TEST_DEVICE_COUNT = 128
TEST_ROW_COUNT = 2048  # Per device.
SESSION_COLUMN_COUNTS = {"sessions1": 1, "sessions2": 2, "sessions10": 10}


@dataclass(frozen=True)
class TestSet:
    """One device's test rows, with their outcomes and reference forecasts on the log scale."""

    training_set: TrainingSet
    series: Series
    rows: np.ndarray
    outcomes: np.ndarray
    references: np.ndarray

    def compute_forecasts(self, network: Network | None, is_guarded: bool = True) -> np.ndarray:
        data = self.training_set
        candidates = CandidateInputs.from_series(self.series, self.rows).compute_candidates(network)
        forecasts = candidates[-1]
        if is_guarded:
            errors = measure_local_errors(data.series, data.rows)
            inputs = gather_guard_inputs(
                data.series, data.rows, [len(data.rows)], errors, bool(network)
            )
            [guard] = inputs.fit_guards(inputs.candidates.compute_candidates(network))
            forecasts = mix_candidates([Guard(guard.shares)], candidates)
        return apply_log_scale(data.statistics.scaling.restore_target(forecasts))

    def compute_surges(self, network, false_alarms_per_day=DEFAULT_FALSE_ALARMS_PER_DAY) -> tuple:
        """Return the probability, the flag and the label of each test row."""
        classifier = fit_classifier(network, create_examples(self.training_set.series))
        examples = create_examples(self.series, classifier.margin)
        surges = flag_surges(classifier, network, examples, self.rows, false_alarms_per_day)
        return surges.probabilities, surges.flags, examples.is_onset[self.rows]


class Dataset:
    """`source` is a generator that `load_fleet` names, or a scenario's directory.

    A `split` of 1 gives the test period. A lower one is for tuning: that share of the training
    period is for training, and the quarter after it for testing.
    """

    def __init__(self, source: str, seed: int, device_count: int, split: float, unit=1.0) -> None:
        fleet, horizon_steps = load_fleet(source, seed, device_count)
        columns = fleet[0].columns
        self.config = ForecasterConfig(
            target_column=columns[0],
            feature_columns=columns,
            horizon_steps=horizon_steps,
            target_scale=1.0,
        )
        start = min(telemetry.start_time for telemetry in fleet)
        duration = TRAINING_SHARE * (max(telemetry.end_time for telemetry in fleet) - start)
        if split < 1:
            fleet = [t.select_rows_until(start + min(split + 0.25, 1) * duration) for t in fleet]
        factors = np.float32([unit] + [1] * (len(columns) - 1))
        self.training_sets, self.test_sets = [], []
        for telemetry in (replace(t, values=t.values * factors) for t in fleet):
            self._add_device(telemetry, telemetry.select_rows_until(start + split * duration))

    def summarize(self, forecasts: list[np.ndarray]) -> dict:
        """Return the pooled gain in percent, and how many devices are over 5% worse."""
        pairs = zip(forecasts, self.test_sets, strict=True)
        squares, reference_squares = np.transpose(
            [np.square([values, test.references] - test.outcomes).sum(1) for values, test in pairs]
        )
        return {
            "gain": round(100 * float(1 - np.sqrt(squares.sum() / reference_squares.sum())), 3),
            "worse_count": int(np.count_nonzero(squares > 1.05**2 * reference_squares)),
        }

    def summarize_surges(self, results: list[tuple]) -> dict:
        """Return the flag's recall and rate, and the recall of one threshold for the fleet."""
        probabilities, flags, is_onset = map(np.concatenate, zip(*results, strict=True))
        day_count = sum(len(test.rows) / test.series.rows_per_day for test in self.test_sets)
        quiet_probabilities = np.sort(probabilities[~is_onset])[::-1]
        threshold = quiet_probabilities[int(DEFAULT_FALSE_ALARMS_PER_DAY * day_count)]
        return {
            "recall": round(100 * float(flags[is_onset].mean()), 1),
            "false_alarms_per_day": round(float(flags[~is_onset].sum() / day_count), 2),
            "ranked_recall": round(100 * float((probabilities[is_onset] > threshold).mean()), 1),
        }

    def _add_device(self, telemetry: Telemetry, history: Telemetry) -> None:
        config, horizon_steps = self.config, self.config.horizon_steps
        data = fit_history(config, history)
        if data is None:
            return
        self.training_sets.append(data)
        if len(self.test_sets) == TEST_DEVICE_COUNT:
            return
        target = telemetry.values[:, 0]
        rows = list_origin_rows(target, horizon_steps)
        rows = sample_rows(
            rows[rows + horizon_steps >= history.row_count], TEST_ROW_COUNT, len(self.test_sets)
        )
        predict_reference = fit_reference_regression(
            telemetry, config.target_column, horizon_steps, history.row_count
        )
        series = create_series(config.design, telemetry, data.statistics, horizon_steps)
        outcomes = apply_log_scale(target[rows + horizon_steps])
        self.test_sets.append(TestSet(data, series, rows, outcomes, predict_reference(rows)))


def load_fleet(source: str, seed: int, device_count: int) -> tuple[list[Telemetry], int]:
    """Return each device's telemetry, with the target first, and the horizon."""
    indices, horizon_steps = range(device_count), ForecasterConfig.horizon_steps
    if source == "builtin":
        return [generate_telemetry(seed, i, i % 100, 28) for i in indices], horizon_steps
    if source == "campus":
        return [generate_campus_telemetry(seed, i, 12) for i in indices], horizon_steps
    if source in ("precursors2", "precursors10"):
        column_count = int(source.removeprefix("precursors"))
        return [generate_precursor_telemetry(seed, i, column_count) for i in indices], horizon_steps
    if source in SESSION_COLUMN_COUNTS:
        column_count = SESSION_COLUMN_COUNTS[source]
        fleet = [client_sessions.generate_session_telemetry(seed, i, column_count) for i in indices]
        return fleet, client_sessions.HORIZON_STEPS
    section = load_scenario(Path(source) / "scenario.toml").telemetry
    columns = tuple(dict.fromkeys([section.target_column, *section.feature_columns]))
    paths = list_telemetry_files(Path(section.directory))[:device_count]
    fleet = [read_telemetry(path, columns, section.get_read_options()) for path in paths]
    return fleet, section.horizon_steps
