"""Scores the best linear estimator of a device's client count from its one randomized update.

    python -m tools.privacy.inference SOURCE [--series-count N] [--seed N]

The estimator is informed: it is fitted to the noiseless changes of labelled devices at the same
weights, and knows the noise. A fit to noisy updates would understate the leak. It sees the decoded
update, as a coordinator does, and the best of its penalties counts.
"""

import argparse
import json

import numpy as np

from sparsefed.device.privacy.randomizer import calibrate_randomizer, randomize_change
from tools.learning import dataset as dataset_module
from tools.privacy.gain import create_federation

DRAW_COUNT = 3
FOLD_COUNT = 5
PENALTIES = (1e-4, 1e-3, 1e-2, 3e-2, 1e-1)
SIGN_GAIN = 0.6356
"""The slope of a sign's expectation, if the largest half of standard normal values are sent."""


def score_estimator(changes, observations, labels, folds, noise_variance: float) -> float:
    """Return the cross-validated R² of ridge regression."""
    gram, cross = changes @ changes.T, observations @ changes.T
    predictions = np.zeros((len(PENALTIES), len(labels)))
    for fold in range(FOLD_COUNT):
        training, test = np.flatnonzero(folds != fold), np.flatnonzero(folds == fold)
        kernel, mean = np.float64(gram[np.ix_(training, training)]), labels[training].mean()
        for index, penalty in enumerate(PENALTIES):
            ridge = len(training) * (penalty + noise_variance) * np.eye(len(training))
            weights = np.linalg.solve(kernel + ridge, labels[training] - mean)
            predictions[index, test] = cross[np.ix_(test, training)] @ weights + mean
    return round(float(1 - np.square(predictions - labels).mean(axis=1).min() / labels.var()), 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", help="as for tools.learning; its second column is the label")
    parser.add_argument("--series-count", type=int, default=256)
    parser.add_argument("--seed", type=int, default=51)
    options = parser.parse_args()
    dataset_module.TEST_DEVICE_COUNT = 0
    dataset = dataset_module.Dataset(options.source, options.seed, options.series_count, 1)
    trial = {"seed": options.seed, "device_count": 10_000, "change_count": 16}
    federation = create_federation(trial | {"daily_bytes": 10_000_000}, dataset)
    ranks = np.repeat(np.arange(len(dataset.training_sets)), DRAW_COUNT)
    indices = federation.order[ranks]
    columns = [data.series.telemetry.values[:, 1] for data in dataset.training_sets]
    labels = np.log([np.nanmean(columns[index]) + 0.1 for index in indices])
    folds, size = indices % FOLD_COUNT, federation.manifest.shell_bounds[1]
    for day in (0, 0.035):
        federation.run_until(day)
        weights = federation._compute_weights(federation.version)[:size]
        changes = np.array([federation._train(128, rank, weights) for rank in ranks])
        changes /= np.linalg.norm(changes, axis=1, keepdims=True)
        centered = changes - changes.mean(axis=0)
        scores = {"no noise": score_estimator(centered, centered, labels, folds, 0.0)}
        for epsilon in (4, 8, 16):
            updates, gain = changes.copy(), SIGN_GAIN * calibrate_randomizer(epsilon).mean_component
            for update in updates:
                randomize_change(update, epsilon, size // 2, 1 / gain, federation.generator.bytes)
            updates -= changes.mean(axis=0)
            scores[f"epsilon {epsilon}"] = score_estimator(
                centered, updates, labels, folds, 0.5 / gain**2
            )
        print(json.dumps({"source": options.source, "version": federation.version, **scores}))


if __name__ == "__main__":
    main()
