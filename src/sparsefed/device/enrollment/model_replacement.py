"""Moves a device to the model that has replaced its own.

Writing the state file `model` commits the move. The next agent deletes the old model's files before
it reads any of them, so a power loss never mixes the state of two models.
"""

import contextlib
import dataclasses
import re
from dataclasses import dataclass
from typing import NoReturn

from sparsefed.device.agent import Agent
from sparsefed.device.enrollment.ownership import EnrollmentChanged
from sparsefed.device.host import Host, ModelFilesRequiredError
from sparsefed.device.meter import BudgetExhaustedError
from sparsefed.device.observer import Observer
from sparsefed.device.state.epochs import EpochStore
from sparsefed.device.state.state_files import load_record, write_state
from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.errors import InputError
from sparsefed.model.digest import compute_model_digest
from sparsefed.model.manifest import Manifest, TensorSpec
from sparsefed.protocol.manifest_transfer import decompress_manifest
from sparsefed.protocol.messages import Identity, ModelOffer, Reply, Verdict

PLACEHOLDER_MANIFEST = Manifest((TensorSpec("placeholder", (1,)),), widths=(1.0,))
"""Of an added model, until its first offer."""

_FILE_NAME = "model"
_RETIRED_FILE_NAME = re.compile(r"(shell|download)-\d+|copy-\d+-\d+|update")


class ModelReplaced(EnrollmentChanged):
    """The device has another model, so its agent must be opened again."""

    def __init__(self) -> None:
        super().__init__("the cluster has replaced the model; restart the agent")


class UnusableModelError(Exception):
    """The device cannot run the cluster's model yet, and keeps its own."""

    def __init__(self, message: str, offer_bytes: int) -> None:
        super().__init__(message)
        self.offer_bytes = offer_bytes


@dataclass(frozen=True, slots=True)
class _ModelRecord:
    model_digest: bytes
    epoch_id: int
    manifest: bytes
    file_digest: bytes | None
    """Of the model files at the time. Files that are installed later take precedence."""
    version_offset: int
    has_retired_files: bool = True


def finish_installation(
    storage: DirectoryStorage, observer: Observer, file_digest: bytes
) -> bytes | None:
    """Return the compressed manifest that replaces the model files, if there is one."""
    record = load_record(storage, _FILE_NAME, _ModelRecord, observer)
    if record is None:
        return None
    if record.has_retired_files:
        epochs = EpochStore(storage, observer)
        epochs.load()
        epochs.join_epoch(record.epoch_id)
        epochs.set_version_offset(record.version_offset)
        epochs.set_model_digest(record.model_digest)
        for name in filter(_RETIRED_FILE_NAME.fullmatch, storage.list_names()):
            storage.delete(name)
        record = dataclasses.replace(record, has_retired_files=False)
        write_state(storage, _FILE_NAME, record)
    is_in_force = record.file_digest == file_digest != record.model_digest
    return record.manifest if is_in_force else None


def find_offer(agent: Agent, reply: Reply) -> ModelOffer | None:
    """Return the offer of another model than the agent's, if `reply` has or implies one."""
    if reply.identity is None or agent.head.has_model(reply.identity):
        return None
    if reply.model_offer is None and reply.identity.model_digest == agent.file_digest:
        # A backup from before the first replacement was restored.
        return ModelOffer(b"", is_pending_acknowledged=False)
    return reply.model_offer


def accept_offer(agent: Agent, host: Host, identity: Identity, offer: ModelOffer) -> NoReturn:
    """Retire the residual of another model and raise ModelReplaced, or raise UnusableModelError.

    An offer without the manifest that the device needs raises BudgetExhaustedError.
    """
    # A program that has started with the new model's files has shown that it can run them.
    if not identity.model_digest == agent.file_digest == agent.head.get_identity().model_digest:
        _check_offer(agent, host, identity, offer)
    # A firmware upgrade can install other model files while the cluster's model stays the same.
    if is_retired := not agent.head.has_state_of(identity):
        _retire_residual(agent, offer)
    record = _ModelRecord(
        identity.model_digest,
        identity.epoch_id,
        offer.manifest,
        agent.file_digest,
        version_offset=agent.get_next_version() - (agent.manifest is PLACEHOLDER_MANIFEST),
        has_retired_files=is_retired,
    )
    try:
        write_state(agent.storage, _FILE_NAME, record)
    except OSError:
        # The rename may have happened before the error.
        if load_record(agent.storage, _FILE_NAME, _ModelRecord, agent.observer) != record:
            raise
    raise ModelReplaced


def _retire_residual(agent: Agent, offer: ModelOffer) -> None:
    if agent.manifest is PLACEHOLDER_MANIFEST:
        return
    if pending := agent.updates.pending:
        verdict = Verdict.ACKNOWLEDGED if offer.is_pending_acknowledged else Verdict.REFUSED
        agent.updates.record_verdict(verdict, pending.sequence)
    agent.observer.record_retirement(
        agent.updates.read_residual(), pending if offer.is_pending_acknowledged else None
    )


def _check_offer(agent: Agent, host: Host, identity: Identity, offer: ModelOffer) -> None:
    try:
        if identity.model_digest == agent.file_digest:
            with contextlib.suppress(ModelFilesRequiredError):
                host.check_model(agent.file_manifest)
            return
        if not offer.manifest:
            raise BudgetExhaustedError("the manifest of the cluster's new model does not fit today")
        manifest = decompress_manifest(offer.manifest)
        if compute_model_digest(manifest) != identity.model_digest:
            raise InputError(
                "it has a pretrained version 0; install its manifest.json and initial_weights.npy, "
                "and restart the agent"
            )
        host.check_model(manifest)
    except InputError as error:
        raise UnusableModelError(
            f"the device keeps its model and does not train, because it cannot use the cluster's "
            f"new one: {error}",
            len(offer.manifest),
        ) from error
