"""`sparsefed rotate operator-token`, `cluster-secret` and `certificates`."""

import argparse
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial

from sparsefed.cli.options import add_config_argument
from sparsefed.cluster.config.cluster_config import ClusterConfig, load_config
from sparsefed.cluster.etcd.administration import lock_current_config
from sparsefed.cluster.rotation.certificates import rotate_certificates
from sparsefed.cluster.rotation.shared_secrets import rotate_cluster_secret, rotate_operator_token
from sparsefed.operations.access.messages import MAXIMUM_OVERLAP_DAYS
from sparsefed.units import SECONDS_PER_DAY

_DEFAULT_OVERLAP_DAYS = 30

print_progress = partial(print, flush=True)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    subparsers = parser.add_subparsers(metavar="CREDENTIAL", required=True)
    actions = {}
    for name, run_action in [
        ("operator-token", _rotate_operator_token),
        ("cluster-secret", _rotate_cluster_secret),
        ("certificates", _rotate_certificates),
    ]:
        summary = run_action.__doc__
        actions[name] = subparsers.add_parser(name, help=summary, description=summary)
        actions[name].set_defaults(run_action=run_action)
        add_config_argument(actions[name])
    add_overlap_argument(actions["cluster-secret"])
    actions["cluster-secret"].add_argument(
        "--overlap-only", action="store_true", help="keep the secret, and set the last overlap anew"
    )
    actions["certificates"].add_argument(
        "--prepare",
        action="store_true",
        help="stop once operator_authority.pem holds both authorities, to copy it to its clients",
    )


def add_overlap_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--overlap-days",
        type=_parse_days,
        default=_DEFAULT_OVERLAP_DAYS,
        help="for how long a device can exchange its old secret (default: %(default)s)",
    )


def run_command(arguments: argparse.Namespace) -> int:
    arguments.run_action(load_config(arguments.config), arguments)
    return 0


def rotate_node_credentials(config: ClusterConfig, overlap_days: float) -> None:
    """Invalidate the files of a removed node. Its operator certificate opens nothing."""
    # First, because a peer certificate can read the new secrets from etcd.
    rotate_certificates(config, print_progress, ["peer"])
    arguments = argparse.Namespace(overlap_days=overlap_days, overlap_only=False)
    _rotate_operator_token(config, arguments)
    _rotate_cluster_secret(config, arguments)


def _parse_days(text: str) -> float:
    with suppress(ValueError):
        if 0 <= float(text) <= MAXIMUM_OVERLAP_DAYS:
            return float(text)
    raise argparse.ArgumentTypeError(f"{text!r} is not a number from 0 to {MAXIMUM_OVERLAP_DAYS}")


def _rotate_operator_token(config: ClusterConfig, _arguments: argparse.Namespace) -> None:
    """Replace operator.token, and the metrics token that derives from it."""
    rotate_operator_token(config)
    print(f"The new operator token is in {config.operator_token_path}. Named tokens stay valid.")
    print("Unless Prometheus has one, give it the output of 'sparsefed metrics-token'.")


def _rotate_cluster_secret(config: ClusterConfig, arguments: argparse.Namespace) -> None:
    """Replace cluster.secret, and with it the secret of every device."""
    secret = config.load_secret() if arguments.overlap_only else None
    end_time = rotate_cluster_secret(config, arguments.overlap_days * SECONDS_PER_DAY, secret)
    end_text = f"{datetime.fromtimestamp(end_time, UTC):%Y-%m-%d %H:%M:%S} UTC"
    print(f"Each device can exchange its old secret once, until {end_text}.")
    print("Afterwards it needs its factory key.")


def _rotate_certificates(config: ClusterConfig, arguments: argparse.Namespace) -> None:
    """Replace all authorities and certificates. The nodes restart, one at a time."""
    with lock_current_config(arguments.config, print_progress) as locked_config:
        rotate_certificates(locked_config, print_progress, is_preparation=arguments.prepare)
    path = config.get_authority_path("operator")
    print(f"Copy {path} to Prometheus and the other operators.")
    if arguments.prepare:
        print("Then repeat the command without --prepare.")
