"""Adds the coordinator's claims to a history, through the operator API."""

from collections.abc import Callable, Collection

import numpy as np

from sparsefed.audit import events
from sparsefed.audit.history import HistoryWriter, compute_lattice_checksums
from sparsefed.coordinator.models.records import Epoch, VersionRecord
from sparsefed.errors import InputError
from sparsefed.operations.client import OperatorClient
from sparsefed.operations.connection import ClusterUnavailableError

# The checksums of all other versions are compared with the lattices that devices activated.
_DOWNLOADED_VERSION_COUNT = 8
ALL_DOWNLOADS = slice(None)

HistoryRecorder = Callable[[HistoryWriter, OperatorClient, list[int]], None]
"""Adds to the history of the shard that has the given device numbers."""


def collect_verdicts(writer: HistoryWriter, client: OperatorClient) -> None:
    """Record the coordinator's verdicts on the uploads whose replies the devices have not seen.

    Call it after a wipe and when the devices have stopped. The audit confirms each claim against
    the sums; without the claims it must try every subset of those uploads.
    """
    numbers = writer.list_unanswered_devices()
    for number, record in zip(numbers, client.get_device_records(numbers), strict=True):
        receipt = record.receipt
        if receipt.verdict is not None:
            claim = events.VerdictClaimed(number, receipt.sequence, receipt.digest, receipt.verdict)
            writer.record_claim(claim)


def collect_cluster_state(
    writer: HistoryWriter, client: OperatorClient, device_ids: Collection[str] = ()
) -> None:
    writer.record_claim(read_cluster_state(client, writer.description.shell_bounds, device_ids))


def read_cluster_state(
    client: OperatorClient,
    shell_bounds: tuple[int, ...],
    device_ids: Collection[str] = (),
    download_part: slice = ALL_DOWNLOADS,
) -> events.ClusterObserved:
    """Return the versions and the staged updates. Call it once all shards' devices have stopped.

    `device_ids` are those of all shards, if the cluster may have others. Shards that all call it
    can each download the newest version, and `download_part` of the other selected ones.
    """
    while True:
        records = client.list_versions()
        head_version = records[-1].version if records else 0
        # The audit reports an acknowledged update without a readable payload as lost.
        updates = client.list_staged_updates(only_readable=True)
        staged = tuple((update.device_number, update.digest) for update in updates)
        status = client.get_status()
        retained = [record.version for record in records if record.version >= status.oldest_version]
        named = {*status.rollouts.tags.values(), *status.rollouts.pins.values()} - {0}
        selected = sorted({*_select_evenly(retained), *named})
        downloads = tuple(
            _download_version(client, version, shell_bounds)
            for version in selected[:-1][download_part] + selected[-1:]
        )
        # A commit in the meantime moves the staged updates and the retention window.
        if not client.list_versions(head_version + 1):
            break
    versions = tuple(map(_create_claim, records))
    epoch = client.request("GET", "/v1/epoch", None, Epoch)
    other_count = _count_other_devices(client, device_ids)
    return events.ClusterObserved(
        versions, downloads, staged, epoch.epoch_id, epoch.first_version, other_count
    )


def _count_other_devices(client: OperatorClient, device_ids: Collection[str]) -> int:
    if not 0 < len(device_ids) < (device_count := client.get_status().device_count):
        return 0
    own_ids = set(device_ids)
    return sum(
        record.device_id not in own_ids and record.acknowledged_version is not None
        for record in client.get_device_records(range(device_count))
    )


def record_backup_start(writer: HistoryWriter, _: OperatorClient, numbers: list[int]) -> None:
    for number in numbers:
        writer.record_claim(events.BackupStarted(number))


def record_lost_cluster(writer: HistoryWriter, client: OperatorClient, _: list[int]) -> None:
    """Record the state that a restore is about to discard."""
    collect_verdicts(writer, client)
    if writer.description.shard_index == 0:
        collect_cluster_state(writer, client)


def record_restore(
    digests: dict[int, bytes], writer: HistoryWriter, client: OperatorClient, numbers: list[int]
) -> None:
    """Record the start of an epoch. `digests` has the backup's staged updates, by device."""
    epoch = client.request("GET", "/v1/epoch", None, Epoch)
    for number in numbers:
        writer.record_claim(
            events.BackupRestored(number, epoch.epoch_id, epoch.first_version, digests.get(number))
        )


def _select_evenly(versions: list[int]) -> list[int]:
    count = min(len(versions), _DOWNLOADED_VERSION_COUNT)
    return [versions[index] for index in np.linspace(0, len(versions) - 1, count, dtype=int)]


def _download_version(
    client: OperatorClient, version: int, bounds: tuple[int, ...]
) -> events.VersionDownload:
    try:
        lattice = client.download_lattice(version)
    except (ClusterUnavailableError, InputError):
        return events.VersionDownload(version, None)
    return events.VersionDownload(version, compute_lattice_checksums(lattice, bounds))


def _create_claim(record: VersionRecord) -> events.VersionClaim:
    return events.VersionClaim(
        record.version,
        tuple(record.update_counts),
        tuple(record.sum_digests),
        tuple(record.checksums),
        record.quorum,
    )
