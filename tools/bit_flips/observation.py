"""What a node serves, for a comparison with what it served before a flip."""

from collections.abc import Collection, Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.operations.client import OperatorClient
from sparsefed.simulation.run.bit_flips import RECORD_LOG_KINDS, BitFlip, flip_random_bit

VIOLATION = "violation"


class ViolationError(Exception):
    """A node served a wrong value, or neither recovered nor stopped with the file's name."""


class Trial(NamedTuple):
    mode: str
    flip: BitFlip
    outcome: str


def flip_node_bit(
    data_directory: Path, generator: np.random.Generator, kinds: Collection[str] = ()
) -> BitFlip:
    flip = flip_random_bit(data_directory, generator, kinds)
    # Only a rebuild of the table needs such a blob.
    if flip.kind in RECORD_LOG_KINDS and flip.kind != "table" and generator.random() < 0.5:
        (data_directory / "table" / "header").write_bytes(b"")
    return flip


def create_client(cluster: LocalCluster, node_name: str, retry_seconds: float) -> OperatorClient:
    config = cluster.config
    return OperatorClient(
        [config.get_node(node_name).operator_address],
        config.load_authority("operator"),
        config.load_operator_token(),
        retry_seconds,
    )


def read_values(
    cluster: LocalCluster, node_name: str, retry_seconds: float = 60
) -> Iterator[tuple[str, object]]:
    """Yield each kind of stored data, as this node serves it. Changes none of it."""
    with create_client(cluster, node_name, retry_seconds) as client:
        status = client.get_status()
        for field in ("version", "day", "deadline", "device_count", "settings", "plan"):
            yield field, getattr(status, field)
        records = client.get_device_records(range(status.device_count))
        yield "device records", records
        device_ids = [record.device_id for record in records]
        yield "devices by ID", client.request("POST", "/v1/devices/status", device_ids, object)
        yield "versions", client.list_versions()
        yield "lattice", client.download_lattice(status.version).tobytes()
        yield "staged updates", client.list_staged_updates()


def check_values(values: Iterator[tuple[str, object]], expected: dict[str, object]) -> None:
    for name, value in values:
        if value != expected[name]:
            raise ViolationError(f"wrong {name}: {value!r:.2000}, not {expected[name]!r:.2000}")
