"""`sparsefed rotate operator-token`, `cluster-secret` and `certificates`."""

import argparse
import os
import secrets
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial

from sparsefed.cli.options import add_config_argument
from sparsefed.cluster.administration import lock_config, lock_current_config
from sparsefed.cluster.config.cluster_config import TOKEN_VARIABLE, ClusterConfig
from sparsefed.cluster.rotation.certificates import prepare_rotation, rotate_certificates
from sparsefed.cluster.rotation.shared_secrets import rotate_cluster_secret, rotate_operator_token
from sparsefed.errors import InputError
from sparsefed.operations.access.messages import MAXIMUM_OVERLAP_DAYS, SecretRotation
from sparsefed.units import SECONDS_PER_DAY

_DEFAULT_OVERLAP_DAYS = 30
_KEYLESS_REFUSAL = """\
A device from 'enroll' that has never checked in with an agent of 0.3.1 or later has neither key,
and is refused. Give it the files of a repeated 'enroll', or erase the removed node's disks and run
'sparsefed rotate cluster-secret --overlap-only'."""
_KEYLESS_ADMISSION = """\
Until then, the old secret alone opens a device with neither key, also for a removed node's files.
To end that, run 'sparsefed rotate cluster-secret --overlap-only --overlap-days 0'."""
_CLOSED_OVERLAP_NOTICE = """\
No old secret can be exchanged any more. A device that still has one needs its factory key, or the
files of a repeated 'enroll'."""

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
    actions["cluster-secret"].add_argument(
        "--overlap-days",
        type=parse_days,
        default=_DEFAULT_OVERLAP_DAYS,
        help="for how long a device can exchange its old secret (default: %(default)s)",
    )
    actions["cluster-secret"].add_argument(
        "--overlap-only", action="store_true", help="keep the secret, and set the last overlap anew"
    )
    actions["cluster-secret"].add_argument(
        "--all-secrets",
        action="store_true",
        help="with --overlap-only: accept every earlier secret again, even a leaked one, "
        "for each device that has yet to exchange its own",
    )
    actions["certificates"].add_argument(
        "--prepare",
        action="store_true",
        help="stop once operator_authority.pem holds both authorities, to copy it to its clients",
    )


def run_command(arguments: argparse.Namespace) -> int:
    # Without the lock, a command whose response is late would save a replaced credential.
    lock = lock_current_config if arguments.run_action is _rotate_certificates else lock_config
    with lock(arguments.config, print_progress) as config:
        arguments.run_action(config, arguments)
    return 0


def rotate_node_credentials(config: ClusterConfig, overlap_days: float | None) -> None:
    """Invalidate the files of a removed node. Its operator certificate opens nothing."""
    # First, because a peer certificate can read the new secrets from etcd.
    rotate_certificates(config, print_progress, ["peer"])
    token = _rotate_operator_token(config)
    rotation = SecretRotation(
        secrets.token_bytes(32),
        (_DEFAULT_OVERLAP_DAYS if overlap_days is None else overlap_days) * SECONDS_PER_DAY,
        is_exposed=True,
        admits_keyless_devices=bool(overlap_days),
    )
    _apply_secret_rotation(config, rotation, [token])


def parse_days(text: str) -> float:
    with suppress(ValueError):
        if 0 <= float(text) <= MAXIMUM_OVERLAP_DAYS:
            return float(text)
    raise argparse.ArgumentTypeError(f"{text!r} is not a number from 0 to {MAXIMUM_OVERLAP_DAYS}")


def _rotate_operator_token(config: ClusterConfig, _arguments: object = None) -> str:
    """Replace operator.token, and the metrics token that derives from it."""
    token = rotate_operator_token(config)
    print(f"The new operator token is in {config.operator_token_path}. Named tokens stay valid.")
    if TOKEN_VARIABLE in os.environ:
        print(f"If ${TOKEN_VARIABLE} holds the old one, update it or unset it.")
    print("Unless Prometheus has one, give it the output of 'sparsefed metrics-token'.")
    return token


def _rotate_cluster_secret(config: ClusterConfig, arguments: argparse.Namespace) -> None:
    """Replace cluster.secret, and with it the secret of every device."""
    if arguments.all_secrets and not arguments.overlap_only:
        raise InputError("--all-secrets needs --overlap-only")
    rotation = SecretRotation(
        config.load_secret() if arguments.overlap_only else secrets.token_bytes(32),
        arguments.overlap_days * SECONDS_PER_DAY,
        includes_all_secrets=arguments.all_secrets,
        is_overlap_only=arguments.overlap_only,
    )
    _apply_secret_rotation(config, rotation)


def _apply_secret_rotation(
    config: ClusterConfig, rotation: SecretRotation, fallback_tokens: Sequence[str] = ()
) -> None:
    rotated = rotate_cluster_secret(config, rotation, fallback_tokens)
    *earlier, last = rotated.retired
    if not rotation.overlap_seconds:
        print(_CLOSED_OVERLAP_NOTICE)
        return
    end_text = f"{datetime.fromtimestamp(last.expiry_time, UTC):%Y-%m-%d %H:%M:%S} UTC"
    if last.is_exposed:
        print(f"Each device gets its new secret with its renewal key, until {end_text},")
        print("or with its factory key.")
        print(_KEYLESS_REFUSAL if last.requires_key else _KEYLESS_ADMISSION)
    else:
        print(f"Each device can exchange its old secret once, until {end_text}.")
        print("Afterwards it needs its factory key.")
        if rotation.is_exposed:
            print("A node is not upgraded, so the removed node's files can make that exchange too.")
    if rotated.restore_requires_key or any(
        item.expiry_time < last.expiry_time or item.is_exposed for item in earlier
    ):
        print("A device that has missed an earlier rotation is still bound by that one's overlap.")


def _rotate_certificates(config: ClusterConfig, arguments: argparse.Namespace) -> None:
    """Replace all authorities and certificates. The nodes restart, one at a time."""
    if arguments.prepare:
        prepare_rotation(config, print_progress)
    else:
        rotate_certificates(config, print_progress)
    path = config.get_authority_path("operator")
    print(f"Copy {path} to Prometheus and the other operators.")
    if arguments.prepare:
        print("Then repeat the command without --prepare.")
