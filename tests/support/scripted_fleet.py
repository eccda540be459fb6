"""Real agents on a real cluster, where the test decides each request and the end of each round.

Every exchange goes into a history, so a test can end with the audit.
"""

import contextlib
import http.client
import math
import threading
import time
from contextlib import closing

import numpy as np

from sparsefed.audit.checker import audit_histories
from sparsefed.audit.collector import collect_cluster_state, collect_verdicts
from sparsefed.audit.events import RunDescription
from sparsefed.audit.history import HistoryWriter
from sparsefed.budget.settings import Settings
from sparsefed.coordinator.fleet.records import Window
from sparsefed.device.agent import Agent
from sparsefed.device.observer import Observer
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.device.transport import create_ssl_context
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.model.manifest import Manifest, TensorSpec
from sparsefed.protocol import framing
from sparsefed.protocol.messages import Action
from sparsefed.protocol.tiers import TIERS
from sparsefed.units import SECONDS_PER_DAY

MANIFEST = Manifest((TensorSpec("weight", (128, 128), scaled_axes=(0, 1), initial_scale=0.1),))
DAILY_BYTES = 10**10
ROUND_SECONDS = 3600
START_TIME = 20_000.0 * SECONDS_PER_DAY


class SharedHistoryWriter(HistoryWriter):
    """Allows one thread for each device."""

    _lock = threading.Lock()

    def _append(self, record):
        with self._lock:
            super()._append(record)

    def _append_payload(self, payload):
        with self._lock:
            return super()._append_payload(payload)


class NoiseTrainer:
    def train(self, weights, shell_count, step_count, learning_rate, seed, should_continue):
        weights += 0.001 * np.random.default_rng(seed).standard_normal(len(weights), np.float32)
        return True


class ScriptedDevice(Observer):
    timeout_seconds = 60

    def __init__(self, credential, writer):
        self.credential = credential
        self.number = credential.device_number
        self.address = credential.addresses[self.number % len(credential.addresses)]
        self._writer = writer
        self._tls_context = create_ssl_context(credential.authority_certificate)
        self.agent = Agent(credential, MANIFEST, MemoryStorage(), self)

    def record_change(self, sequence, change):
        self._writer.record_production(self.number, change)

    def record_activation(self, version, shell_count, lattice):
        self._writer.record_activation(self.number, version, lattice)

    def connect(self, address=None):
        address = address or self.address
        return closing(
            http.client.HTTPSConnection(
                address, timeout=self.timeout_seconds, context=self._tls_context
            )
        )

    def post(self, body, address=None):
        """Send any request body on a new connection. Return the status and the response body."""
        with self.connect(address) as connection:
            connection.request("POST", "/", body)
            response = connection.getresponse()
            return response.status, response.read()

    def create_request(self, message, payload=b""):
        """Record a request and return its body."""
        self._writer.record_request(self.number, message, payload)
        return framing.encode_request(self.number, self.credential.secret, message) + payload

    def create_upload(self):
        return self.create_request(self.agent.updates.pending, self.agent.updates.read_payload())

    def create_check_in(self):
        return self.create_request(self.agent.create_check_in(0, 0, 0))

    def receive_response(self, status, body):
        """Hand a response to the agent, and return its reply."""
        assert status == http.HTTPStatus.OK, body
        reply, data = decode_response(body)
        self._writer.record_reply(self.number, reply)
        self.agent.receive_verdict(reply)
        for part in reply.parts:
            self.agent.head.receive_part(part, data[: part.length])
            data = data[part.length :]
        self.agent.report_activation()
        return reply

    def check_in(self):
        reply = self.receive_response(*self.post(self.create_check_in()))
        self.agent.finish_transfer(reply)
        return self.check_in() if reply.action is Action.CHECK_IN else reply

    def train(self):
        """Check in and create a pending update. Return the assignment."""
        reply = self.check_in()
        assert reply.action is Action.TRAIN, reply
        self.agent.train(NoiseTrainer(), reply, lambda: True)
        return reply.assignment

    def upload(self):
        return self.receive_response(*self.post(self.create_upload()))

    def try_upload(self):
        """Return whether a verdict arrived. The agent does not receive it."""
        try:
            return self.post(self.create_upload())[0] == http.HTTPStatus.OK
        except (OSError, http.client.HTTPException):
            return False

    def contribute(self):
        self.train()
        return self.upload()

    def reboot(self):
        self.agent = Agent(self.credential, MANIFEST, self.agent.storage, self)

    def record_mass(self):
        updates = self.agent.updates
        payload = updates.read_payload() if updates.pending else b""
        self._writer.record_mass(self.number, updates.read_residual(), updates.pending, payload)


class ScriptedFleet:
    """The tiers alternate, from the narrowest on. Every round selects every device."""

    def __init__(self, cluster, client, writer, directory, device_count):
        self.cluster = cluster
        self.client = client
        self.writer = writer
        self._directory = directory
        rows = [(f"device-{i}", "site", TIERS[i % len(TIERS)]) for i in range(device_count)]
        self.devices = [ScriptedDevice(c, writer) for c in client.enroll_devices(rows)]
        self._window = Window(-1, START_TIME, START_TIME)
        while cluster.config.simulated_start_time is not None and self._window.index < 0:
            self._finish_window()

    def finish_round(self, timeout_seconds=math.inf):
        """Advance the simulated clock past the deadline, at which the round commits or aborts."""
        deadline = self.client.get_status().deadline
        end_time = time.monotonic() + timeout_seconds
        while self._window.start < deadline:
            assert time.monotonic() < end_time, f"the round did not end in {timeout_seconds} s"
            self._finish_window()

    def run_audit(self):
        for device in self.devices:
            device.record_mass()
        collect_verdicts(self.writer, self.client)
        collect_cluster_state(self.writer, self.client)
        self.writer.close()
        return audit_histories([self._directory])

    def _finish_window(self):
        self._window = self.client.finish_window(0, 1, self._window.index)


def decode_response(body):
    """Return the reply and the bytes of its parts."""
    start = framing.REPLY_PREFIX_BYTES
    stop = start + framing.decode_reply_size(body[:start])
    return framing.decode_reply(body[start:stop]), body[stop:]


@contextlib.contextmanager
def run_fleet(
    directory,
    device_count,
    quorum,
    node_count=1,
    real_round_seconds=None,
    audited_quorum=None,
    **cluster_options,
):
    """With `real_round_seconds` the cluster runs on the real clock, and ends rounds by itself."""
    settings = Settings(
        daily_bytes=DAILY_BYTES,
        cohort_size=device_count,
        quorum=quorum,
        round_seconds=real_round_seconds or ROUND_SECONDS,
    )
    cluster = LocalCluster.create(
        directory / "cluster",
        node_count,
        MANIFEST,
        settings,
        simulated_start_time=None if real_round_seconds else START_TIME,
        **cluster_options,
    )
    history_directory = directory / "history"
    description = RunDescription(MANIFEST.shell_bounds, DAILY_BYTES, audited_quorum)
    writer = SharedHistoryWriter(history_directory, description)
    try:
        with cluster, cluster.create_operator_client() as client:
            yield ScriptedFleet(cluster, client, writer, history_directory, device_count)
    finally:
        writer.close(is_complete=False)
