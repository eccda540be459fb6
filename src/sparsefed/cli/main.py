"""The `sparsefed` command. Only the selected subcommand's module is imported."""

import argparse
import importlib
import os
import signal
import sys
from collections.abc import Sequence

from sparsefed.cli.error_messages import describe_error
from sparsefed.errors import InputError
from sparsefed.version import VERSION

_OPERATOR_GROUPS = {
    "admit and exclude devices": {
        "enroll": "Issue device credentials, singly or from an inventory CSV.",
        "provision": "Register factory keys, or write the files of a firmware image.",
        "replace-device": "Revoke a device's unit, and let a new one enroll under its ID.",
        "revoke": "Revoke device credentials, singly or from an inventory CSV.",
        "quarantine": "Stop selecting devices for training. They still get new versions.",
        "release": "End the quarantine of devices.",
    },
    "watch and control training": {
        "status": "Show the state of the cluster or of one device.",
        "configure": "Change the quorum, deadline, cohort size or budget without a restart.",
        "pause": "Stop training. Devices keep forecasting.",
        "resume": "Continue training after a pause.",
    },
    "manage models and versions": {
        "rollback": "Publish an earlier version's weights as a new version.",
        "tag": "Name a version, and retain it until the tag is deleted.",
        "rollout": "Try a version on a share of the devices, or show what the gate has decided.",
        "replace-model": "Move the running fleet to another model.",
        "add-model": "Train another model on the same fleet, within the same budget.",
        "remove-model": "Delete an added model, and return its share of the budget.",
        "export": "Write a version and width as a safetensors file.",
    },
    "protect the cluster": {
        "backup": "Write a consistent backup of a running cluster to one file.",
        "restore": "Load a backup into a running, empty cluster.",
        "token": "Create, revoke or list named tokens for viewers, operators and backups.",
        "rotate": "Replace the operator token, the cluster secret or all certificates.",
        "metrics-token": "Print the token for Prometheus, which is valid only for /metrics.",
    },
}
_COMMAND_GROUPS = {
    "experiment without devices": {
        "simulate": "Train a simulated fleet on a local cluster, audit it and write a report.",
        "report": "Merge and audit the output of simulation shards.",
        "plan": "Print the byte arithmetic of a scenario.",
        "evaluate": "Score an export of the built-in forecaster against the baselines.",
    },
    "run a cluster": {
        "init": "Create a cluster's configuration and credentials.",
        "node": "Run one node of a cluster.",
        "cluster": "Run several nodes on this machine, or change the membership.",
    },
    "run a device": {
        "device": "Run the device agent: collect, forecast, train and widen.",
        "check-telemetry": "Say how a telemetry file is read, or why it cannot be.",
    },
    **_OPERATOR_GROUPS,
    "test and measure the system": {
        "audit": "Check a recorded history against the promises.",
        "campaign": "Run seeded random fault schedules and audit each one.",
        "bench": "Benchmark a round or a device.",
    },
}
OPERATOR_COMMANDS = {name for group in _OPERATOR_GROUPS.values() for name in group}
COMMANDS = {name: summary for group in _COMMAND_GROUPS.values() for name, summary in group.items()}

_BLAS_THREAD_VARIABLES = ("OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "OMP_NUM_THREADS")
_SIGNAL_EXIT_BASE = 128


def main(argv: Sequence[str] | None = None) -> int:
    """Run one subcommand and return its exit status."""
    # Parallelism comes from processes. BLAS reads these variables when NumPy is first imported.
    for variable in _BLAS_THREAD_VARIABLES:
        os.environ.setdefault(variable, "1")
    _open_closed_streams()
    command_line = list(sys.argv[1:] if argv is None else argv)
    command = _create_parser().parse_args(command_line[:1]).command
    try:
        return _dispatch_command(command, command_line[1:])
    except KeyboardInterrupt:
        return _SIGNAL_EXIT_BASE + signal.SIGINT
    except BrokenPipeError:
        # The interpreter flushes stdout at exit, which would raise again.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        return _SIGNAL_EXIT_BASE + signal.SIGPIPE
    except ModuleNotFoundError as error:
        if error.name is None or error.name.partition(".")[0] == "sparsefed":
            raise
        message = (
            f"module {error.name!r} is not installed. This command needs the coordinator extra: "
            "pip install 'sparsefed[coordinator]'"
        )
        if error.name == "numpy":
            message = (
                "NumPy 1.26.4 or later is not installed; OpenWrt has none for soft-float targets"
            )
    except UnicodeEncodeError as error:
        # Python decodes an argument's invalid bytes as surrogates, which only a path accepts.
        if error.encoding != "utf-8" or not any(error.object in text for text in command_line):
            raise
        message = f"the argument {os.fsencode(error.object)!r} is not UTF-8 text"
    except (InputError, OSError) as error:
        message = describe_error(error)
    print(f"sparsefed {command}: error: {message}", file=sys.stderr)
    return 1


def _open_closed_streams() -> None:
    """Otherwise a later file gets the stream's descriptor, and `print` falls back to stdout."""
    for name, mode in (("stdin", "r"), ("stdout", "w"), ("stderr", "w")):
        if getattr(sys, name) is None:
            descriptor = os.open(os.devnull, os.O_RDWR)  # The lowest free one is the stream's.
            os.set_inheritable(descriptor, True)
            setattr(sys, name, os.fdopen(descriptor, mode, errors="replace", closefd=False))


class _HelpFormatter(argparse.HelpFormatter):
    """Without a width, it imports `shutil`, `bz2` and `lzma`: 0.5 MB of the smallest tier."""

    def __init__(self, prog: str) -> None:
        terminal_width = os.get_terminal_size(1).columns if os.isatty(1) else 0
        variable = os.environ.get("COLUMNS", "")
        width = (int(variable) if variable.isdecimal() else 0) or terminal_width or 80
        super().__init__(prog, width=width - 2)


class _CommandParser(argparse.ArgumentParser):
    def format_help(self) -> str:
        """argparse has no groups of choices, so each command is listed as an argument."""
        for title, commands in _COMMAND_GROUPS.items():
            group = self.add_argument_group(title)
            for name, summary in commands.items():
                group.add_argument(name, help=summary)
        return super().format_help()


def _create_parser() -> argparse.ArgumentParser:
    parser = _CommandParser(
        prog="sparsefed",
        usage="%(prog)s [-h] [--version] COMMAND ...",
        description="Federated training for devices with a hard daily byte budget.",
        epilog="Run 'sparsefed COMMAND --help' for a command's options.",
        formatter_class=_HelpFormatter,
    )
    parser.add_argument("--version", action="version", version=f"sparsefed {VERSION}")
    parser.add_argument("command", metavar="COMMAND", choices=COMMANDS, help=argparse.SUPPRESS)
    return parser


def _dispatch_command(command: str, command_line: Sequence[str]) -> int:
    package = "sparsefed.cli.operations" if command in OPERATOR_COMMANDS else "sparsefed.cli"
    if command == "node":
        from sparsefed.process.openssl_config import disable_session_tickets

        disable_session_tickets()
    module = importlib.import_module(f"{package}.{command.replace('-', '_')}")
    parser = argparse.ArgumentParser(
        prog=f"sparsefed {command}", description=COMMANDS[command], formatter_class=_HelpFormatter
    )
    module.add_arguments(parser)
    exit_status: int = module.run_command(parser.parse_args(command_line))
    sys.stdout.flush()
    return exit_status
