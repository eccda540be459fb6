"""The audit in three steps, so that no host needs all histories (journal/audit.md).

1. Each shard's host checks its own devices, and splits their updates by base version.
2. One host for each part recomputes the sums of that part's versions.
3. The results of the parts are merged.

`part-I.updates` and `part-I.audit` end with one MessagePack record and a trailer: the format
version, and the record's offset, size and CRC-32. Payloads precede the record.
"""

import hashlib
import struct
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import replace
from functools import partial, reduce
from io import BytesIO
from operator import or_
from pathlib import Path
from typing import TypeVar

import msgspec

from sparsefed.audit import checker
from sparsefed.audit.checker import VersionPart
from sparsefed.audit.events import PayloadRange
from sparsefed.audit.history import append_payload, find_files, read_payload
from sparsefed.audit.result import AuditResult
from sparsefed.audit.shard import ShardSummary, audit_shard
from sparsefed.errors import InputError
from sparsefed.files import write_with_cleanup
from sparsefed.process.worker_pool import open_parallel_map

_MAXIMUM_PART_COUNT = 1_000
_UPDATES_FILE_NAME = "part-{}.updates"
_RESULT_FILE_NAME = "part-{}.audit"
_FORMAT_VERSION = 1
_TRAILER = struct.Struct("<HQQI")

ItemT = TypeVar("ItemT")


class _ShardPart(msgspec.Struct):
    part: VersionPart
    shard: ShardSummary
    """With all findings about the devices, but only the updates of `part`."""


class _PartResult(msgspec.Struct):
    part: VersionPart
    cluster_digest: bytes
    """Of the coordinator's claims that the part was compared with."""
    result: AuditResult


def split_histories(directories: Sequence[Path], part_count: int) -> None:
    """Check the devices of each history, and write `part_count` files into its directory."""
    if not 1 <= part_count <= _MAXIMUM_PART_COUNT:
        raise InputError(f"the part count must be 1 to {_MAXIMUM_PART_COUNT:,}, not {part_count}")
    worker_count = checker.choose_worker_count(checker.list_history_files(directories))
    with open_parallel_map(min(worker_count, len(directories))) as map_function:
        list(map_function(partial(_split_history, part_count=part_count), directories))


def audit_part(directories: Sequence[Path], part_index: int) -> AuditResult:
    """Check the shards' files of one part, and also write the result to the first directory."""
    paths = find_files(directories, _UPDATES_FILE_NAME.format(part_index))
    records = [_read_record(path, _ShardPart) for path in paths]
    part = VersionPart(part_index, records[0].part.part_count)
    for path, record in zip(paths, records, strict=True):
        if record.part != part:
            raise InputError(f"{path} holds {record.part}, but expected {part}")
    shards = [record.shard for record in records]
    with open_parallel_map(checker.choose_worker_count(paths)) as map_function:
        result = checker.check_shards(shards, part, map_function)
    digest = hashlib.sha256(msgspec.msgpack.encode(checker.select_observations(shards))).digest()
    result_path = directories[0] / _RESULT_FILE_NAME.format(part_index)
    _write_record(result_path, BytesIO(), _PartResult(part, digest, result))
    return result


def merge_parts(directories: Sequence[Path]) -> AuditResult:
    """Return the result of the whole audit. A missing part is a gap."""
    paths = find_files(directories, _RESULT_FILE_NAME.format("*"))
    records = [_read_record(path, _PartResult) for path in paths]
    if len({(record.part.part_count, record.cluster_digest) for record in records}) > 1:
        raise InputError(
            "the results differ in part count or in the cluster's versions: audit every part "
            "with the same shards of one run"
        )
    index_counts = Counter(record.part.part_index for record in records)
    index, count = index_counts.most_common(1)[0]
    if count > 1:
        raise InputError(f"{count} results are of part {index}")
    result = _merge_results([record.result for record in records])
    part_count = records[0].part.part_count
    if missing := sorted(set(range(part_count)) - index_counts.keys()):
        result.gaps.append(
            f"{len(missing)} of {part_count} parts have no result, first part {missing[0]}"
        )
    return result


def _split_history(directory: Path, part_count: int) -> None:
    shard = audit_shard(directory)
    for part_index in range(part_count):
        part, payloads = VersionPart(part_index, part_count), BytesIO()
        updates = [update for update in shard.updates if part.has_base(update.name.base_version)]
        for update in updates:
            if update.payload:
                update.payload = append_payload(payloads, update.read_payload())
        path = directory / _UPDATES_FILE_NAME.format(part_index)
        _write_record(path, payloads, _ShardPart(part, replace(shard, updates=updates)))


def _merge_results(parts: Sequence[AuditResult]) -> AuditResult:
    """Every part repeats the findings about devices, and has its own updates and versions."""
    update_counts = [part.minimum_update_count for part in parts if part.minimum_update_count]
    return AuditResult(
        violations=_compute_union(part.violations for part in parts),
        gaps=_compute_union(part.gaps for part in parts),
        device_count=max(part.device_count for part in parts),
        maximum_wire_bytes=max(part.maximum_wire_bytes for part in parts),
        maximum_charged_bytes=max(part.maximum_charged_bytes for part in parts),
        unreconciled_device_count=max(part.unreconciled_device_count for part in parts),
        lost_with_disk_device_count=max(part.lost_with_disk_device_count for part in parts),
        acknowledged_count=sum(part.acknowledged_count for part in parts),
        refused_count=sum(part.refused_count for part in parts),
        duplicate_request_count=max(part.duplicate_request_count for part in parts),
        applied_count=sum(part.applied_count for part in parts),
        staged_count=sum(part.staged_count for part in parts),
        committed_version_count=sum(part.committed_version_count for part in parts),
        unverified_version_count=sum(part.unverified_version_count for part in parts),
        minimum_update_count=min(update_counts, default=0),
        lost_in_restore_count=sum(part.lost_in_restore_count for part in parts),
    )


def _compute_union(multisets: Iterable[list[ItemT]]) -> list[ItemT]:
    return list(reduce(or_, (Counter(items) for items in multisets)).elements())


def _write_record(path: Path, payloads: BytesIO, record: _ShardPart | _PartResult) -> None:
    """Payload paths are not stored, because the file is read on another host."""
    location = append_payload(payloads, msgspec.msgpack.encode(record, enc_hook=lambda _: None))
    trailer = _TRAILER.pack(_FORMAT_VERSION, *msgspec.structs.astuple(location))
    write_with_cleanup(path, [payloads.getvalue(), trailer], mode=0o644)


def _read_record(path: Path, record_type: type[ItemT]) -> ItemT:
    with path.open("rb") as file:
        trailer_offset = file.seek(max(path.stat().st_size - _TRAILER.size, 0))
        version, offset, size, checksum = _TRAILER.unpack(file.read().ljust(_TRAILER.size))
    if (version, offset + size) != (_FORMAT_VERSION, trailer_offset):
        raise InputError(f"{path} is truncated, or not of format version {_FORMAT_VERSION}")
    content = read_payload(path, PayloadRange(offset, size, checksum))
    try:
        return msgspec.msgpack.decode(content, type=record_type, dec_hook=lambda *_: path)
    except msgspec.DecodeError as error:
        raise InputError(f"{path} has an invalid record: {error}") from error
