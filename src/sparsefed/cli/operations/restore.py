"""`sparsefed restore`."""

import argparse
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from sparsefed.budget.sites import DEFAULT_SITE_SETTINGS
from sparsefed.cli.operations.backup import describe_backup
from sparsefed.cli.operations.configure import (
    add_setting_arguments,
    add_widening_argument,
    get_setting_changes,
)
from sparsefed.cli.operations.revoke import save_revocations
from sparsefed.cli.options import add_config_argument, connect_operator
from sparsefed.cli.site_options import parse_site_settings
from sparsefed.cluster.config.cluster_config import ClusterConfig, load_config
from sparsefed.cluster.config.revocation_files import load_pages
from sparsefed.cluster.rotation.certificates import register_authorities
from sparsefed.cluster.rotation.configuration_state import read_certificate_stage
from sparsefed.coordinator.devices.restrictions import FLEET_SETTING_NAMES, SITE_SETTING_NAMES
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.errors import InputError
from sparsefed.operations.backup.archive import spool_archive
from sparsefed.operations.backup.messages import DirectoryState
from sparsefed.operations.backup.restore import decode_view
from sparsefed.operations.backup.transfer import restore_backup, verify_backup
from sparsefed.operations.cluster_status import ClusterStatus
from sparsefed.operations.inventory import read_device_ids, read_key_digests

_LOSS_NOTICE = """\
Lost: all later updates, versions, enrollments and settings, every named token, and the
revocations and restrictions that no configuration directory has recorded.
Configure again what you did not pass to this command, enroll later devices again, and create
the named tokens again with 'sparsefed token create'.
If the lost disks had release 0.4.0, repeat each later move and --sharing none of a device.
Devices are locked out if this configuration directory lacks a later rotation:
  of the certificates: all that have connected or enrolled since, even with a factory key;
  of the cluster secret: those of them without a factory key.
'cluster remove-node' rotates both. Then restore again with the newest directory, or enroll
those devices into empty directories."""
_KEYLESS_REFUSAL = """\
An overlap of the cluster secret is open, and the backup may lack exchanges. So a device that still
has its old secret now needs its renewal key or its factory key. One from 'enroll' that has never
checked in with an agent of 0.3.1 or later has neither. Give it the files of a repeated 'enroll', or
run 'sparsefed rotate cluster-secret --overlap-only --overlap-days DAYS'. That also admits a copy of
such a device's old secret, and the files of a removed node."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "file", type=Path, metavar="FILE", help="from 'sparsefed backup', or - for standard input"
    )
    add_config_argument(parser, is_required=False)
    parser.add_argument(
        "--verify-only", action="store_true", help="check FILE, and contact no cluster"
    )
    parser.add_argument(
        "--revoke", metavar="ID", action="append", default=[], help="revoke a device; repeatable"
    )
    parser.add_argument(
        "--revoke-inventory",
        type=Path,
        metavar="CSV",
        action="append",
        default=[],
        help="revoke every device in this file; repeatable",
    )
    parser.add_argument("--pause", action="store_true", help="train only after 'sparsefed resume'")
    add_setting_arguments(parser)
    add_widening_argument(parser, "in the fleet")
    parser.add_argument(
        "--site-setting",
        nargs=3,
        metavar=("SITE", "NAME", "VALUE"),
        action="append",
        default=[],
        help="set daily-bytes, training-hours, time-zone, sharing, widening or paused of a site; "
        "repeatable",
    )
    parser.epilog = (
        "All nodes must be running on empty data directories; move the old ones away, and keep "
        "them. Revocations and settings are in force before the cluster serves a device. After an "
        "interruption, repeat the command."
    )


def run_command(arguments: argparse.Namespace) -> int:
    revoked_ids = list(arguments.revoke)
    revoked_keys: set[tuple[str, bytes]] = set()
    for inventory_path in arguments.revoke_inventory:
        revoked_ids += read_device_ids(inventory_path)
        # Without its key, a device that the backup lacks is an error.
        revoked_keys |= read_key_digests(inventory_path)
    changes = get_setting_changes(arguments) | ({"paused": True} if arguments.pause else {})
    site_changes = parse_site_settings(arguments.site_setting)
    with spool_archive(arguments.file) as path:
        if arguments.verify_only:
            keyless_ids = set(revoked_ids) - dict(revoked_keys).keys()
            view = decode_view((index := verify_backup(path, keyless_ids).contents).header)
            print(f"{arguments.file} is intact. It holds {describe_backup(view)}.")
            for model in view.control.models.added:
                version = index.head_versions[model.model_id]
                print(f"It also holds the model {model.name} at version {version}.")
            return 0
        with connect_operator(arguments) as client:
            config = load_config(arguments.config)
            view, was_complete, later_revoked_ids, placed_count = restore_backup(
                client,
                path,
                revoked_ids,
                changes,
                directory=_read_directory_state(config),
                directory_pages=load_pages(config),
                revoked_keys=revoked_keys,
                site_changes=site_changes,
            )
            save_revocations(arguments, client.list_revocation_pages())
    # A node whose directory is from the middle of a rotation now drops the revoked authority.
    with suppress(InputError):  # A directory that is older than the nodes' knows of none.
        register_authorities(load_config(arguments.config))
    if was_complete:
        print(f"The cluster has already restored {describe_backup(view)}. Nothing was changed.")
    else:
        print(f"Restored {describe_backup(view)}, as a new epoch.")
    if later_revoked_ids:
        print(
            f"Devices that were revoked after the backup, and stay so: {len(later_revoked_ids):,}."
        )
    if placed_count:
        print(f"Devices that keep a later site or sharing than the backup's: {placed_count:,}.")
    print(_LOSS_NOTICE)
    with connect_operator(arguments) as client:
        _report_restrictions(view, client.get_status())
        if client.request("GET", "/v1/restore/restricted-overlap", None, float) > time.time():
            print(_KEYLESS_REFUSAL)
    return 0


def _report_restrictions(saved: ClusterView, status: ClusterStatus) -> None:
    _report_changes("The fleet", saved.control.settings, status.settings, FLEET_SETTING_NAMES)
    for name in sorted({*saved.sites, *status.sites}):
        before, after = (
            item.get(name, DEFAULT_SITE_SETTINGS) for item in (saved.sites, status.sites)
        )
        _report_changes(f"The site {name!r}", before, after, SITE_SETTING_NAMES)


def _report_changes(subject: str, saved: object, current: object, names: Iterable[str]) -> None:
    for name in names:
        default = "updates" if name == "sharing" else "auto"
        saved_value, value = (getattr(item, name) or default for item in (saved, current))
        if value != saved_value:
            print(f"{subject} has {name} = {value}, not {saved_value}.")


def _read_directory_state(config: ClusterConfig) -> DirectoryState | None:
    if not config.secret_path.exists():  # The holder of a named token needs no secret.
        return None
    return DirectoryState(read_certificate_stage(config), config.load_secrets())
