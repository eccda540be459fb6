"""Simulates real agents under an operator's script, and reports who has used each candidate.

    python -m tools.rollout_check CASE DIRECTORY [--seed N] [--device-count N]

Run the cases `trained` and `shuffled` first. They save weights that the others publish as versions.

  harmful  Weights that harm only the widest tier, then ones from shuffled targets. The operator
           starts a rollout of each, and the gate offers each by itself.
  better   The operator rolls out the trained weights over partly trained ones.
  faulty   70% of the devices send sign-flipped updates for half a day, without an operator.

`python -m tools.rollout_check.equal` tests equal candidates and holidays on many seeds.
"""

import argparse
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import numpy as np

from sparsefed.audit import events
from sparsefed.audit.history import find_histories, read_history
from sparsefed.cluster.config.cluster_config import create_operator_client, load_config
from sparsefed.operations.client import OperatorClient
from sparsefed.operations.rollouts.text import tabulate_evidence
from sparsefed.simulation.run.clock import ClockClient
from sparsefed.simulation.run.local_run import RunOptions, run_simulation
from sparsefed.simulation.scenario.definition import load_scenario
from sparsefed.units import SECONDS_PER_HOUR
from tools.rollout_check.patches import JUMP_FILE_NAME, apply_patches, install_patch

COMMON_KEYS = [
    "model.parameter_count=65000",
    "training.daily_bytes=1000000",
    "telemetry.history_days=7",
    "evaluation.row_count=32",
    "evaluation.interval_hours=100",
    "fleet.late_join_share=0",
]
_TRAINING_KEYS = ["days=0.1", "fleet.device_count=48", "fleet.site_count=12"]
_FLEET_KEYS = [
    "training.recipe.maximum_daily_contacts=24",
    "training.recipe.shortest_round_seconds=600",
]
_FAULT_KEYS = [
    "fleet.faulty_share=0.7",
    "fleet.faulty_kind=sign_flip",
    "fleet.faulty_start_day=0.12",
]
CASES = {
    "trained": _TRAINING_KEYS,
    "shuffled": _TRAINING_KEYS,
    "harmful": [*_FLEET_KEYS, "days=0.8"],
    "better": [*_FLEET_KEYS, "days=0.55"],
    "faulty": [*_FLEET_KEYS, *_FAULT_KEYS, "fleet.faulty_end_day=0.62", "days=0.65"],
}
_TRAINING_SHARE = 0.03
_OUTER_SHELL_NOISE = 12


def run_script(client: OperatorClient, case: str, directory: Path) -> Iterator[None]:
    """Yield to let one window of the simulated clock pass."""

    def wait_until(condition):
        while not condition(client.get_rollouts()):
            yield

    def publish(lattice):
        np.save(path := directory / case / JUMP_FILE_NAME, lattice)
        while path.exists():
            yield
        return client.get_status().version

    if case in ("trained", "shuffled"):
        while True:
            yield
            if (version := client.get_status().version) % 8 == 0:
                np.save(
                    directory / f"{case}-{version}.npy", lattice := client.download_lattice(version)
                )
                np.save(directory / f"{case}.npy", lattice)
    trained = np.load(directory / "trained.npy")
    yield from publish(np.load(directory / "trained-8.npy") if case == "better" else trained)
    yield from wait_until(lambda status: status.serving_version is not None)
    if case == "better":
        client.start_rollout((yield from publish(trained)))
    elif case == "harmful":
        start, widest = client.get_manifest().shell_bounds[-2], trained.copy()
        noise = np.random.default_rng(0).normal(0, _OUTER_SHELL_NOISE, len(trained) - start)
        widest[start:] = noise.round()
        for lattice in widest, np.load(directory / "shuffled.npy"):
            count = len(client.get_rollouts().history)
            client.start_rollout((yield from publish(lattice)))
            yield from wait_until(lambda status, count=count: len(status.history) >= count + 2)
    while True:
        yield


def print_results(report: dict, status, output_directory: Path) -> None:
    served = defaultdict(list)
    for history in find_histories([output_directory]):
        for event in read_history(history)[1]:
            if isinstance(event, events.VersionServed):
                served[event.device_number].append((event.time, event.version))
    for finished in status.history:
        rollout, spans = finished.rollout, []
        for changes in served.values():
            times = [t for t, version in changes if version == rollout.candidate_version]
            if times and finished.outcome == "promoted":
                spans.append(times[0])
            elif times:
                spans.append(next((t for t, _ in changes if t > times[-1]), np.inf))
        hours = (np.sort(spans) - rollout.start_time) / SECONDS_PER_HOUR
        print(
            f"{'gate' if rollout.is_automatic else 'operator'}: version "
            f"{rollout.candidate_version} {finished.outcome} after "
            f"{(finished.end_time - rollout.start_time) / SECONDS_PER_HOUR:.1f} h "
            f"({finished.cause}); used by {len(spans)} of {report['device_count']} devices"
        )
        if finished.outcome != "promoted" and spans:
            print(f"  the last one has stopped after {hours[-1]:.1f} h")
        elif len(spans) >= (count := round(0.95 * report["device_count"])):
            print(f"  95% of all devices have it after {hours[count - 1]:.1f} h")
        for row in tabulate_evidence(rollout.evidence).rows:
            print("   ", *row, sep="  ")
    print("violations:", report["violations"], "gaps:", report["audit_gaps"])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("case", choices=CASES)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--device-count", type=int, default=1000)
    parser.add_argument("--process-count", type=int)
    arguments = parser.parse_args()
    case, directory = arguments.case, arguments.directory.resolve()
    (output_directory := directory / case).mkdir(parents=True)
    is_training = CASES[case] is _TRAINING_KEYS
    share = 1.0 if is_training else _TRAINING_SHARE
    install_patch(output_directory, apply_patches, str(output_directory), share, case == "shuffled")
    keys = [f"seed={arguments.seed}", f"fleet.device_count={arguments.device_count}"]
    scenario = load_scenario(None, [*keys, *COMMON_KEYS, *CASES[case]])
    cluster_directory, finish_window, state = (
        output_directory / "cluster",
        ClockClient.finish_window,
        {},
    )

    def finish_and_operate(*call_arguments):
        window = finish_window(*call_arguments)
        if not state:
            state["client"] = create_operator_client(load_config(cluster_directory))
            state["script"] = run_script(state["client"], case, directory)
        next(state["script"])
        state["status"] = state["client"].get_rollouts()
        return window

    options = RunOptions(output_directory, arguments.process_count, cluster_directory)
    with mock.patch.object(ClockClient, "finish_window", finish_and_operate):
        report = run_simulation(scenario, options)
    print_results(report, state["status"], output_directory)


if __name__ == "__main__":
    main()
