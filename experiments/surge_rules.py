"""Compare rules for the surge flag on one federated model (journal/surge-flag.md).

Usage: python -m experiments.surge_rules [SOURCE] [--split SHARE] [--days DAYS]

SOURCE and SHARE are those of `tools.learning.dataset.Dataset`.
"""

import argparse
from dataclasses import dataclass, replace
from functools import partial
from unittest import mock

import numpy as np

from sparsefed.budget.settings import Settings
from sparsefed.forecasting.architecture import create_manifest
from sparsefed.forecasting.network import Network
from sparsefed.forecasting.surge import flag
from sparsefed.forecasting.surge.classifier import fit_classifier
from sparsefed.forecasting.surge.examples import create_examples
from sparsefed.forecasting.surge.onsets import compute_onset_thresholds
from sparsefed.forecasting.surge.shared_network import SurgeNetwork
from sparsefed.simulation.evaluation.device_evaluation import sample_rows
from sparsefed.telemetry.measurements import apply_log_scale
from tools.learning.dataset import Dataset, TestSet
from tools.learning.federated import Federation

RATE = flag.DEFAULT_FALSE_ALARMS_PER_DAY
DEVICE_COUNT = 100
SEED = 101


@dataclass
class Device:
    """Each `flag_by` method returns a score and a flag for every test row."""

    test: TestSet
    network: Network
    surge_network: SurgeNetwork | None

    def __post_init__(self):
        self.history = create_examples(self.test.training_set.series)
        self.examples = create_examples(self.test.series, self.history.margin)
        self.classifier = fit_classifier(self.surge_network, self.history)

    def flag_by_forecast(self):
        """The rule of release 0.1.0: most detections minus 0.2 per false alarm, at most 4 a day."""
        rows = sample_rows(self.history.recent_rows, 1024)
        past_scores, is_onset = self._score_forecasts(rows), self.history.is_onset[rows]
        candidates = np.sort(np.append(past_scores, 0))[::-1]
        flags = past_scores > candidates[:, None]
        false_alarm_counts = flags[:, ~is_onset].sum(axis=1)
        gains = flags[:, is_onset].sum(axis=1) - 0.2 * false_alarm_counts
        gains[false_alarm_counts > 4 * len(rows) / self.test.series.rows_per_day] = -np.inf
        scores = self._score_forecasts(self.test.rows)
        return scores, scores > candidates[gains.argmax()]

    def flag_by_fixed_quantile(self):
        rows = self.history.recent_rows
        compute_logits = partial(self.classifier.compute_logits, self.surge_network, self.examples)
        quiet_logits = compute_logits(rows[~self.history.is_onset[rows]])
        logits = compute_logits(self.test.rows)
        return logits, logits > np.quantile(quiet_logits, 1 - RATE / self.test.series.rows_per_day)

    def flag_by_product_rule(self, feedback_gain=flag.FEEDBACK_GAIN):
        with mock.patch.object(flag, "FEEDBACK_GAIN", feedback_gain):
            surges = flag.flag_surges(
                self.classifier, self.surge_network, self.examples, self.test.rows, RATE
            )
        return surges.probabilities, surges.flags

    def _score_forecasts(self, rows):
        target = self.test.series.telemetry.values[:, 0]
        thresholds = compute_onset_thresholds(target, rows, self.history.margin)
        forecasts = replace(self.test, rows=rows).compute_forecasts(self.network)
        return forecasts - apply_log_scale(thresholds)


RULES = {
    "A threshold on the forecast": Device.flag_by_forecast,
    "The classifier, with a fixed quantile": Device.flag_by_fixed_quantile,
    "A moving quantile": partial(Device.flag_by_product_rule, feedback_gain=0),
    "A moving quantile and feedback": Device.flag_by_product_rule,
    "The product without any version": lambda device: device.test.compute_surges(None)[:2],
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", nargs="?", default="builtin")
    parser.add_argument("--split", type=float, default=0.75)
    parser.add_argument("--days", type=float, default=2.0)
    arguments = parser.parse_args()
    dataset = Dataset(arguments.source, SEED, DEVICE_COUNT, arguments.split)
    manifest = create_manifest(dataset.config, SEED)
    federation = Federation(dataset, manifest, Settings(), DEVICE_COUNT, SEED)
    federation.run_until(arguments.days)
    network = federation.create_network(128, federation.version)
    pairs = zip(dataset.test_sets, federation.create_surge_networks(), strict=True)
    devices = [Device(test, network, surge_network) for test, surge_network in pairs]
    print("| Rule | Recall, % | False alarms a day | One threshold for the fleet, % |")
    for name, apply_rule in RULES.items():
        results = [(*apply_rule(d), d.examples.is_onset[d.test.rows]) for d in devices]
        print(
            f"| {name} |", *(f"{value} |" for value in dataset.summarize_surges(results).values())
        )


if __name__ == "__main__":
    main()
