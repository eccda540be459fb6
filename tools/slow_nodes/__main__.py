"""Measures real agents, beside replayed load, while a node fails or is slow.

python -m tools.slow_nodes local FILE --fault pause:leader --fault delay:leader
python -m tools.slow_nodes attach FILE --config DIR --duration-seconds 300
python -m tools.slow_nodes report FILE --fault-time loss=UNIX_TIME --rounds

`attach` needs a new cluster on the real clock. Inject its faults after the third round.
The replayed load delays agents on its own machine. With --remote-agents, `attach` writes FILE.plan
for `python -m tools.slow_nodes.agents FILE.plan > CONTACTS` on another one; give `report` that
output with --contacts.
"""

import argparse
import json
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from sparsefed.benchmark.fleet import ReplayFleet
from sparsefed.benchmark.load import LoadGenerator, LoadOptions
from sparsefed.benchmark.paced_fleet import FleetOptions
from sparsefed.benchmark.resources import ResourceMonitor
from sparsefed.budget.settings import Settings, get_default_daily_bytes
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from tools.slow_nodes.agents import AgentPlan, ContactRecord, run_agents
from tools.slow_nodes.faults import FAULTS, get_duration_seconds, inject_faults, separate_sites
from tools.slow_nodes.recording import FaultTimes, MixedFleet, Recording
from tools.slow_nodes.report import Report

_LONGEST_ROUND_SECONDS = 20


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    local, attach, report = map(commands.add_parser, ("local", "attach", "report"))
    for command in (local, attach, report):
        command.add_argument("path", type=Path, metavar="FILE", help="the recording")
        command.add_argument("--rounds", action="store_true", help="also print each round")
    for command in (local, attach):
        command.add_argument("--agent-count", type=int, default=120)
        command.add_argument("--device-count", type=int, default=40_000)
        command.add_argument(
            "--contacts-per-second", type=int, default=280, help="0: the planner's fast pace"
        )
        command.add_argument("--duration-seconds", type=float, default=60)
        command.add_argument(
            "--replay-timeout-seconds",
            type=float,
            default=1.5,
            help="unlike an agent's, it is fixed; use 20 if requests can take over 4 s",
        )
    local.add_argument("--parameter-count", type=int, default=1_625_000)
    conditions = local.add_mutually_exclusive_group()
    conditions.add_argument("--fault", action="append", default=[], choices=FAULTS)
    conditions.add_argument("--sites", action="store_true", help="nodes are 40 to 80 ms apart")
    attach.add_argument("--config", type=Path, required=True)
    attach.add_argument("--remote-agents", action="store_true")
    report.add_argument("--contacts", type=Path, help="the output of remote agents")
    report.add_argument("--fault-time", action="append", default=[], metavar="LABEL=UNIX_TIME")
    return parser.parse_args()


def record_run(
    arguments: argparse.Namespace, cluster: LocalCluster, inject: Callable[[Schedule], FaultTimes]
) -> None:
    def start_faults(schedule: Schedule) -> FaultTimes:
        print(f"The rounds have started at {schedule.origin:.1f}.", flush=True)
        return inject(schedule)

    def write_plan(plan: AgentPlan) -> list[ContactRecord]:
        Path(f"{arguments.path}.plan").write_bytes(msgspec.msgpack.encode(plan))
        return []

    start_agents = write_plan if getattr(arguments, "remote_agents", False) else run_agents
    rate = arguments.contacts_per_second or None
    options = FleetOptions(arguments.device_count, arguments.duration_seconds, rate)
    with LoadGenerator(LoadOptions(4, timeout_seconds=arguments.replay_timeout_seconds)) as load:
        fleet = MixedFleet(ReplayFleet(cluster.config), load, options, ResourceMonitor(cluster))
        recording = fleet.record_rounds(arguments.agent_count, start_agents, start_faults)
    arguments.path.write_bytes(msgspec.json.encode(recording))


def record_local_run(arguments: argparse.Namespace) -> None:
    manifest = create_manifest(ForecasterConfig(arguments.parameter_count))
    settings = Settings(daily_bytes=get_default_daily_bytes(arguments.parameter_count))
    seconds = get_duration_seconds(len(arguments.fault), _LONGEST_ROUND_SECONDS)
    arguments.duration_seconds = max(arguments.duration_seconds, seconds)
    with (
        tempfile.TemporaryDirectory(prefix="sparsefed-slow-") as directory,
        LocalCluster.create(
            Path(directory, "cluster"),
            3,
            manifest,
            settings,
            gateway_count=None,
            partitionable=True,
        ) as cluster,
    ):
        if arguments.sites:
            separate_sites(cluster)
        try:
            record_run(arguments, cluster, partial(inject_faults, cluster, arguments.fault))
        finally:
            logs = [node.log_path.read_bytes() for node in cluster.nodes.values()]
            arguments.path.with_suffix(".log").write_bytes(b"".join(logs))


def main() -> None:
    arguments = parse_arguments()
    if arguments.command == "local":
        record_local_run(arguments)
    elif arguments.command == "attach":
        record_run(arguments, LocalCluster(load_config(arguments.config)), lambda _: {})
        if arguments.remote_agents:
            return
    recording = msgspec.json.decode(arguments.path.read_bytes(), type=Recording)
    if path := getattr(arguments, "contacts", None):
        recording.contacts = msgspec.json.Decoder(ContactRecord).decode_lines(path.read_bytes())
    for text in getattr(arguments, "fault_time", ()):
        label, _, time = text.rpartition("=")
        recording.fault_times.setdefault(label or time, []).append(float(time))
    report = Report(recording)
    rows = report.list_rounds() if arguments.rounds else []
    for label, times in recording.fault_times.items():
        rows.append({"fault": label, **report.summarize_faults(times)})
    print(*map(json.dumps, [*rows, report.summarize_run()]), sep="\n")


if __name__ == "__main__":
    main()
