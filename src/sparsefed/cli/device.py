"""`sparsefed device`."""

import argparse
import contextlib
import logging
import os
import sys
from collections.abc import Callable
from dataclasses import fields
from functools import partial
from pathlib import Path

from sparsefed.access_point.added_forecasters import AddedForecasters
from sparsefed.access_point.failed_start import FailedStartHost
from sparsefed.access_point.forecast_file import ForecastFile
from sparsefed.access_point.forecast_host import ForecastHost
from sparsefed.access_point.heap import collect_garbage, limit_heap_growth, limit_thread_memory
from sparsefed.access_point.low_priority_trainer import LowPriorityTrainer
from sparsefed.access_point.output import NonBlockingOutput
from sparsefed.access_point.row_feed import open_row_source
from sparsefed.access_point.sampler import Sampler
from sparsefed.access_point.termination import install_termination_handlers
from sparsefed.cli.telemetry_options import add_read_arguments, get_read_options, split_names
from sparsefed.cli.width_options import add_width_arguments, open_width_control
from sparsefed.device.agent import Agent
from sparsefed.device.enrollment.ownership import EnrollmentChanged
from sparsefed.device.host import Host
from sparsefed.device.routing.proxy import Proxy
from sparsefed.device.service import open_agent, run_agent
from sparsefed.errors import InputError
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.surge.flag import (
    DEFAULT_FALSE_ALARMS_PER_DAY,
    MAXIMUM_FALSE_ALARMS_PER_DAY,
)
from sparsefed.model.manifest import Manifest
from sparsefed.process.output_files import resolve_output_file
from sparsefed.samples.hostapd import DEFAULT_CONTROL_DIRECTORY
from sparsefed.samples.interfaces import InterfaceSource
from sparsefed.samples.json_lines import SampleFile, SampleStream
from sparsefed.samples.sample import (
    DEFAULT_INTERVAL_SECONDS,
    MINIMUM_INTERVAL_SECONDS,
    SampleSource,
)
from sparsefed.telemetry.read_options import DEFAULT_READ_OPTIONS, ReadOptions

_PROXY_VARIABLE = "SPARSEFED_PROXY"
_SCHEMA_OPTION_NAMES = ("interval_seconds", "counter_columns", "gauge_columns")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "enrollment_directory",
        type=Path,
        help="this device's directory from 'sparsefed enroll' or 'provision'; it is written to",
    )
    sources = parser.add_mutually_exclusive_group(required=True)
    sources.add_argument(
        "--interface",
        type=split_names,
        metavar="NAME,...",
        help="sample these interfaces: downlink_mbps is what they transmit",
    )
    sources.add_argument("--telemetry", type=Path, metavar="FILE", help="an appended CSV file")
    sources.add_argument(
        "--samples", metavar="FILE", help="an appended file of JSON Lines, or - for standard input"
    )
    parser.add_argument(
        "--hostapd-directory",
        type=Path,
        default=DEFAULT_CONTROL_DIRECTORY,
        metavar="DIRECTORY",
        help="with --interface: hostapd's control sockets (default: %(default)s)",
    )
    parser.add_argument(
        "--busy-file",
        type=Path,
        metavar="FILE",
        help="while this file exists, training pauses, and a contact waits for up to two rounds",
    )
    parser.add_argument(
        "--forecast-file",
        type=Path,
        metavar="FILE",
        help="also keep the newest forecast in this file, which is replaced atomically",
    )
    parser.add_argument(
        "--all-models",
        action="store_true",
        help="also write the lines of the models from 'add-model', to both outputs",
    )
    parser.add_argument(
        "--false-alarms-per-day",
        type=float,
        default=DEFAULT_FALSE_ALARMS_PER_DAY,
        metavar="RATE",
        help="the surge flag's false alarms per device, as a fleet mean (default: %(default)g)",
    )
    parser.add_argument(
        "--proxy",
        default=os.environ.get(_PROXY_VARIABLE),
        metavar="URL",
        help=f"an HTTP proxy, as http://[USER:PASSWORD@]HOST[:PORT] (default: ${_PROXY_VARIABLE})",
    )
    add_width_arguments(parser)
    add_read_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    forecast_file = None
    if arguments.forecast_file is not None:
        forecast_file = ForecastFile(
            resolve_output_file(arguments.forecast_file, "--forecast-file")
        )
    if not 0 < arguments.false_alarms_per_day <= MAXIMUM_FALSE_ALARMS_PER_DAY:
        raise InputError(
            f"--false-alarms-per-day must be above 0 and at most {MAXIMUM_FALSE_ALARMS_PER_DAY:g}, "
            f"not {arguments.false_alarms_per_day:g}"
        )
    proxy = Proxy(arguments.proxy) if arguments.proxy else None
    _configure_logging()
    limit_thread_memory()
    # The saved state is valid at every instant, so any operation may be interrupted.
    install_termination_handlers()
    options, output = get_read_options(arguments), NonBlockingOutput(sys.stdout)
    telemetry, has_started = _open_telemetry(arguments, options), False
    sampler = Sampler()

    def check_model(agent: Agent, manifest: Manifest) -> None:
        columns = ForecasterConfig.from_manifest(manifest).columns
        open_row_source(telemetry, options, columns, agent.storage, Host()).check_columns(columns)

    def create_host(agent: Agent) -> ForecastHost | FailedStartHost:
        nonlocal has_started
        limit_heap_growth(agent.credential.tier)
        collect_garbage()  # The previous host and its agent have reference cycles.
        try:
            host = ForecastHost(
                agent,
                telemetry,
                options,
                output,
                arguments.busy_file,
                forecast_file,
                arguments.false_alarms_per_day,
                is_reopened=has_started,
                width_control=width_control,
                sampler=sampler,
            )
        except InputError as error:
            return FailedStartHost(agent, error, partial(check_model, agent))
        has_started = True
        return host

    def open_added_telemetry() -> Path | SampleSource:
        if not isinstance(telemetry, SampleStream):
            return _open_telemetry(arguments, options)
        with sampler.lock:
            return telemetry.create_copy()

    models = AddedForecasters(
        open_added_telemetry,
        options,
        output if arguments.all_models else None,
        forecast_file if arguments.all_models else None,
        arguments.busy_file,
        arguments.false_alarms_per_day,
        sampler,
    )
    with open_width_control(arguments) as width_control, sampler:
        while True:
            with contextlib.suppress(EnrollmentChanged):
                _run_device(arguments.enrollment_directory, create_host, proxy, models)


def _open_telemetry(arguments: argparse.Namespace, options: ReadOptions) -> Path | SampleSource:
    if arguments.telemetry is not None:
        return Path(arguments.telemetry)
    for name in (option.name for option in fields(ReadOptions)):
        is_set = getattr(options, name) != getattr(DEFAULT_READ_OPTIONS, name)
        if is_set and name not in _SCHEMA_OPTION_NAMES:
            raise InputError(f"--{name.replace('_', '-')} applies only to --telemetry")
    if (interval := options.interval_seconds) and interval < MINIMUM_INTERVAL_SECONDS:
        raise InputError(
            f"--interval-seconds must be at least {MINIMUM_INTERVAL_SECONDS:g}, not {interval:g}"
        )
    if arguments.interface is not None:
        if options.counter_columns:
            raise InputError("--counter-columns does not apply to --interface, which gives rates")
        interval = interval or DEFAULT_INTERVAL_SECONDS
        return InterfaceSource(arguments.interface, interval, Host(), arguments.hostapd_directory)
    if arguments.samples != "-":
        return SampleFile(Path(arguments.samples))
    if sys.stdin is None:
        raise InputError("--samples - needs standard input, which is closed")
    return SampleStream("standard input", sys.stdin.fileno())


def _run_device(
    directory: Path,
    create_host: Callable[[Agent], ForecastHost | FailedStartHost],
    proxy: Proxy | None,
    models: AddedForecasters,
) -> None:
    with open_agent(directory, create_host=create_host, proxy=proxy) as agent:
        host = create_host(agent)
        if isinstance(host, FailedStartHost):
            run_agent(agent, host, host, proxy)
        try:
            run_agent(agent, LowPriorityTrainer(host.forecaster), host, proxy, models)
        finally:
            host.save_state()


def _configure_logging() -> None:
    handler = logging.StreamHandler(NonBlockingOutput(sys.stderr))
    logging.basicConfig(level=logging.INFO, format="%(levelname)s %(message)s", handlers=[handler])
    # Warnings and a handler's errors would otherwise go to sys.stderr, which can block.
    logging.captureWarnings(True)
    logging.raiseExceptions = False
