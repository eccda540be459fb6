"""`sparsefed export`."""

import argparse
from pathlib import Path
from typing import Any

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from sparsefed.cli.options import (
    add_config_argument,
    add_model_name_argument,
    connect_operator,
    parse_version,
)
from sparsefed.errors import InputError
from sparsefed.model.layout import unflatten_slice
from sparsefed.model.manifest import Manifest
from sparsefed.model.weights import compute_weights
from sparsefed.operations.client import OperatorClient
from sparsefed.process.output_files import (
    check_output,
    get_message_stream,
    write_output,
)
from sparsefed.protocol.tiers import TIERS, get_shell_count


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_config_argument(parser)
    add_model_name_argument(parser)
    parser.add_argument(
        "--output", type=Path, required=True, help="the .safetensors file, or - for standard output"
    )
    parser.add_argument(
        "--version", type=parse_version, help="a number or a tag; default: the newest"
    )
    size = parser.add_mutually_exclusive_group()
    size.add_argument(
        "--width", type=float, help="one of the manifest's widths; default: the widest"
    )
    size.add_argument("--tier", type=int, choices=TIERS, help="the width that this tier holds")


def run_command(arguments: argparse.Namespace) -> int:
    check_output(arguments.output)
    with connect_operator(arguments) as client:
        manifest, version, lattice, initial_weights = client.read_in_one_epoch(
            lambda: _download_version(client, arguments)
        )
    shell_count = _select_shell_count(manifest, arguments.width, arguments.tier)
    lattice = lattice[: manifest.shell_bounds[shell_count]]
    weights = compute_weights(manifest, lattice, initial_weights)
    width = manifest.widths[shell_count - 1]
    metadata = {"version": str(version), "width": str(width), "manifest": manifest.to_json()}
    content = safetensors.numpy.save(unflatten_slice(manifest, weights, shell_count), metadata)
    write_output(arguments.output, [content])
    print(
        f"Wrote version {version} at width {width:g} to {arguments.output}.",
        file=get_message_stream(arguments.output),
    )
    return 0


def _download_version(
    client: OperatorClient, arguments: argparse.Namespace
) -> tuple[Manifest, int, NDArray[np.signedinteger[Any]], NDArray[np.float32] | None]:
    manifest = client.get_manifest()
    version = client.get_status().version if arguments.version is None else arguments.version
    version = client.resolve_version(version)
    return manifest, version, client.download_lattice(version), client.get_initial_weights()


def _select_shell_count(manifest: Manifest, width: float | None, tier: int | None) -> int:
    if tier is not None:
        return get_shell_count(tier, manifest)
    if width is None:
        return manifest.shell_count
    if width not in manifest.widths:
        raise InputError(f"--width {width:g} is not one of the model's widths {manifest.widths}")
    return manifest.widths.index(width) + 1
