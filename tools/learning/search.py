"""Tunes hyperparameters with an evolution strategy, so that each preset gets the same effort.

    python -m tools.learning.search 'preset=stc source=builtin,campus' server_rate=2

The first argument is a grid as in `sweep`. A candidate's score is its mean error over that grid and
the evaluations, relative to the reference regression. The others are the starting values.
"""

import argparse
import json
import multiprocessing

import numpy as np

from tools.learning.sweep import expand_grid, run_trial


def score_trial(trial: dict) -> float:
    result = run_trial(trial)
    return 1 - np.mean([point["gain"] for point in result["curve"]]) / 100


def create_candidate(names: list[str], log_values: np.ndarray) -> dict:
    """Return the values by name. `shareN` and `multiplierN` are the elements of two tuples."""
    values = {name: float(f"{v:.3g}") for name, v in zip(names, np.exp(log_values), strict=True)}
    if "share0" in values:
        shares = [values.pop(f"share{shell}", 0.03) for shell in range(3)]
        values["downlink_shares"] = [share * min(0.7 / sum(shares), 1) for share in shares]
    if "multiplier0" in values:
        values["SGD_MULTIPLIERS"] = values.pop("multiplier0"), values.pop("multiplier1")
    return values


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("grid")
    parser.add_argument("start", nargs="+")
    parser.add_argument("--generation-count", type=int, default=8)
    parser.add_argument("--population-size", type=int, default=16)
    parser.add_argument("--spread", type=float, default=0.5)
    parser.add_argument("--process-count", type=int, default=multiprocessing.cpu_count())
    arguments = parser.parse_args()
    (start,) = expand_grid(" ".join(arguments.start))
    names, center = list(start), np.log(list(start.values()))
    grid, size = expand_grid(arguments.grid), arguments.population_size
    rank_weights = np.log(size / 2 + 0.5) - np.log(np.arange(1, size // 2 + 1))
    generator = np.random.default_rng(0)
    for generation in range(arguments.generation_count):
        offsets = generator.normal(0, arguments.spread, (size // 2, len(names)))
        points = center + np.concatenate([offsets, -offsets])
        trials = [
            base | create_candidate(names, point) | {"seed": 101 + generation}
            for point in points
            for base in grid
        ]
        with multiprocessing.Pool(arguments.process_count, maxtasksperchild=1) as pool:
            scores = np.reshape(pool.map(score_trial, trials, 1), (size, -1)).mean(axis=1)
        center = np.average(points[np.argsort(scores)[: size // 2]], 0, rank_weights)
        summary = {"best": scores.min(), "median": np.median(scores)}
        print(json.dumps(summary | {"center": create_candidate(names, center)}), flush=True)


if __name__ == "__main__":
    main()
