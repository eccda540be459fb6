"""Measures the prequential gain with local differential privacy, without sockets.

    echo 'epsilon=4,8 device_count=4000,40000' | python -m tools.privacy.gain

Trials are written as for `tools.learning.prequential`. The planner, the randomizer, the codec and
the optimizer are the product's. Each update has its own noise. Only `change_count` devices of a
version train, and the others randomize one of their changes; 0 lets all train.
"""

import argparse
import json
import multiprocessing
import sys
from dataclasses import replace

import msgspec
import numpy as np

from sparsefed.compression.codec import add_payload
from sparsefed.compression.update import compress_update
from sparsefed.device.privacy.randomizer import randomize_change
from sparsefed.model.fixed_point import SCALE, to_fixed_point
from sparsefed.protocol.privacy import compute_sample_magnitude
from sparsefed.simulation.scenario.setup import create_recipe_manifest
from tools.learning import prequential, sweep
from tools.learning.federated import Federation

DEFAULTS = prequential.DEFAULTS | {
    "epsilon": 8.0,  # 0: no privacy.
    "device_count": 40_000,
    "change_count": 48,
    "first_series": 0,  # With `TEST_DEVICE_COUNT`, no scored device trains, as with sharing none.
    "days": (0.5,),
}


class PrivateFederation(Federation):
    change_count = 0

    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self.spent_devices, self.changes = set(), []

    def _run_contact(self, tier: int, rank: int, published: np.ndarray) -> None:
        self.held_versions[tier][rank] = self.version
        if (tier, rank) in self.spent_devices:
            return
        self.spent_devices.add((tier, rank))
        if not self.change_count or len(self.changes) < self.change_count:
            self.changes.append(self._train(tier, rank, published[: self._get_size(tier)]))
        change = self.changes[self.update_counts[0] % len(self.changes)].copy()
        count, bound = self.plan.shells[0].nonzero_count, self.plan.shells[0].norm_bound
        magnitude = compute_sample_magnitude(bound, count) / SCALE
        randomize_change(change, self.plan.privacy.epsilon, count, magnitude, self.generator.bytes)
        values = to_fixed_point(change)
        if self.update_counts[0]:  # The codec does not change a sample, so it runs only once.
            self.sums[: len(values)] += values
        else:
            compression = self.plan.recipe.compression
            add_payload(
                self.sums, compress_update(values, self.manifest, compression, count, bound)
            )
            assert np.array_equal(self.sums[: len(values)], values)
        self.update_counts[0] += 1

    def _publish(self) -> None:
        super()._publish()
        self.changes.clear()


def create_federation(trial: dict, dataset: prequential.PrequentialDataset) -> Federation:
    sweep.set_constants(trial)
    options = argparse.Namespace(**DEFAULTS | trial)
    settings = sweep.create_settings({k: v for k, v in trial.items() if k not in DEFAULTS})
    settings = msgspec.structs.replace(settings, privacy_epsilon=options.epsilon or None)
    config = replace(dataset.config, parameter_count=options.parameter_count)
    manifest = create_recipe_manifest(config, options.seed, settings.get_recipe())
    federation_type = PrivateFederation if options.epsilon else Federation
    federation = federation_type(dataset, manifest, settings, options.device_count, options.seed)
    federation.change_count = options.change_count
    return federation


_datasets: dict[tuple, prequential.PrequentialDataset] = {}  # Forked processes inherit them.


def run_trial(trial: dict) -> dict:
    dataset, curve = _datasets[prequential.get_data_key(trial)], []
    if "first_series" in trial:  # The same number of series trains for any value.
        count = len(dataset.training_sets) - len(dataset.test_sets)
        dataset.training_sets = dataset.training_sets[trial["first_series"] :][:count]
    federation = create_federation(trial, dataset)
    for day in np.atleast_1d((DEFAULTS | trial)["days"]).tolist():
        federation.run_until(day)
        curve.append({"day": day, "version": federation.version, **dataset.evaluate(federation)})
    return {"trial": trial, "alone": dataset.summarize(dataset.alone_outputs), "curve": curve}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--process-count", type=int, default=multiprocessing.cpu_count())
    process_count = parser.parse_args().process_count
    for line in filter(str.strip, sys.stdin):
        trials = list(sweep.expand_grid(line))
        for trial in trials:
            if (key := prequential.get_data_key(trial)) not in _datasets:
                options = argparse.Namespace(**DEFAULTS | trial, process_count=process_count)
                _datasets[key] = prequential.PrequentialDataset(options)
        with multiprocessing.Pool(process_count, maxtasksperchild=1) as pool:
            for result in pool.imap_unordered(run_trial, trials):
                print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
