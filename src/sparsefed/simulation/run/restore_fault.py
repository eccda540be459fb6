"""Backs up a simulation's cluster, and later restores it after the loss of every disk."""

from functools import partial
from pathlib import Path

from sparsefed.audit.collector import record_backup_start, record_lost_cluster, record_restore
from sparsefed.coordinator.fleet.records import Clock
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.operations.backup.archive import read_archive
from sparsefed.operations.backup.messages import EntryBatch
from sparsefed.operations.backup.snapshot import list_updates
from sparsefed.operations.backup.transfer import create_backup, restore_backup
from sparsefed.simulation.run.clock_gate import ClockGate
from sparsefed.simulation.run.shard_pool import ShardPool


def back_up_cluster(cluster: LocalCluster, gate: ClockGate, limit: float) -> None:
    """Write a backup while the clock runs up to `limit`."""
    gate.run_between_windows(lambda shards: shards.record_history(record_backup_start))
    gate.set_limit(limit)
    with cluster.create_operator_client() as client:
        create_backup(client, _get_backup_path(cluster))


def wipe_and_restore_cluster(cluster: LocalCluster, shards: ShardPool) -> None:
    """Call it between windows, because the audit needs the exact state that is lost."""
    shards.record_history(record_lost_cluster)
    with cluster.create_operator_client() as client:
        clock = client.request("GET", "/v1/clock", None, Clock)
        for node in cluster.nodes.values():
            node.wipe_disk()
        cluster.start()
        cluster.wait_until_ready()
        view = restore_backup(client, _get_backup_path(cluster), simulated_clock=clock).view
    digests = _read_staged_digests(_get_backup_path(cluster), view.head.version)
    shards.record_history(partial(record_restore, digests))


def _read_staged_digests(path: Path, version: int) -> dict[int, bytes]:
    """The cluster cannot be asked, because it publishes a sealed version at once."""
    parts = (part for part in read_archive(path) if isinstance(part, EntryBatch))
    updates = (list_updates(part.values, version, version)[version] for part in parts)
    return {update.device_number: update.digest for items in updates for update in items}


def _get_backup_path(cluster: LocalCluster) -> Path:
    return cluster.config.directory / "simulation.backup"
