"""The state directories of added models that are not announced to the device.

A higher minimum tier or a restore ends an announcement too, and either can be reverted. So such a
directory stays until the cluster reports its model as removed.
"""

import logging
import re
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from sparsefed.device.models.added_model import (
    get_state_directory,
    list_state_directories,
    open_added_agent,
)
from sparsefed.device.observer import Observer
from sparsefed.device.state.epochs import EpochStore
from sparsefed.device.state.storage import DirectoryStorage, delete_state_directory
from sparsefed.errors import InputError
from sparsefed.files import sync_parent_directory
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.models import MODEL_NAME_PATTERN, AnnouncedModel, RemovedModel

_DIRECTORY_NAME = re.compile(rf"([0-9]+)-({MODEL_NAME_PATTERN})")

_logger = logging.getLogger(__name__)


class InactiveState:
    def __init__(
        self,
        enrollment_directory: Path,
        announced: Sequence[AnnouncedModel],
        removed: Sequence[RemovedModel],
    ) -> None:
        self._directory = enrollment_directory
        self._announced = announced
        self._removed = removed

    def list_model_ids(self) -> tuple[int, ...]:
        """Return `CheckIn.inactive_model_ids`."""
        return tuple(sorted({model.model_id for model in self.list_models()}))

    def delete_removed_models(self) -> None:
        for model in filter(self._is_removed, self.list_models()):
            _logger.info("the cluster has removed the model %s", model.name)
            delete_state_directory(get_state_directory(self._directory, model))

    def reactivate_model(self, model: AnnouncedModel) -> None:
        """Give `model` the state that it had under another ID before a restore. Raise OSError."""
        path = get_state_directory(self._directory, model)
        # A restore that brings back a removed model also brings back its sequence numbers.
        if path.exists() or self._is_removed(model):
            return
        if other := self._find_earlier_model(model):
            get_state_directory(self._directory, other).rename(path)
            sync_parent_directory(path)

    def has_earlier_state(self, model: AnnouncedModel, model_digest: bytes) -> bool:
        """Return whether the name of `model` has a state of `model_digest`. Raise OSError."""
        other = self._find_earlier_model(model)
        return other is not None and self._load_epochs(other).record.model_digest == model_digest

    def replace_new_state(self, model: AnnouncedModel, credential: Credential) -> None:
        """Give a closed `model` without an update the earlier state of its name. Raise OSError."""
        if other := self._find_earlier_model(model):
            self._raise_version(other, self.read_next_version(model, credential), credential)
            delete_state_directory(path := get_state_directory(self._directory, model))
            get_state_directory(self._directory, other).rename(path)
            sync_parent_directory(path)

    def continue_version_number(self, model: AnnouncedModel, credential: Credential) -> None:
        """Raise the version of `model` above those of its name under other IDs. Raise OSError."""
        others = (other for other in self.list_models() if other.name == model.name)
        version = max((self.read_next_version(other, credential) for other in others), default=0)
        self._raise_version(model, version, credential)

    def read_next_version(self, model: AnnouncedModel, credential: Credential) -> int:
        """Return `Agent.get_next_version` of a closed `model`, or 0 if its files are unusable."""
        with (
            suppress(OSError, InputError),
            open_added_agent(model, self._directory, credential, Observer()) as agent,
        ):
            return agent.get_next_version()
        return 0

    def list_models(self) -> list[AnnouncedModel]:
        """Return them without a share, the highest ID first."""
        paths = set(list_state_directories(self._directory))
        paths -= {get_state_directory(self._directory, model) for model in self._announced}
        matches = filter(None, (_DIRECTORY_NAME.fullmatch(path.name) for path in paths))
        models = (AnnouncedModel(int(match[1]), match[2], 0) for match in matches)
        return sorted(models, key=lambda model: model.model_id, reverse=True)

    def _find_earlier_model(self, model: AnnouncedModel) -> AnnouncedModel | None:
        others = (other for other in self.list_models() if other.name == model.name)
        return next((other for other in others if not self._is_removed(other)), None)

    def _raise_version(self, model: AnnouncedModel, version: int, credential: Credential) -> None:
        if version and 0 < self.read_next_version(model, credential) < version:
            self._load_epochs(model).set_version_offset(version)

    def _load_epochs(self, model: AnnouncedModel) -> EpochStore:
        storage = DirectoryStorage(get_state_directory(self._directory, model))
        epochs = EpochStore(storage, Observer())
        epochs.load()
        return epochs

    def _is_removed(self, model: AnnouncedModel) -> bool:
        return any(removal.matches_model(model) for removal in self._removed)
