"""The options that describe a new cluster, shared by `init` and `cluster up`."""

import argparse
import dataclasses
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

import msgspec
import numpy as np

from sparsefed.budget.recipe import PRESETS, Recipe
from sparsefed.budget.settings import Settings, get_default_daily_bytes
from sparsefed.cli.options import SETTING_OPTIONS, format_option
from sparsefed.cli.telemetry_options import split_names
from sparsefed.cluster.config.cluster_config import DEFAULT_PORT, Address, ClusterConfig, NodeConfig
from sparsefed.cluster.config.creation import create_cluster
from sparsefed.cluster.config.initial_weights import read_initial_weights
from sparsefed.documents import read_text
from sparsefed.errors import InputError
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.ports import create_node_config
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.addresses import parse_address
from sparsefed.telemetry.tables import normalize_name

NODE_METAVAR = "[NAME=]HOST[:PORT]"
NODE_HELP = f"it uses PORT (default {DEFAULT_PORT}) for devices and the next 5 ports for the rest"

_FORECASTER_OPTIONS = (
    "parameter_count",
    "target_column",
    "feature_columns",
    "horizon_steps",
    "target_scale",
)
_CONFIG_OPTIONS = ("gateway_count", "device_addresses", "simulated_start_time")
_CREATION_SETTINGS = (*SETTING_OPTIONS, "preset", "privacy_epsilon", "is_privacy_yearly")
_MODEL_FILE_OPTIONS = ("scenario", "manifest")
_MAXIMUM_HORIZON_STEPS = 100_000  # Over a day even with one row per second.


class _Model(NamedTuple):
    manifest: Manifest
    settings: Settings
    simulated_start_time: float | None = None


def add_creation_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("nodes").add_argument
    add("--voter-count", type=int, help="how many of the first nodes vote (default: 5, else 3)")
    add("--gateway-count", type=int, help="gateway processes per node (default: by core count)")
    add(
        "--device-address",
        dest="device_addresses",
        action="append",
        metavar="HOST:PORT",
        help="a load balancer for devices to use instead of the nodes; may be repeated",
    )
    add_model_arguments(parser)
    add = parser.add_argument_group("training (default: the planner chooses)").add_argument
    add("--preset", choices=list(PRESETS), help="a baseline, with the lattice that it needs")
    for name, (parse_number, description) in SETTING_OPTIONS.items():
        add(format_option(name), type=parse_number, help=description)
    add = parser.add_argument_group("local differential privacy").add_argument
    add(
        "--privacy-epsilon", type=float, metavar="X", help="each device sends one randomized update"
    )
    add(
        "--privacy-yearly",
        dest="is_privacy_yearly",
        action="store_const",
        const=True,
        help="one such update a year, instead of one in a device's life",
    )
    add = parser.add_argument_group("simulation").add_argument
    add("--scenario", type=Path, help="take the model, settings and simulated clock from this file")
    add("--simulated-start-time", type=float, help="start a simulated clock at this Unix time")


def add_model_arguments(parser: argparse.ArgumentParser) -> None:
    defaults = ForecasterConfig()
    add = parser.add_argument_group("the built-in forecaster").add_argument
    add("--parameter-count", type=int, help=f"default: {defaults.parameter_count}")
    add("--target-column", help=f"the column to forecast (default: {defaults.target_column})")
    add(
        "--feature-columns",
        type=split_names,
        metavar="A,B",
        help=f"the input columns (default: {','.join(defaults.feature_columns)}; "
        "with --target-column, only that column)",
    )
    add("--horizon-steps", type=int, help=f"rows ahead (default: {defaults.horizon_steps})")
    add(
        "--target-scale",
        type=float,
        help="the load, in the target's unit, below which differences hardly matter "
        "(default, also with --target-column: from each device's own load)",
    )
    add("--seed", type=int, help="the seed of version 0 (default: 0)")
    add = parser.add_argument_group("your own model").add_argument
    add("--manifest", type=Path, help="the model's manifest (JSON)")
    add("--initial-weights", type=Path, help="version 0: .safetensors, or flatten_slice's .npy")


def list_model_options(arguments: argparse.Namespace) -> list[str]:
    """Return the names of the given options of `add_model_arguments`."""
    names = (*_FORECASTER_OPTIONS, "seed", "manifest", "initial_weights")
    return list(_select_options(arguments, *names))


def derive_manifest(arguments: argparse.Namespace, current: Manifest, recipe: Recipe) -> Manifest:
    """Return the model of `add_model_arguments`. An omitted option has the value of `current`."""
    options = _select_forecaster_options(arguments, "manifest")
    if arguments.manifest is not None:
        return Manifest.from_json(read_text(arguments.manifest))
    if "forecaster" in current.attributes:
        config = ForecasterConfig.from_manifest(current)
        if arguments.target_column == config.target_column:  # Only a new column brings defaults.
            options = _select_options(arguments, *options)
        kept_names = (*_FORECASTER_OPTIONS, "multipliers")
        options = {name: getattr(config, name) for name in kept_names} | options
    elif not options.keys() - {"seed"}:
        raise InputError("the cluster trains its own model; name the new one with --manifest")
    seed = options.pop("seed", current.seed)
    return create_manifest(ForecasterConfig(**options), seed, recipe.needs_fine_lattice)


def list_conflicts(arguments: argparse.Namespace, config: ClusterConfig) -> list[str]:
    """Return the names of the given creation options that `config` was not created with."""
    expected = _select_options(arguments, *_CREATION_SETTINGS, *_CONFIG_OPTIONS, "voter_count")
    actual = msgspec.structs.asdict(config.settings) | msgspec.structs.asdict(config)
    actual["device_addresses"] = list(config.device_addresses)
    actual["voter_count"] = sum(node.voter for node in config.nodes)
    conflicts = [name for name, value in expected.items() if actual[name] != value]
    manifest = config.load_manifest()
    model_options = _select_options(arguments, *_FORECASTER_OPTIONS, "seed", *_MODEL_FILE_OPTIONS)
    if model_options and not _is_same_model(_create_model(arguments).manifest, manifest):
        conflicts += model_options
    if arguments.initial_weights is not None:
        weights = read_initial_weights(arguments.initial_weights, manifest)
        saved_path = config.find_initial_weights()
        if saved_path is None or not np.array_equal(np.load(saved_path), weights):
            conflicts.append("initial_weights")
    return conflicts


def create_cluster_from_arguments(
    arguments: argparse.Namespace, directory: Path, nodes: list[NodeConfig], **defaults: Any
) -> ClusterConfig:
    for address in arguments.device_addresses or ():
        _check_device_address(address)
    model = _create_model(arguments)
    weights_path = arguments.initial_weights
    options: dict[str, Any] = defaults | {"simulated_start_time": model.simulated_start_time}
    return create_cluster(
        directory,
        nodes,
        model.manifest,
        voter_count=arguments.voter_count,
        initial_weights=weights_path and read_initial_weights(weights_path, model.manifest),
        settings=msgspec.structs.replace(
            model.settings, **_select_options(arguments, *_CREATION_SETTINGS)
        ),
        **options | _select_options(arguments, *_CONFIG_OPTIONS),
    )


def derive_cluster_from_arguments(
    arguments: argparse.Namespace, directory: Path, nodes: list[NodeConfig], source: ClusterConfig
) -> ClusterConfig:
    """Create a cluster of other nodes that can restore the backups of `source`."""
    inherited = (*_FORECASTER_OPTIONS, *_MODEL_FILE_OPTIONS, *_CREATION_SETTINGS)
    if given := _select_options(arguments, *inherited, "seed", "initial_weights"):
        option = format_option(min(given))
        raise InputError(f"--from defines the model and the settings, so it excludes {option}")
    for address in arguments.device_addresses or ():
        _check_device_address(address)
    weights_path = source.find_initial_weights()
    return create_cluster(
        directory,
        nodes,
        source.load_manifest(),
        voter_count=arguments.voter_count,
        initial_weights=np.load(weights_path) if weights_path else None,
        credential_source=source,
        settings=source.settings,
        **{name: getattr(source, name) for name in _CONFIG_OPTIONS}
        | _select_options(arguments, *_CONFIG_OPTIONS),
    )


def parse_node(text: str, default_name: str, has_peers: bool = True) -> NodeConfig:
    """Parse `NODE_METAVAR`."""
    name, _, address = text.rpartition("=")
    try:
        parts = urlsplit(f"//{address}")
        if parts.hostname is None or parts.netloc != address:
            raise ValueError("no valid host")
        # etcd refuses a TLS handshake with such a server name.
        if has_peers and parts.hostname.endswith("."):
            raise ValueError("other nodes cannot connect to a host with a final dot; omit the dot")
        port = DEFAULT_PORT if parts.port is None else parts.port
        node = create_node_config(name or default_name, parts.hostname, port)
        return msgspec.convert(msgspec.to_builtins(node), NodeConfig)
    except (ValueError, msgspec.ValidationError) as error:
        raise InputError(f"node {text!r} is not a valid {NODE_METAVAR}: {error}") from error


def _create_model(arguments: argparse.Namespace) -> _Model:
    forecaster_options = _select_forecaster_options(arguments, *_MODEL_FILE_OPTIONS)
    if arguments.scenario is not None:
        if arguments.preset is not None:
            raise InputError("--scenario defines the preset, so it excludes --preset")
        from sparsefed.simulation.scenario.setup import (
            prepare_run,  # Slow to import, and rarely needed.
        )

        run = prepare_run(arguments.scenario)
        return _Model(run.manifest, run.settings, run.start_time)
    if arguments.manifest is not None:
        return _Model(Manifest.from_json(read_text(arguments.manifest)), Settings())
    seed = forecaster_options.pop("seed", 0)
    config = ForecasterConfig(**forecaster_options)
    daily_bytes = get_default_daily_bytes(config.parameter_count)
    has_fine_lattice = PRESETS[arguments.preset or "default"].needs_fine_lattice
    manifest = create_manifest(config, seed, has_fine_lattice)
    return _Model(manifest, Settings(daily_bytes=daily_bytes))


def _is_same_model(manifest: Manifest, stored: Manifest) -> bool:
    """Ignore `forecaster_format`: a cluster of an earlier release keeps its own."""
    if "forecaster" not in manifest.attributes or "forecaster" not in stored.attributes:
        return manifest.to_json() == stored.to_json()
    config, stored_config = map(ForecasterConfig.from_manifest, (manifest, stored))
    config = dataclasses.replace(config, forecaster_format=stored_config.forecaster_format)
    if config.design == stored_config.design:
        config = dataclasses.replace(config, target_scale=stored_config.target_scale)
    return (config, manifest.seed, manifest.index_limit) == (
        stored_config,
        stored.seed,
        stored.index_limit,
    )


def _select_forecaster_options(arguments: argparse.Namespace, *file_options: str) -> dict[str, Any]:
    options = _select_options(arguments, *_FORECASTER_OPTIONS, "seed")
    files = _select_options(arguments, *file_options)
    if files and len(given := [*files, *options]) > 1:
        first, second = map(format_option, given[:2])
        raise InputError(f"{first} defines the model, so it cannot be combined with {second}")
    if options.get("horizon_steps", 0) > _MAXIMUM_HORIZON_STEPS:
        raise InputError(f"--horizon-steps must be at most {_MAXIMUM_HORIZON_STEPS:,}")
    if arguments.target_column is not None:
        if not normalize_name(arguments.target_column):
            raise InputError(f"--target-column {arguments.target_column!r} names no column")
        options.setdefault("feature_columns", (arguments.target_column,))
        options.setdefault("target_scale", None)  # Another column can have another unit.
    return options


def _check_device_address(text: str) -> None:
    try:
        parse_address(msgspec.convert(text, Address))
    except (msgspec.ValidationError, InputError) as error:
        raise InputError(f"--device-address {text!r} is not a valid HOST:PORT") from error


def _select_options(arguments: argparse.Namespace, *names: str) -> dict[str, Any]:
    return {name: value for name in names if (value := getattr(arguments, name)) is not None}
