"""Writes a backup into an empty cluster. Every step can be repeated, on any node.

The first transaction deletes the settings, without which no node serves or leads, and the last one
writes them together with a new epoch and a new record log. All others compare the restore's own
record.
"""

import asyncio
import dataclasses
import time
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from sparsefed.budget.settings import apply_changes, get_default_daily_bytes
from sparsefed.budget.sites import DEFAULT_SITE_SETTINGS, SiteSettings
from sparsefed.coordinator.devices.keys import DEVICE_COUNTS_KEY
from sparsefed.coordinator.devices.log_checkpoints import read_next_chunk_version, write_seed_chunk
from sparsefed.coordinator.devices.log_format import CHUNK_SIZE
from sparsefed.coordinator.devices.log_pages import start_log
from sparsefed.coordinator.devices.records import (
    DeviceCounts,
)
from sparsefed.coordinator.devices.restrictions import (
    SITE_SETTING_NAMES,
    SettingIndex,
    SettingValue,
    decode_settings,
    encode_setting_pages,
)
from sparsefed.coordinator.devices.revocations import create_page_puts, read_setting_pages
from sparsefed.coordinator.fleet.keys import CLOCK_KEY, RESTORE_KEY, SETTINGS_KEY, SITES_KEY
from sparsefed.coordinator.fleet.records import Clock, Restore, Sites, StoredSettings
from sparsefed.coordinator.leader.replacement import compute_new_settings
from sparsefed.coordinator.models.epochs import create_epoch
from sparsefed.coordinator.models.keys import EPOCH_KEY, HEAD_KEY, ROLLOUTS_KEY
from sparsefed.coordinator.models.records import Epoch, Head, Observations, StoredModel, StoredPlan
from sparsefed.coordinator.models.store import ModelStore
from sparsefed.coordinator.state.cluster_secrets import (
    detach_overlaps,
    have_same_history,
    limit_overlaps,
    merge_secrets,
    read_secrets,
)
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.control import amend_replacement, apply_settings
from sparsefed.coordinator.state.control_parts import join_added_control, split_control
from sparsefed.coordinator.state.model_shares import (
    check_model_settings,
    check_share_change,
    describe_misfit,
)
from sparsefed.coordinator.state.records import (
    LAST_BACKUP_KEY,
    SECRETS_KEY,
    ClusterSecrets,
    Control,
    decode_value,
    encode_value,
)
from sparsefed.coordinator.state.restriction_log import record_settings
from sparsefed.coordinator.state.schema import (
    BackupPolicy,
    decode_control,
    encode_control,
    select_values,
)
from sparsefed.coordinator.state.site_budgets import check_sites, check_sites_after_change
from sparsefed.coordinator.state.transactions import Transaction
from sparsefed.coordinator.state.view import ClusterView, Revisions
from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest
from sparsefed.operations.backup.messages import (
    BackupHeader,
    EntryRequest,
    RecordBatch,
    RestoreRequest,
    compute_credential_digest,
)
from sparsefed.operations.backup.sites import restore_sites, select_fleet_restrictions
from sparsefed.operations.node import NodeInterface
from sparsefed.protocol.manifest_transfer import decompress_manifest
from sparsefed.storage.blob_directory import KEY_PATTERN
from sparsefed.storage.blobs import BlobPointer, get_blob_version, is_intact
from sparsefed.storage.metadata import Entry, MetadataUnavailableError, get_key_range

_CONCURRENT_WRITE_COUNT = 16
_INTERRUPTION_MESSAGE = "a node restarted or another restore began; repeat the restore"
_EMPTY_REMEDY = (
    "A restore needs empty data directories on all nodes; move the old ones away, and keep them"
)
_COPY_REMEDY = (
    "Copy the newest configuration directory of the backup's cluster to every node, and start "
    "them with new data directories, but keep the old ones"
)


def decode_view(header: BackupHeader, sites: bytes | None = None) -> ClusterView:
    """Return the cluster-wide records at the time of the backup."""
    return ClusterView(
        head=decode_value(Head, header.values[HEAD_KEY]),
        control=decode_control(header.values),
        clock=decode_value(Clock, header.values[CLOCK_KEY]),
        revisions=Revisions(),
        time=header.time,
        sites=decode_value(Sites, sites).settings if sites else {},
    )


def count_devices(view: ClusterView) -> int:
    return sum(view.control.device_counts.values())


class Restorer:
    def __init__(self, context: CoordinatorContext, node: NodeInterface) -> None:
        self._context = context
        self._metadata = context.metadata
        self._node = node

    async def begin_restore(self, request: RestoreRequest) -> bool:
        """Stop serving, unless `request` is invalid. Return False if it is already complete."""
        backup_id = request.header.backup_id
        puts = {
            RESTORE_KEY: encode_value(Restore(backup_id, request.restore_id)),
            # A single node does not start with blobs of later versions than its head's.
            HEAD_KEY: request.header.values[HEAD_KEY],
        }
        while True:
            entry, head, settings, counts = await self._metadata.read(
                [RESTORE_KEY, HEAD_KEY, SETTINGS_KEY, DEVICE_COUNTS_KEY]
            )
            previous = decode_value(Restore, entry.value) if entry else None
            comparisons = {RESTORE_KEY: entry.revision if entry else 0}
            deleted_keys = [SETTINGS_KEY]
            if head and settings and counts:
                deleted_keys += SITES_KEY, ROLLOUTS_KEY  # A backup without them would keep these.
                if previous and previous.restore_id == request.restore_id:
                    return False
                _check_empty(
                    decode_value(Head, head.value), decode_value(DeviceCounts, counts.value)
                )
                if decode_value(StoredSettings, settings.value).models.last_id:
                    raise InputError(f"the cluster has had an added model. {_EMPTY_REMEDY}")
                comparisons |= {item.key: item.revision for item in (head, settings, counts)}
            elif previous is None:
                raise MetadataUnavailableError("the cluster is not initialized yet")
            elif previous.backup_id != backup_id:
                raise InputError(
                    "the restore of another backup has begun; repeat it, or start all nodes with "
                    "new data directories, but keep the old ones"
                )
            # Not earlier: after a complete restore, a pending replacement changes the model.
            await self._create_final_values(request)
            # A node that starts from now on takes each revocation that the cluster lacks for one
            # from after the backup, which can also apply to the successor of its unit.
            for page in request.revocation_pages:
                await self._metadata.transact(comparisons, create_page_puts(page))
            if await self._metadata.transact(
                comparisons, puts, [*map(get_key_range, deleted_keys)]
            ):
                return True

    async def write_blobs(self, restore_id: str, blobs: Mapping[str, memoryview]) -> dict[str, int]:
        """Return the comparisons that the transactions with the blobs' pointers need."""
        await self._read_comparisons(restore_id)
        for key, data in blobs.items():
            if not KEY_PATTERN.fullmatch(key) or not is_intact(key, data):
                raise InputError(f"the content of blob {key[:100]!r} does not match its key")
        remaining, incarnations = iter(blobs.items()), dict[str, int]()

        async def write_remaining() -> None:
            for key, data in remaining:
                kind, version = key.partition("/")[0], get_blob_version(key)
                pointer = await self._context.blobs.write(kind, version, data)
                merge_incarnations(incarnations, pointer.get_comparisons())

        await asyncio.gather(*(write_remaining() for _ in range(_CONCURRENT_WRITE_COUNT)))
        return incarnations

    async def write_records(self, restore_id: str, batch: RecordBatch) -> BlobPointer:
        await self._read_comparisons(restore_id)
        if len(batch.values) > CHUNK_SIZE:
            raise InputError(f"the request has more than {CHUNK_SIZE:,} device records")
        blobs = self._context.blobs
        return await write_seed_chunk(self._metadata, blobs, batch.first_number, batch.values)

    async def write_entries(self, restore_id: str, request: EntryRequest) -> None:
        values = select_values(request.values, BackupPolicy.COPIED)
        comparisons = request.incarnations | await self._read_comparisons(restore_id)
        if not await self._metadata.transact(comparisons, values):
            raise InputError(_INTERRUPTION_MESSAGE)

    async def finish_restore(self, request: RestoreRequest) -> None:
        entry, settings, secrets = await self._metadata.read(
            [RESTORE_KEY, SETTINGS_KEY, SECRETS_KEY]
        )
        if settings and _is_restore(entry, request.restore_id):
            return  # The response to an earlier attempt was lost.
        comparisons = await self._read_comparisons(request.restore_id)
        setting_pages = encode_setting_pages(request.recorded_settings).values()
        # After a conflict, the last transaction fails too.
        for page in (*request.revocation_pages, *setting_pages):
            await self._metadata.transact(comparisons, create_page_puts(page))
        comparisons[SECRETS_KEY] = secrets.revision if secrets else 0
        incarnations = await self._check_chunks(request.chunks)
        puts = await self._create_final_values(request)
        for model in decode_view(request.header).control.models.added:
            puts |= await _start_epoch(ModelStore(self._metadata, model.model_id))
        transaction = Transaction(comparisons | incarnations, puts)
        await record_settings(self._metadata, transaction, _select_recorded_values(request))
        await start_log(self._metadata, transaction, request.chunks)
        if not await transaction.commit(self._metadata):
            await self.finish_restore(request)

    async def _check_chunks(self, chunks: Sequence[BlobPointer]) -> dict[str, int]:
        """Return the comparisons of their replicas. Raise InputError if those no longer hold."""
        incarnations = dict[str, int]()
        for chunk in chunks:
            merge_incarnations(incarnations, chunk.get_comparisons())
        entries = await self._metadata.read(list(incarnations)) if incarnations else []
        version = await read_next_chunk_version(self._metadata)
        if [entry and entry.revision for entry in entries] != list(incarnations.values()) or any(
            get_blob_version(chunk.key) != version for chunk in chunks
        ):
            raise InputError(_INTERRUPTION_MESSAGE)
        return incarnations

    async def _read_comparisons(self, restore_id: str) -> dict[str, int]:
        """Return comparisons that hold only while the restore `restore_id` is in progress."""
        entry, settings = await self._metadata.read([RESTORE_KEY, SETTINGS_KEY])
        if entry is None or settings or not _is_restore(entry, restore_id):
            raise InputError("another restore has replaced or finished this one")
        return {RESTORE_KEY: entry.revision, SETTINGS_KEY: 0}

    async def _create_final_values(self, request: RestoreRequest) -> dict[str, bytes]:
        """Raise InputError if the backup does not fit this cluster, or the settings do not fit."""
        header, view = request.header, decode_view(request.header, request.sites)
        secrets = await self._merge_secrets(request)
        await self._check_rotations(request)
        epoch = decode_value(Epoch, header.values[EPOCH_KEY])
        if (await self._context.model.read_epoch()).model_digest not in epoch.list_model_digests():
            raise InputError("the backup is of another manifest.json or initial_weights.npy")
        (entry,) = await self._metadata.read([CLOCK_KEY])
        clock = request.simulated_clock or view.clock
        if entry and (decode_value(Clock, entry.value).window is None) != (clock.window is None):
            raise InputError("only one of the backup and this cluster has a simulated clock")
        now = clock.window.end if clock.window else max(time.time() - clock.utc_offset, view.time)
        clock = replace(clock, restore_time=now)
        epoch = create_epoch(epoch.model_digest, view.head.version, epoch.earlier_model_digests)
        # The oldest backups have no configuration.
        configuration = header.configuration or await self._node.read_configuration_state()
        pages = await read_setting_pages(self._metadata)
        recorded = SettingIndex([*request.recorded_settings, *decode_settings(pages)])
        automatic_bytes = get_default_daily_bytes(self._get_manifest(request, view).parameter_count)
        restrictions = select_fleet_restrictions(view.control.settings, recorded, automatic_bytes)
        is_budget_recorded = "daily_bytes" in restrictions.keys() - request.setting_changes.keys()
        request = replace(request, setting_changes=restrictions | request.setting_changes)
        changes = _select_replacement_budget(request, view, recorded) | request.setting_changes
        values = {
            HEAD_KEY: amend_replacement(view.head, changes),
            CLOCK_KEY: clock,
            EPOCH_KEY: epoch,
            SECRETS_KEY: secrets,
            LAST_BACKUP_KEY: replace(configuration, backup_time=header.time),
        }
        puts = {key: encode_value(record) for key, record in values.items() if record}
        try:
            return puts | self._create_settings(request, view, recorded)
        except InputError as error:
            if not is_budget_recorded:
                raise
            raise InputError(
                f"{error}. The fleet's daily_bytes was lowered to "
                f"{restrictions['daily_bytes'] or automatic_bytes} after the backup; "
                "--daily-bytes overrides that"
            ) from error

    def _get_manifest(self, request: RestoreRequest, view: ClusterView) -> Manifest:
        if not view.head.model_version:
            return self._context.manifest
        if request.model is None:
            raise InputError("use 'sparsefed restore' of the nodes' release")
        return decompress_manifest(decode_value(StoredModel, request.model).manifest)

    def _create_settings(
        self, request: RestoreRequest, view: ClusterView, recorded: SettingIndex
    ) -> dict[str, bytes]:
        """Return the fleet's and the sites' settings with the operator's changes."""
        manifest, control = self._get_manifest(request, view), view.control
        if request.setting_changes:
            settings = apply_changes(control.settings, request.setting_changes)
            check_model_settings(control, settings)
            # The sites are checked once their final budgets are known.
            control = apply_settings(manifest, dataclasses.replace(view, sites={}), settings)
        for model in control.models.added if request.setting_changes.get("paused") else ():
            paused = replace(model.settings, paused=True)
            control = replace(
                control, models=control.models.replace_settings(model.model_id, paused)
            )
        sites = restore_sites(view.sites, request.site_changes, recorded, view.control, control)
        changed_sites = {
            name: site
            for name, site in sites.items()
            if site.daily_bytes != view.sites.get(name, DEFAULT_SITE_SETTINGS).daily_bytes
        }
        try:
            check_sites(changed_sites, manifest, control)
            if control != view.control:
                check_sites_after_change(sites, manifest, view.control, control)
        except InputError as error:
            raise InputError(f"{error}. Pass another to --site-setting") from error
        _check_added_models(request, view.control, control.plan.daily_bytes, sites)
        transaction = Transaction(puts=encode_control(control))
        if sites != view.sites:
            self._context.fleet.set_sites(
                transaction, split_control(control).settings, Sites(sites)
            )
        return transaction.puts

    async def _merge_secrets(self, request: RestoreRequest) -> ClusterSecrets:
        """End each overlap that the nodes, the operator's directory or the backup has ended."""
        secrets, header = await read_secrets(self._context), request.header
        if request.directory:
            if not have_same_history(secrets, request.directory.secrets):
                raise InputError(f"the nodes have another cluster.secret. {_COPY_REMEDY}")
            secrets = merge_secrets(secrets, request.directory.secrets)
        node = self._node
        known_digests = [
            compute_credential_digest(secret, authority)
            for secret in secrets.list_secrets()
            for authority in (node.device_authority_certificate, *node.rotated_device_authorities)
        ]
        if header.credential_digest not in known_digests:
            raise InputError(
                "the backup is of another cluster.secret or device_authority.pem, so its devices "
                "would be locked out: the configuration directory is another cluster's, or is "
                f"from before a rotation. {_COPY_REMEDY}"
            )
        secrets = replace(
            detach_overlaps(secrets),
            restored_generation=secrets.generation,
            restore_requires_key=bool(secrets.retired),
        )
        return limit_overlaps(
            secrets, header.configuration.expiry_times if header.configuration else ()
        )

    async def _check_rotations(self, request: RestoreRequest) -> None:
        """Raise InputError if the nodes accept a certificate or a token that has been replaced."""
        current = await self._node.read_configuration_state()
        saved = request.header.configuration or current
        stage = max(saved.certificate_stage, (request.directory or saved).certificate_stage)
        if current.certificate_stage < stage:
            raise InputError(
                f"the certificates of {self._node.name} are from before a rotation. {_COPY_REMEDY}"
            )
        if (
            current.token_digest != saved.token_digest
            and current.token_issue_time <= saved.token_issue_time
        ):
            raise InputError(
                f"this operator.token was replaced before the backup. {_COPY_REMEDY}. If that "
                "directory is lost, run 'sparsefed rotate operator-token' and repeat the restore"
            )


def merge_incarnations(incarnations: dict[str, int], others: Mapping[str, int]) -> None:
    """Keep each node's earliest incarnation, whose comparison fails if the node has restarted."""
    for key, revision in others.items():
        incarnations[key] = min(revision, incarnations.get(key, revision))


def _check_added_models(
    request: RestoreRequest, saved: Control, daily_bytes: int, sites: Mapping[str, SiteSettings]
) -> None:
    """Raise InputError if an added model of `saved` does not fit a budget that `request` sets."""
    changed_sites = {
        name: site
        for name, site in sites.items()
        if "daily_bytes" in request.site_changes.get(name, {})
    }
    for model in saved.models.added:
        stored_model, observations, plan = request.added_models[model.model_id]
        manifest = decompress_manifest(decode_value(StoredModel, stored_model).manifest)
        parts = split_control(saved)._replace(
            observations=decode_value(Observations, observations),
            plan=decode_value(StoredPlan, plan),
        )
        control = join_added_control(parts, model, saved.plan.daily_bytes)
        share = model.budget_share
        try:
            check_sites(changed_sites, manifest, control)
            check_share_change(manifest, control, sites, share, daily_bytes)
        except InputError as error:
            raise InputError(
                f"{describe_misfit(model.name, share, daily_bytes, error)}. Restore with --pause "
                "and a budget that fits, and lower it after 'sparsefed remove-model'"
            ) from error


async def _start_epoch(model: ModelStore) -> dict[str, bytes]:
    """Return the new epoch of an added model, whose entries the restore has written."""
    epoch, head = await model.read_epoch(), await model.read_head() or Head()
    epoch = create_epoch(epoch.model_digest, head.version, epoch.earlier_model_digests)
    return {model.epoch.key: encode_value(epoch)}


def _select_replacement_budget(
    request: RestoreRequest, view: ClusterView, recorded: SettingIndex
) -> dict[str, SettingValue]:
    """Return a `daily_bytes` from after the backup that is below its pending replacement's."""
    replacement, entry = view.head.replacement, recorded.find_entry(None, "daily_bytes")
    if not (replacement and entry and entry.serial > request.saved_budget_serial):
        return {}
    stored = request.model if replacement.is_undo else None
    resumed = decode_value(StoredModel, stored).previous if stored else None
    settings = compute_new_settings(view.control.settings, replacement.setting_changes, resumed)
    parameter_count = decompress_manifest(replacement.model.manifest).parameter_count
    changes = select_fleet_restrictions(
        settings, recorded, get_default_daily_bytes(parameter_count)
    )
    return {name: value for name, value in changes.items() if name == "daily_bytes"}


def _select_recorded_values(request: RestoreRequest) -> dict[str | None, dict[str, SettingValue]]:
    """Return the operator's options by site. A backup's own values are no new choice."""
    values = dict[str | None, dict[str, SettingValue]]()
    for site, changes in [(None, request.setting_changes), *request.site_changes.items()]:
        values[site] = {name: changes[name] for name in SITE_SETTING_NAMES if name in changes}
    return values


def _is_restore(entry: Entry | None, restore_id: str) -> bool:
    return entry is not None and decode_value(Restore, entry.value).restore_id == restore_id


def _check_empty(head: Head, counts: DeviceCounts) -> None:
    if (device_count := sum(counts.by_tier.values())) or head.version:
        raise InputError(
            f"the cluster is not empty: it has {device_count:,} devices and version "
            f"{head.version}. {_EMPTY_REMEDY}"
        )
