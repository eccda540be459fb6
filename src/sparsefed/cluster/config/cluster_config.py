"""cluster.toml and the files beside it."""

import ipaddress
import os
import socket
from collections import Counter
from collections.abc import Sequence
from enum import IntEnum
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec.structs import replace

from sparsefed.budget.recipe import PRESETS, change_recipe
from sparsefed.budget.settings import Settings
from sparsefed.cluster.config.credential_files import read_certificate, read_secrets, read_token
from sparsefed.coordinator.state.records import ClusterSecrets
from sparsefed.documents import read_text, read_toml
from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest
from sparsefed.operations.client import OperatorClient
from sparsefed.process.output_files import write_output
from sparsefed.protocol.addresses import ADDRESS_PATTERN
from sparsefed.protocol.credentials import INITIAL_WEIGHTS_FILE_NAME, MANIFEST_FILE_NAME

CONFIG_FILE_NAME = "cluster.toml"
TOKEN_VARIABLE = "SPARSEFED_TOKEN"
DEFAULT_PORT = 8440
VOTER_COUNTS = (3, 5)

Port = Annotated[int, msgspec.Meta(ge=1, le=65532)]
NodeName = Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9][A-Za-z0-9._-]{0,62}\Z")]
Host = Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9.:_-]{1,253}\Z")]
Address = Annotated[str, msgspec.Meta(pattern=ADDRESS_PATTERN)]

Listener = Literal["device", "operator", "peer"]
"""Each kind of listener has its own certificate authority."""


class PeerService(IntEnum):
    """The services that only other nodes use. The value is the offset from `peer_port`."""

    BLOBS = 0
    COLD_START = 1
    ETCD_CLIENT = 2
    ETCD_PEER = 3


class NodeConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """One node's addresses. docs/configuration.md describes the keys."""

    name: NodeName
    host: Host
    device_port: Port = DEFAULT_PORT
    operator_port: Port = DEFAULT_PORT + 1
    peer_port: Port = DEFAULT_PORT + 2
    voter: bool = True
    listen_host: Host | None = None
    peer_listen_port: Port | None = None

    @property
    def device_address(self) -> str:
        return format_address(self.host, self.device_port)

    @property
    def operator_address(self) -> str:
        return format_address(self.host, self.operator_port)

    @property
    def is_loopback(self) -> bool:
        address = parse_ip_address(self.host)
        return address.is_loopback if address else self.host == "localhost"

    def get_peer_address(self, service: PeerService) -> str:
        return format_address(self.host, self.peer_port + service)

    @property
    def blob_address(self) -> tuple[str, int]:
        return self.host, self.peer_port + PeerService.BLOBS

    def get_listen_host(self) -> str:
        """Return the IP address to bind. etcd does not accept a host name."""
        if self.listen_host is not None:
            return self.listen_host
        if parse_ip_address(self.host) is not None:
            return self.host
        if self.host == "localhost":
            return "127.0.0.1"
        return "::" if socket.has_dualstack_ipv6() else "0.0.0.0"

    def get_peer_listen_port(self, service: PeerService) -> int:
        return (self.peer_listen_port or self.peer_port) + service


class ClusterConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The content of cluster.toml, and the `directory` that holds it."""

    directory: Path
    format_version: Literal[1] = 1
    cluster_id: NodeName
    gateway_count: Annotated[int, msgspec.Meta(ge=1, le=256)] | None = None
    device_addresses: tuple[Address, ...] = ()
    drain_seconds: Annotated[float, msgspec.Meta(ge=0, le=60)] = 2.0
    election_timeout_seconds: Annotated[float, msgspec.Meta(ge=0.1, le=5)] = 0.5
    metadata_quota_bytes: Annotated[int, msgspec.Meta(ge=2**22, le=2**40)] | None = None
    simulated_start_time: Annotated[float, msgspec.Meta(ge=0, le=2**33)] | None = None
    settings: Settings = Settings()
    nodes: tuple[NodeConfig, ...]

    def __post_init__(self) -> None:
        check_nodes(self.nodes)

    @property
    def uses_etcd(self) -> bool:
        return len(self.nodes) > 1

    @property
    def operator_token_path(self) -> Path:
        return self.directory / "operator.token"

    @property
    def secret_path(self) -> Path:
        return self.directory / "cluster.secret"

    def get_node(self, name: str) -> NodeConfig:
        for node in self.nodes:
            if node.name == name:
                return node
        names = ", ".join(node.name for node in self.nodes)
        raise InputError(f"{self.directory / CONFIG_FILE_NAME} has no node {name!r}, only {names}")

    def get_authority_path(self, listener: Listener) -> Path:
        return self.directory / f"{listener}_authority.pem"

    def get_authority_key_path(self, listener: Listener) -> Path:
        return self.directory / "authority_keys" / f"{listener}.key"

    def list_device_generations(self) -> list[int]:
        """Return the generations of the device authority, or none before its first rotation."""
        paths = self.get_device_authority_path(0).parent.glob("*.pem")
        return sorted(int(path.stem) for path in paths if path.stem.isdecimal())

    def get_device_authority_path(self, generation: int) -> Path:
        return self.directory / "device_authorities" / f"{generation}.pem"

    def get_gateway_identity_path(self, generation: int) -> Path:
        """Return the file with the certificate and private key that all gateways present."""
        return self.get_device_authority_path(generation).with_suffix(".gateway.pem")

    def get_storage_key_path(self, generation: int) -> Path:
        """Return the file with the key that encrypts the credentials in the metadata."""
        return self.get_device_authority_path(generation).with_suffix(".storage.key")

    def list_storage_key_generations(self) -> list[int]:
        """Each rotation of the certificates adds one, except those of release 0.3.1 or earlier."""
        generations = self.list_device_generations()
        return [item for item in generations if self.get_storage_key_path(item).exists()]

    def get_identity_path(self, node_name: str, listener: Listener) -> Path:
        """Return the file with the node's certificate and private key."""
        return self.directory / "nodes" / node_name / f"{listener}.pem"

    def get_data_directory(self, node_name: str) -> Path:
        return self.directory / "data" / node_name

    def load_manifest(self) -> Manifest:
        return Manifest.from_json(read_text(self.directory / MANIFEST_FILE_NAME))

    def find_initial_weights(self) -> Path | None:
        path = self.directory / INITIAL_WEIGHTS_FILE_NAME
        return path if path.exists() else None

    def load_operator_token(self) -> str:
        return read_token(self.operator_token_path)

    def load_secret(self) -> bytes:
        return self.load_secrets().current

    def load_secrets(self) -> ClusterSecrets:
        return read_secrets(self.secret_path)

    def load_authority(self, listener: Listener) -> str:
        """Return the authority's certificate as PEM."""
        return read_certificate(self.get_authority_path(listener))


def load_config(path: Path) -> ClusterConfig:
    """Read `path`, which is a cluster.toml or its directory. Its recipe overrides the preset's."""
    if path.is_dir():
        path /= CONFIG_FILE_NAME
    try:
        fields = read_toml(path)
    except FileNotFoundError as error:
        raise InputError(f"{path} does not exist; 'sparsefed init' creates it") from error
    try:
        config = parse_config(fields | {"directory": path.absolute().parent})
    except ValueError as error:
        raise InputError(f"{path}: {error}") from error
    if config.settings.recipe is None:
        return config
    recipe = change_recipe(PRESETS[config.settings.preset], fields["settings"]["recipe"])
    return replace(config, settings=replace(config.settings, recipe=recipe))


def parse_config(fields: dict[str, Any]) -> ClusterConfig:
    """Return the validated configuration. Constructing a Struct does not check its fields."""
    builtins = msgspec.to_builtins(fields, enc_hook=str)
    try:
        return msgspec.convert(builtins, ClusterConfig, dec_hook=lambda _, text: Path(text))
    except msgspec.ValidationError as error:
        raise InputError(str(error)) from error


def save_config(config: ClusterConfig) -> None:
    fields = msgspec.to_builtins(config, enc_hook=str)
    del fields["directory"]
    # Nodes of an earlier release, as in a benchmark, refuse a switch that they do not know.
    fields["settings"] = {k: v for k, v in fields["settings"].items() if v is not False}
    content = msgspec.toml.encode(_omit_none(fields))
    write_output(config.directory / CONFIG_FILE_NAME, [content], keeps_owner=True)


def save_nodes(config: ClusterConfig, members: Sequence[NodeConfig]) -> ClusterConfig:
    """List `members` in cluster.toml. An entry with a member's address keeps its local edits."""
    entries = {(node.name, node.blob_address): node for node in config.nodes}
    nodes = tuple(
        replace(entries.get((node.name, node.blob_address), node), voter=node.voter)
        for node in members
    )
    if nodes != config.nodes:
        save_config(config := replace(config, nodes=nodes))
    return config


def create_operator_client(
    config: ClusterConfig, retry_seconds: float = 30, token: str | None = None
) -> OperatorClient:
    """`token` defaults to $SPARSEFED_TOKEN, and then to the directory's operator token."""
    token = token or os.environ.get(TOKEN_VARIABLE)
    if token is not None and not (token.isascii() and token.strip().isalnum()):
        raise InputError(f"${TOKEN_VARIABLE} is empty or not a token; correct it or unset it")
    return OperatorClient(
        [node.operator_address for node in config.nodes],
        config.load_authority("operator"),
        token.strip() if token else config.load_operator_token,
        retry_seconds,
    )


def connect_operator(
    config_path: str | os.PathLike[str], token: str | None = None, retry_seconds: float = 30
) -> OperatorClient:
    """Return a client for the cluster whose cluster.toml, or its directory, is `config_path`."""
    return create_operator_client(load_config(Path(config_path)), retry_seconds, token)


def check_nodes(nodes: Sequence[NodeConfig]) -> None:
    """Raise InputError unless `nodes` can form a cluster."""
    voter_count = sum(node.voter for node in nodes)
    if len(nodes) != 1 and not min(VOTER_COUNTS) <= voter_count <= max(VOTER_COUNTS) + 1:
        raise InputError(
            f"a cluster needs 1 node, or 3 or 5 voters, not {voter_count} "
            "(4 or 6 are allowed while a voter is added or replaced)"
        )
    identifiers = Counter(f"the name {node.name}" for node in nodes)
    for node in nodes:
        peer_addresses = map(node.get_peer_address, PeerService)
        identifiers.update([node.device_address, node.operator_address, *peer_addresses])
    identifier, count = identifiers.most_common(1)[0]
    if count > 1:
        raise InputError(f"{identifier} is used {count} times")


def format_address(host: str, port: int) -> str:
    # gRPC compares an IPv6 address with the canonical text of the one in the certificate.
    return f"[{parse_ip_address(host) or host}]:{port}" if ":" in host else f"{host}:{port}"


def parse_ip_address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    """Return None if `host` is a name."""
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None


def _omit_none(value: Any) -> Any:
    """TOML has no null value."""
    if isinstance(value, dict):
        return {key: _omit_none(item) for key, item in value.items() if item is not None}
    if isinstance(value, list | tuple):
        return [_omit_none(item) for item in value]
    return value
