"""Lets a device that cannot start with its model still receive the one that replaces it."""

import random
from collections.abc import Callable

from sparsefed.access_point.width.widening_file import WideningFile
from sparsefed.device.agent import Agent
from sparsefed.device.host import Host
from sparsefed.device.schedule import ContactSchedule
from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.faults import DeviceFault
from sparsefed.protocol.widening import Widening


class FailedStartHost(Host):
    """A host and trainer that makes the contact that is due, if any, and then raises `error`."""

    def __init__(
        self, agent: Agent, error: InputError, check_model: Callable[[Manifest], None]
    ) -> None:
        self._agent = agent
        self._error = error
        self._check_model = check_model

    def check_model(self, manifest: Manifest) -> None:
        self._check_model(manifest)

    def get_faults(self) -> int:
        return DeviceFault.INVALID_FILE.value

    def has_training_data(self) -> bool:
        return False

    def record_widening(self, widening: Widening) -> None:
        WideningFile(self._agent.storage, self._agent.observer).save_widening(widening)

    def sleep(self, seconds: float) -> None:
        agent = self._agent
        try:
            schedule = ContactSchedule(agent.storage, self, agent.observer, random.Random())
        except OSError as error:
            raise self._error from error
        if not schedule.was_overdue:
            raise self._error
        super().sleep(seconds)

    def handle_interruption(self) -> None:
        """The saved schedule stays overdue for as long as the storage fails."""
        raise self._error

    def train(self, *_arguments: object, **_options: object) -> bool:
        return False

    def measure_error_ratio(self, *_arguments: object, **_options: object) -> None:
        return None
