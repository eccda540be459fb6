"""One added model on a device: its files, its agent, and the program that trains it.

Its state is in a subdirectory of the default model's. It starts with a placeholder manifest, unless
the enrollment has its model files. So its first check-in gets the real one as a model offer, just
as after `replace-model`.
"""

import logging
import math
from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from sparsefed.device.agent import Agent
from sparsefed.device.enrollment.model_replacement import (
    PLACEHOLDER_MANIFEST,
    finish_installation,
)
from sparsefed.device.host import Host
from sparsefed.device.models.peers import Peers
from sparsefed.device.observer import LoggingObserver, Observer
from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.device.trainer import Trainer
from sparsefed.device.weights_file import open_initial_weights
from sparsefed.documents import read_text
from sparsefed.errors import InputError
from sparsefed.files import sync_parent_directory
from sparsefed.model.digest import compute_model_digest
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.credentials import (
    INITIAL_WEIGHTS_FILE_NAME,
    MANIFEST_FILE_NAME,
    MODELS_DIRECTORY_NAME,
    STATE_DIRECTORY_NAME,
    Credential,
)
from sparsefed.protocol.faults import DeviceFault
from sparsefed.protocol.manifest_transfer import decompress_manifest
from sparsefed.protocol.models import AnnouncedModel

REOPEN_SECONDS = 900.0

_logger = logging.getLogger(__name__)


class ModelProvider(ABC):
    """Supplies the trainers and the hosts of the added models."""

    def has_model(self, name: str) -> bool:
        """A model without a trainer costs no bytes, and the others may use its share."""
        return True

    def check_model(self, agent: Agent, manifest: Manifest) -> None:  # noqa: B027
        """Raise InputError if `open_model` would fail once `agent` has `manifest`.

        Only for a model that is not running. A running model's host checks its replacement.
        """

    @abstractmethod
    def open_model(self, name: str, agent: Agent, peers: Peers) -> tuple[Trainer, Host]:
        """Called again, with a new agent, after each replacement."""

    def close_model(self, name: str) -> None:  # noqa: B027
        """Release what `open_model` has returned."""

    def create_observer(self, model: AnnouncedModel) -> Observer:
        return LoggingObserver(model.name)


class IdleProgram(Host):
    """The host and trainer of a model that can only be replaced. It has the clocks of `host`."""

    def __init__(self, host: Host, faults: int = 0) -> None:
        self._host = host
        self._faults = faults

    def get_uptime(self) -> float:
        return self._host.get_uptime()

    def get_wall_time(self) -> float:
        return self._host.get_wall_time()

    def is_busy(self) -> bool:
        return self._host.is_busy()

    def sleep(self, seconds: float) -> None:
        self._host.sleep(seconds)

    def get_faults(self) -> int:
        return self._faults

    def has_training_data(self) -> bool:
        return False

    def train(self, *_arguments: object, **_options: object) -> bool:
        return False

    def measure_error_ratio(self, *_arguments: object, **_options: object) -> float | None:
        return None


def get_state_directory(enrollment_directory: Path, model: AnnouncedModel) -> Path:
    """It has the name too, because a restored cluster can give the ID to another model."""
    name = f"{model.model_id}-{model.name}"
    return enrollment_directory / STATE_DIRECTORY_NAME / MODELS_DIRECTORY_NAME / name


def list_state_directories(enrollment_directory: Path) -> list[Path]:
    return list((enrollment_directory / STATE_DIRECTORY_NAME / MODELS_DIRECTORY_NAME).glob("*"))


@contextmanager
def open_added_agent(
    model: AnnouncedModel, enrollment_directory: Path, credential: Credential, observer: Observer
) -> Iterator[Agent]:
    manifest, weights = PLACEHOLDER_MANIFEST, None
    directory = enrollment_directory / MODELS_DIRECTORY_NAME / model.name
    with ExitStack() as stack:
        if (path := directory / MANIFEST_FILE_NAME).exists():
            manifest = Manifest.from_json(read_text(path))
            weights_path = directory / INITIAL_WEIGHTS_FILE_NAME
            weights = stack.enter_context(open_initial_weights(weights_path, manifest))
        digest, file_manifest = compute_model_digest(manifest, weights), manifest
        storage = DirectoryStorage(get_state_directory(enrollment_directory, model))
        storage.directory.parent.mkdir(mode=0o700, exist_ok=True)
        sync_parent_directory(storage.directory.parent)
        if received_manifest := finish_installation(storage, observer, digest):
            manifest, weights = decompress_manifest(received_manifest), None
        yield Agent(
            credential,
            manifest,
            storage,
            observer,
            weights,
            None,
            digest,
            model.model_id,
            file_manifest,
        )


class AddedModel:
    """The constructor raises OSError or InputError for unusable files."""

    def __init__(
        self,
        announcement: AnnouncedModel,
        enrollment_directory: Path,
        credential: Credential,
        provider: ModelProvider,
        observer: Observer,
        default_host: Host,
    ) -> None:
        self.announcement = announcement
        self.reopen_uptime = math.inf
        """Finite after its program has failed to start."""
        self._provider = provider
        self._stack = ExitStack()
        self.trainer: Trainer
        self.host: Host
        self.trainer = self.host = IdleProgram(default_host)
        self.is_running = False
        self.agent = self._stack.enter_context(
            open_added_agent(announcement, enrollment_directory, credential, observer)
        )

    def start_program(self, peers: Peers) -> None:
        if self.agent.manifest is PLACEHOLDER_MANIFEST:
            return
        name = self.announcement.name
        try:
            self.trainer, self.host = self._provider.open_model(name, self.agent, peers)
        except Exception as error:
            has_trace = not isinstance(error, InputError | OSError)
            _logger.error("model %s cannot start: %s", name, error, exc_info=has_trace)
            self.trainer = self.host = IdleProgram(self.host, DeviceFault.INVALID_FILE.value)
            self.reopen_uptime = self.host.get_uptime() + REOPEN_SECONDS
        else:
            self.is_running = True

    def check_model(self, manifest: Manifest) -> None:
        if self.is_running:
            self.host.check_model(manifest)
        else:
            self._provider.check_model(self.agent, manifest)

    def close(self) -> None:
        with self._stack:
            if self.is_running:
                self._stack.callback(self._provider.close_model, self.announcement.name)
                self.host.save_state()
