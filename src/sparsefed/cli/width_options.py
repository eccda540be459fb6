"""The options of `sparsefed device` that decide and set the link's width."""

import argparse
import logging
import math
import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from sparsefed.access_point.width.control import WidthControl
from sparsefed.access_point.width.decision import DEFAULT_HOLD_ROW_COUNT, Width, WidthPolicy
from sparsefed.access_point.width.hook import DEFAULT_TIMEOUT_SECONDS, HookRunner
from sparsefed.access_point.width.link_monitor import LinkMonitor
from sparsefed.device.host import Host
from sparsefed.errors import InputError

_DEPENDENT_OPTIONS = {
    "on_change": "capacity",
    "minimum_hold_seconds": "capacity",
    "default_width": "capacity",
    "hook_timeout_seconds": "on_change",
}
_MAXIMUM_HOOK_TIMEOUT_SECONDS = 3_600

_logger = logging.getLogger(__name__)


def add_width_arguments(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("link width")
    group.add_argument(
        "--capacity",
        type=float,
        metavar="LOAD",
        help="the narrow link's capacity, in the target's unit; adds the width to each line",
    )
    group.add_argument(
        "--on-change",
        metavar="PROGRAM",
        help="run this, without a shell, with the argument wide or narrow; calls are repeated",
    )
    group.add_argument(
        "--minimum-hold-seconds",
        type=float,
        metavar="SECONDS",
        help=f"stay wide this long after the last reason (default: {DEFAULT_HOLD_ROW_COUNT} rows)",
    )
    group.add_argument(
        "--default-width",
        choices=list(map(str, Width)),
        help=f"the width without samples and at the exit (default: {Width.NARROW})",
    )
    group.add_argument(
        "--hook-timeout-seconds",
        type=float,
        metavar="SECONDS",
        help=f"kill PROGRAM after this time (default: {DEFAULT_TIMEOUT_SECONDS:g})",
    )


@contextmanager
def open_width_control(arguments: argparse.Namespace) -> Iterator[WidthControl | None]:
    """Yield the control that `arguments` ask for. The link ends at the default width."""
    _check_arguments(arguments)
    if arguments.capacity is None:
        yield None
        return
    default_width, get_uptime = Width(arguments.default_width or Width.NARROW), Host().get_uptime
    policy = WidthPolicy(arguments.capacity, arguments.minimum_hold_seconds, default_width)
    timeout_seconds = arguments.hook_timeout_seconds or DEFAULT_TIMEOUT_SECONDS
    link_monitor = LinkMonitor(arguments.interface or (), arguments.hostapd_directory)
    hook = (
        HookRunner(arguments.on_change, get_uptime, timeout_seconds, link_monitor.detect_restart)
        if arguments.on_change
        else None
    )
    control = WidthControl(policy, hook, get_uptime)
    try:
        yield control
    finally:
        # A further signal must not skip the last call. SIG_IGN would be inherited by the program.
        handler = signal.signal(signal.SIGTERM, lambda *_: None)
        if error := control.close():
            _logger.warning("fault hook: %s", error)
        signal.signal(signal.SIGTERM, handler)


def _check_arguments(arguments: argparse.Namespace) -> None:
    for name, required_name in _DEPENDENT_OPTIONS.items():
        if getattr(arguments, name) is not None and getattr(arguments, required_name) is None:
            raise InputError(f"--{name} needs --{required_name}".replace("_", "-"))
    if (capacity := arguments.capacity) is not None and not 0 < capacity < math.inf:
        raise InputError(f"--capacity must be a positive number, not {capacity:g}")
    if (seconds := arguments.minimum_hold_seconds) is not None and not 0 <= seconds < math.inf:
        raise InputError(f"--minimum-hold-seconds must be 0 or more, not {seconds:g}")
    seconds = arguments.hook_timeout_seconds
    if seconds is not None and not 0 < seconds <= _MAXIMUM_HOOK_TIMEOUT_SECONDS:
        raise InputError(
            f"--hook-timeout-seconds must be above 0 and at most "
            f"{_MAXIMUM_HOOK_TIMEOUT_SECONDS}, not {seconds:g}"
        )
    if arguments.on_change is not None and not _is_executable(arguments.on_change):
        raise InputError(
            f"--on-change {arguments.on_change!r} is not an executable file. It runs without a "
            "shell, so put any arguments into a script"
        )


def _is_executable(program: str) -> bool:
    """Like `shutil.which`, whose imports would take 0.5 MB of the smallest tier."""
    paths = [Path(name, program) for name in ([""] if "/" in program else os.get_exec_path())]
    return any(os.access(path, os.X_OK) and path.is_file() for path in paths)
