"""`sparsefed add-model`."""

import argparse

from sparsefed.cli.cluster_options import add_model_arguments, derive_manifest
from sparsefed.cli.operations.configure import add_round_arguments, get_setting_changes
from sparsefed.cli.options import add_config_argument, connect_operator
from sparsefed.cluster.config.initial_weights import read_initial_weights
from sparsefed.protocol.tiers import TIERS


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
    parser.epilog = "An omitted option has the value of the default model."
    parser.add_argument("name", metavar="NAME", help="lowercase letters, digits, - and _")
    parser.add_argument(
        "--budget-share",
        type=float,
        required=True,
        metavar="X",
        help="its guaranteed part of each device's budget, which the default model gives up",
    )
    parser.add_argument(
        "--minimum-tier",
        type=int,
        choices=TIERS,
        help="the smallest tier that gets it (default: from the memory of built-in forecasters)",
    )
    add_model_arguments(parser)
    add_round_arguments(parser, ("quorum", "round_seconds", "cohort_size"))


def run_command(arguments: argparse.Namespace) -> int:
    changes = get_setting_changes(arguments)
    if arguments.minimum_tier:
        changes["minimum_tier"] = arguments.minimum_tier
    with connect_operator(arguments) as client, client.order_changes():
        recipe = client.get_status().plan.recipe
        manifest = derive_manifest(arguments, client.get_manifest(), recipe)
        path = arguments.initial_weights
        weights = read_initial_weights(path, manifest) if path else None
        is_new = client.add_model(arguments.name, manifest, weights, **changes)
        status = client.select_model(arguments.name).get_status()
    print(
        f"The cluster {'now' if is_new else 'already'} trains {arguments.name}: "
        f"{status.parameter_count:,} parameters, and at least {status.plan.share_bytes:,} of "
        f"{status.plan.daily_bytes:,} bytes per device and day."
    )
    if status.settings.paused:
        print("It is paused until 'sparsefed resume'.")
    if (tier := status.settings.minimum_tier or 0) > TIERS[0]:
        print(f"Devices with less than {tier} MB do not get it.")
    if weights is not None:
        print(f"Devices need its model files in models/{arguments.name}/ of their enrollment.")
    return 0
