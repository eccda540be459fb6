"""A dataset's training rows as flat arrays, and a cache from which trials share them."""

import fcntl
import pickle
from pathlib import Path
from typing import NamedTuple

import numpy as np

from sparsefed.forecasting import training
from sparsefed.forecasting.surge.examples import create_examples
from tools.learning.dataset import Dataset

SURGE_ROW_COUNTS = (1024, 256)  # Of each series: rows without and with an onset.


class Pool(NamedTuple):
    """Series `i` has the ranges `2 * i` and `2 * i + 1` of each array of offsets."""

    inputs: np.ndarray
    """`[row, input]`: the window, and then the context."""
    corrections: np.ndarray
    bounds: np.ndarray
    """The cumulative sampling probability within a range."""
    rates: np.ndarray
    offsets: np.ndarray
    """Of the ordinary rows, and of those with the inputs of a new device."""
    surge_inputs: np.ndarray
    surge_shares: np.ndarray
    surge_offsets: np.ndarray
    """Of the rows without an onset, and of those with one."""


def create_pool(training_sets) -> Pool:
    sets = [part for data in training_sets for part in (data, data.cold_start_set or data)]
    rows = [*zip(*map(_flatten_rows, sets), strict=True)]
    classes = [part for data in training_sets for part in _sample_surge_classes(data)]
    surge_inputs, surge_shares = zip(*classes, strict=True)
    return Pool(
        *map(np.concatenate, rows),
        np.cumsum([0, *map(len, rows[0])]),
        np.concatenate(surge_inputs),
        np.float32(surge_shares),
        np.cumsum([0, *map(len, surge_inputs)]),
    )


def load_cached_dataset(cache_directory: Path, *arguments) -> tuple[Dataset, Pool]:
    """Return `Dataset(*arguments)` and its pool. Delete the cache when the inputs' code changes."""
    directory = cache_directory / "-".join(Path(str(value)).name for value in arguments)
    directory.mkdir(parents=True, exist_ok=True)
    dataset_path = directory / "dataset.pickle"
    with (directory / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not dataset_path.exists():
            dataset = Dataset(*arguments)
            for name, array in create_pool(dataset.training_sets)._asdict().items():
                np.save(directory / name, array)
            dataset.training_sets = [None] * len(dataset.training_sets)
            dataset_path.write_bytes(pickle.dumps(dataset, pickle.HIGHEST_PROTOCOL))
    arrays = (np.asarray(np.load(directory / f"{name}.npy", "r")) for name in Pool._fields)
    with dataset_path.open("rb") as file:
        return pickle.load(file), Pool(*arrays)


def _flatten_rows(data) -> tuple[np.ndarray, ...]:
    corrections, bounds, rates = training.compute_sampling(data)
    batch = training.gather_batch(data.series, data.rows)
    inputs = np.vstack([batch.windows.reshape(-1, len(data.rows)), batch.context]).T
    return np.ascontiguousarray(inputs, np.float32), corrections, bounds / bounds[-1], rates


def _sample_surge_classes(data) -> list[tuple[np.ndarray, float]]:
    examples, generator, classes = create_examples(data.series), np.random.default_rng(0), []
    rows = examples.recent_rows
    for label, count in enumerate(SURGE_ROW_COUNTS):
        class_rows = generator.permutation(rows[examples.is_onset[rows] == label])
        inputs = np.ascontiguousarray(examples.gather_inputs(class_rows[:count]).T, np.float32)
        classes.append((inputs, len(class_rows) / len(rows)))
    return classes
