"""`sparsefed replace-model`."""

import argparse
import sys

from sparsefed.cli.cluster_options import add_model_arguments, derive_manifest, list_model_options
from sparsefed.cli.operations.configure import add_setting_arguments, get_setting_changes
from sparsefed.cli.options import add_config_argument, connect_operator, format_option
from sparsefed.cluster.config.initial_weights import read_initial_weights
from sparsefed.errors import InputError
from sparsefed.operations.changes.requests import replace_model, undo_replacement


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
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
    changes, weights_path = get_setting_changes(arguments), arguments.initial_weights
    if arguments.undo and (names := list_model_options(arguments)):
        raise InputError(f"--undo defines the model, so it excludes {format_option(names[0])}")
    with connect_operator(arguments) as client:
        status = client.get_status()
        if 0 < status.staged_update_count < status.plan.quorum and not arguments.allow_below_quorum:
            print(f"Waiting for the quorum of version {status.version}.", file=sys.stderr)
        if arguments.undo:
            version = undo_replacement(client, changes, arguments.allow_below_quorum)
            outcome = f"now trains the previous model with the weights of version {version}"
        else:
            manifest = derive_manifest(arguments, client.get_manifest(), status.plan.recipe)
            weights = weights_path and read_initial_weights(weights_path, manifest)
            is_new = replace_model(client, manifest, weights, changes, arguments.allow_below_quorum)
            if changes and not is_new:
                client.update_settings(**changes)
            outcome = f"{'now' if is_new else 'already'} trains this model"
        status = client.get_status()
    print(
        f"The cluster {outcome}, from version {status.model_version}: "
        f"{status.parameter_count:,} parameters, "
        f"{status.plan.daily_bytes:,} bytes per device and day."
    )
    if status.previous_model_version is not None:
        print(f"--undo returns to the model of version {status.previous_model_version}.")
    return 0
