"""Decides which of a backup's devices the recorded revocations apply to.

A restore issues device numbers again, and each use of a factory key changes the enrollment ID, so
only the key and the device ID identify a unit in every backup. The operator can reuse both after a
revocation, so they count only for the revocations that the backup's cluster did not have.
"""

from collections.abc import Collection, Iterable
from functools import cached_property

from sparsefed.coordinator.devices.records import DeviceRecord
from sparsefed.coordinator.devices.revocations import Revocation, decode_pages


class _Units:
    """The units of some revocations. Keys are compared if both sides have one, and else IDs."""

    def __init__(self) -> None:
        self.key_digests: set[bytes] = set()
        self._keyed_ids: set[str] = set()
        self._keyless_ids: set[str] = set()

    def add_unit(self, item: Revocation) -> None:
        if item.factory_key_digest:
            self.key_digests.add(item.factory_key_digest)
            self._keyed_ids.add(item.device_id)
        else:
            self.add_device_id(item.device_id)

    def add_device_id(self, device_id: str) -> None:
        self._keyless_ids.add(device_id)

    def __contains__(self, item: Revocation) -> bool:
        if item.device_id in self._keyless_ids:
            return True
        if item.factory_key_digest:
            return item.factory_key_digest in self.key_digests
        return item.device_id in self._keyed_ids


class RevocationHistory:
    """Add all pages and records of the backup before the first call of `decide_revocation`."""

    def __init__(
        self, recorded: Iterable[Revocation], epoch_id: int, pseudonyms: Collection[str] = ()
    ) -> None:
        """`epoch_id` is the backup's. An erased ID is compared as its one of `pseudonyms`."""
        self._epoch_id = epoch_id
        self._pseudonyms = pseudonyms
        self.revocations = {item.redact(pseudonyms) for item in recorded}
        """`recorded`, those of the backup, and those that `decide_revocation` has added."""
        self.later_revoked_ids: list[str] = []
        """The devices that only a recorded revocation has revoked."""
        self._later = set(self.revocations)
        self._numbers = {item.device_number for item in self._later}
        self._devices: dict[tuple[int, str, int], Revocation] = {}
        self._unknown_successors = {
            (item.device_id, item.successor_key_digest)
            for item in self._later
            if item.successor_key_digest
        }

    def add_page(self, page: bytes) -> None:
        """Take a page that the cluster had before the backup read its device records."""
        items = {item.redact(self._pseudonyms) for item in decode_pages([page])}
        self.revocations |= items
        self._later -= items

    def add_record(self, number: int, record: DeviceRecord) -> None:
        device = self.identify_device(number, record)
        self._unknown_successors -= {(device.device_id, device.factory_key_digest)}
        if number in self._numbers:
            self._devices[device.enrollment] = device

    def identify_device(self, number: int, record: DeviceRecord) -> Revocation:
        return Revocation.from_record(number, record).redact(self._pseudonyms)

    def decide_revocation(self, device: Revocation, was_revoked: bool, is_named: bool) -> bool:
        """Return whether `device` is restored as revoked. `is_named` means by the operator."""
        enrollments, later_units, all_units = self._index
        if was_revoked or is_named:
            # A second entry for the same revocation would be new to every later backup.
            if not was_revoked or device not in all_units:
                self.revocations.add(device)
            return True
        if device.enrollment in enrollments or device in later_units:
            self.later_revoked_ids.append(device.device_id)
            return True
        return False

    @cached_property
    def _index(self) -> tuple[set[tuple[int, str, int]], _Units, _Units]:
        later_units, all_units = _Units(), _Units()
        for item in self.revocations:
            if not item.has_unknown_key:  # It cannot replace an entry that names the key.
                all_units.add_unit(item)
        for item in self._later:
            successor = item.device_id, item.successor_key_digest
            if item.successor_key_digest and successor not in self._unknown_successors:
                continue
            # Within one epoch, a backup's successor of the named unit is newer than the command.
            if item.epoch_id not in (0, self._epoch_id):
                later_units.add_device_id(item.device_id)
            # If the backup has the revoked enrollment, another with its ID or key is a successor.
            if (device := self._devices.get(item.enrollment)) is None:
                later_units.add_unit(item)
            elif item.factory_key_digest and device.factory_key_digest is None:
                later_units.key_digests.add(item.factory_key_digest)
        return {item.enrollment for item in self.revocations}, later_units, all_units
