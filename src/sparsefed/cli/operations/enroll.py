"""`sparsefed enroll`."""

import argparse
import sys
from pathlib import Path

from sparsefed.cli.operations.revoke import save_revocations
from sparsefed.cli.options import StoreOnceAction, add_config_argument, connect_operator
from sparsefed.cli.privacy_options import add_sharing_argument
from sparsefed.cli.site_moves import add_rename_argument, report_moves
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.cluster.config.revocation_files import collect_revocations
from sparsefed.errors import InputError
from sparsefed.operations.enrollment import InventoryRow
from sparsefed.operations.enrollment_directory import (
    CHUNK_SIZE,
    write_enrollment_directories,
    write_enrollment_directory,
)
from sparsefed.operations.inventory import parse_tier, read_inventory
from sparsefed.process.worker_pool import open_parallel_map
from sparsefed.protocol.credentials import CREDENTIAL_FILE_NAME, load_credential

_MAXIMUM_PROCESS_COUNT = 8


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--device", metavar="ID", help="enroll one device; needs --site and --tier")
    source.add_argument(
        "--inventory",
        action=StoreOnceAction,
        type=Path,
        metavar="CSV",
        help="a file with columns device_id, site and tier",
    )
    parser.add_argument("--site", help="the site of --device")
    parser.add_argument("--tier", metavar="MB", help="the memory of --device: 128, 256 or 512")
    parser.add_argument(
        "--output-directory",
        type=Path,
        required=True,
        help="receives the files for --device, or one subdirectory per device of --inventory",
    )
    parser.add_argument(
        "--replace-revoked", action="store_true", help="issue new credentials to revoked devices"
    )
    add_rename_argument(parser)
    add_sharing_argument(parser)


def run_command(arguments: argparse.Namespace) -> int:
    rows = _read_rows(arguments)
    with connect_operator(arguments) as client:
        manifest, initial_weights = client.get_model()
        revocations = collect_revocations(load_config(arguments.config), client)
        revoked_ids = frozenset(item.device_id for item in revocations)
        moved_ids: list[str] = []
        credentials = client.enroll_devices(
            rows,
            arguments.replace_revoked,
            revoked_ids,
            arguments.rename_sites,
            moved_ids.extend,
            arguments.sharing,
        )
        save_revocations(arguments, client.list_revocation_pages())
    report_moves(moved_ids)
    output_directory, keeps_sharing = arguments.output_directory, arguments.sharing is None
    if arguments.inventory:
        # File creation dominates a large enrollment. Threads were slower than one process.
        process_count = min(len(credentials) // CHUNK_SIZE, _MAXIMUM_PROCESS_COUNT)
        with open_parallel_map(process_count) as parallel_map:
            write_enrollment_directories(
                output_directory,
                credentials,
                manifest,
                initial_weights,
                parallel_map,
                keeps_sharing,
            )
    elif credentials:
        write_enrollment_directory(
            output_directory, credentials[0], manifest, initial_weights, keeps_sharing
        )
    else:
        raise InputError(f"device {arguments.device!r} is revoked; add --replace-revoked")
    if revoked_count := len(rows) - len(credentials):
        print(
            f"Revoked devices skipped: {revoked_count:,}. See --replace-revoked.", file=sys.stderr
        )
    print(f"Devices enrolled: {len(credentials):,}. Credentials are in {output_directory}.")
    return 0


def _read_rows(arguments: argparse.Namespace) -> list[InventoryRow]:
    if arguments.inventory:
        if arguments.site or arguments.tier:
            raise InputError(
                "--site and --tier apply to --device; an inventory has its own columns"
            )
        return read_inventory(arguments.inventory)
    if arguments.site is None or arguments.tier is None:
        raise InputError("--device needs --site and --tier")
    directory = arguments.output_directory
    if (directory / CREDENTIAL_FILE_NAME).exists():
        owner = load_credential(directory).device_id
        if owner != arguments.device:
            raise InputError(f"{directory} holds the files of device {owner!r}; use another one")
    return [InventoryRow(arguments.device, arguments.site, parse_tier(arguments.tier))]
