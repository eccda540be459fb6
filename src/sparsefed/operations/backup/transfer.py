"""The operator's side: moves a backup between a cluster and a file, in repeatable requests."""

import contextlib
import itertools
import secrets
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple, TypeVar, cast

import msgspec
import xxhash
from msgspec.structs import replace

from sparsefed.coordinator.devices.erasure import compute_pseudonym
from sparsefed.coordinator.devices.restrictions import (
    PlacementIndex,
    SettingIndex,
    decode_settings,
    encode_placement_pages,
)
from sparsefed.coordinator.devices.revocations import (
    PAGE_PREFIX,
    Revocation,
    compute_page_name,
    decode_exchanges,
    decode_pages,
    encode_pages,
)
from sparsefed.coordinator.fleet.keys import SITES_KEY
from sparsefed.coordinator.fleet.records import Clock
from sparsefed.coordinator.models.keys import (
    MODEL_KEY,
    OBSERVATIONS_KEY,
    PLAN_KEY,
    get_model_prefix,
)
from sparsefed.coordinator.state.records import ConfigurationState
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.errors import InputError
from sparsefed.operations.backup.archive import read_archive, write_archive
from sparsefed.operations.backup.devices import RecordEditor, join_batches, reset_records
from sparsefed.operations.backup.messages import (
    BATCH_BYTES,
    RECORD_PAGE_SIZE,
    RELEASE_PATH,
    BackupContents,
    BackupHeader,
    BackupPart,
    BlobBatch,
    DirectoryState,
    EntryBatch,
    EntryRequest,
    RecordBatch,
    RestoreRequest,
)
from sparsefed.operations.backup.restore import count_devices, decode_view, merge_incarnations
from sparsefed.operations.backup.revocation_history import RevocationHistory
from sparsefed.operations.backup.verification import BackupIndex
from sparsefed.operations.client import OperatorClient
from sparsefed.operations.connection import (
    ChangeConflictError,
    ClusterUnavailableError,
    UnknownRouteError,
)
from sparsefed.operations.parallel_requests import post_in_parallel
from sparsefed.process.output_files import STANDARD_STREAM
from sparsefed.storage.blobs import BlobPointer
from sparsefed.version import VERSION

ItemT = TypeVar("ItemT")

_ENTRY_BATCH_SIZE = 1000
# Each blob costs two fsyncs, and a request must finish within its timeout on a slow disk too.
_BLOB_BATCH_SIZE = 64


class RestoreResult(NamedTuple):
    view: ClusterView
    """The state in the backup."""
    was_complete: bool
    """Whether an earlier call had finished this restore, so that nothing was changed."""
    later_revoked_ids: Sequence[str] = ()
    """Those that were revoked because of a recorded revocation."""
    placed_count: int = 0
    """The devices that have a later site or sharing than the backup's."""


class VerifiedBackup(NamedTuple):
    contents: BackupIndex
    history: RevocationHistory
    editor: RecordEditor


def create_backup(
    client: OperatorClient,
    path: Path,
    check_directory: Callable[[ConfigurationState], bool] = bool,
) -> ClusterView:
    """Write everything that the cluster has acknowledged to `path`, and return that state.

    The cluster keeps asking for a backup if `check_directory` returns False.
    """
    _check_release(client)
    route = f"/v1/backups/{secrets.token_hex(16)}"
    start_version = client.request_binary("PUT", route, None, int)
    saved_configuration = None
    try:
        index = BackupIndex("the new backup")
        write_archive(path, index.verify_parts(_download_parts(client, route, start_version, path)))
        if (configuration := index.header.configuration) and check_directory(configuration):
            saved_configuration = configuration
    finally:
        # The hold then expires by itself, or a later backup has recorded its configuration.
        with contextlib.suppress(ClusterUnavailableError, ChangeConflictError):
            client.request_binary("DELETE", route, saved_configuration, object)
    return decode_view(index.header)


def restore_backup(
    client: OperatorClient,
    path: Path,
    revoked_ids: Collection[str] = (),
    setting_changes: Mapping[str, Any] | None = None,
    simulated_clock: Clock | None = None,
    directory: DirectoryState | None = None,
    report_repair: Callable[[str], None] = print,
    directory_pages: Iterable[bytes] = (),
    revoked_keys: Iterable[tuple[str, bytes]] = (),
    site_changes: dict[str, dict[str, Any]] | None = None,
) -> RestoreResult:
    """Load `path` into an empty cluster. It serves only once the changes are in force too.

    `revoked_keys` has the factory key digests of some `revoked_ids`, which the backup may lack.
    The revocations and restrictions of `directory_pages` apply beside the cluster's own.
    """
    _check_release(client)
    revoked_ids, changes = set(revoked_ids), dict(setting_changes or {})
    keys = sorted(revoked_keys)
    initial_pages = client.list_revocation_pages()
    known_pages = [*directory_pages, *initial_pages]
    revocations = [
        *decode_pages(known_pages),
        *itertools.starmap(Revocation.from_factory_key, keys),
    ]
    keyless_ids = revoked_ids - dict(keys).keys()
    revocations += map(Revocation.from_device_id, keyless_ids)
    index, history, editor = verify_backup(
        path, keyless_ids, report_repair, revocations, revoked_ids, known_pages
    )
    header, model = index.header, index.values.get(MODEL_KEY)
    options = [header.backup_id, revoked_ids, changes, site_changes or {}, *keys]
    identity = msgspec.json.encode(options, order="sorted")
    restore_id = xxhash.xxh3_128_hexdigest(identity)
    sites = index.values.get(SITES_KEY)
    request = RestoreRequest(restore_id, header, changes, simulated_clock, model, directory, sites)
    view = decode_view(header, sites)
    added_models = {
        added.model_id: [
            index.values[get_model_prefix(added.model_id) + key]
            for key in (MODEL_KEY, OBSERVATIONS_KEY, PLAN_KEY)
        ]
        for added in view.control.models.added
    }
    recorded = SettingIndex(decode_settings([*known_pages, *index.revocation_pages]))
    saved = SettingIndex(decode_settings(index.revocation_pages)).find_entry(None, "daily_bytes")
    missing_pages = sorted(set(index.revocation_pages).difference(initial_pages))
    request = replace(
        request,
        revocation_pages=tuple(page for page in missing_pages if decode_pages([page])),
        site_changes=site_changes or {},
        added_models=added_models,
        recorded_settings=tuple(recorded.list_entries()),
        saved_budget_serial=saved.serial if saved else 0,
    )
    if not client.request_binary("POST", "/v1/restore/begin", request, bool):
        return RestoreResult(view, was_complete=True)
    # From now on, a node that starts has its pages applied by the cluster.
    cluster_pages = client.list_revocation_pages()
    if not {*known_pages, *request.revocation_pages}.issuperset(cluster_pages):
        arguments = simulated_clock, directory, report_repair, known_pages, keys, site_changes
        return restore_backup(client, path, revoked_ids, changes, *arguments)
    route, incarnations = f"/v1/restore/{request.restore_id}", dict[str, int]()
    exchanges = decode_exchanges(cluster_pages)
    backup_id = header.backup_id

    def write_other_parts() -> Iterator[RecordBatch]:
        """Yield the records, which an earlier release has put between the entries."""
        for part_type, parts in itertools.groupby(read_archive(path), type):
            if part_type is RecordBatch:
                yield from cast(Iterator[RecordBatch], parts)
            elif part_type is BlobBatch:
                for written in post_in_parallel(client, f"{route}/blobs", parts, dict[str, int]):
                    merge_incarnations(incarnations, written)
            elif part_type is EntryBatch:
                for values in map(index.prepare_entries, cast(Iterator[EntryBatch], parts)):
                    if values:
                        body = EntryRequest(values, incarnations)
                        client.request_binary("POST", f"{route}/entries", body, object)
            elif isinstance(part := next(parts), BackupHeader) and part.backup_id != backup_id:
                raise InputError(f"{path} was replaced during the restore")

    batches = (editor.edit_records(item, exchanges) for item in join_batches(write_other_parts()))
    chunks = tuple(post_in_parallel(client, f"{route}/records", batches, BlobPointer))
    all_revocations = sorted(history.revocations, key=msgspec.json.encode)
    # The next backup must have every revocation that this restore has applied.
    stored = decode_pages(stored_pages := client.list_revocation_pages())
    pages = encode_pages([item for item in all_revocations if item not in stored])
    stored_placements = set(PlacementIndex(stored_pages).list_placements())
    placements = editor.placements.list_placements()
    pages += encode_placement_pages(item for item in placements if item not in stored_placements)
    request = replace(request, revocation_pages=tuple(pages), chunks=chunks)
    client.request_binary("POST", "/v1/restore/finish", request, object)
    return RestoreResult(view, False, history.later_revoked_ids, editor.placed_count)


def verify_backup(
    path: Path,
    device_ids: Iterable[str] = (),
    report_repair: Callable[[str], None] = print,
    revocations: Iterable[Revocation] = (),
    revoked_ids: Collection[str] = (),
    pages: Iterable[bytes] = (),
) -> VerifiedBackup:
    """Read all of `path`. Raise InputError if it cannot be restored or lacks one of `device_ids`.

    The result's editor applies `revocations` and the placements of `pages`, and revokes
    `device_ids` and `revoked_ids`.
    """
    index, required_ids = BackupIndex(str(path)), set(device_ids)
    for _ in index.verify_parts(read_archive(path)):
        pass
    history = index.create_history(revocations)
    editor = index.create_editor(history, required_ids.union(revoked_ids), pages)
    editor.index_records(part for part in read_archive(path) if isinstance(part, RecordBatch))
    known_ids = editor.device_numbers.keys()
    erased_ids = {name for name in required_ids if compute_pseudonym(name) in known_ids}
    if unknown_ids := required_ids - known_ids - erased_ids:
        raise InputError(
            f"device {min(unknown_ids)!r} is not in the backup ({len(unknown_ids):,} such "
            "devices). One from a later 'enroll' has no valid secret. For a unit with a factory "
            "key, pass --revoke-inventory with its row from 'provision', including factory_key"
        )
    for repair in index.repairs:
        report_repair(repair)
    return VerifiedBackup(index, history, editor)


def _check_release(client: OperatorClient) -> None:
    """Raise InputError for nodes that have other formats. Those of this release do so too."""
    try:
        client.request("GET", RELEASE_PATH, None, str)
    except UnknownRouteError as error:
        raise InputError(
            f"this command has release {VERSION}, but the node has 0.4.0 or earlier; back up and "
            "restore with the nodes' release"
        ) from error


def _has_devices(path: Path) -> bool:
    try:
        part = None if path == STANDARD_STREAM else next(read_archive(path), None)
    except (FileNotFoundError, InputError):
        return False
    if isinstance(part, BackupHeader):
        return count_devices(decode_view(part)) > 0
    return isinstance(part, RecordBatch)


def _download_parts(
    client: OperatorClient, route: str, start_version: int, path: Path
) -> Iterator[BackupPart]:
    """Read the devices before the head, so that no record refers to a later version.

    Of a device that was enrolled between these two reads, the backup has only the enrollment.
    """
    # These come first, so that the device records show the effect of each.
    pages = {PAGE_PREFIX + compute_page_name(item): item for item in client.list_revocation_pages()}
    record_count = 0
    for records in _download_records(client, route):
        record_count += len(records.values)
        yield records
    while True:
        url = f"{route}/contents/{start_version}"
        contents = client.request_binary("GET", url, None, BackupContents)
        device_count = count_devices(decode_view(contents.header))
        last_number = max(max(batch.receipts, default=-1) for batch in contents.receipts)
        if last_number < device_count:  # Otherwise a device has enrolled and trained meanwhile.
            break
    starts = range(record_count, device_count, RECORD_PAGE_SIZE)
    for page in post_in_parallel(client, f"{route}/devices", starts, RecordBatch) if starts else ():
        yield reset_records(page, device_count)
    if not device_count and _has_devices(path):
        raise InputError(
            f"the cluster has no devices, so its backup would replace {path} with an empty "
            "one. If the cluster has lost its disks, restore that file"
        )
    yield contents.header
    yield from contents.receipts
    batches = _split_batches(contents.pointers, lambda item: item.size, _BLOB_BATCH_SIZE)
    yield from post_in_parallel(client, f"{route}/blobs", batches, BlobBatch)
    values = (contents.values | pages).items()
    for batch in _split_batches(values, lambda item: len(item[1]), _ENTRY_BATCH_SIZE):
        yield EntryBatch(dict(batch))


def _download_records(client: OperatorClient, route: str) -> Iterator[RecordBatch]:
    """Yield all records. A fleet that fits one page needs one request."""
    url, starts = f"{route}/devices", itertools.count(0, RECORD_PAGE_SIZE)
    first_page = client.request_binary("POST", url, next(starts), RecordBatch)
    for page in itertools.chain([first_page], post_in_parallel(client, url, starts, RecordBatch)):
        if page.values:
            yield page
        if len(page.values) < RECORD_PAGE_SIZE:
            return


def _split_batches(
    items: Iterable[ItemT], get_size: Callable[[ItemT], int], maximum_count: int
) -> Iterator[list[ItemT]]:
    batch, byte_count = [], 0
    for item in items:
        batch.append(item)
        byte_count += get_size(item)
        if len(batch) == maximum_count or byte_count >= BATCH_BYTES:
            yield batch
            batch, byte_count = [], 0
    if batch:
        yield batch
