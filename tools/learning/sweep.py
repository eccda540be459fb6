"""Runs trials in parallel. Each input line is one trial; each output line is its JSON result.

    echo 'days=0.25 server_rate=0.5,1 seed=1,2' | python -m tools.learning.sweep

A trial is a list of `name=value`, and comma-separated values form a grid. A name is a key of
`DEFAULTS`, a field of `Recipe` or `Settings`, or an upper-case constant of one of `MODULES`.
It scores the convolutional network with frozen fits. `prequential` scores the whole forecaster.
"""

import argparse
import ast
import itertools
import json
import multiprocessing
import sys
import time
from dataclasses import replace
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from sparsefed.aggregation import curvature, metric, optimizer, publication
from sparsefed.budget import pace
from sparsefed.budget.recipe import PRESETS, Recipe
from sparsefed.budget.regularization import compute_input_noise
from sparsefed.budget.settings import Settings
from sparsefed.compression import change
from sparsefed.forecasting import (
    architecture,
    autoregression,
    candidates,
    features,
    forecast_inputs,
    forecaster,
    guard,
    inputs,
    network,
    series,
    signals,
    training,
)
from sparsefed.forecasting.quantiles import branch, correction
from sparsefed.forecasting.quantiles import training as correction_training
from sparsefed.forecasting.surge import classifier, examples, flag, shared_network
from sparsefed.model.layout import unflatten_slice
from sparsefed.simulation.scenario import setup
from tools.learning import dataset as dataset_module
from tools.learning.central import train_centrally
from tools.learning.compiled import CompiledFederation
from tools.learning.dataset import Dataset
from tools.learning.federated import Federation
from tools.learning.pool import load_cached_dataset

DEFAULTS = {
    "source": "builtin",
    "seed": 101,
    "series_count": 512,
    "split": 0.75,  # See Dataset.
    "unit": 1.0,  # A factor on the target.
    "device_count": 100,
    "parameter_count": 162_500,
    "faulty_share": 0.0,
    "days": 1.0,
    "evaluation_count": 4,
    "evaluation_power": 1,  # Above 1, early evaluations are closer together.
    "has_details": True,  # The final gains by tier and the surge recall take several seconds.
    "central_steps": 0,  # If positive, train centrally instead.
    "central_shell_count": 1,
    "cache": "",  # A directory. It selects CompiledFederation, which is several times as fast.
    "data_seed": 0,  # If positive, it replaces `seed` for the series, so that seeds share a cache.
}

MODULES = (
    signals,
    architecture,
    autoregression,
    candidates,
    features,
    forecaster,
    guard,
    inputs,
    network,
    series,
    training,
    branch,
    correction,
    correction_training,
    forecast_inputs,
    classifier,
    examples,
    flag,
    shared_network,
    pace,
    curvature,
    metric,
    optimizer,
    publication,
    change,
    setup,
    dataset_module,
)


def parse_value(text: str):
    try:
        return ast.literal_eval(text.replace(":", ","))  # A colon separates a tuple's elements.
    except (ValueError, SyntaxError):
        return text


def expand_grid(line: str) -> list[dict]:
    axes = dict(item.split("=") for item in line.split())
    grid = itertools.product(*(map(parse_value, values.split(",")) for values in axes.values()))
    return [dict(zip(axes, values, strict=True)) for values in grid]


def create_settings(trial: dict) -> Settings:
    chosen = {name: value for name, value in trial.items() if name in Settings.__struct_fields__}
    recipe = msgspec.to_builtins(PRESETS[trial.get("preset", "default")])
    recipe |= {
        name: value
        for name, value in trial.items()
        if not (name in chosen or name in DEFAULTS or name.isupper())
    }
    return Settings(**chosen, recipe=msgspec.convert(recipe, Recipe))


def set_constants(trial: dict) -> None:
    for name in filter(str.isupper, trial):
        modules = [module for module in MODULES if hasattr(module, name)]
        if not modules:
            raise ValueError(f"{name} is not a constant of the forecaster")
        for module in modules:
            setattr(module, name, trial[name])


def run_trial(trial: dict) -> dict:
    start_time = time.process_time()
    set_constants(trial)
    options, settings = argparse.Namespace(**DEFAULTS | trial), create_settings(trial)
    series_count = min(options.series_count, options.device_count)
    arguments = options.source, options.data_seed or options.seed, series_count
    arguments += options.split, options.unit
    if options.cache:
        dataset, pool = load_cached_dataset(Path(options.cache), *arguments)
        candidates.BATCH_SIZE = 256  # Only evaluation uses it.
        create_federation = partial(CompiledFederation, pool)
    else:
        dataset, create_federation = Dataset(*arguments), Federation
    config = replace(dataset.config, parameter_count=options.parameter_count)
    manifest = setup.create_recipe_manifest(config, options.seed, settings.get_recipe())
    result = {"alone": dataset.summarize([t.compute_forecasts(None) for t in dataset.test_sets])}
    if options.central_steps:
        result |= run_central_trial(dataset, manifest, options)
    else:
        result |= run_federated_trial(
            create_federation(
                dataset,
                manifest,
                settings,
                options.device_count,
                options.seed,
                options.faulty_share,
            ),
            options,
        )
    return {"trial": trial, **result, "cpu_seconds": time.process_time() - start_time}


def run_central_trial(dataset, manifest, options) -> dict:
    shell_count = options.central_shell_count
    weights = train_centrally(
        manifest,
        dataset.training_sets,
        options.central_steps,
        compute_input_noise(len(dataset.training_sets)),
        shell_count,
    )
    model = network.Network(
        unflatten_slice(manifest, weights, shell_count), shell_count, dataset.config.multipliers
    )
    return {"central": dataset.summarize([t.compute_forecasts(model) for t in dataset.test_sets])}


def run_federated_trial(federation: Federation, options) -> dict:
    curve = []
    shares = np.linspace(0, 1, options.evaluation_count + 1)[1:] ** options.evaluation_power
    for day in options.days * shares:
        federation.run_until(day)
        curve.append({"day": day, **federation.evaluate()})
    if not options.has_details:
        return {"curve": curve}
    plan = federation.plan
    return {
        "curve": curve,
        "tier_gains": [federation.evaluate((tier,))["gain"] for tier in federation.held_versions],
        "unguarded": federation.evaluate(is_guarded=False),
        "surges": federation.evaluate_surges(),
        "versions": federation.version,
        "cohort_size": plan.cohort_size,
        "move_limits": [round(shell.move_limit, 1) for shell in plan.shells],
        "budget_shares": [
            count / options.days / plan.daily_bytes for count in federation.sampled_bytes.values()
        ],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--process-count", type=int, default=multiprocessing.cpu_count())
    arguments = parser.parse_args()
    trials = [trial for line in sys.stdin if line.strip() for trial in expand_grid(line)]
    # A process runs one trial, because a trial can change module constants.
    with multiprocessing.Pool(arguments.process_count, maxtasksperchild=1) as pool:
        for result in pool.imap_unordered(run_trial, trials):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
