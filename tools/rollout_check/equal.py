"""Counts false aborts of an equal candidate, with the agents' scorer and the leader's test.

    python -m tools.rollout_check.equal FIRST.npy SECOND.npy [--holiday] [--seeds 1,2,3]

The files are two late versions from the case `trained`. Each seed has another fleet and time of
day, and odd ones swap the versions. Devices report every 2 hours, without sockets, and the leader
looks every 15 minutes for 6 hours. On a holiday, a tenth of the load remains from 0 to 36 hours
before the start.
"""

import argparse
from dataclasses import astuple, replace
from pathlib import Path

import numpy as np

from sparsefed.coordinator.devices.records import ServingReport
from sparsefed.coordinator.rollouts.evidence import Pair, describe_harm, evaluate_pairs, has_quorum
from sparsefed.coordinator.rollouts.records import Metric
from sparsefed.device.serving.comparison import create_comparison
from sparsefed.model.weights import compute_weights
from sparsefed.protocol.tiers import get_shell_count
from sparsefed.simulation.devices.built_in_model import BuiltInModel
from sparsefed.simulation.scenario.definition import load_scenario
from sparsefed.simulation.scenario.fleet import DeviceProfile, Fleet
from sparsefed.simulation.scenario.setup import RunSetup, create_setup
from sparsefed.simulation.scenario.traffic import generate_telemetry
from tools.rollout_check.__main__ import COMMON_KEYS

_DAY_ROWS, _PERIOD_ROWS, _LOOK_ROWS, _ROLLOUT_ROWS = 288, 24, 3, 72


def list_reports(
    setup: RunSetup, profile: DeviceProfile, seed: int, weights: list, is_holiday: bool
) -> list[tuple[int, Pair]]:
    """Return each report of one device, after the row at which it arrives."""
    telemetry = generate_telemetry(seed, profile.index, profile.site_index, 9)
    start = 7 * _DAY_ROWS + 12 * (seed * 7 % 24)
    if is_holiday:
        telemetry = replace(telemetry, values=telemetry.values.copy())
        telemetry.values[start - seed % 4 * _DAY_ROWS // 2 :] *= 0.1
    model = BuiltInModel(
        setup.scenario, setup.manifest, telemetry, 8 * _DAY_ROWS + _DAY_ROWS // 2, profile.tier
    )
    row_count, reports = start + profile.index % _PERIOD_ROWS - _PERIOD_ROWS, []
    scorer = model.create_scorer(lambda: row_count)
    shell_count = get_shell_count(profile.tier, setup.manifest)
    loaders = [each[: setup.manifest.shell_bounds[shell_count]].copy for each in weights]
    day_sums = None
    while (row_count := row_count + _PERIOD_ROWS) <= start + _ROLLOUT_ROWS:
        sums = scorer.score_pair(*loaders, shell_count)
        day_sums = day_sums or scorer.score_previous_day(*loaders, shell_count)
        if (comparison := create_comparison(0, 1, sums, day_sums)) is None:
            continue
        fields = astuple(comparison)
        counts = fields[4] - fields[5], fields[6] - fields[7]
        report = ServingReport(0, 1, *fields[2:4], *counts, *fields[8:])
        reports.append((row_count - start, Pair(profile.site, profile.tier, report)))
    return reports


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lattices", type=Path, nargs=2)
    parser.add_argument("--holiday", action="store_true")
    parser.add_argument("--seeds", default=",".join(map(str, range(101, 121))))
    parser.add_argument("--device-count", type=int, default=200)
    parser.add_argument("--model-seed", type=int, default=1)
    arguments = parser.parse_args()
    keys = [f"seed={arguments.model_seed}", f"fleet.device_count={arguments.device_count}"]
    setup = create_setup(load_scenario(None, [*keys, *COMMON_KEYS]))
    weights = [compute_weights(setup.manifest, np.load(path), None) for path in arguments.lattices]
    fleet, abort_count = Fleet(setup.scenario), 0
    for seed in map(int, arguments.seeds.split(",")):
        ordered, cause = weights[:: -1 if seed % 2 else 1], None
        devices = [
            list_reports(setup, fleet.get_profile(index), seed, ordered, arguments.holiday)
            for index in range(arguments.device_count)
        ]
        rows = range(_LOOK_ROWS, _ROLLOUT_ROWS + 1, _LOOK_ROWS)
        for look_count, row in enumerate(rows, 1):
            arrived = ([pair for time, pair in reports if time <= row] for reports in devices)
            latest = [pairs[-1] for pairs in arrived if pairs]
            evidence = evaluate_pairs(latest, fleet.count_tiers(), look_count, 0.0)
            cause = cause or (describe_harm(evidence) if has_quorum(evidence) else None)
        abort_count += cause is not None
        error = next(item for item in evidence.estimates if item.metric is Metric.DAY_ERROR)
        verdict = "accepted" if all(e.is_acceptable for e in evidence.estimates) else "undecided"
        verdict = "suspect" if any(e.is_suspect for e in evidence.estimates) else verdict
        print(
            f"seed {seed}: error {error.mean:+.2f}% ({error.lower:+.2f} to {error.upper:+.2f}), "
            f"{cause or verdict}{', quiet' * evidence.is_quiet}",
            flush=True,
        )
    print(f"{abort_count} aborts")


if __name__ == "__main__":
    main()
