"""Runs one shard of a scenario, in this process, against a running cluster."""

from functools import partial
from pathlib import Path

from msgspec.structs import replace

from sparsefed.cluster.config.cluster_config import ClusterConfig, create_operator_client
from sparsefed.coordinator.fleet.records import Window
from sparsefed.errors import InputError
from sparsefed.process.allocator import retain_freed_memory
from sparsefed.simulation.run.clock import ClockClient
from sparsefed.simulation.run.daemon_call import start_daemon_call
from sparsefed.simulation.run.local_run import RunOptions
from sparsefed.simulation.run.progress import ProgressDisplay
from sparsefed.simulation.run.shard import Shard, ShardAssignment
from sparsefed.simulation.run.shard_layout import ShardLayout
from sparsefed.simulation.scenario.definition import Scenario
from sparsefed.simulation.scenario.setup import RunSetup, create_setup

_TIMEOUT_SECONDS = 600.0
# Several shards record the cluster's versions, because any of them may die.
_OBSERVER_COUNT = 8
# With a smaller model or more threads, they mostly wait for the GIL (journal/simulator-speed.md).
_MINIMUM_THREADED_PARAMETER_COUNT = 8_000_000
_TRAINING_THREAD_COUNT = 2


def run_attached_shard(
    scenario: Scenario,
    config: ClusterConfig,
    shard_index: int,
    shard_count: int,
    options: RunOptions,
) -> Path:
    """Return the directory that holds the shard's output."""
    if not 0 <= shard_index < shard_count <= scenario.fleet.device_count:
        raise InputError(
            f"expected 0 <= shard index ({shard_index}) < shard count ({shard_count}) <= "
            f"fleet.device_count ({scenario.fleet.device_count})"
        )
    if scenario.cluster.faults:
        raise InputError("cluster.faults needs a local cluster; remove it to attach a shard")
    setup = create_setup(scenario)
    _check_cluster(setup, config)
    # All shards ask for their credentials at once.
    first_index = shard_index % len(config.nodes)
    config = replace(config, nodes=config.nodes[first_index:] + config.nodes[:first_index])
    layout = ShardLayout(
        setup, shard_count, options.output_directory, options.writes_forecasts, _TIMEOUT_SECONDS
    )
    observers = sorted({i * shard_count // _OBSERVER_COUNT for i in range(_OBSERVER_COUNT)})
    if shard_index == 0:
        # If each shard enrolled its own devices, a round would select those of only a few shards.
        layout.enroll_shards(config, range(shard_count))
    clock = ClockClient(config, scenario, shard_index, shard_count, _TIMEOUT_SECONDS)
    with ProgressDisplay(scenario.days, options.is_quiet) as display, clock:
        display.show_stage("Waiting for the other shards")
        window = clock.join_run()
        (assignment,) = layout.enroll_shards(config, [shard_index])
        _check_devices_are_new(assignment)
        retain_freed_memory()
        shard = Shard(assignment, _choose_training_thread_count(setup))
        _run_windows(setup, shard, clock, window, display)
        if clock.has_missed_windows or shard_index not in observers:
            # One that fell behind may have uploaded after the others recorded the cluster's state.
            shard.write_output(observes_cluster=clock.has_missed_windows)
        else:
            download_part = slice(observers.index(shard_index), None, len(observers))
            shard.write_output(observes_cluster=True, download_part=download_part)
    return assignment.output_directory


def _choose_training_thread_count(setup: RunSetup) -> int:
    """A round waits for its busiest shard, which can use a core that another has left."""
    is_large = setup.manifest.parameter_count >= _MINIMUM_THREADED_PARAMETER_COUNT
    is_built_in = setup.scenario.model.factory is None  # An own model may have global state.
    return _TRAINING_THREAD_COUNT if is_large and is_built_in else 0


def _run_windows(
    setup: RunSetup, shard: Shard, clock: ClockClient, window: Window, display: ProgressDisplay
) -> None:
    display.show_stage("Training")
    while window.start < setup.end_time:
        end_time = min(window.end, setup.end_time)
        progress = shard.run_window(window.start, end_time)
        display.show_day(setup.get_day(end_time), progress.acknowledged_count)
        next_window = start_daemon_call(partial(clock.finish_window, window))
        shard.prefetch_contacts(next_window.done)
        window = next_window.result()
    shard.run_window(setup.end_time, setup.end_time)  # The evaluations of any missed windows.


def _check_cluster(setup: RunSetup, config: ClusterConfig) -> None:
    is_same_run = (
        config.simulated_start_time == setup.start_time
        and config.settings == setup.settings
        and config.load_manifest().to_json() == setup.manifest.to_json()
    )
    if not is_same_run:
        raise InputError(
            f"the cluster in {config.directory} has another model, other settings or another "
            "start time than the scenario; create it with 'sparsefed init --scenario'"
        )


def _check_devices_are_new(assignment: ShardAssignment) -> None:
    """Device state is in memory, so a second run would only overwrite the first one's history."""
    numbers = [credential.device_number for credential in assignment.credentials]
    with create_operator_client(assignment.config, _TIMEOUT_SECONDS) as client:
        records = client.get_device_records(numbers)
    if any(record.contact for record in records):
        raise InputError(
            f"shard {assignment.shard_index} has already run on this cluster, and a shard cannot "
            "be restarted; create a new cluster"
        )
