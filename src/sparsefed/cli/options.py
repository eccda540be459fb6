"""Options that the commands for a cluster share."""

import argparse
import os
import re
from collections.abc import Callable
from pathlib import Path

from sparsefed.cluster.config.cluster_config import create_operator_client, load_config
from sparsefed.errors import InputError
from sparsefed.operations.client import OperatorClient
from sparsefed.protocol.models import DEFAULT_MODEL_NAME

SETTING_OPTIONS: dict[str, tuple[Callable[[str], float], str]] = {
    "quorum": (int, "the fewest updates that a version is built from"),
    "round_seconds": (float, "the time from a round's start to its deadline"),
    "cohort_size": (int, "the devices selected per round"),
    "minimum_update_count": (int, "serve or export nothing that fewer updates have changed"),
    "daily_bytes": (int, "each device's wire bytes per UTC day"),
}
"""The parser and the help text of each field of `Settings` that has an option."""

_CONFIG_VARIABLE = "SPARSEFED_CONFIG"
# Long enough for a leader election, and short enough for a person at a terminal.
_RETRY_SECONDS = 10.0


class StoreOnceAction(argparse.Action):
    """For an option that other commands accept repeatedly. argparse would keep only the last."""

    def __call__(
        self,
        parser: argparse.ArgumentParser,
        namespace: argparse.Namespace,
        values: object,
        option_string: str | None = None,
    ) -> None:
        if getattr(namespace, self.dest) is not None:
            parser.error(f"argument {option_string}: may be given only once")
        setattr(namespace, self.dest, values)


def format_option(name: str) -> str:
    """Return the option that sets the argument `name`."""
    return f"--{name.replace('_', '-')}"


def parse_version(text: str) -> int | str:
    """Return a version's number, or the name of its tag."""
    return int(text) if re.fullmatch(r"[+-]?[0-9]+", text) else text


def add_config_argument(parser: argparse.ArgumentParser, is_required: bool = True) -> None:
    default = os.environ.get(_CONFIG_VARIABLE)
    parser.add_argument(
        "--config",
        type=Path,
        default=default,
        required=is_required and not default,
        help=f"the cluster's cluster.toml, or its directory (default: ${_CONFIG_VARIABLE})",
    )


def add_model_name_argument(parser: argparse.ArgumentParser) -> None:
    """Add `--model`. Every request of the client from `connect_operator` then concerns it."""
    parser.add_argument(
        "--model",
        default=DEFAULT_MODEL_NAME,
        metavar="NAME",
        help="a model from 'add-model' (default: the cluster's first one, named %(default)s)",
    )


def add_model_filter_argument(parser: argparse.ArgumentParser) -> None:
    """Add `--model` to a command that concerns all models without it."""
    parser.add_argument("--model", metavar="NAME", help="only this model (default: all models)")


def connect_operator(arguments: argparse.Namespace) -> OperatorClient:
    if arguments.config is None:
        raise InputError(f"--config or ${_CONFIG_VARIABLE} is required")
    client = create_operator_client(load_config(arguments.config), _RETRY_SECONDS)
    model_name = getattr(arguments, "model", None)
    return client if model_name is None else client.select_model(model_name)
