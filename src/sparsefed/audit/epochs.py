"""Relates the epochs of a run. Each restore starts one, from a backup of the previous one."""

from collections.abc import Iterable, Iterator, Sequence

from sparsefed.audit import events
from sparsefed.audit.result import Violation


def split_epochs(
    device_events: Iterable[events.DeviceEvent],
) -> list[tuple[int, list[events.DeviceEvent]]]:
    """Return the ID of each epoch that one device was in, with its events there, in order."""
    epochs: list[tuple[int, list[events.DeviceEvent]]] = [(0, [])]
    for event in device_events:
        if isinstance(event, events.EpochEntered) and event.epoch_id != epochs[-1][0]:
            epochs.append((event.epoch_id, []))
        epochs[-1][1].append(event)
    return epochs


def check_epoch_order(device_events: Iterable[events.DeviceEvent]) -> Iterator[Violation]:
    """A device changes only to the cluster's current epoch."""
    cluster_epoch_id = device_epoch_id = 0
    for event in device_events:
        if isinstance(event, events.BackupRestored):
            cluster_epoch_id = event.epoch_id
        elif isinstance(event, events.EpochEntered):
            if event.epoch_id not in (device_epoch_id, cluster_epoch_id):
                yield Violation(
                    "P4",
                    f"device {event.device_number} entered epoch {event.epoch_id} while the "
                    f"cluster was in epoch {cluster_epoch_id}",
                )
            device_epoch_id = event.epoch_id


def find_merging_epoch(
    restores: Sequence[events.BackupRestored], epoch_id: int, base_version: int
) -> int:
    """Return the epoch that merges the updates of `base_version` in the history of `epoch_id`."""
    ids = [0, *(restore.epoch_id for restore in restores)]
    index = ids.index(epoch_id) if epoch_id in ids else 0
    while index and base_version < restores[index - 1].version:
        index -= 1
    return ids[index]


def check_restored_versions(
    lost: events.ClusterObserved, restored: events.ClusterObserved
) -> Iterator[Violation]:
    if restored.versions[: restored.first_version] != lost.versions[: restored.first_version]:
        yield Violation(
            "P4", f"the restore changed a record of the versions up to {restored.first_version}"
        )
