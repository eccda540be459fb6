"""`sparsefed replace-device`."""

import argparse
import sys
from pathlib import Path

from sparsefed.cli.operations.revoke import save_revocations
from sparsefed.cli.options import add_config_argument, connect_operator
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.cluster.config.revocation_files import collect_revocations
from sparsefed.operations.access.provisioning import provision_devices
from sparsefed.operations.enrollment import InventoryRow
from sparsefed.operations.inventory import parse_tier
from sparsefed.protocol.credentials import compute_factory_key_digest, read_factory_key


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
    parser.add_argument("--device", metavar="ID", required=True, help="keeps its ID and its site")
    parser.add_argument(
        "--factory-key-file", type=Path, metavar="FILE", required=True, help="of the new unit"
    )
    parser.add_argument("--tier", metavar="MB", help="the new unit's memory (default: unchanged)")


def run_command(arguments: argparse.Namespace) -> int:
    key_digest = compute_factory_key_digest(read_factory_key(arguments.factory_key_file))
    with connect_operator(arguments) as client:
        device = client.get_device(arguments.device)
        tier = device.tier if arguments.tier is None else parse_tier(arguments.tier)
        row = InventoryRow(arguments.device, device.site, tier)
        revocations = collect_revocations(load_config(arguments.config), client)
        result = provision_devices(
            client, [row], {row.device_id: key_digest}, replace_units=True, revocations=revocations
        )
        save_revocations(arguments, client.list_revocation_pages())
    if result.reused_key_ids:
        print("This factory key was revoked, and is now valid again.", file=sys.stderr)
    print(f"Replaced {row.device_id}. The new unit enrolls at its first boot.")
    return 0
