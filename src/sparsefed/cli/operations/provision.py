"""`sparsefed provision`."""

import argparse
import sys
from collections.abc import Sequence
from pathlib import Path

from sparsefed.cli.operations.revoke import save_revocations
from sparsefed.cli.options import StoreOnceAction, add_config_argument, connect_operator
from sparsefed.cli.privacy_options import add_sharing_argument
from sparsefed.cli.site_moves import add_rename_argument, report_moves
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.cluster.config.revocation_files import collect_revocations
from sparsefed.coordinator.devices.totals.activity import DeviceState
from sparsefed.errors import InputError
from sparsefed.operations.access.provisioning import provision_devices, write_image_directory
from sparsefed.operations.device_status import DeviceStatus
from sparsefed.operations.inventory import read_factory_inventory


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
    parser.add_argument(
        "--inventory",
        action=StoreOnceAction,
        type=Path,
        metavar="CSV",
        help="a file with columns device_id, site, tier and factory_key",
    )
    parser.add_argument(
        "--image-directory",
        type=Path,
        metavar="DIR",
        help="receives the files for the firmware image, which hold no secret",
    )
    add_rename_argument(parser)
    add_sharing_argument(parser)


def run_command(arguments: argparse.Namespace) -> int:
    if not arguments.inventory and not arguments.image_directory:
        raise InputError("pass --inventory, --image-directory or both")
    with connect_operator(arguments) as client:
        if arguments.inventory:
            rows, key_digests = read_factory_inventory(arguments.inventory)
            revocations = collect_revocations(load_config(arguments.config), client)
            skipped_ids, reused_key_ids, moved_ids, erased_ids = provision_devices(
                client,
                rows,
                key_digests,
                revocations=revocations,
                rename_sites=arguments.rename_sites,
                sharing=arguments.sharing,
            )
            save_revocations(arguments, client.list_revocation_pages())
            report_moves(moved_ids)
            for device_id in reused_key_ids:
                notice = f"{device_id} has the factory key of a revoked unit, which is valid again."
                print(notice, file=sys.stderr)
            if skipped_ids:
                _report_skipped_rows(
                    list(client.get_devices(sorted({*skipped_ids} - {*erased_ids})))
                )
            if erased_ids:
                print(f"Erased devices skipped: {len(erased_ids):,}.", file=sys.stderr)
            device_count = len(rows) - len(skipped_ids)
            print(f"Devices provisioned: {device_count:,}. Each enrolls at its first boot.")
        if arguments.image_directory:
            write_image_directory(client, arguments.image_directory, arguments.sharing)
            print(f"The files for the firmware image are in {arguments.image_directory}.")
    return 0


def _report_skipped_rows(devices: Sequence[DeviceStatus]) -> None:
    valid_ids = [item.device_id for item in devices if item.state is not DeviceState.REVOKED]
    if revoked_count := len(devices) - len(valid_ids):
        print(f"Revoked devices skipped: {revoked_count:,}. See replace-device.", file=sys.stderr)
    if valid_ids:
        print(
            f"Rows of valid devices skipped: {len(valid_ids):,}. See replace-device: their factory "
            f"keys may be those of revoked units. The first is {valid_ids[0]!r}.",
            file=sys.stderr,
        )
