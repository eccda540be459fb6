"""Runs a scenario on a local cluster."""

import importlib
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from sparsefed.audit.checker import distribute_audit
from sparsefed.audit.history import EVENTS_FILE_NAME
from sparsefed.budget.pace import is_pace_automatic
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.process.cores import count_usable_cores
from sparsefed.simulation.evaluation.results import record_faults
from sparsefed.simulation.report.builder import write_report
from sparsefed.simulation.report.comparison import remove_reports
from sparsefed.simulation.run.clock import ClockClient
from sparsefed.simulation.run.node_faults import RECOVERY_TIMEOUT_SECONDS, FaultInjector
from sparsefed.simulation.run.progress import ProgressDisplay
from sparsefed.simulation.run.shard_layout import SHARD_DIRECTORY_PREFIX, ShardLayout
from sparsefed.simulation.run.shard_pool import ShardPool
from sparsefed.simulation.scenario.definition import Scenario
from sparsefed.simulation.scenario.setup import RunSetup, create_setup

_MINIMUM_DEVICES_PER_PROCESS = 12
_DEVICES_PER_BUSY_SHARD = 25
_MINIMUM_PARAMETERS_PER_PROCESS = 2_000_000
_SHARDS_PER_GATEWAY = 3


@dataclass(frozen=True)
class RunOptions:
    output_directory: Path
    process_count: int | None = None
    """Shard processes. None: one for each core."""
    cluster_directory: Path | None = None
    """Keeps the cluster's configuration and data. None: a temporary directory."""
    writes_forecasts: bool = False
    is_quiet: bool = False


def run_simulation(scenario: Scenario, options: RunOptions) -> dict[str, Any]:
    """Run `scenario` on a new local cluster. Write and return the report."""
    setup = create_setup(scenario)
    shard_count = _choose_shard_count(scenario, options)
    durations = [fault.duration_seconds for fault in scenario.cluster.faults]
    timeout_seconds = max(durations, default=0.0) + RECOVERY_TIMEOUT_SECONDS
    layout = ShardLayout(
        setup, shard_count, options.output_directory, options.writes_forecasts, timeout_seconds
    )
    _remove_previous_output(options.output_directory)
    with (
        ProgressDisplay(scenario.days, options.is_quiet) as display,
        ShardPool(shard_count) as shards,
    ):
        display.show_stage("Starting the cluster")
        with _run_cluster(setup, options, shard_count) as cluster:
            display.show_stage(f"Enrolling {scenario.fleet.device_count:,} devices")
            assignments = layout.enroll_shards(cluster.config, range(shard_count))
            display.show_stage("Preparing the devices' telemetry and baselines")
            shards.assign_shards(assignments)
            clock = ClockClient(cluster.config, scenario, 0, 1, timeout_seconds)
            with clock, FaultInjector(setup, cluster) as faults:
                _run_local_windows(setup, shards, clock, display, faults)
                display.show_stage("Collecting the results")
                shards.write_output()
        display.show_stage("Auditing")
        directories = [assignment.output_directory for assignment in assignments]
        record_faults(directories[0], faults.outcomes)
        audit = distribute_audit(directories, shards.map_calls)
        return write_report(directories, options.output_directory, audit)


def _run_local_windows(
    setup: RunSetup,
    shards: ShardPool,
    clock: ClockClient,
    display: ProgressDisplay,
    faults: FaultInjector,
) -> None:
    """Run the clock until the end of the run, and beyond it until the last fault has recovered."""
    window = clock.join_run()
    note = "; the first 0.1 days, at the fast pace, take far longer than later ones"
    display.show_stage("Training" + note * is_pace_automatic(setup.settings))
    while (has_faults := faults.needs_clock()) or window.start < setup.end_time:
        end_time = window.end if has_faults else min(window.end, setup.end_time)
        faults.gate.start_window(window)
        acknowledged_count = shards.run_window(window.start, end_time)
        display.show_day(setup.get_day(end_time), acknowledged_count)
        window = clock.finish_window(window, faults.gate.wall_clock_errors)
        faults.gate.wait_until_released(shards)


def _choose_shard_count(scenario: Scenario, options: RunOptions) -> int:
    device_count = scenario.fleet.device_count
    if options.process_count is not None:
        return min(options.process_count, device_count)
    useful_count = max(
        device_count // _MINIMUM_DEVICES_PER_PROCESS,
        device_count * scenario.model.parameter_count // _MINIMUM_PARAMETERS_PER_PROCESS,
        1,
    )
    return min(count_usable_cores(), useful_count, device_count)


def _choose_gateway_count(scenario: Scenario, shard_count: int) -> int:
    """Return the count for each node. The shards of a small fleet send few requests."""
    busy_count = min(shard_count, scenario.fleet.device_count // _DEVICES_PER_BUSY_SHARD)
    return max(busy_count // (_SHARDS_PER_GATEWAY * scenario.cluster.node_count), 1)


def _remove_previous_output(output_directory: Path) -> None:
    """Remove an earlier run's files, so that a failed run cannot leave a stale report."""
    output_directory.mkdir(parents=True, exist_ok=True)
    remove_reports(output_directory)
    for path in output_directory.glob(f"{SHARD_DIRECTORY_PREFIX}*/{EVENTS_FILE_NAME}"):
        shutil.rmtree(path.parent)


@contextmanager
def _run_cluster(setup: RunSetup, options: RunOptions, shard_count: int) -> Iterator[LocalCluster]:
    """Run a new cluster, and leave its logs in the output directory."""
    section = setup.scenario.cluster
    with ExitStack() as stack:
        directory = options.cluster_directory
        if directory is None:
            # The system's temporary directory may be in memory, where fsync costs nothing.
            temporary = tempfile.TemporaryDirectory(prefix="cluster-", dir=options.output_directory)
            directory = Path(stack.enter_context(temporary))
        cluster = LocalCluster.create(
            directory.resolve(),
            section.node_count,
            setup.manifest,
            setup.settings,
            simulated_start_time=setup.start_time,
            gateway_count=_choose_gateway_count(setup.scenario, shard_count),
            partitionable=any(fault.kind == "partition" for fault in section.faults),
        )
        for node in cluster.nodes.values():
            node.log_path = options.output_directory / "logs" / node.log_path.name
            node.log_path.unlink(missing_ok=True)
        stack.callback(cluster.stop)
        cluster.start()
        # Matplotlib takes seconds to load its fonts, and so do the nodes to start.
        importlib.import_module("sparsefed.simulation.report.html_report")
        cluster.wait_until_ready()
        if (gate := setup.scenario.rollouts.gate) != "auto":
            with cluster.create_operator_client() as client:
                client.set_gate(gate)
        yield cluster
