"""Checks the promises P1 to P6 against the histories of a run.

The coordinator's records are claims, which the checker compares with what the devices sent and
received. It shares the payload codec with the product, but none of its merge or ledger code.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import zip_longest
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from sparsefed.audit.epochs import check_restored_versions
from sparsefed.audit.events import ClusterObserved, VersionClaim
from sparsefed.audit.history import EVENTS_FILE_NAME, PAYLOADS_FILE_NAME
from sparsefed.audit.result import AuditResult
from sparsefed.audit.shard import ShardSummary, audit_shard
from sparsefed.audit.sums import check_sums
from sparsefed.audit.updates import Update
from sparsefed.audit.versions import check_durability, check_quorum, check_staged_updates
from sparsefed.errors import InputError
from sparsefed.process.worker_pool import MapFunction, open_parallel_map
from sparsefed.protocol.messages import Verdict

# A worker process needs as long to start as to audit about this much history.
_HISTORY_BYTES_PER_PROCESS = 4_000_000


class VersionPart(NamedTuple):
    """One of `part_count` disjoint sets of versions, with the updates that they must contain."""

    part_index: int
    part_count: int

    def has_base(self, base_version: int) -> bool:
        return base_version % self.part_count == self.part_index


def audit_histories(directories: Sequence[Path]) -> AuditResult:
    """Audit the histories that the shards of one run wrote to `directories`."""
    with open_parallel_map(choose_worker_count(list_history_files(directories))) as map_function:
        return distribute_audit(directories, map_function)


def distribute_audit(directories: Sequence[Path], map_function: MapFunction) -> AuditResult:
    shards = list(map_function(audit_shard, directories))
    return check_shards(shards, VersionPart(0, 1), map_function)


def check_shards(
    shards: Sequence[ShardSummary], part: VersionPart, map_function: MapFunction
) -> AuditResult:
    """Check the versions of `part`. `shards` have only the updates of that part."""
    _validate_shards(shards)
    result = _merge_shards(shards)
    clusters = select_observations(shards)
    for cluster, restored in zip_longest(clusters, clusters[1:]):
        _audit_epoch(result, shards, part, cluster, restored, map_function)
    epoch_ids = {0}.union(*(shard.epochs for shard in shards))
    if epoch_ids - {cluster.epoch_id for cluster in clusters}:
        result.gaps.append("no history has the cluster's versions, so no sum was recomputed")
    return result


def list_history_files(directories: Sequence[Path]) -> list[Path]:
    paths = [d / name for d in directories for name in (EVENTS_FILE_NAME, PAYLOADS_FILE_NAME)]
    if missing := [path for path in paths if not path.is_file()]:
        raise InputError(f"{missing[0].parent} is not a history: it has no {missing[0].name}")
    return paths


def choose_worker_count(paths: Sequence[Path]) -> int:
    return sum(path.stat().st_size for path in paths) // _HISTORY_BYTES_PER_PROCESS


def _validate_shards(shards: Sequence[ShardSummary]) -> None:
    if len({(s.description.shell_bounds, s.description.shard_count) for s in shards}) != 1:
        raise InputError("the histories differ in model or shard count: they are not of one run")
    index, count = Counter(s.description.shard_index for s in shards).most_common(1)[0]
    if count > 1:
        raise InputError(f"{count} histories are of shard {index}")


def _list_gaps(shards: Sequence[ShardSummary]) -> Iterator[str]:
    shard_count = shards[0].description.shard_count
    if missing := sorted(set(range(shard_count)) - {s.description.shard_index for s in shards}):
        yield f"{len(missing)} of {shard_count} shards have no history, first shard {missing[0]}"
    for shard in shards:
        if not shard.is_closed:
            index = shard.description.shard_index
            yield f"the history of shard {index} ends before its shard finished"
    if count := sum(shard.unmeasured_device_count for shard in shards):
        yield f"the final mass of {count} devices was not recorded"


def _merge_shards(shards: Sequence[ShardSummary]) -> AuditResult:
    verdicts = Counter(update.verdict for shard in shards for update in shard.updates)
    return AuditResult(
        violations=[violation for shard in shards for violation in shard.violations],
        gaps=list(_list_gaps(shards)),
        device_count=sum(shard.device_count for shard in shards),
        maximum_wire_bytes=max(shard.maximum_wire_bytes for shard in shards),
        maximum_charged_bytes=max(shard.maximum_charged_bytes for shard in shards),
        unreconciled_device_count=sum(shard.unreconciled_device_count for shard in shards),
        lost_with_disk_device_count=sum(shard.lost_with_disk_device_count for shard in shards),
        acknowledged_count=verdicts[Verdict.ACKNOWLEDGED],
        refused_count=verdicts[Verdict.REFUSED],
        duplicate_request_count=sum(shard.duplicate_request_count for shard in shards),
    )


def select_observations(shards: Sequence[ShardSummary]) -> list[ClusterObserved]:
    """Return the last state of each epoch, in the order of the epochs."""
    by_epoch: dict[int, list[ClusterObserved]] = defaultdict(list)
    for shard in shards:
        for epoch_id, cluster in shard.clusters.items():
            by_epoch[epoch_id].append(cluster)
    return list(map(_merge_observations, by_epoch.values()))


def _merge_observations(clusters: Sequence[ClusterObserved]) -> ClusterObserved:
    """Return the last state, with the downloads of all shards that saw its versions."""
    last = max(clusters, key=lambda c: (len(c.versions), len(c.staged_updates)))
    items = (item for c in clusters if c.versions == last.versions for item in c.downloads)
    downloads = {(item.version, item.checksums or ()): item for item in items}
    return replace(last, downloads=tuple(downloads[key] for key in sorted(downloads)))


def _audit_epoch(
    result: AuditResult,
    shards: Sequence[ShardSummary],
    part: VersionPart,
    cluster: ClusterObserved,
    restored: ClusterObserved | None,
    map_function: MapFunction,
) -> None:
    """Check all of the epoch `cluster`, but count only what the next one, `restored`, has kept."""
    description = shards[0].description
    has_all_uploads = sum(shard.is_closed for shard in shards) == description.shard_count
    if count := cluster.other_device_count:
        has_all_uploads = False
        result.gaps.append(f"{count} devices outside the run have had updates acknowledged")
    epochs = [epoch for shard in shards if (epoch := shard.epochs.get(cluster.epoch_id))]
    announced_versions = {version for epoch in epochs for version in epoch.announced_versions}
    observed_shells = {
        key: device for epoch in epochs for key, device in epoch.observed_shells.items()
    }
    result.violations += check_durability(
        cluster, observed_shells, max(announced_versions, default=0)
    )

    head_version = max((claim.version for claim in cluster.versions), default=0)
    updates_by_base: dict[int, list[Update]] = defaultdict(list)
    updates = [u for shard in shards for u in shard.updates if u.epoch_id == cluster.epoch_id]
    for update in updates:
        updates_by_base[min(update.name.base_version, head_version)].append(update)

    # Versions from before the first contact hold other devices' updates.
    first_contact_version = min(announced_versions, default=head_version)
    first_version = cluster.first_version if cluster.epoch_id else first_contact_version
    claims = [
        claim
        for claim in cluster.versions
        if claim.version > first_version and part.has_base(claim.version - 1)
    ]
    check = partial(check_sums, bounds=description.shell_bounds, has_all_uploads=has_all_uploads)
    outcomes = map_function(check, claims, [updates_by_base[c.version - 1] for c in claims])
    for claim, outcome in zip(claims, outcomes, strict=True):
        result.violations += [*outcome.violations, *check_quorum(claim, description.quorum)]
        if outcome.gap:
            result.gaps.append(outcome.gap)
            result.unverified_version_count += 1
        if restored is None or claim.version <= restored.first_version:
            result.acknowledged_count += outcome.unanswered_applied_count
            _count_version(result, claim)

    open_updates = updates_by_base[head_version]
    staged = cluster.staged_updates if part.has_base(head_version) else ()
    result.violations += check_staged_updates(staged, head_version, open_updates, has_all_uploads)
    if restored is None:
        unanswered = {(u.device_number, u.name.digest) for u in open_updates if u.verdict is None}
        result.acknowledged_count += len(unanswered.intersection(staged))
        result.staged_count = len(staged)
    else:
        result.violations += check_restored_versions(cluster, restored)
        _count_lost_updates(result, updates, restored.first_version)


def _count_version(result: AuditResult, claim: VersionClaim) -> None:
    update_count = claim.update_counts[0]
    result.committed_version_count += 1
    result.applied_count += update_count
    if claim.quorum:
        result.minimum_update_count = min(result.minimum_update_count or update_count, update_count)


def _count_lost_updates(result: AuditResult, updates: list[Update], restored_version: int) -> None:
    """An update that the backup has staged is not lost: it counts in the next epoch."""
    for update in updates:
        if update.verdict is Verdict.ACKNOWLEDGED and update.name.base_version >= restored_version:
            result.acknowledged_count -= 1
            result.lost_in_restore_count += not update.is_in_backup
