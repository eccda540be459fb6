"""`sparsefed cluster up`, `wait`, `add-node`, `remove-node` and `recover`."""

import argparse
import asyncio
import itertools
import shlex
import signal
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from sparsefed.cli.cluster_options import (
    NODE_HELP,
    NODE_METAVAR,
    add_creation_arguments,
    create_cluster_from_arguments,
    list_conflicts,
    parse_node,
)
from sparsefed.cli.error_messages import describe_error
from sparsefed.cli.operations.rotate import (
    parse_days,
    print_progress,
    rotate_node_credentials,
)
from sparsefed.cli.options import add_config_argument
from sparsefed.cluster.administration import (
    add_node,
    check_new_node,
    lock_current_config,
    remove_node,
    start_without_voters,
)
from sparsefed.cluster.config.cluster_config import (
    CONFIG_FILE_NAME,
    ClusterConfig,
    NodeConfig,
    create_operator_client,
    load_config,
)
from sparsefed.errors import InputError
from sparsefed.files import create_directory, write_with_cleanup
from sparsefed.local_cluster.launcher import LocalCluster, create_local_node
from sparsefed.process.cores import count_usable_cores

_DEFAULT_NODE_COUNT = 3
_MAXIMUM_NODE_COUNT = 64
_MAXIMUM_GATEWAY_COUNT = 4
_POLL_SECONDS = 0.2
# The name and ports that an unfinished `add-node` without an argument has chosen.
_PENDING_NODE_FILE_NAME = "pending_node.json"
# Replaces a removed node's certificates once its credentials are rotated.
_ROTATED_FILE_NAME = "rotated"
_RECOVERY_RISK = (
    "Without the missing voters' logs, the others cannot prove that their own disks are current. "
    "If one of them has an old or replaced disk, acknowledged updates and published versions may "
    "be lost."
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    subparsers = parser.add_subparsers(metavar="ACTION", required=True)
    actions = {}
    for name, run_action in [
        ("up", _run_local_cluster),
        ("wait", _wait_for_cluster),
        ("add-node", _add_node),
        ("remove-node", _remove_node),
        ("recover", _recover_cluster),
    ]:
        summary = run_action.__doc__
        actions[name] = subparsers.add_parser(name, help=summary, description=summary)
        actions[name].set_defaults(run_action=run_action)
        if name != "up":
            add_config_argument(actions[name])

    add = actions["up"].add_argument
    add("directory", type=Path, help="the cluster's directory; a new one is created if needed")
    add("--node-count", type=int, help=f"1, or at least 3 (default: {_DEFAULT_NODE_COUNT})")
    add_creation_arguments(actions["up"])

    add = actions["wait"].add_argument
    add("--timeout-seconds", type=_parse_seconds, default=60, help="default: %(default)s")

    add = actions["add-node"].add_argument
    add("node", nargs="?", metavar=NODE_METAVAR, help=f"{NODE_HELP} (default: on this machine)")
    add("--non-voting", action="store_true", help="serve devices and store blobs, without etcd")

    add = actions["remove-node"].add_argument
    add("name", help="the node to remove; it may be running or dead")
    add("--timeout-seconds", type=_parse_seconds, default=600, help="default: %(default)s")
    add("--keep-credentials", action="store_true", help="do not rotate what the node's files hold")
    add(
        "--overlap-days",
        type=parse_days,
        help="for how long a device can exchange its old secret, even one without a key, which "
        "the node's files can then take over (default: 30 days, only with a key)",
    )

    add = actions["recover"].add_argument
    add("--missing-node", action="append", required=True, metavar="NAME", help="may be repeated")
    add("--accept-data-loss", action="store_true", help=_RECOVERY_RISK)


def run_command(arguments: argparse.Namespace) -> int:
    arguments.run_action(arguments)
    return 0


def _parse_seconds(text: str) -> float:
    with suppress(ValueError):
        if float(text) >= 0:
            return float(text)
    raise argparse.ArgumentTypeError(f"{text!r} is not a number of seconds")


def _run_local_cluster(arguments: argparse.Namespace) -> None:
    """Run a cluster on this machine until it is interrupted."""
    cluster = LocalCluster(_load_or_create_config(arguments))
    if any(cluster.get_unready_reason(name) is None for name in cluster.nodes):
        raise InputError(f"the cluster in {arguments.directory} is already running")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with cluster, suppress(KeyboardInterrupt):
        for node in cluster.config.nodes:
            print(f"{node.name}: devices {node.device_address}, https://{node.operator_address}/")
        print(f"Logs are in {cluster.config.directory / 'logs'}. For other commands:")
        print(f"  export SPARSEFED_CONFIG={shlex.quote(str(cluster.config.directory))}")
        print("The cluster is ready. Press Ctrl-C to stop it.", flush=True)
        try:
            _watch_configured_nodes(cluster)
        finally:
            cluster.drain()


def _load_or_create_config(arguments: argparse.Namespace) -> ClusterConfig:
    if (arguments.directory / CONFIG_FILE_NAME).exists():
        config = load_config(arguments.directory)
        conflicts = list_conflicts(arguments, config)
        if arguments.node_count not in (None, len(config.nodes)):
            conflicts.append("node_count")
        if conflicts:
            raise InputError(
                f"{arguments.directory} already holds a cluster that differs in "
                f"{', '.join(conflicts)}; leave out the options to start it, "
                "or choose another directory"
            )
        return config
    node_count = _DEFAULT_NODE_COUNT if arguments.node_count is None else arguments.node_count
    if not 1 <= node_count <= _MAXIMUM_NODE_COUNT:
        raise InputError(f"--node-count must be from 1 to {_MAXIMUM_NODE_COUNT}, not {node_count}")
    cores_per_node = count_usable_cores() // node_count
    return create_cluster_from_arguments(
        arguments,
        arguments.directory,
        [create_local_node(f"node{index}") for index in range(node_count)],
        gateway_count=min(max(cores_per_node // 2, 1), _MAXIMUM_GATEWAY_COUNT),
        drain_seconds=0,
    )


def _watch_configured_nodes(cluster: LocalCluster) -> None:
    """Start and stop nodes as `add-node` and `remove-node` change cluster.toml."""
    while True:
        running_nodes = [node for node in cluster.nodes.values() if node.is_running]
        time.sleep(_POLL_SECONDS)
        for node in running_nodes:
            if not node.is_running:
                print(f"{node.name} has exited; see {node.log_path}.", flush=True)
        with suppress(InputError):  # The operator may be editing the file.
            if (config := load_config(cluster.config.directory)).nodes != cluster.config.nodes:
                cluster.apply_config(config)
                print(f"The nodes are now {', '.join(cluster.nodes)}.", flush=True)


def _wait_for_cluster(arguments: argparse.Namespace) -> None:
    """Wait until the cluster exists and all its nodes are ready."""
    deadline = time.monotonic() + arguments.timeout_seconds
    while (reason := _get_unready_reason(arguments.config)) is not None:
        if time.monotonic() > deadline:
            raise TimeoutError(f"not ready after {arguments.timeout_seconds:g} s: {reason}")
        time.sleep(_POLL_SECONDS)


def _get_unready_reason(config_path: Path) -> str | None:
    try:
        with create_operator_client(load_config(config_path), retry_seconds=0) as client:
            nodes = client.get_status().nodes
    except (InputError, OSError) as error:  # `cluster up` may still be creating the directory.
        return describe_error(error)
    unready_names = [node.name for node in nodes if not node.is_ready]
    return f"waiting for {', '.join(unready_names)}" if unready_names else None


def _add_node(arguments: argparse.Namespace) -> None:
    """Add a node to a running cluster."""
    config = load_config(arguments.config)
    check_new_node(config, _select_new_node(config, arguments))
    pending_path = config.directory / _PENDING_NODE_FILE_NAME
    with lock_current_config(arguments.config, print_progress) as config:
        node = _select_new_node(config, arguments)
        if arguments.node is None:
            write_with_cleanup(pending_path, [msgspec.json.encode(node)])
        identity_path = config.get_identity_path(node.name, "peer")
        identity_path.with_name(_ROTATED_FILE_NAME).unlink(missing_ok=True)
        try:
            add_node(config, node)
        except InputError:
            pending_path.unlink(missing_ok=True)
            raise
        command = ["sparsefed", "node", "--config", str(arguments.config), "--name", node.name]
        print_progress(
            f"Added {node.name}. Unless 'cluster up' runs this cluster, copy the directory to\n"
            f"{node.host}, without authority_keys/ and the other nodes' keys, and run:\n"
            f"  {shlex.join(command)}\n"
            "Install the release that the other nodes run: an earlier one cannot join."
        )
        pending_path.unlink(missing_ok=True)  # Until the result is printed, a repeat is expected.


def _select_new_node(config: ClusterConfig, arguments: argparse.Namespace) -> NodeConfig:
    """Return the same node for the repeat of an interrupted command, also without a name."""
    names = (f"node{index}" for index in itertools.count())
    name = next(name for name in names if all(node.name != name for node in config.nodes))
    is_voter = not arguments.non_voting
    if arguments.node is None:
        with suppress(FileNotFoundError, msgspec.DecodeError):
            content = (config.directory / _PENDING_NODE_FILE_NAME).read_bytes()
            if (node := msgspec.json.decode(content, type=NodeConfig)).voter == is_voter:
                return node
        return msgspec.structs.replace(create_local_node(name), voter=is_voter)
    address = parse_node(arguments.node, name).device_address
    name = next((node.name for node in config.nodes if node.device_address == address), name)
    return msgspec.structs.replace(parse_node(arguments.node, name), voter=is_voter)


def _remove_node(arguments: argparse.Namespace) -> None:
    """Remove a node once the others hold its data, and rotate its credentials."""
    name = arguments.name
    with lock_current_config(arguments.config, print_progress) as config:
        identity_directory = config.get_identity_path(name, "peer").parent
        rotated_path = identity_directory / _ROTATED_FILE_NAME
        if any(node.name == name for node in config.nodes):
            create_directory(identity_directory)  # It tells a repeated command that `name` existed.
            rotated_path.unlink(missing_ok=True)
        elif identity_directory not in config.directory.glob("nodes/*"):
            config.get_node(name)
        elif rotated_path.exists():
            print(f"{name} is already removed, and its credentials are rotated.")
            return
        config = remove_node(config, name, arguments.timeout_seconds, print_progress)
        print_progress(f"Removed {name}. If it is running, it stops. Its data is no longer needed.")
        is_rotated = False
        try:
            if not arguments.keep_credentials:
                rotate_node_credentials(config, arguments.overlap_days)
                is_rotated = True
                for path in identity_directory.glob("*.pem"):
                    path.unlink()
                rotated_path.touch()
        finally:
            if not is_rotated:
                print(f"The files of {name} stay valid until 'remove-node {name}' rotates them.")


def _recover_cluster(arguments: argparse.Namespace) -> None:
    """Start a cluster that has no quorum although a voter stays missing."""
    config = load_config(arguments.config)
    if not arguments.accept_data_loss:
        raise InputError(f"{_RECOVERY_RISK} Add --accept-data-loss to continue.")
    asyncio.run(start_without_voters(config, arguments.missing_node))
    with create_operator_client(config) as client:
        print(f"The cluster runs again, at version {client.get_status().version}.")
