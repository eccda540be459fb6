"""Keeps one unit from using the credential, the state or the telemetry of another.

The file `owner` names the credential that the state belongs to, the unit's ID, and the location at
which the rows were measured. A start with another credential deletes all but the meter, unless the
credential is of the same enrollment, or `successor` says that it is of the same unit. Rows belong
to the location: they outlast a new unit ID, but no move. See journal/unit-identity.md.
"""

import contextlib
import dataclasses
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from sparsefed.device.enrollment.exchange import load_renewal_record
from sparsefed.device.enrollment.storage import EnrollmentStorage
from sparsefed.device.meter import METER_FILE_NAME
from sparsefed.device.observer import Observer
from sparsefed.device.privacy.allowance import ALLOWANCE_FILE_NAMES
from sparsefed.device.privacy.guard import SITE_SHARING_FILE_NAME
from sparsefed.device.state.anchors import ANCHOR_FILE_NAMES
from sparsefed.device.state.budget import BUDGET_FILE_NAME
from sparsefed.device.state.epochs import EpochStore
from sparsefed.device.state.origin import ORIGIN_FILE_NAME
from sparsefed.device.state.state_files import check_format, load_record, write_state
from sparsefed.device.state.storage import DirectoryStorage, MemoryStorage, StateStorage
from sparsefed.errors import InputError
from sparsefed.protocol import credentials
from sparsefed.protocol.messages import MOVE_TAG_BYTES, IssuedCredential, Reply, compute_digest

_OWNER_FILE_NAME = "owner"
_KEY_BINDING_FILE_NAME = "unit"
_SUCCESSOR_FILE_NAME = "successor"
_TELEMETRY_FILE_NAMES = {"current-row", "history", "impact", "surges"}
# Bytes and samples count across enrollments. The last five are here only if the enrollment is
# read-only.
_KEPT_FILE_NAMES = {
    *ALLOWANCE_FILE_NAMES,
    METER_FILE_NAME,
    *ANCHOR_FILE_NAMES,
    ORIGIN_FILE_NAME,
    _OWNER_FILE_NAME,
    _SUCCESSOR_FILE_NAME,
    "renewal",
    "renewal-key",
    "addresses",
    BUDGET_FILE_NAME,
    SITE_SHARING_FILE_NAME,
}


class EnrollmentChanged(SystemExit):
    """The device has another record in the cluster, so its agent must be opened again."""


@dataclass(frozen=True, slots=True)
class _OwnerRecord:
    secret_digest: bytes
    enrollment_id: int = 0
    location_digest: bytes = b""
    device_digest: bytes = b""
    """Of the number, the ID and the cluster's authority, only for an enrollment by 0.1.0."""
    unit_id: bytes = b""
    """Empty until the first reply to a check-in."""
    move_tag: bytes = b""
    """The last `Reply.move_tag`, which supersedes `location_digest`."""
    has_foreign_rows: bool = False
    """The unit has moved, and its rows are not yet deleted."""

    @property
    def location_tag(self) -> bytes:
        return self.move_tag or self.location_digest[:MOVE_TAG_BYTES]

    @classmethod
    def from_credential(cls, credential: credentials.Credential) -> "_OwnerRecord":
        secret, name = credential.secret, f"{credential.device_number}\0{credential.device_id}"
        name += f"\0{credential.authority_certificate}"
        return cls(
            compute_digest(secret),
            credentials.get_enrollment_id(secret),
            credential.location_digest,
            compute_digest(name.encode()) if credentials.is_of_first_release(secret) else b"",
        )

    def is_same_enrollment(self, other: "_OwnerRecord") -> bool:
        """A rotation of the cluster secret changes a device's secret, but not its enrollment."""
        has_same_id = self.enrollment_id == other.enrollment_id != 0
        if len({self.location_digest, other.location_digest} - {b""}) < 2:
            has_same_id |= self.device_digest == other.device_digest != b""
        return has_same_id or self.secret_digest == other.secret_digest


@dataclass(frozen=True, slots=True)
class _KeyBinding:
    secret_digest: bytes
    factory_key_digest: bytes


@dataclass(frozen=True, slots=True)
class _AddedOffset:
    directory_name: str
    version_offset: int


@dataclass(frozen=True, slots=True)
class _SuccessorRecord:
    secret_digest: bytes
    version_offset: int
    predecessor_digest: bytes = b""
    added_offsets: tuple[_AddedOffset, ...] = ()


def load_unit_id(storage: StateStorage, observer: Observer) -> bytes:
    """Return the ID of the unit that owns the state in `storage`, or b"" if it is unknown."""
    owner = load_record(storage, _OWNER_FILE_NAME, _OwnerRecord, observer)
    return owner.unit_id if owner else b""


def update_owner(storage: DirectoryStorage, reply: Reply, observer: Observer) -> bool:
    """Save the unit ID and the move tag of `reply`. Return whether a restart must delete rows."""
    if (stored := load_record(storage, _OWNER_FILE_NAME, _OwnerRecord, observer)) is None:
        return False
    owner = dataclasses.replace(stored, unit_id=reply.unit_id or stored.unit_id)
    if reply.move_tag not in (b"", owner.location_tag):
        storages = storage, *_list_added_storages(storage)
        has_rows = any(_TELEMETRY_FILE_NAMES.intersection(item.list_names()) for item in storages)
        owner = dataclasses.replace(owner, move_tag=reply.move_tag, has_foreign_rows=has_rows)
    if owner != stored:
        write_state(storage, _OWNER_FILE_NAME, owner)
    return owner.has_foreign_rows


def save_successor(
    storage: StateStorage,
    issued: IssuedCredential,
    observer: Observer,
    keeps_state: bool,
    version_offset: int = 0,
    added_offsets: Mapping[str, int] | None = None,
) -> None:
    """Say what `issued` inherits when it takes over `storage`: the state, or `version_offset`.

    `added_offsets` has those of the added models, by the name of their state directories.
    """
    owner = load_record(storage, _OWNER_FILE_NAME, _OwnerRecord, observer)
    predecessor_digest = owner.secret_digest if owner and keeps_state else b""
    offsets = tuple(_AddedOffset(*item) for item in (added_offsets or {}).items())
    digest = compute_digest(issued.secret)
    record = _SuccessorRecord(digest, version_offset, predecessor_digest, offsets)
    write_state(storage, _SUCCESSOR_FILE_NAME, record)


def discard_foreign_state(
    storage: DirectoryStorage,
    credential: credentials.Credential,
    observer: Observer,
    is_in_use: bool,
) -> None:
    """Delete the state of another unit, and the rows of another location.

    With `is_in_use`, the host may have read that state, so this raises EnrollmentChanged.
    """
    owner = _OwnerRecord.from_credential(credential)
    if (stored := load_record(storage, _OWNER_FILE_NAME, _OwnerRecord, observer)) is None:
        write_state(storage, _OWNER_FILE_NAME, owner)
        return
    successor = load_record(storage, _SUCCESSOR_FILE_NAME, _SuccessorRecord, observer)
    if successor and successor.secret_digest != owner.secret_digest:
        successor = None
    if is_same_unit := (
        (successor is not None and successor.predecessor_digest == stored.secret_digest)
        or _is_same_enrollment(stored, credential, storage, observer)
    ):
        # The files may be older than a move that a reply has announced.
        has_same_files = owner.location_digest in (b"", stored.location_digest)
        # An unknown location stays unknown: only a reply can say whether new files are of a move.
        location_digest = owner.location_digest if stored.location_tag else b""
        owner = dataclasses.replace(
            owner,
            location_digest=location_digest or stored.location_digest,
            unit_id=stored.unit_id,
            move_tag=stored.move_tag if has_same_files else b"",
        )
    if owner == stored:
        return
    # Releases before 0.3.0 recorded no location.
    is_same_location = (
        owner.location_tag == stored.location_tag if stored.location_tag else is_same_unit
    )
    stored_names = set(storage.list_names())
    causes = {}
    if not is_same_unit:
        names = stored_names - _KEPT_FILE_NAMES - _TELEMETRY_FILE_NAMES
        causes = dict.fromkeys(sorted(names), "it belongs to an earlier enrollment")
    if has_foreign_rows := stored.has_foreign_rows or not is_same_location:
        names = stored_names & _TELEMETRY_FILE_NAMES
        causes |= dict.fromkeys(sorted(names), "it was measured at another location")
    for name in causes:
        check_format(storage, name)
    for name, cause in causes.items():
        observer.record_state_loss(name, cause)
        storage.delete(name)
    for added in _list_added_storages(storage):
        for name in added.list_names():
            # A temporary file can hold rows too.
            is_telemetry = name in _TELEMETRY_FILE_NAMES or name.endswith(".tmp")
            if has_foreign_rows if is_telemetry else not is_same_unit:
                added.delete(name)
    if is_in_use and causes:  # The next agent deletes what this one's host still writes.
        raise EnrollmentChanged("the state was of an earlier enrollment; restart the agent")
    if successor and not is_same_unit:
        _save_version_offset(storage, successor.version_offset, observer)
        offsets = {item.directory_name: item.version_offset for item in successor.added_offsets}
        for added in _list_added_storages(storage):
            if offset := offsets.get(added.directory.name):
                _save_version_offset(added, offset, observer)
    write_state(storage, _OWNER_FILE_NAME, owner)


def _save_version_offset(storage: StateStorage, version_offset: int, observer: Observer) -> None:
    epochs = EpochStore(storage, observer)
    epochs.load()
    epochs.set_version_offset(version_offset)


def _list_added_storages(storage: DirectoryStorage) -> list[DirectoryStorage]:
    paths = (storage.directory / credentials.MODELS_DIRECTORY_NAME).glob("*")
    return [DirectoryStorage(path) for path in paths if path.is_dir()]


def _is_same_enrollment(
    stored: _OwnerRecord,
    credential: credentials.Credential,
    storage: DirectoryStorage,
    observer: Observer,
) -> bool:
    """Return whether `credential` is that of `stored`, or is from a repeated `enroll`."""
    owner = _OwnerRecord.from_credential(credential)
    if (
        stored.is_same_enrollment(owner)
        or stored.secret_digest in credential.retired_secret_digests
    ):
        return True
    # A use of the factory key changes the enrollment ID.
    enrollment_storage = EnrollmentStorage(storage.directory.parent)
    secret = load_renewal_record(enrollment_storage, stored.secret_digest, observer).secret
    return secret is not None and owner.is_same_enrollment(
        _OwnerRecord(compute_digest(secret), credentials.get_enrollment_id(secret))
    )


def open_first_boot_storage(directory: Path, observer: Observer) -> StateStorage:
    """Return the storage for the telemetry of a unit that waits for its enrollment.

    It is in memory if the state has an owner, which only the enrollment can confirm or replace.
    """
    storage = DirectoryStorage(directory / credentials.STATE_DIRECTORY_NAME)
    owner_paths = storage.directory / _OWNER_FILE_NAME, directory / credentials.CREDENTIAL_FILE_NAME
    with contextlib.suppress(OSError):
        if not any(path.exists() for path in owner_paths):
            binding_storage = DirectoryStorage(directory)
            binding = _KeyBinding(b"", _read_factory_key_digest(directory))
            stored_binding = load_record(
                binding_storage, _KEY_BINDING_FILE_NAME, _KeyBinding, observer
            )
            if stored_binding and stored_binding.factory_key_digest != binding.factory_key_digest:
                for name in _TELEMETRY_FILE_NAMES:  # A clone of an image that was booted.
                    (storage.directory / name).unlink(missing_ok=True)
            if stored_binding != binding:
                write_state(binding_storage, _KEY_BINDING_FILE_NAME, binding)
            return storage
    return MemoryStorage()


def _read_factory_key_digest(directory: Path) -> bytes:
    factory_key = credentials.read_factory_key(directory / credentials.FACTORY_KEY_FILE_NAME)
    return credentials.compute_factory_key_digest(factory_key)


def claim_credential(directory: Path, observer: Observer, is_new: bool = False) -> bool:
    """Bind the credential to the factory key. Return False if it is absent or another key's.

    `is_new` means that the cluster has just issued it for this key.
    """
    if not (directory / credentials.CREDENTIAL_FILE_NAME).is_file():
        return False
    # A unit that could not enroll by itself keeps the credential that it has.
    with contextlib.suppress(OSError, InputError):
        credentials.load_bootstrap(directory)
        binding = _KeyBinding(
            compute_digest(credentials.load_credential(directory).secret),
            _read_factory_key_digest(directory),
        )
        storage = DirectoryStorage(directory)
        stored_binding = load_record(storage, _KEY_BINDING_FILE_NAME, _KeyBinding, observer)
        if stored_binding and not is_new and stored_binding.secret_digest == binding.secret_digest:
            return stored_binding == binding
        write_state(storage, _KEY_BINDING_FILE_NAME, binding)
    return True
