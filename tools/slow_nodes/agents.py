"""Real agents with their default timeouts, many per process. Their trainers replay real changes."""

import random
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from sparsefed import Agent, Host, Manifest, Observer
from sparsefed.benchmark.load import Payloads, select_payload
from sparsefed.compression.codec import add_payload
from sparsefed.device.meter import write_first_meter
from sparsefed.device.runner import Runner
from sparsefed.device.schedule import SCHEDULE_FILE_NAME
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.device.transport import Transport, create_ssl_context
from sparsefed.model.fixed_point import SCALE
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.messages import CheckIn, Reason, Reply, UpdateHeader, Verdict

# Shares of a round. They spread the requests, so that a fault at any time interrupts some.
_LATEST_START_SHARE = 0.25
_LONGEST_TRAINING_SHARE = 0.25
_LAST_CONTACT_SECONDS = 40.0


class ContactRecord(msgspec.Struct):
    """From a device's first attempt until it has no retry left to make."""

    start_time: float
    check_in_seconds: float | None = None
    """Until the download is complete."""
    assignment_seconds: float | None = None
    """Until the reply with an assignment. It includes the wait for a late version."""
    upload_time: float | None = None
    verdict_seconds: float | None = None
    """From `upload_time`, the start of the first upload attempt."""
    is_acknowledged: bool = False
    errors: list[str] = []
    wire_bytes: int = 0
    useful_bytes: int = 0
    """The download and an acknowledged upload, each counted once."""
    address: str = ""
    reason: str = ""
    """The coordinator's last reason for a refusal, or for giving no assignment."""


class AgentGroup(NamedTuple):
    credentials: Sequence[Sequence[Credential]]
    """By agent and round."""
    manifest: Manifest
    payloads: Payloads
    round_seconds: float
    start_times: Sequence[float]
    end_time: float


def run_agents(group: AgentGroup) -> list[ContactRecord]:
    with ThreadPoolExecutor(len(group.credentials)) as executor:
        devices = [_Device(credentials, group) for credentials in group.credentials]
        return [item for items in executor.map(_Device.run_contacts, devices) for item in items]


class _Device(Observer):
    """The observer and the trainer of one agent."""

    def __init__(self, credentials: Sequence[Credential], group: AgentGroup) -> None:
        self._group = group
        self._credentials = credentials
        self._agent = Agent(credentials[0], group.manifest, MemoryStorage(), self)
        self._context = create_ssl_context(credentials[0].authority_certificate)

    def run_contacts(self) -> list[ContactRecord]:
        contacts = []
        for start_time, credential in zip(self._group.start_times, self._credentials, strict=True):
            late_seconds = random.uniform(0, _LATEST_START_SHARE * self._group.round_seconds)
            if (wait_seconds := start_time + late_seconds - time.time()) > 0:
                time.sleep(wait_seconds)
                self._adopt_device(credential)
                contacts.append(self._run_contact())
        return contacts

    def _adopt_device(self, credential: Credential) -> None:
        """Become a device that is due now. Only the model and the residual stay, to save memory."""
        agent = self._agent
        agent.credential = credential
        agent.storage.delete(SCHEDULE_FILE_NAME)
        write_first_meter(agent.storage, credential)
        self._transport = Transport(credential.addresses, self._context)
        self._runner = Runner(agent, self._transport, self)
        self._steps = self._runner.run()
        self._next_uptime = next(self._steps)

    def record_request(self, message: CheckIn | UpdateHeader, payload: bytes) -> None:
        if endpoint := self._transport.router.endpoint:
            self._contact.address = f"{endpoint.host.decode()}:{endpoint.port}"

    def record_reply(self, message: CheckIn | UpdateHeader, reply: Reply) -> None:
        contact, pending = self._contact, self._agent.updates.pending
        contact.reason = (reply.verdict_reason or reply.reason).name.lower()
        wait_seconds = reply.next_check_in - reply.time
        self._is_version_late = (
            reply.reason is Reason.ROUND_CLOSING and wait_seconds < reply.round_seconds / 4
        )
        if reply.assignment and contact.assignment_seconds is None:
            contact.assignment_seconds = time.time() - contact.start_time
        for part in reply.parts:
            self._download_bytes.setdefault((part.shell, part.to_version), part.length)
        if reply.verdict and pending and contact.upload_time and contact.verdict_seconds is None:
            contact.verdict_seconds = time.time() - contact.upload_time
        if reply.verdict is Verdict.ACKNOWLEDGED and pending:
            contact.is_acknowledged = True
            contact.useful_bytes += pending.size

    def record_failure(self, message: CheckIn | UpdateHeader | None, error: Exception) -> None:
        self._contact.errors.append(str(error))

    def train(
        self,
        weights: NDArray[np.float32],
        shell_count: int,
        step_count: int,
        learning_rate: float,
        seed: int,
        should_continue: Callable[[], bool],
    ) -> bool:
        change = np.zeros(len(weights), np.int32)
        add_payload(change, select_payload(self._group.payloads, seed + (seed >> 32), shell_count))
        indices = np.flatnonzero(change)
        weights[indices] += change[indices] / SCALE
        seconds = random.uniform(0, _LONGEST_TRAINING_SHARE * self._group.round_seconds)
        end_time = time.time() + seconds
        while time.time() < end_time and should_continue():
            time.sleep(seconds / 10)
        return True

    def measure_error_ratio(self, weights: NDArray[np.float32], shell_count: int) -> None:
        return None

    def _run_contact(self) -> ContactRecord:
        contact = self._contact = ContactRecord(time.time())
        self._download_bytes: dict[tuple[int, int], int] = {}
        self._is_version_late = False
        start_bytes = self._runner.meter.get_spent_bytes()
        while True:
            if self._agent.updates.pending and contact.upload_time is None:
                contact.upload_time = time.time()
            error_count, self._next_uptime = len(contact.errors), next(self._steps)
            if error_count == len(contact.errors):
                self._finish_check_in()
            seconds = self._get_wait_seconds()
            is_over = time.time() + seconds > self._group.end_time + _LAST_CONTACT_SECONDS
            is_retry = self._is_version_late or error_count != len(contact.errors)
            if is_over or (seconds and not is_retry):
                break
            time.sleep(seconds)
        self._finish_check_in()
        if contact.upload_time and contact.verdict_seconds is None:
            contact.verdict_seconds = time.time() + seconds - contact.upload_time
        contact.useful_bytes += sum(self._download_bytes.values())
        contact.wire_bytes = self._runner.meter.get_spent_bytes() - start_bytes
        return contact

    def _finish_check_in(self) -> None:
        if self._contact.check_in_seconds is None:
            self._contact.check_in_seconds = time.time() - self._contact.start_time

    def _get_wait_seconds(self) -> float:
        return max(self._next_uptime - Host().get_uptime(), 0)
