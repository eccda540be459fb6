"""Follows one device's updates to their verdicts (P1) and reconciles its mass (P3)."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from sparsefed.audit import events
from sparsefed.audit.epochs import find_merging_epoch
from sparsefed.audit.history import read_payload
from sparsefed.audit.result import Promise, Violation
from sparsefed.compression.codec import CodecError, add_payload
from sparsefed.protocol.messages import Verdict


@dataclass(slots=True)
class Update:
    """An update that a device has named in a request."""

    payload_path: Path
    device_number: int
    name: events.UpdateName
    payload: events.PayloadRange | None = None
    """None if the device never started an upload."""
    verdict: Verdict | None = None
    """ACKNOWLEDGED or REFUSED, as received by the device or else claimed by the coordinator."""
    epoch_id: int = 0
    """An update that is pending across a restore can have a verdict in each epoch."""
    is_in_backup: bool = False
    """Whether the next epoch starts with this update staged."""

    def __str__(self) -> str:
        return (
            f"update {self.name.sequence} of device {self.device_number} (base version "
            f"{self.name.base_version}, digest {self.name.digest.hex()})"
        )

    def read_payload(self) -> bytes:
        return read_payload(self.payload_path, self.payload) if self.payload else b""


class UpdateTracker:
    def __init__(self, payload_path: Path, device_number: int) -> None:
        self.updates: dict[tuple[int, events.UpdateName], Update] = {}
        """By the ID of the epoch that decides on the update, and its name."""
        self.violations: list[Violation] = []
        self.duplicate_request_count = 0
        self.is_reconciled = True
        self.has_lost_mass = False
        self.has_unmeasured_mass = False
        self._payload_path = payload_path
        self._device_number = device_number
        self._is_wiped = False
        self._epoch_id = 0
        self._restores: list[events.BackupRestored] = []
        self._newest_updates: dict[events.UpdateName, Update] = {}
        self._backed_up_updates: list[Update] = []
        self._active_version: int | None = None
        self._requested: Update | None = None
        """The update that the last request named."""
        self._unanswered: Update | None = None
        self._superseded: Update | None = None
        self._acknowledged: dict[events.UpdateName, Update] = {}
        """The acknowledgements that the device has received since it last lost its mass."""

    def replay_events(self, device_events: Iterable[events.DeviceEvent]) -> None:
        for event in device_events:
            match event:
                case events.ReplyReceived(verdict=Verdict.SUPERSEDED):
                    self._handle_superseded()
                case events.ReplyReceived(verdict=Verdict() as verdict) if self._requested:
                    self._handle_verdict(self._requested, verdict)
                case events.CheckInSent(pending=name):
                    self._requested = self._handle_request(name) if name else None
                case events.UploadSent():
                    self._requested = self._handle_request(event.update)
                    self._requested.payload = event.payload
                case events.VersionActivated():
                    self._active_version = event.version
                case events.MassMeasured():
                    self._check_mass(event)
                case events.DiskWiped():
                    self._handle_wipe()
                case events.VerdictClaimed():
                    self._handle_claim(event)
                case events.EpochEntered():
                    self._epoch_id = event.epoch_id
                case events.BackupStarted():
                    self._handle_backup()
                case events.BackupRestored():
                    self._handle_restore(event)
        self._check_one_update_per_version()

    def _handle_request(self, name: events.UpdateName) -> Update:
        is_duplicate = name in self._newest_updates
        update = self._get_update(self._epoch_id, name)
        if is_duplicate:
            self.duplicate_request_count += 1
            return update
        if self._unanswered:
            self._report("P3", f"{self._unanswered} was replaced by {update} without a verdict")
        if self._active_version not in (None, name.base_version):
            self._report("P1", f"{update} was trained on version {self._active_version}")
        self._unanswered = update
        self.has_unmeasured_mass = True
        return update

    @property
    def _cluster_epoch_id(self) -> int:
        return self._restores[-1].epoch_id if self._restores else 0

    def _get_update(self, epoch_id: int, name: events.UpdateName) -> Update:
        """Return the update `name` in the history of `epoch_id`, which may not know it yet."""
        epoch_id = find_merging_epoch(self._restores, epoch_id, name.base_version)
        if (epoch_id, name) not in self.updates:
            payload = earlier.payload if (earlier := self._newest_updates.get(name)) else None
            update = Update(
                self._payload_path, self._device_number, name, payload, epoch_id=epoch_id
            )
            self.updates[epoch_id, name] = self._newest_updates[name] = update
        return self.updates[epoch_id, name]

    def _handle_backup(self) -> None:
        self._backed_up_updates = [
            update
            for (epoch_id, name), update in self.updates.items()
            if update.verdict is Verdict.ACKNOWLEDGED
            and epoch_id
            == find_merging_epoch(self._restores, self._cluster_epoch_id, name.base_version)
        ]

    def _handle_restore(self, restore: events.BackupRestored) -> None:
        lost_epoch_id = self._cluster_epoch_id
        self._restores.append(restore)
        for name in reversed(self._newest_updates):
            if (name.base_version, name.digest) == (restore.version, restore.staged_digest):
                self._get_update(lost_epoch_id, name).is_in_backup = True
                for epoch_id in (lost_epoch_id, restore.epoch_id):
                    self._set_verdict(self._get_update(epoch_id, name), Verdict.ACKNOWLEDGED)
                break
        for update in self._backed_up_updates:
            if update.name.base_version >= restore.version and not update.is_in_backup:
                self._report("P1", f"{update} was acknowledged before a backup that lacks it")

    def _handle_verdict(self, update: Update, verdict: Verdict) -> None:
        self._set_verdict(update, verdict)
        self._unanswered = None
        if verdict is Verdict.ACKNOWLEDGED:
            self._acknowledged[update.name] = update
        elif update.verdict is Verdict.REFUSED:
            self._acknowledged.pop(update.name, None)  # Only a lost epoch had acknowledged it.

    def _handle_claim(self, claim: events.VerdictClaimed) -> None:
        for name in list(self._newest_updates):
            if (name.sequence, name.digest) == (claim.sequence, claim.digest):
                self._set_verdict(self._get_update(self._cluster_epoch_id, name), claim.verdict)

    def _set_verdict(self, update: Update, verdict: Verdict) -> None:
        if update.verdict not in (None, verdict):
            self._report("P1", f"{update} was both acknowledged and refused")
        if verdict is Verdict.ACKNOWLEDGED and update.payload is None:
            self._report("P1", f"{update} was acknowledged, but its payload was never sent")
        if update.verdict is not Verdict.ACKNOWLEDGED:
            update.verdict = verdict

    def _handle_superseded(self) -> None:
        if not self._is_wiped:
            self.is_reconciled = False
            subject = self._requested or f"a check-in of device {self._device_number}"
            self._report("P3", f"{subject} was superseded, but the device never lost its state")
        self._superseded = self._requested
        self._discard_mass()

    def _handle_wipe(self) -> None:
        self._is_wiped = True
        self._active_version = None
        self.has_lost_mass = bool(self.updates)
        self._discard_mass()

    def _discard_mass(self) -> None:
        self._unanswered = None
        self._acknowledged.clear()
        self.has_unmeasured_mass = False

    def _check_mass(self, mass: events.MassMeasured) -> None:
        self.has_unmeasured_mass = False
        if self._superseded and self._superseded.name == mass.pending:
            return  # The device rebooted before it could drop the mass that it must give up.
        if self._unanswered and self._unanswered.name != mass.pending:
            self.is_reconciled = False
            self._report("P3", f"{self._unanswered} has no verdict, but is no longer pending")
        difference = np.zeros(mass.size, np.int64)
        add_payload(difference, read_payload(self._payload_path, mass.remainder))
        for name, update in self._acknowledged.items():
            # After a reboot that loses its acknowledgement, an update is pending again.
            if name != mass.pending:
                try:
                    add_payload(difference, update.read_payload(), sign=-1)
                except CodecError as error:
                    self._report("P1", f"{update} was acknowledged, but is invalid: {error}")
        if len(indices := np.flatnonzero(difference)):
            self.is_reconciled = False
            self._report(
                "P3",
                f"device {self._device_number}: produced - residual - pending - acknowledged is "
                f"not 0 at {len(indices)} of {mass.size} indices; at index {indices[0]} it is "
                f"{difference[indices[0]]}",
            )

    def _check_one_update_per_version(self) -> None:
        counts = Counter(
            (epoch_id, name.base_version)
            for (epoch_id, name), update in self.updates.items()
            if update.verdict is Verdict.ACKNOWLEDGED
        )
        for (_, version), count in counts.items():
            if count > 1:
                self._report(
                    "P5",
                    f"device {self._device_number} has {count} acknowledged updates on base "
                    f"version {version}, so it counts more than once toward the quorum",
                )

    def _report(self, promise: Promise, message: str) -> None:
        self.violations.append(Violation(promise, message))
