"""`sparsefed revoke`."""

import argparse
import sys
from collections.abc import Iterable

from sparsefed.cli.device_selection import add_device_arguments, list_selected_devices
from sparsefed.cli.options import add_config_argument, connect_operator
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.cluster.config.revocation_files import save_pages


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
    add_device_arguments(parser)
    parser.add_argument(
        "--erase",
        action="store_true",
        help="also remove their IDs, sites and reports from the cluster and from later backups",
    )


def run_command(arguments: argparse.Namespace) -> int:
    device_ids = list_selected_devices(arguments)
    with connect_operator(arguments) as client:
        (client.erase_devices if arguments.erase else client.revoke_devices)(device_ids)
        save_revocations(arguments, client.list_revocation_pages())
    print(f"Devices revoked{' and erased' if arguments.erase else ''}: {len(device_ids):,}.")
    return 0


def save_revocations(arguments: argparse.Namespace, pages: Iterable[bytes]) -> None:
    """Add `pages` to the configuration directory, if a cluster can be started from it."""
    if (config := load_config(arguments.config)).secret_path.exists():
        try:
            save_pages(config, pages)
        except OSError as error:
            print(
                f"{config.directory} lacks the revocations and restrictions: {error}",
                file=sys.stderr,
            )
