"""`sparsefed device`."""

import argparse
import logging
import os
import signal
import sys
from pathlib import Path

from sparsefed.access_point.forecast_host import ForecastHost
from sparsefed.cli.telemetry_options import add_read_arguments, get_read_options
from sparsefed.device.service import open_agent, run_agent

_LOWEST_PRIORITY = 19


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "enrollment_directory",
        type=Path,
        help="this device's directory from 'sparsefed enroll'; its subdirectory state/ is written",
    )
    parser.add_argument(
        "--telemetry", type=Path, required=True, metavar="FILE", help="a growing CSV file"
    )
    parser.add_argument(
        "--busy-file",
        type=Path,
        metavar="FILE",
        help="while this file exists, training pauses and no contact starts",
    )
    add_read_arguments(parser)


def run_command(arguments: argparse.Namespace) -> int:
    logging.basicConfig(level=logging.INFO, format="%(levelname)s %(message)s")
    os.setpriority(os.PRIO_PROCESS, 0, _LOWEST_PRIORITY)
    # The saved state is valid at every instant, so stopping needs no cleanup.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    with open_agent(arguments.enrollment_directory) as agent:
        options = get_read_options(arguments)
        host = ForecastHost(agent, arguments.telemetry, options, sys.stdout, arguments.busy_file)
        run_agent(agent, host.forecaster, host)
