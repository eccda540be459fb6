"""The voters train through the flips. They must repair each one, and pass the audit."""

import asyncio
import time
from collections.abc import Collection, Iterator, Mapping
from contextlib import suppress
from http import HTTPStatus
from http.client import HTTPException
from pathlib import Path
from unittest import mock

import numpy as np
from aetcd.rpc import kv_pb2, rpc_pb2

from sparsefed.cluster.node.checksummed_json import CorruptFileError
from sparsefed.cluster.services.blob_maintenance import list_cluster_blobs
from sparsefed.coordinator.devices.table import RecordTable
from sparsefed.errors import InputError
from sparsefed.etcd.files.database_file import (
    REVISION_BUCKET,
    CorruptDatabaseError,
    check_database_file,
    get_database_path,
    list_spans,
)
from sparsefed.etcd.files.history import read_history_times
from sparsefed.etcd.files.log import CorruptLogError, summarize_log
from sparsefed.etcd.process import FIXED_OPTIONS
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.local_cluster.local_node import LocalNode
from sparsefed.simulation.run.bit_flips import BitFlip
from sparsefed.storage.blob_directory import BlobDirectory
from sparsefed.storage.blobs import BlobUnavailableError
from sparsefed.storage.etcd_client import READ_TIMEOUT_SECONDS, EtcdEndpoint
from sparsefed.storage.etcd_store import EtcdStore
from sparsefed.storage.metadata import MetadataUnavailableError
from tests.support.corruption import flip_bits, truncate_etcd_log, write_log_entries
from tests.support.etcd import connect_etcd, kill_nodes
from tests.support.polling import TIMEOUT_SECONDS, wait_until
from tests.support.scripted_fleet import ScriptedDevice, ScriptedFleet, run_fleet
from tools.bit_flips.observation import (
    VIOLATION,
    Trial,
    ViolationError,
    check_values,
    flip_node_bit,
    read_values,
)

DEVICE_COUNT = 30
QUORUM = 3
POLL_SECONDS = 0.3
REPAIR_OUTCOMES = {b'"device_table_rebuilt"': "table rebuilt", b'"etcd_rejoin"': "member rejoined"}
MODE_SHARES = {
    "running": 0.6,
    "node restarts": 0.15,
    "another node rejoins empty": 0.15,
    "all nodes restart": 0.1,
}
FAILURE_MODE_SHARES = {
    "power loss": 0.2,
    "power loss with a lagging voter": 0.4,
    "a paused voter gets a copy": 0.15,
    "node restarts while another rejoins": 0.25,
}
# Such a flip hides records, which no checksum shows. Few of the random ones hit a count.
ELEMENT_COUNT_SHARE = 0.4
ELEMENT_COUNT_OFFSET = 10
# A running voter must repair this file before a later cold start needs it.
HISTORY_FILE_SHARE = 0.1


def run_trials(
    directory: Path,
    flip_count: int,
    generator: np.random.Generator,
    kinds: Collection[str],
    mode_shares: Mapping[str, float],
    node_count: int,
    python: str,
) -> Iterator[Trial]:
    """After a violation, the remaining trials get a new cluster."""
    while flip_count:
        with (
            mock.patch("sys.executable", python),  # The default of `LocalNode.python`.
            run_fleet(
                directory / str(flip_count),
                DEVICE_COUNT,
                QUORUM,
                node_count,
                voter_count=node_count,
            ) as fleet,
        ):
            asyncio.run(truncate_etcd_log(fleet.cluster))
            while flip_count:
                flip_count -= 1
                yield (trial := _run_trial(fleet, generator, kinds, mode_shares))
                if trial.outcome.startswith(VIOLATION):
                    break
            else:
                result = fleet.run_audit()
                if result.violations or result.applied_count != result.acknowledged_count:
                    raise ViolationError(f"the audit failed: {result}")


def _run_trial(
    fleet: ScriptedFleet,
    generator: np.random.Generator,
    kinds: Collection[str],
    mode_shares: Mapping[str, float],
) -> Trial:
    cluster = fleet.cluster
    nodes = list(cluster.nodes.values())
    # If these get the damaged database, it and its copies are a majority.
    indices = generator.permutation(len(nodes))[: len(nodes) // 2 + 1]
    node, *other_nodes = (nodes[index] for index in indices)
    mode = str(generator.choice(list(mode_shares), p=list(mode_shares.values())))
    for device in fleet.devices[:QUORUM]:
        _contribute_update(device)
    expected = dict(read_values(cluster, node.name))
    log_size = node.log_path.stat().st_size
    inject_flip = _inject_flip if mode in MODE_SHARES else _inject_flip_with_failure
    flip = inject_flip(cluster, node, other_nodes, mode, generator, kinds)
    try:
        check_values(read_values(cluster, node.name), expected)
        cluster.wait_until_ready()
        for name in cluster.nodes:
            check_values(read_values(cluster, name), expected)
        fleet.finish_round(TIMEOUT_SECONDS)
        wait_until(lambda: asyncio.run(_are_copies_intact(cluster, node)))
        cluster.wait_until_ready()
    except (ViolationError, AssertionError, OSError, InputError) as error:
        return Trial(mode, flip, f"{VIOLATION}: {error!r}")
    log = node.log_path.read_bytes()[log_size:]
    outcomes = (outcome for event, outcome in REPAIR_OUTCOMES.items() if event in log)
    return Trial(mode, flip, next(outcomes, "intact"))


def _inject_flip(
    cluster: LocalCluster,
    node: LocalNode,
    other_nodes: list[LocalNode],
    mode: str,
    generator: np.random.Generator,
    kinds: Collection[str],
) -> BitFlip:
    if mode == "all nodes restart":
        cluster.stop()
    elif mode == "node restarts":
        node.drain()
    node.pause()
    node.wait_until_paused()
    flip = flip_node_bit(node.data_directory, generator, kinds)
    node.resume()
    if mode == "another node rejoins empty":
        other_nodes[0].kill()  # Without a stop record, it replaces its data with a copy.
    cluster.start()
    return flip


def _inject_flip_with_failure(
    cluster: LocalCluster,
    node: LocalNode,
    other_nodes: list[LocalNode],
    mode: str,
    generator: np.random.Generator,
    kinds: Collection[str],
) -> BitFlip:
    if mode == "a paused voter gets a copy":
        for other_node in other_nodes:
            other_node.pause()
        asyncio.run(truncate_etcd_log(cluster))
    elif mode != "power loss":
        kill_nodes(cluster, *(other_node.name for other_node in other_nodes))
    if mode == "power loss with a lagging voter":  # The others' logs then begin after its end.
        asyncio.run(write_log_entries(cluster, FIXED_OPTIONS["snapshot-count"]))
    if mode.startswith("power loss"):
        kill_nodes(cluster, *cluster.nodes)
    elif mode == "node restarts while another rejoins":
        node.drain()
    node.pause()
    node.wait_until_paused()
    flip = _flip_targeted_bit(node.data_directory, generator, kinds)
    for paused_node in (node, *other_nodes):
        paused_node.resume()
    cluster.start()
    return flip


def _flip_targeted_bit(
    data_directory: Path, generator: np.random.Generator, kinds: Collection[str]
) -> BitFlip:
    sample = 1 if kinds else generator.random()
    if sample < ELEMENT_COUNT_SHARE:
        return _flip_element_count(data_directory, generator)
    if sample < ELEMENT_COUNT_SHARE + HISTORY_FILE_SHARE:
        path = data_directory / "etcd" / "history.json"
        offset, bit_index = divmod(int(generator.integers(8 * path.stat().st_size)), 8)
        flip_bits(path, offset, 1 << bit_index)
        return BitFlip(path.name, path, offset, bit_index)
    return flip_node_bit(data_directory, generator, kinds)


def _flip_element_count(data_directory: Path, generator: np.random.Generator) -> BitFlip:
    """Clear the lowest set bit of a page's count. Prefer one that hides a key's newest record."""
    data = (path := get_database_path(data_directory / "etcd")).read_bytes()
    offsets, hiding_offsets, hidden_start, index = [], {}, 0, 0
    for span, bucket, revision_key in list_spans(data):
        if bucket == REVISION_BUCKET and revision_key is None:
            offsets.append(span.start + ELEMENT_COUNT_OFFSET)
            hidden_start, index = data[offsets[-1]] & data[offsets[-1]] - 1, 0
        elif bucket == REVISION_BUCKET and revision_key:
            record = kv_pb2.KeyValue.FromString(data[span.start + len(revision_key) : span.stop])
            hiding_offsets[record.key] = offsets[-1] if index >= hidden_start else 0
            index += 1
    offset = int(generator.choice(sorted(filter(None, hiding_offsets.values())) or offsets))
    flip_bits(path, offset, mask := data[offset] & -data[offset])
    return BitFlip("element count", path, offset, mask.bit_length() - 1)


def _contribute_update(device: ScriptedDevice) -> None:
    """Like an agent, repeat a request that gets no verdict."""
    send_request = device.post

    def send_until_answered(body: bytes) -> tuple[int, bytes]:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            with suppress(OSError, HTTPException):
                if (response := send_request(body))[0] != HTTPStatus.SERVICE_UNAVAILABLE:
                    return response
            time.sleep(POLL_SECONDS)
        return send_request(body)

    with mock.patch.object(device, "post", send_until_answered):
        device.contribute()


async def _hash_history(endpoint: EtcdEndpoint, revision: int) -> list[int]:
    """Hash at `revision` and just after the last compaction. Together they cover all records."""
    hashes = []
    for _ in range(2):
        request = rpc_pb2.HashKVRequest(revision=revision)
        response = await endpoint.call("HashKV", request, READ_TIMEOUT_SECONDS)
        hashes.append(response.hash)
        revision = max(response.compact_revision, 0) + 1
    return hashes


async def _are_copies_intact(cluster: LocalCluster, node: LocalNode) -> bool:
    """Return whether all members have equal data, and `node` has intact files."""
    request = rpc_pb2.RangeRequest(key=b"\0", range_end=b"\0")
    contents = set()
    try:
        async with connect_etcd(cluster) as client:
            for endpoint in client.list_endpoints():
                response = await endpoint.call("Range", request, READ_TIMEOUT_SECONDS)
                request.revision = request.revision or response.header.revision
                entries = [(item.key, item.value, item.mod_revision) for item in response.kvs]
                contents.add((*await _hash_history(endpoint, request.revision), *entries))
            status = await endpoint.call("Status", rpc_pb2.StatusRequest(), READ_TIMEOUT_SECONDS)
            _, pointers = await list_cluster_blobs(EtcdStore(client))
        blobs = BlobDirectory(node.data_directory / "blobs")
        for pointer in pointers:
            blobs.read(pointer.key)
        RecordTable(node.data_directory / "table").verify_range(range(DEVICE_COUNT))
        check_database_file(node.data_directory / "etcd")
        read_history_times(node.data_directory / "etcd")
        log = summarize_log(node.data_directory / "etcd")
        if log is None or log.position[1] < status.raftIndex:
            contents.clear()
    except (
        MetadataUnavailableError,
        BlobUnavailableError,
        CorruptLogError,
        CorruptDatabaseError,
        CorruptFileError,
        OSError,
    ):
        contents.clear()
    if len(contents) != 1:
        await asyncio.sleep(POLL_SECONDS)
    return len(contents) == 1
