"""Measures the gain that the gate costs, without the noise between two trainings.

    python -m tools.rollout_check.cost SCENARIO DIRECTORY [--set KEY=VALUE]...

Devices train at the head with and without the gate. So one run evaluates both the serving version
and the head that each device holds, on the same rows, every 3 hours.
"""

import argparse
from pathlib import Path

from sparsefed.simulation.run.local_run import RunOptions, run_simulation
from sparsefed.simulation.scenario.definition import load_scenario
from sparsefed.simulation.scenario.setup import create_setup
from tools.rollout_check.patches import evaluate_heads, install_patch


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--process-count", type=int)
    arguments = parser.parse_args()
    (directory := arguments.directory.resolve()).mkdir(parents=True)
    install_patch(directory, evaluate_heads)
    evaluate_heads()
    scenario = load_scenario(arguments.scenario, [*arguments.set, "evaluation.interval_hours=3"])
    setup = create_setup(scenario)
    report = run_simulation(scenario, RunOptions(directory, arguments.process_count))
    for head, served in zip(report["quality"][::2], report["quality"][1::2], strict=True):
        print(
            f"hour {24 * served['day']:.0f}: gain {100 * served['gain']:.2f}, with the head "
            f"{100 * head['gain']:.2f}, cost {100 * (head['gain'] - served['gain']):+.2f}"
        )
    for finished in report["rollouts"]["history"]:
        rollout = finished["rollout"]
        times = rollout["start_time"], finished["end_time"]
        start, end = (24 * setup.get_day(time) for time in times)
        print(
            f"version {rollout['candidate_version']} from hour {start:.1f} to {end:.1f}: "
            f"{finished['outcome']} ({finished['cause']})"
        )
    print("wire bytes a day:", round(report["budget"]["mean_wire_bytes"]))
    print("violations:", report["violations"], "gaps:", report["audit_gaps"])


if __name__ == "__main__":
    main()
