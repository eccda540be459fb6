"""`sparsefed bench`: measure a round, a fleet, a long series of versions, or a device."""

import argparse
import json
import math
import sys
from collections.abc import Iterable
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path
from typing import Any, get_args

from sparsefed.benchmark import device
from sparsefed.benchmark.fleet import ReplayFleet, start_cluster
from sparsefed.benchmark.fleet_report import create_report, read_result, write_result
from sparsefed.benchmark.leader_fault import PEAK_ROUND_SHARE, FaultKind, LeaderFault
from sparsefed.benchmark.load import LoadGenerator, LoadOptions
from sparsefed.benchmark.overload import Overload
from sparsefed.benchmark.paced_fleet import FleetBenchmark, FleetOptions
from sparsefed.benchmark.resources import ResourceMonitor
from sparsefed.benchmark.round import RoundBenchmark, RoundFault, RoundOptions
from sparsefed.benchmark.soak import SoakBenchmark, SoakOptions
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.device.transport import SHORTEST_TIMEOUT_SECONDS
from sparsefed.errors import InputError
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.process.cores import count_usable_cores

_MAXIMUM_DEFAULT_PROCESS_COUNT = 12
_AGENT_TIMEOUT_SECONDS = 30.0
_LATEST_FAULT_SHARE = 1.1


def add_arguments(parser: argparse.ArgumentParser) -> None:
    subparsers = parser.add_subparsers(dest="benchmark", required=True)
    for name, summary, add_options, run_benchmark in (
        ("round", "full rounds of generated updates", _add_round_arguments, _run_round),
        ("fleet", "a fleet on the real clock", _add_fleet_arguments, _run_fleet),
        ("merge", "a fleet from its shards' results", _add_merge_arguments, _run_merge),
        ("soak", "many versions with device churn", _add_soak_arguments, _run_soak),
        ("device", "one real agent's contact", device.add_arguments, device.run_command),
    ):
        subparser = subparsers.add_parser(name, help=summary, description=f"Measure {summary}.")
        add_options(subparser)
        subparser.set_defaults(run_benchmark=run_benchmark)


def run_command(arguments: argparse.Namespace) -> int:
    exit_status: int = arguments.run_benchmark(arguments)
    return exit_status


def _parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive integer")
    return int(text)


def _parse_positive_number(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive number")
    return float(text)


def _add_count(parser: argparse.ArgumentParser, name: str, default: int | None, text: str) -> None:
    suffix = "" if default is None else f" (default: {default})"
    parser.add_argument(name, type=_parse_count, default=default, metavar="N", help=text + suffix)


def _add_number(
    parser: argparse.ArgumentParser, name: str, default: float | None, text: str
) -> None:
    suffix = "" if default is None else f" (default: {default})"
    parser.add_argument(
        name, type=_parse_positive_number, default=default, metavar="X", help=text + suffix
    )


def _add_common_arguments(parser: argparse.ArgumentParser) -> None:
    process_count = min(count_usable_cores(), _MAXIMUM_DEFAULT_PROCESS_COUNT)
    _add_count(parser, "--device-count", 40_000, "enrolled devices")
    _add_count(parser, "--parameter-count", 16_250_000, "the model's size")
    _add_count(parser, "--node-count", 3, "nodes")
    _add_count(parser, "--gateway-count", None, "gateway processes per node (default: by cores)")
    _add_count(parser, "--process-count", process_count, "load generator processes")
    parser.add_argument(
        "--node-python",
        default=sys.executable,
        metavar="PATH",
        help="run the nodes with the release that this interpreter has installed",
    )
    parser.add_argument("--json", action="store_true", help="print one JSON object per result")


def _add_closed_loop_arguments(parser: argparse.ArgumentParser) -> None:
    _add_common_arguments(parser)
    _add_count(parser, "--concurrency", LoadOptions.concurrency, "contacts in progress at a time")


def _add_fleet_arguments(parser: argparse.ArgumentParser) -> None:
    _add_common_arguments(parser)
    _add_number(parser, "--duration-seconds", 1440, "measure the whole rounds that fit this time")
    _add_number(parser, "--contacts-per-second", None, "the mean rate (default: the planner's)")
    _add_number(parser, "--training-share", 1, "the share of --contacts-per-second that trains")
    _add_number(parser, "--storm-share", None, "the share of the devices that boots all at once")
    text = "add downloads for a while, up to this multiple of --contacts-per-second"
    _add_number(parser, "--overload-factor", None, text)
    _add_number(parser, "--overload-start-seconds", 60, "from the start of the rounds")
    _add_number(parser, "--overload-seconds", 60, "the overload covers the rounds that start in it")
    text = "fail the leader's node once; external: expect a fault that another program injects"
    parser.add_argument("--fault", choices=(*get_args(FaultKind), "external"), help=text)
    text = "when in its round; just above 1 is during the merge"
    _add_number(parser, "--fault-round-share", PEAK_ROUND_SHARE, text)
    _add_attach_arguments(parser, "the real clock")
    text = "write the result for `bench merge`, instead of a report"
    parser.add_argument("--output", type=Path, metavar="FILE", help=text)


def _add_merge_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("paths", nargs="+", type=Path, metavar="FILE", help="of each shard")
    _add_number(parser, "--fault-time", None, "the Unix time of an external fault")
    parser.add_argument("--json", action="store_true", help="print one JSON object")


def _add_attach_arguments(parser: argparse.ArgumentParser, clock: str) -> None:
    text = f"use a running cluster, which must be new and have {clock}"
    parser.add_argument("--attach", type=Path, metavar="CONFIG", help=text)
    parser.add_argument("--shard-index", type=int, default=0, metavar="I", help="with --attach")
    _add_count(parser, "--shard-count", 1, "with --attach: load generators on separate machines")


def _add_round_arguments(parser: argparse.ArgumentParser) -> None:
    _add_count(parser, "--update-count", 5_000, "updates per round")
    _add_closed_loop_arguments(parser)
    _add_count(parser, "--round-count", 1, "rounds, each with its own result")
    _add_number(parser, "--arrival-rate", None, "open-loop contacts per second and shard")
    _add_number(
        parser, "--timeout-seconds", LoadOptions.timeout_seconds, "silence before a device retries"
    )
    parser.add_argument("--fault", choices=("kill", "pause"), help="fail one node during the round")
    parser.add_argument("--fault-target", choices=("leader", "follower"), default="leader")
    _add_number(parser, "--fault-delay-seconds", 1.0, "from the first check-in to the fault")
    _add_attach_arguments(parser, "a simulated clock")


def _add_soak_arguments(parser: argparse.ArgumentParser) -> None:
    _add_count(parser, "--version-count", 2_000, "versions to publish")
    _add_closed_loop_arguments(parser)
    _add_count(parser, "--report-interval", 64, "versions per result")
    _add_count(parser, "--cohort-size", None, "devices per round (default: the planner's choice)")
    _add_number(parser, "--round-seconds", None, "a round's length (default: the planner's choice)")


def _open_cluster(
    arguments: argparse.Namespace, is_simulated: bool = True
) -> AbstractContextManager[LocalCluster]:
    if path := vars(arguments).get("attach"):
        return nullcontext(LocalCluster(load_config(path)))
    sizes = arguments.node_count, arguments.parameter_count, arguments.gateway_count
    return start_cluster(*sizes, is_simulated, arguments.node_python)


def _run_round(arguments: argparse.Namespace) -> int:
    options = _create_round_options(arguments)
    load_options = LoadOptions(
        arguments.process_count,
        arguments.concurrency,
        arguments.arrival_rate,
        arguments.timeout_seconds,
    )
    with _open_cluster(arguments) as cluster, LoadGenerator(load_options) as load:
        fleet = ReplayFleet(cluster.config, options.shard_index, options.shard_count)
        local_cluster = None if arguments.attach else cluster
        results = RoundBenchmark(fleet, load, options, local_cluster).run_rounds()
        return _print_results(results, arguments.json)


def _create_round_options(arguments: argparse.Namespace) -> RoundOptions:
    if arguments.shard_count > 1 and arguments.attach is None:
        raise InputError("--shard-count needs --attach")
    fault = None
    if arguments.fault is not None:
        if arguments.attach is not None or arguments.node_count < 3 or arguments.round_count > 1:
            raise InputError("--fault needs a single round on at least 3 nodes, without --attach")
        fault = RoundFault(arguments.fault, arguments.fault_target, arguments.fault_delay_seconds)
    return RoundOptions(
        arguments.update_count,
        arguments.device_count,
        arguments.round_count,
        arguments.shard_index,
        arguments.shard_count,
        fault,
    )


def _run_fleet(arguments: argparse.Namespace) -> int:
    overload = None
    if factor := arguments.overload_factor:
        overload = Overload(factor, arguments.overload_start_seconds, arguments.overload_seconds)
    options = FleetOptions(
        arguments.device_count,
        arguments.duration_seconds,
        arguments.contacts_per_second,
        arguments.training_share,
        arguments.storm_share,
        arguments.shard_index,
        arguments.shard_count,
        has_external_fault=arguments.fault == "external",
        overload=overload,
    )
    if options.shard_count > 1 and not (arguments.attach and arguments.output):
        raise InputError("--shard-count needs --attach and --output")
    if arguments.output:
        arguments.output.touch()  # An unusable path fails before the run.
    has_local_fault = arguments.fault and not options.has_external_fault
    if has_local_fault and (arguments.attach is not None or arguments.node_count < 3):
        raise InputError("--fault needs at least 3 nodes, without --attach")
    if arguments.fault_round_share > _LATEST_FAULT_SHARE:
        raise InputError(f"--fault-round-share must be at most {_LATEST_FAULT_SHARE}")
    # Otherwise a timeout would only show that the load generator itself is late.
    expects_timeouts = arguments.fault or overload
    timeout_seconds = SHORTEST_TIMEOUT_SECONDS if expects_timeouts else _AGENT_TIMEOUT_SECONDS
    load_options = LoadOptions(arguments.process_count, timeout_seconds=timeout_seconds)
    with (
        _open_cluster(arguments, is_simulated=False) as cluster,
        LoadGenerator(load_options) as load,
    ):
        monitor, fault = ResourceMonitor(cluster), None
        if has_local_fault:
            fault = LeaderFault(cluster, monitor, arguments.fault, arguments.fault_round_share)
        benchmark = FleetBenchmark(ReplayFleet(cluster.config), load, options, monitor)
        result, node_figures = benchmark.run_rounds(fault)
    if arguments.output:
        write_result(arguments.output, result)
        return 0
    return _print_results([create_report([result]) | node_figures], arguments.json)


def _run_merge(arguments: argparse.Namespace) -> int:
    results = list(map(read_result, arguments.paths))
    return _print_results([create_report(results, arguments.fault_time)], arguments.json)


def _run_soak(arguments: argparse.Namespace) -> int:
    options = SoakOptions(
        arguments.device_count,
        arguments.version_count,
        arguments.report_interval,
        arguments.cohort_size,
        arguments.round_seconds,
    )
    with (
        _open_cluster(arguments) as cluster,
        LoadGenerator(LoadOptions(arguments.process_count, arguments.concurrency)) as load,
    ):
        benchmark = SoakBenchmark(
            ReplayFleet(cluster.config), load, options, ResourceMonitor(cluster)
        )
        return _print_results(benchmark.run_versions(), arguments.json)


def _print_results(results: Iterable[dict[str, Any]], as_json: bool) -> int:
    """Print each result as it arrives. Return the exit status: 0 only if all are verified."""
    is_verified = True
    for result in results:
        is_verified &= result["verified"]
        rounded = {k: round(v, 6) if isinstance(v, float) else v for k, v in result.items()}
        lines = [f"{key:32} {value}\n" for key, value in rounded.items()]
        print(json.dumps(rounded) if as_json else "".join(lines), flush=True)
    return 0 if is_verified else 1
