"""`sparsefed replace-model`."""

import argparse
import sys

import numpy as np
from numpy.typing import NDArray

from sparsefed.cli.cluster_options import add_model_arguments, derive_manifest, list_model_options
from sparsefed.cli.operations.configure import add_setting_arguments, get_setting_changes
from sparsefed.cli.options import (
    add_config_argument,
    add_model_name_argument,
    connect_operator,
    format_option,
)
from sparsefed.cli.site_options import save_restrictions
from sparsefed.cluster.config.initial_weights import read_initial_weights
from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest
from sparsefed.operations.changes.requests import replace_model, undo_replacement
from sparsefed.operations.client import OperatorClient
from sparsefed.protocol.tiers import TIERS


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
    add_model_name_argument(parser)
    parser.epilog = (
        "An omitted option keeps the cluster's value, also the budget; the defaults apply only to "
        "a cluster with its own model. The forecaster is always the newest one."
    )
    parser.add_argument(
        "--undo", action="store_true", help="return to the previous model and its newest weights"
    )
    add_model_arguments(parser)
    add_setting_arguments(parser)
    parser.add_argument(
        "--allow-below-quorum",
        action="store_true",
        help="apply the acknowledged updates of the open version at once, without a quorum",
    )


def run_command(arguments: argparse.Namespace) -> int:
    changes = get_setting_changes(arguments)
    if arguments.undo and (names := list_model_options(arguments)):
        raise InputError(f"--undo defines the model, so it excludes {format_option(names[0])}")
    with connect_operator(arguments) as client, client.order_changes():
        status = client.get_status()
        earlier_tier = status.settings.minimum_tier or TIERS[0]
        if 0 < status.staged_update_count < status.plan.quorum and not arguments.allow_below_quorum:
            print(f"Waiting for the quorum of version {status.version}.", file=sys.stderr)
        if arguments.undo:
            version = undo_replacement(client, changes, arguments.allow_below_quorum)
            outcome = f"now trains the previous model with the weights of version {version}"
        else:
            current = client.get_manifest()
            manifest = derive_manifest(arguments, current, status.plan.recipe)
            weights = _select_initial_weights(client, arguments, current, manifest)
            is_new = replace_model(
                client, manifest, weights, changes, arguments.allow_below_quorum, status
            )
            outcome = f"{'now' if is_new else 'already'} trains this model"
        save_restrictions(arguments, client, ["daily_bytes"])  # An undo can change it too.
        status = client.get_status()
    print(
        f"The cluster {outcome}, from version {status.model_version}: "
        f"{status.parameter_count:,} parameters, "
        f"{status.plan.daily_bytes:,} bytes per device and day."
    )
    if (tier := status.settings.minimum_tier or 0) > earlier_tier:
        print(
            f"Devices with less than {tier} MB no longer run it, because it does not fit their "
            "memory. They keep the previous model's state."
        )
    if status.previous_model_version is not None:
        print(f"--undo returns to the model of version {status.previous_model_version}.")
    return 0


def _select_initial_weights(
    client: OperatorClient, arguments: argparse.Namespace, current: Manifest, manifest: Manifest
) -> NDArray[np.float32] | None:
    """Keep a pretrained version 0, unless the operator names other weights or another seed."""
    if arguments.initial_weights:
        return read_initial_weights(arguments.initial_weights, manifest)
    if manifest.seed != current.seed or (weights := client.get_initial_weights()) is None:
        return None
    if _describe_layout(manifest) == _describe_layout(current):
        return weights
    problem = "the cluster's pretrained weights do not fit the new model's tensors"
    if not list_model_options(arguments):
        raise InputError(f"{problem}; pass --initial-weights, or --seed for random weights")
    print(f"Training starts from random weights, because {problem}.", file=sys.stderr)
    return None


def _describe_layout(manifest: Manifest) -> list[tuple[object, ...]]:
    return [(span.tensor.name, span.tensor.shape, span.stop) for span in manifest.spans]
