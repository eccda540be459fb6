"""Keeps one unit from using the credential, the state or the telemetry of another."""

import contextlib
from dataclasses import dataclass
from pathlib import Path

from sparsefed.device.enrollment.exchange import load_renewal_record
from sparsefed.device.enrollment.storage import EnrollmentStorage
from sparsefed.device.meter import METER_FILE_NAME
from sparsefed.device.observer import Observer
from sparsefed.device.state.anchors import ANCHOR_FILE_NAMES
from sparsefed.device.state.budget import BUDGET_FILE_NAME
from sparsefed.device.state.epochs import EpochStore
from sparsefed.device.state.origin import ORIGIN_FILE_NAME
from sparsefed.device.state.state_files import check_format, load_record, write_state
from sparsefed.device.state.storage import DirectoryStorage, MemoryStorage, StateStorage
from sparsefed.errors import InputError
from sparsefed.protocol import credentials
from sparsefed.protocol.messages import compute_digest

_OWNER_FILE_NAME = "owner"
_UNIT_FILE_NAME = "unit"
_SUCCESSOR_FILE_NAME = "successor"
_TELEMETRY_FILE_NAMES = {"current-row", "history", "surges"}
# Bytes count across enrollments. The last four are here only if the enrollment is read-only.
_KEPT_FILE_NAMES = {
    METER_FILE_NAME,
    *ANCHOR_FILE_NAMES,
    ORIGIN_FILE_NAME,
    _OWNER_FILE_NAME,
    _SUCCESSOR_FILE_NAME,
    "renewal",
    "renewal-key",
    "addresses",
    BUDGET_FILE_NAME,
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

    def select_foreign_names(self, names: set[str], successor: "_OwnerRecord") -> set[str]:
        """Return the state files that `successor` must not read."""
        if self.is_same_enrollment(successor):  # Also if its site has been renamed.
            return set()
        if self.location_digest == successor.location_digest != b"":
            names = names - _TELEMETRY_FILE_NAMES
        return names - _KEPT_FILE_NAMES


@dataclass(frozen=True, slots=True)
class _UnitRecord:
    secret_digest: bytes
    factory_key_digest: bytes


@dataclass(frozen=True, slots=True)
class _SuccessorRecord:
    secret_digest: bytes
    version_offset: int
    predecessor_digest: bytes = b""


def save_successor_offset(
    storage: StateStorage, secret: bytes, version_offset: int, predecessor_digest: bytes
) -> None:
    """Let the enrollment with `secret` start at `version_offset` when it takes over `storage`.

    It keeps the state instead if the secret of the state's owner has `predecessor_digest`.
    """
    record = _SuccessorRecord(compute_digest(secret), version_offset, predecessor_digest)
    write_state(storage, _SUCCESSOR_FILE_NAME, record)


def discard_foreign_state(
    storage: DirectoryStorage,
    credential: credentials.Credential,
    observer: Observer,
    is_in_use: bool,
) -> None:
    """Delete the state of an earlier enrollment, and its telemetry unless the location is equal.

    With `is_in_use`, the host may have read that state, so this raises EnrollmentChanged.
    """
    owner = _OwnerRecord.from_credential(credential)
    stored_owner = load_record(storage, _OWNER_FILE_NAME, _OwnerRecord, observer)
    if stored_owner and stored_owner != owner:
        names = sorted(stored_owner.select_foreign_names(set(storage.list_names()), owner))
        # A repeated `enroll` writes the renewed secret, which may have another enrollment ID.
        enrollment_storage = EnrollmentStorage(storage.directory.parent)
        renewal = load_renewal_record(enrollment_storage, stored_owner.secret_digest, observer)
        if (secret := renewal.secret) and owner.is_same_enrollment(
            _OwnerRecord(compute_digest(secret), credentials.get_enrollment_id(secret))
        ):
            names = []
        if stored_owner.secret_digest in credential.retired_secret_digests:
            names = []  # The device has missed a rotation.
        successor = load_record(storage, _SUCCESSOR_FILE_NAME, _SuccessorRecord, observer)
        version_offset = None
        if successor and successor.secret_digest == owner.secret_digest:
            if successor.predecessor_digest == stored_owner.secret_digest:
                names = []  # Only the device number has changed.
            else:
                version_offset = successor.version_offset
        for name in names:
            check_format(storage, name)
        for name in names:
            observer.record_state_loss(name, "it belongs to an earlier enrollment")
            storage.delete(name)
        if is_in_use and names:  # The next agent deletes what this one's host still writes.
            raise EnrollmentChanged("the state was of an earlier enrollment; restart the agent")
        if version_offset is not None:
            epochs = EpochStore(storage, observer)
            epochs.load()
            epochs.set_version_offset(version_offset)
    if stored_owner != owner:
        write_state(storage, _OWNER_FILE_NAME, owner)


def open_first_boot_storage(directory: Path, observer: Observer) -> StateStorage:
    """Return the storage for the telemetry of a unit that waits for its enrollment.

    It is in memory if the state has an owner, which only the enrollment can confirm or replace.
    """
    storage = DirectoryStorage(directory / credentials.STATE_DIRECTORY_NAME)
    owner_paths = storage.directory / _OWNER_FILE_NAME, directory / credentials.CREDENTIAL_FILE_NAME
    with contextlib.suppress(OSError):
        if not any(path.exists() for path in owner_paths):
            unit_storage = DirectoryStorage(directory)
            unit = _UnitRecord(b"", _read_factory_key_digest(directory))
            stored_unit = load_record(unit_storage, _UNIT_FILE_NAME, _UnitRecord, observer)
            if stored_unit and stored_unit.factory_key_digest != unit.factory_key_digest:
                for name in _TELEMETRY_FILE_NAMES:  # A clone of an image that was booted.
                    (storage.directory / name).unlink(missing_ok=True)
            if stored_unit != unit:
                write_state(unit_storage, _UNIT_FILE_NAME, unit)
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
        unit = _UnitRecord(
            compute_digest(credentials.load_credential(directory).secret),
            _read_factory_key_digest(directory),
        )
        storage = DirectoryStorage(directory)
        stored_unit = load_record(storage, _UNIT_FILE_NAME, _UnitRecord, observer)
        if stored_unit and not is_new and stored_unit.secret_digest == unit.secret_digest:
            return stored_unit == unit
        write_state(storage, _UNIT_FILE_NAME, unit)
    return True
