"""Keeps a delayed or repeated operator request from taking effect after a later change.

Each change appends an entry to a log, in the transaction that makes it. A request names the last
entry that its client has read. After another entry, it changes nothing: the answer is 409 if that
entry gave one of the request's subjects another value, and otherwise 412, which only a client that
is still waiting can follow with a new attempt.

The hashes of a large request are in a blob, because etcd keeps its last 5,000 writes in memory.
"""

import asyncio
import secrets
from collections.abc import AsyncIterator, Awaitable, Mapping, Sequence
from contextlib import asynccontextmanager
from weakref import WeakKeyDictionary

import msgspec
import xxhash
from aiohttp import web

from sparsefed.coordinator.devices.revocations import PAGE_PREFIX
from sparsefed.coordinator.models.live_blobs import (
    BlobOwner,
    RetentionState,
    compute_owner_watermarks,
)
from sparsefed.coordinator.state.records import (
    CHANGE_KIND,
    CHANGE_PREFIX,
    LAST_CHANGE_KEY,
    Change,
    decode_value,
    encode_value,
    get_change_key,
)
from sparsefed.operations.connection import LAST_CHANGE_HEADER
from sparsefed.operations.models.messages import MODEL_PARAMETER
from sparsefed.protocol.models import DEFAULT_MODEL_NAME
from sparsefed.storage.blobs import BlobPointer, BlobStore
from sparsefed.storage.metadata import KeyRange, MetadataStore, get_prefix_end
from sparsefed.storage.store_wrapper import StoreWrapper

RETAINED_CHANGE_COUNT = 1024
# An entry takes 18 bytes per subject, so a larger one keeps fewer: about 37 MB in all.
_RETAINED_SUBJECT_COUNT = 2000 * RETAINED_CHANGE_COUNT
_INLINE_SUBJECT_COUNT = 128
BLOBS = web.AppKey[BlobStore]("blobs")
FIRST_ID = "0-0"
CONNECTION_CHANGE_ID = web.RequestKey[Awaitable[str]]("connection_change_id")
"""The ID of a change that precedes the request, from `connection_order`."""
IS_CHANGE_WITHOUT_HEADER = web.RequestKey("is_change_without_header", bool)

_VALUE_ENCODER = msgspec.json.Encoder(order="sorted")
_REMEDY = "An earlier attempt may have taken effect before that. Repeat the command if you need it"

# Every guarded transaction compares the log, so concurrent ones would only conflict.
_locks: WeakKeyDictionary[MetadataStore, asyncio.Lock] = WeakKeyDictionary()

Assignments = Mapping[str, object]
"""What a request sets, by subject, such as "device/ap-1". The values must be JSON-encodable."""


async def read_last_change(metadata: MetadataStore) -> tuple[str, int]:
    """Return the ID of the last change, and the revision of `LAST_CHANGE_KEY`."""
    (entry,) = await metadata.read([LAST_CHANGE_KEY])
    return (entry.value.decode(), entry.revision) if entry else (FIRST_ID, 0)


async def read_change_watermarks(metadata: MetadataStore) -> dict[str, int]:
    entries = await metadata.read_range(CHANGE_PREFIX, get_prefix_end(CHANGE_PREFIX), 1)
    number = int(entries[0].key.removeprefix(CHANGE_PREFIX)) if entries else 0
    return compute_owner_watermarks(
        BlobOwner.CHANGE_LOG, RetentionState(first_change_number=number)
    )


def assign_settings(changes: Mapping[str, object]) -> dict[str, object]:
    return {f"setting/{name}": value for name, value in changes.items()}


def assign_devices(values: Mapping[str, object]) -> dict[str, object]:
    return {f"device/{device_id}": value for device_id, value in values.items()}


@asynccontextmanager
async def guard_change(
    request: web.Request,
    metadata: MetadataStore,
    assignments: Assignments,
    group: str | None = None,
) -> AsyncIterator["ChangeGuard"]:
    """Yield the store through which the handler of `request` must write.

    A request that finds its values in force is logged too, because it supersedes earlier ones.
    Requests of one `group` that share no subject must have the same result in any order.
    """
    if (name := request.query.get(MODEL_PARAMETER, DEFAULT_MODEL_NAME)) != DEFAULT_MODEL_NAME:
        assignments = {f"{name}/{subject}": value for subject, value in assignments.items()}
    observed_id = request.headers.get(LAST_CHANGE_HEADER)
    guard = ChangeGuard(metadata, request.app[BLOBS], observed_id, assignments, group)
    if assignments and LAST_CHANGE_HEADER not in request.headers:
        request[IS_CHANGE_WITHOUT_HEADER] = True
        await guard.check_connection(request.get(CONNECTION_CHANGE_ID))
    else:
        await guard.check_order()
    yield guard
    if guard.needs_entry:
        await guard.transact({}, {})


class ChangeGuard(StoreWrapper):
    """A `MetadataStore` for one request. Its methods raise HTTP 409 or 412 after a later change."""

    def __init__(
        self,
        metadata: MetadataStore,
        blobs: BlobStore,
        observed_id: str | None,
        assignments: Assignments,
        group: str | None,
    ) -> None:
        self.needs_entry = bool(assignments)
        """A handler clears it before an answer that confirms nothing."""
        super().__init__(metadata)
        self._blobs = blobs
        self._blob: BlobPointer | None = None
        self._observed_id = observed_id
        # The client of a request without the header does not expect 412.
        self._has_header = observed_id is not None
        self._group = group
        self._subjects = {_hash_text(subject): subject for subject in assignments}
        self._value_hashes = {
            subject_hash: xxhash.xxh3_64_intdigest(_VALUE_ENCODER.encode(assignments[subject]))
            for subject_hash, subject in self._subjects.items()
        }

    async def check_order(self) -> int:
        """Accept or refuse the entries since the last call. Return the log's revision."""
        last_id, revision = await read_last_change(self._metadata)
        if self._subjects and self._observed_id not in (None, last_id):
            self._check_changes(await self._read_later_changes(last_id), last_id)
        self._observed_id = last_id
        return revision

    async def check_connection(self, connection_change_id: Awaitable[str] | None) -> None:
        """Raise HTTP 503 if the request may be late. Only a client that still waits repeats it."""
        if connection_change_id:
            self._observed_id = await connection_change_id
        try:
            await self.check_order()
        except web.HTTPConflict as error:
            raise web.HTTPServiceUnavailable(
                text=f"this request has no {LAST_CHANGE_HEADER}, and may be older than a "
                "conflicting change. It has changed nothing; repeat it on a new connection"
            ) from error

    async def transact(
        self,
        comparisons: Mapping[str, int],
        puts: Mapping[str, bytes],
        delete_ranges: Sequence[KeyRange] = (),
    ) -> int | None:
        if any(key.startswith(PAGE_PREFIX) for key in puts):
            self._group = None  # A request for any other device can have the revoked factory key.
        async with _locks.setdefault(self._metadata, asyncio.Lock()):
            log_revision = await self.check_order()
            if self.needs_entry and not self._blob and len(self._subjects) > _INLINE_SUBJECT_COUNT:
                number = _parse_number(self._observed_id or FIRST_ID) + 1
                data = msgspec.msgpack.encode(self._value_hashes)
                self._blob = await self._blobs.write(CHANGE_KIND, number, data)
            while True:
                change_id, log_puts, log_ranges = self._create_entry()
                if revision := await self._metadata.transact(
                    {**comparisons, LAST_CHANGE_KEY: log_revision},
                    {**puts, **log_puts},
                    [*delete_ranges, *log_ranges],
                ):
                    self._observed_id, self.needs_entry = change_id, False
                    return revision
                compared_revision, log_revision = log_revision, await self.check_order()
                if log_revision == compared_revision:
                    return None

    async def close(self) -> None:
        """The underlying store outlives the request."""

    def _create_entry(self) -> tuple[str, dict[str, bytes], list[KeyRange]]:
        """Return the last change's ID after a transaction, and that one's puts and deletions."""
        previous_id = self._observed_id or FIRST_ID
        if not self.needs_entry:
            return previous_id, {}, []
        number = _parse_number(previous_id) + 1
        # After a restore, the numbers start again.
        change_id = f"{number}-{secrets.token_hex(8)}"
        change = Change(
            previous_id, {} if self._blob else self._value_hashes, self._group, self._blob
        )
        puts = {get_change_key(number): encode_value(change), LAST_CHANGE_KEY: change_id.encode()}
        count = min(RETAINED_CHANGE_COUNT, _RETAINED_SUBJECT_COUNT // len(self._value_hashes))
        return change_id, puts, [(CHANGE_PREFIX, get_change_key(max(number - count + 1, 0)))]

    async def _read_later_changes(self, last_id: str) -> list[Change]:
        observed_number = _parse_number(self._observed_id or FIRST_ID)
        changes = []
        if 0 < (count := _parse_number(last_id) - observed_number) <= RETAINED_CHANGE_COUNT:
            key_range = get_change_key(observed_number + 1), get_prefix_end(CHANGE_PREFIX)
            entries = await self._metadata.read_range(*key_range, count)
            changes = [decode_value(Change, entry.value) for entry in entries]
        if not changes or changes[0].previous_id != self._observed_id:
            raise web.HTTPConflict(
                text="the cluster was restored or had too many changes since this request began. "
                + _REMEDY
            )
        return [await self._load_hashes(change) for change in changes]

    async def _load_hashes(self, change: Change) -> Change:
        if change.blob is None:
            return change
        hashes = msgspec.msgpack.decode(await self._blobs.read(change.blob), type=dict[int, int])
        return msgspec.structs.replace(change, value_hashes=hashes)

    def _check_changes(self, changes: Sequence[Change], last_id: str) -> None:
        is_outdated = False
        for change in changes:
            shared_hashes = self._value_hashes.keys() & change.value_hashes.keys()
            for subject_hash in shared_hashes:
                if self._value_hashes[subject_hash] != change.value_hashes[subject_hash]:
                    subject = self._subjects[subject_hash]
                    raise web.HTTPConflict(
                        text=f"another command has changed {subject!r} meanwhile. {_REMEDY}"
                    )
            is_independent = self._group and self._group == change.group and not shared_hashes
            is_outdated |= not is_independent
        if is_outdated and self._has_header:
            raise web.HTTPPreconditionFailed(
                text=f"{LAST_CHANGE_HEADER} is out of date; repeat the request with {last_id}",
                headers={LAST_CHANGE_HEADER: last_id},
            )


def _hash_text(text: str) -> int:
    return xxhash.xxh3_64_intdigest(text.encode())


def _parse_number(change_id: str) -> int:
    number = change_id.partition("-")[0]
    if not number.isdecimal() or len(change_id) > len(f"{2**64}-{2**64:x}"):
        raise web.HTTPBadRequest(text=f"{LAST_CHANGE_HEADER} {change_id[:100]!r} is no change's ID")
    return int(number)
