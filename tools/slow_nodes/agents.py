"""Real agents with their default timeouts, one per process. Their trainers replay real changes."""

import os
import random
import sys
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from sparsefed import Agent, Host, Manifest, Observer
from sparsefed.benchmark.contacts import Payloads, select_payload
from sparsefed.compression.codec import add_payload
from sparsefed.device.meter import write_first_meter
from sparsefed.device.runner import Runner
from sparsefed.device.schedule import SCHEDULE_FILE_NAME
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.device.transport import Transport, create_ssl_context
from sparsefed.model.fixed_point import SCALE
from sparsefed.process.worker_pool import WorkerPool
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.messages import CheckIn, Reason, Reply, UpdateHeader, Verdict

# Shares of a round. They spread the requests, so that a fault at any time interrupts some.
_LATEST_START_SHARE = 0.25
_LONGEST_TRAINING_SHARE = 0.25
_LAST_CONTACT_SECONDS = 40.0
_TRAINING_NICENESS = 19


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
    events: list[tuple[float, str]] = []
    """Each request, reply and error, with the seconds since `start_time`."""
    wire_bytes: int = 0
    useful_bytes: int = 0
    """The download and an acknowledged upload, each counted once."""
    address: str = ""
    reason: str = ""
    """The coordinator's last reason for a refusal, or for giving no assignment."""


class AgentPlan(msgspec.Struct):
    credentials: list[list[Credential]]
    """By agent and round."""
    manifest_json: str
    payloads: Payloads
    round_seconds: float
    start_times: list[float]
    end_time: float


def run_agents(plan: AgentPlan, is_printing: bool = False) -> list[ContactRecord]:
    """With `is_printing`, write each contact to stdout as a line of JSON when it ends."""
    plans = [msgspec.structs.replace(plan, credentials=[items]) for items in plan.credentials]
    with WorkerPool(len(plans), "agent", partial(_run_agent, is_printing)) as pool:
        return [contact for contacts in pool.distribute_requests(plans) for contact in contacts]


def _run_agent(is_printing: bool, plan: AgentPlan) -> list[ContactRecord]:
    contacts = []
    for contact in _Device(plan).run_contacts():
        contacts.append(contact)
        if is_printing:
            os.write(sys.stdout.fileno(), msgspec.json.encode(contact) + b"\n")
    return contacts


def _set_niceness(niceness: int) -> None:
    if os.geteuid() == 0:  # Other users cannot lower it again.
        os.setpriority(os.PRIO_PROCESS, 0, niceness)


class _Device(Observer):
    """The observer and the trainer of the only agent in `plan`."""

    def __init__(self, plan: AgentPlan) -> None:
        self._plan = plan
        [self._credentials] = plan.credentials
        manifest = Manifest.from_json(plan.manifest_json)
        self._agent = Agent(self._credentials[0], manifest, MemoryStorage(), self)
        self._context = create_ssl_context(self._credentials[0].authority_certificate)

    def run_contacts(self) -> Iterator[ContactRecord]:
        for start_time, credential in zip(self._plan.start_times, self._credentials, strict=True):
            late_seconds = random.uniform(0, _LATEST_START_SHARE * self._plan.round_seconds)
            if (wait_seconds := start_time + late_seconds - time.time()) > 0:
                time.sleep(wait_seconds)
                self._adopt_device(credential)
                yield self._run_contact()

    def _adopt_device(self, credential: Credential) -> None:
        """Become a device that is due now. Only the model and the residual stay, to save memory."""
        agent = self._agent
        agent.credential = credential
        agent.storage.delete(SCHEDULE_FILE_NAME)
        write_first_meter(agent.storage, credential)
        self._transport = Transport(credential.addresses, self._context, is_hedging=True)
        self._runner = Runner(agent, self._transport, self)
        self._steps = self._runner.run()
        self._next_uptime = next(self._steps)

    def record_request(self, message: CheckIn | UpdateHeader, payload: bytes) -> None:
        self._record_event(type(message).__name__)
        if endpoint := self._transport.router.endpoint:
            self._contact.address = f"{endpoint.host.decode()}:{endpoint.port}"

    def record_reply(self, message: CheckIn | UpdateHeader, reply: Reply) -> None:
        contact, pending = self._contact, self._agent.updates.pending
        contact.reason = (reply.verdict_reason or reply.reason).name.lower()
        self._record_event((reply.verdict or reply.reason or reply.action).name.lower())
        wait_seconds = reply.next_check_in - reply.time
        self._is_version_late = (
            reply.reason is Reason.ROUND_CLOSING and wait_seconds < reply.round_seconds / 3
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
        self._record_event(str(error))

    def _record_event(self, name: str) -> None:
        self._contact.events.append((round(time.time() - self._contact.start_time, 2), name))

    def train(
        self,
        weights: NDArray[np.float32],
        shell_count: int,
        step_count: int,
        learning_rate: float,
        seed: int,
        should_continue: Callable[[], bool],
    ) -> bool:
        # On separate devices, training and compression would not delay the requests of others.
        _set_niceness(_TRAINING_NICENESS)
        change = np.zeros(len(weights), np.int32)
        add_payload(change, select_payload(self._plan.payloads, seed + (seed >> 32), shell_count))
        indices = np.flatnonzero(change)
        weights[indices] += change[indices] / SCALE
        seconds = random.uniform(0, _LONGEST_TRAINING_SHARE * self._plan.round_seconds)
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
            _set_niceness(0)
            if error_count == len(contact.errors):
                self._finish_check_in()
            seconds = self._get_wait_seconds()
            is_over = time.time() + seconds > self._plan.end_time + _LAST_CONTACT_SECONDS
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


if __name__ == "__main__":
    run_agents(msgspec.msgpack.decode(Path(sys.argv[1]).read_bytes(), type=AgentPlan), True)
