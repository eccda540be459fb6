"""The device's side of the protocol, without sockets or clocks.

Every method leaves the storage in a state from which a new Agent continues correctly, whichever of
its writes is the last before a crash.
"""

import contextlib
from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from sparsefed.device.allocation import trim_agent_heap
from sparsefed.device.local_model import LocalModel
from sparsefed.device.observer import Observer
from sparsefed.device.serving.served_model import ServedModel
from sparsefed.device.state.state_files import load_record, overwrite_record
from sparsefed.device.state.storage import StateStorage
from sparsefed.device.state.updates import UpdateStore
from sparsefed.device.trainer import Trainer, prepare_train_call, set_input_noise
from sparsefed.model.manifest import Manifest
from sparsefed.model.weights import FlatWeights
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.messages import (
    DEFAULT_MODEL_ID,
    Assignment,
    CheckIn,
    Identity,
    Reply,
    UpdateHeader,
    compute_fingerprint,
)
from sparsefed.protocol.tiers import TIERS, get_shell_count
from sparsefed.version import VERSION_CODE

_TRANSFER_FILE_NAME = "transfer"


@dataclass(frozen=True, slots=True)
class _TransferRecord:
    number: int
    version: int = 0
    """With `shell_count`, the active slice after the transfer. It reveals a shortened log."""
    shell_count: int = 0
    serving_number: int = 0
    """`ServedModel.stored_number`. It reveals the loss of that model's file."""
    served_version: int | None = None
    """`ServedModel.stored_version`, which forecasts after that loss."""


class Agent:
    """One device's model, residual, pending update and transfer number.

    `head` has the weights that the device trains, and `model` those that forecast.
    `initial_weights` is the flat version 0 of a model that has a pretrained start.
    `prepare_storage` runs before the first state file is read.
    `file_digest` and `file_manifest` are of the enrollment directory's model, if the agent has one.
    """

    def __init__(
        self,
        credential: Credential,
        manifest: Manifest,
        storage: StateStorage,
        observer: Observer | None = None,
        initial_weights: FlatWeights | None = None,
        prepare_storage: Callable[[], None] | None = None,
        file_digest: bytes | None = None,
        model_id: int = DEFAULT_MODEL_ID,
        file_manifest: Manifest | None = None,
    ) -> None:
        self.model_id = model_id
        self.file_digest = file_digest
        self.file_manifest = file_manifest or manifest
        self.credential = credential
        self.manifest = manifest
        self.storage = storage
        self.observer = observer or Observer()
        shell_count = get_shell_count(credential.tier, manifest)
        self.head = LocalModel(
            manifest, shell_count, storage, self.observer, initial_weights, file_digest is not None
        )
        self.model = ServedModel(self.head, storage, self.observer)
        self.updates = UpdateStore(manifest, storage, self.observer)
        self.configure_cache(model_id != DEFAULT_MODEL_ID)
        self._prepare_storage = prepare_storage
        self._transfer_number = 0
        self._reported_activation: tuple[int, int] | None = None
        # Forecasts start with whatever could be read. The runner repeats the call and reports it.
        with contextlib.suppress(OSError):
            self.load_state()

    def configure_cache(self, has_other_models: bool) -> None:
        """Cache the residual, unless the smallest tier or `budget.memory` needs that memory."""
        self.updates.has_spare_memory = self.credential.tier != TIERS[0] and not has_other_models

    def load_state(self) -> None:
        """Read the state files that are not yet in memory, or raise OSError.

        An unreadable file is not a lost one, so no message may be created until this succeeds.
        """
        if self._prepare_storage is not None:
            self._prepare_storage()
            self._prepare_storage = None
        self.model.load()
        self.head.load()
        try:
            self._load_transfer()
        finally:
            self.report_activation()
        self.updates.load()

    def _load_transfer(self) -> None:
        if self._transfer_number == 0:
            record = load_record(self.storage, _TRANSFER_FILE_NAME, _TransferRecord, self.observer)
            record = record or _TransferRecord(1)
            self.head.record_reached_slice(record.version, record.shell_count)
            self.model.record_reached_selection(record.serving_number, record.served_version)
            self._transfer_number = record.number

    def get_next_version(self) -> int:
        """Return a number above all that the host has seen, for the weights of a new state."""
        return max(self.head.version, self.model.version) + 1

    def create_check_in(self, day: int, spent_bytes: int, carried_bytes: int) -> CheckIn:
        """Return the next check-in. It is the only message besides an update that is ever sent."""
        return CheckIn(
            sequence=self.updates.sequence,
            pending=self.updates.pending,
            transfer_number=self._transfer_number,
            day=day,
            spent_bytes=spent_bytes,
            carried_bytes=carried_bytes,
            shells=self.head.get_progress(),
            fingerprint=compute_fingerprint(self.head.get_identity()),
            agent_version=VERSION_CODE,
            serving_version=self.model.reported_version,
            model_id=self.model_id,
        )

    def create_upload_header(self) -> UpdateHeader | None:
        """Return the message that precedes the payload of the pending update, if there is one."""
        fingerprint = compute_fingerprint(replace(self.head.get_identity(), checksums=()))
        pending = self.updates.pending
        return pending and replace(pending, fingerprint=fingerprint, model_id=self.model_id)

    def receive_mismatch(self, identity: Identity, reply: Reply) -> None:
        """Relate the updates to the history of `identity`. Raise IdentityError for a past one."""
        self.head.check_epoch(identity)
        self.updates.enter_history(reply.sequence if reply.is_sequence_acknowledged else None)

    def receive_verdict(self, reply: Reply) -> None:
        """Act on the verdict of any reply, if it has one."""
        if reply.verdict is not None:
            self.updates.record_verdict(reply.verdict, reply.sequence)

    def finish_transfer(self, reply: Reply) -> None:
        """Advance the transfer number, once `head` has all parts of a check-in's reply."""
        number = max(reply.transfer_number + 1, self._transfer_number)
        head_slice = self.head.version, self.head.shell_count
        selection = self.model.stored_number, self.model.stored_version
        record = _TransferRecord(number, *head_slice, *selection)
        overwrite_record(self.storage, _TRANSFER_FILE_NAME, record)
        self._transfer_number = number
        self.head.reached_version = record.version
        self.head.confirm_digest()

    def report_activation(self) -> None:
        """Select the weights that forecast, and tell the observer what has changed."""
        activation = self.head.published_version, self.head.shell_count
        is_active = self.head.is_loaded and not self.head.is_outdated
        if is_active and activation != self._reported_activation:
            self._reported_activation = activation
            self.observer.record_activation(*activation, self.head.get_lattice())
        self.model.activate()

    def is_ready_for(self, reply: Reply) -> bool:
        """Return whether the device holds what the assignment of `reply` needs."""
        return (
            reply.assignment is not None
            and self.updates.pending is None
            and self.head.published_version == reply.head_version
            and 1 <= reply.assignment.shell_count <= self.head.shell_count
        )

    def train(self, trainer: Trainer, reply: Reply, should_continue: Callable[[], bool]) -> None:
        """Carry out the assignment of `reply`. On success, `updates.pending` is the new update."""
        assignment = reply.assignment
        if assignment is None or not self.is_ready_for(reply):
            return
        if (workspace := self.compute_change(trainer, assignment, should_continue)) is not None:
            self.updates.create_update(workspace, reply.head_version, assignment)

    def get_training_seed(self) -> int:
        return self.credential.device_number << 32 | self.updates.sequence

    def compute_change(
        self, trainer: Trainer, assignment: Assignment, should_continue: Callable[[], bool]
    ) -> NDArray[np.float32] | None:
        """Return the workspace with the local change, or None if the trainer had no data."""
        shell_count, step_count = assignment.shell_count, assignment.step_count
        seed = self.get_training_seed()
        set_input_noise(trainer, assignment.input_noise_percent / 100)
        prepare_train_call(trainer, step_count, seed)
        workspace = self.updates.allocate_workspace(assignment)
        weights = workspace[: self.manifest.shell_bounds[shell_count]]
        with self.head.track_change(weights, shell_count):
            has_data = trainer.train(
                weights, shell_count, step_count, assignment.learning_rate, seed, should_continue
            )
        trim_agent_heap()  # The compression that follows is the peak of the memory.
        return workspace if has_data else None
