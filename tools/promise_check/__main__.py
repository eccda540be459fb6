"""Records what clients send and receive while nodes fail, and checks it against the promises."""

import argparse
import asyncio
import re
import subprocess
import sys
from collections import Counter
from pathlib import Path

import msgspec

from sparsefed.budget.settings import Settings
from sparsefed.campaign.recording.checks import CHECKS as LIFECYCLE_CHECKS
from sparsefed.campaign.recording.deployment import Deployment
from sparsefed.campaign.recording.record import read_records
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.process.parent_death import wrap_with_parent_death_signal

from .clocks import set_source_directory
from .defects import DEFECTS, copy_defective_product
from .faults import FaultCycle
from .lifecycle import STEP_NAMES, StepSequence
from .recorder import LINEAR_RECIPE, Load, record_history
from .report import check_history, run_checks


def run_locally(arguments: argparse.Namespace) -> int:
    """Start a cluster on this machine, record it under faults, and check the history."""
    directory: Path = arguments.output_directory.absolute()
    directory.mkdir(parents=True)
    if arguments.defect:
        copy_defective_product(directory / "defective", arguments.defect)
    set_source_directory(directory / "defective" if arguments.defect else None)
    cluster = LocalCluster.create(
        directory / "cluster",
        arguments.node_count,
        create_manifest(ForecasterConfig(arguments.parameter_count), arguments.seed),
        msgspec.convert(
            {"recipe": LINEAR_RECIPE} if arguments.recipe == "linear" else {}, Settings
        ),
        gateway_count=2,
        voter_count=arguments.voter_count,
        partitionable=arguments.node_count > 1,
    )
    # The recorder has its own process, so that it does not delay the partition proxy's thread.
    command = [sys.executable, "-m", str(__package__), "record", str(directory / "record")]
    command += [f"--config={cluster.config.directory}", f"--recipe={arguments.recipe}"]
    command += [f"--seed={arguments.seed}", f"--seconds={arguments.seconds}"]
    command += ["--dense"] * arguments.dense + ["--flash-errors"] * arguments.flash_errors
    with cluster:
        recorder = subprocess.Popen(wrap_with_parent_death_signal(command))
        injector = FaultCycle(cluster, arguments.seed, arguments.faults)
        counts = injector.inject_faults(arguments.seconds)
        if status := recorder.wait():
            return status
    print(f"faults: {', '.join(f'{count} {name}' for name, count in sorted(counts.items()))}")
    _print_log_events(cluster)
    failed_names = check_history(directory / "record")
    if not arguments.defect:
        return bool(failed_names)
    missed = [name for name in arguments.defect if DEFECTS[name].expected_check not in failed_names]
    print(f"planted: {', '.join(arguments.defect)}; missed: {', '.join(missed) or 'none'}")
    return bool(missed)


def _print_log_events(cluster: LocalCluster) -> None:
    """Show which mechanisms the run has reached. No check depends on the logs."""
    text = "".join(node.log_path.read_text("utf-8") for node in cluster.nodes.values())
    counts = Counter(re.findall(r'"event": ?"(\w+)"', text))
    print(f"log events: {', '.join(f'{count} {name}' for name, count in sorted(counts.items()))}")


def record_cluster(arguments: argparse.Namespace) -> int:
    """Record a new cluster that runs elsewhere. Inject the faults by other means."""
    config, is_linear = load_config(arguments.config), arguments.recipe == "linear"
    load = Load(arguments.seconds, is_linear, arguments.dense, arguments.flash_errors)
    asyncio.run(record_history(config, arguments.output_directory, arguments.seed, load))
    return 0


def check_record(arguments: argparse.Namespace) -> int:
    """Check the history that `record` wrote."""
    return bool(check_history(arguments.output_directory))


def run_lifecycle(arguments: argparse.Namespace) -> int:
    """Take real agents through an operator's steps, and check what they recorded."""
    directory = arguments.output_directory.absolute()
    directory.mkdir(parents=True)
    set_source_directory(None)
    with Deployment(directory, arguments.seed, config_directory=arguments.config) as deployment:
        nodes = None
        if arguments.config is None:
            nodes = deployment.start_nodes(arguments.node_count, arguments.init_options.split())
        deployment.start_agents(arguments.agent_count)
        StepSequence(deployment, nodes, arguments.seconds).run_steps(arguments.steps)
        deployment.save_records()
    return bool(run_checks(LIFECYCLE_CHECKS, *read_records(directory)))


def _add_lifecycle_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--steps", nargs="+", choices=STEP_NAMES, required=True)
    parser.add_argument("--seconds", type=float, default=30.0, help="of each step 'faults'")
    parser.add_argument("--agent-count", type=int, default=9)
    parser.add_argument("--config", type=Path, help="of a new cluster that runs elsewhere")
    parser.add_argument("--node-count", type=int, default=3)
    parser.add_argument(
        "--init-options",
        default="--gateway-count=2 --round-seconds=3 --daily-bytes=10000000000 --quorum=3",
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(required=True)
    commands = {}
    for name, run in {
        "local": run_locally,
        "record": record_cluster,
        "check": check_record,
        "lifecycle": run_lifecycle,
    }.items():
        commands[name] = subparsers.add_parser(name, help=run.__doc__)
        commands[name].set_defaults(run=run)
        commands[name].add_argument("output_directory", type=Path)
    for name in ("local", "record"):
        commands[name].add_argument("--seed", type=int, required=True)
        commands[name].add_argument("--seconds", type=float, default=240.0)
        commands[name].add_argument("--recipe", choices=["linear", "default"], default="linear")
        commands[name].add_argument("--dense", action="store_true", help="uncompressed updates")
        commands[name].add_argument("--flash-errors", action="store_true", help="on real agents")
    commands["local"].add_argument("--node-count", type=int, default=3)
    commands["local"].add_argument("--voter-count", type=int, choices=[3, 5])
    commands["local"].add_argument("--faults", default="", help="a pattern for the faults' names")
    commands["local"].add_argument("--parameter-count", type=int, default=30_000)
    commands["local"].add_argument("--defect", nargs="+", choices=DEFECTS, help="plant these")
    commands["record"].add_argument("--config", type=Path, required=True)
    _add_lifecycle_arguments(commands["lifecycle"])
    arguments = parser.parse_args()
    return int(arguments.run(arguments))


if __name__ == "__main__":
    sys.exit(main())
