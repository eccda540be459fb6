"""Real runners that call the real admission without sockets, so that a fault hits an exact byte."""

import dataclasses
import io
from enum import Enum, auto

import numpy as np

from sparsefed.coordinator.gateway.admission import Admission
from sparsefed.coordinator.leader.publisher import Publisher
from sparsefed.coordinator.state.view import ModelChangedError
from sparsefed.device.agent import Agent
from sparsefed.device.enrollment.model_replacement import ModelReplaced, finish_installation
from sparsefed.device.http_response import Response
from sparsefed.device.meter import write_first_meter
from sparsefed.device.observer import Observer
from sparsefed.device.runner import Runner
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.device.transport import Transport
from sparsefed.model.digest import compute_model_digest
from sparsefed.operations.changes.messages import ModelRequest
from sparsefed.operations.changes.model import request_new_model
from sparsefed.protocol import framing
from sparsefed.protocol.manifest_transfer import decompress_manifest
from sparsefed.protocol.messages import Action, CheckIn
from tests.coordinator.test_rounds import run_rollback
from tests.support.coordinator_harness import ScriptedDevice
from tests.support.devices.device_coordinator import ThreadedCoordinator
from tests.support.devices.device_doubles import ManualHost, NoiseTrainer
from tests.support.serving_devices import run_leader


class Fault(Enum):
    LOST_REPLY = auto()
    CUT_DOWNLOAD = auto()
    SPENT_BUDGET = auto()
    """The reply has no download."""
    LOST_UPLOAD = auto()
    LOST_VERDICT = auto()


class OperatedCoordinator(ThreadedCoordinator):
    def apply_change(self, change, *arguments):
        """Run a coroutine function whose first parameter is the context."""
        return self._run(change(self._context, *arguments))

    def change_record(self, device_number, **changes):
        self._run(self._harness.change_record(self._harness.devices[device_number], **changes))

    def run_leader(self, seconds=0.0):
        self.time += seconds
        self._run(run_leader(self._harness, seconds=seconds))

    def stage_update(self, device_number):
        """Send an update as a scripted device with no weights, if the round is still open."""
        device = ScriptedDevice(self._harness, device_number, 512)
        progress = self.read_record(device_number).progress
        device.sequence = progress.receipt.sequence
        device.transfer_number = progress.transfer.number + 1
        device.random = np.random.default_rng(int(self.time))
        if (reply := self._run(device.request()).reply).action is Action.TRAIN:
            self._run(device.upload(*device.create_update(reply)))

    def roll_back(self, version):
        return self._run(run_rollback(self._harness, version, allow_below_quorum=True))

    def replace_model(self, manifest):
        request = ModelRequest(manifest.to_json(), None, {}, True, self._context.model_version)
        try:
            while self.apply_change(request_new_model, request, None):
                self.run_leader()
        except ModelChangedError:
            self._restart_node(manifest, self._run(self._context.model.read_head()).model_version)

    def create_backup(self):
        return self.copy_metadata(), self.manifest, self._context.model_version

    def restore_backup(self, backup):
        copy, self.manifest, model_version = backup
        self.restore_metadata(copy)
        self._restart_node(self.manifest, model_version)

    def _restart_node(self, manifest, model_version):
        harness, log = self._harness, self._context.log
        context = dataclasses.replace(self._context, manifest=manifest, model_version=model_version)
        vars(context)["log"] = log
        self.manifest = harness.manifest = manifest
        self._context = harness.context = context
        harness.admission, harness.publisher = Admission(context), Publisher(context)


class _ListedStorage(MemoryStorage):
    def list_names(self):
        return list(self.files)


class _AnyModelHost(ManualHost):
    def check_model(self, manifest):
        pass


class _InProcessTransport(Transport):
    def __init__(self, device):
        super().__init__(device.credential.addresses, None)
        self._device = device

    def connect(self, meter, wire_bytes, host):
        pass

    def post(self, message, response_bytes, payload=b""):
        body, cut_bytes = self._device.send_request(payload)
        data = b"HTTP/1.1 200 OK\r\nContent-Length:%d\r\n\r\n%b" % (len(body), body)
        stream = io.BytesIO(data[: len(data) - cut_bytes])

        def receive(size):
            if chunk := stream.read(size):
                return chunk
            raise ConnectionResetError("injected cut")

        return Response(receive)


class InProcessDevice(Observer):
    """`replies` are those to the check-ins of the last contact that have reached the agent."""

    def __init__(self, coordinator, credential, generator):
        self.credential, self.storage, self.replies = credential, _ListedStorage(), []
        self._coordinator, self._generator = coordinator, generator
        self._file_manifest, self._host = coordinator.manifest, _AnyModelHost(coordinator.time)
        self.trainer = NoiseTrainer()
        write_first_meter(self.storage, credential)
        self.reboot()

    def reboot(self):
        manifest, digest = self._file_manifest, compute_model_digest(self._file_manifest)
        if received_manifest := finish_installation(self.storage, self, digest):
            manifest = decompress_manifest(received_manifest)
        self.agent = Agent(self.credential, manifest, self.storage, self, file_digest=digest)
        self._runner = Runner(self.agent, _InProcessTransport(self), self.trainer, self._host, 0)

    def run_contact(self, fault=None):
        """Make a contact now, and another one after a restart for a new model."""
        self._fault, self.replies, self._host.time = fault, [], self._coordinator.time
        self._runner._schedule.next_contact = self._host.get_uptime()
        try:
            steps = self._runner.run()
            next(steps), next(steps)
            while self._runner.is_in_contact:
                next(steps)
        except ModelReplaced:
            self.reboot()
            self.run_contact(fault)

    def record_request(self, message, payload):
        self._message = message

    def record_reply(self, message, reply):
        if isinstance(message, CheckIn):
            self.replies.append(reply)

    def send_request(self, payload):
        """Return the response's body, and how many of its last bytes are lost."""
        message, is_check_in = self._message, isinstance(self._message, CheckIn)
        if is_check_in and self._fault is Fault.SPENT_BUDGET:
            message = dataclasses.replace(message, withheld_bytes=self.credential.daily_bytes)
        if not is_check_in and self._fault is Fault.LOST_UPLOAD:
            raise ConnectionResetError("injected request loss")
        number = self.credential.device_number
        reply, parts = self._coordinator.handle_message(number, message, payload)
        if self._fault is (Fault.LOST_REPLY if is_check_in else Fault.LOST_VERDICT):
            raise ConnectionResetError("injected response loss")
        download = b"".join(parts)
        is_cut = download and self._fault is Fault.CUT_DOWNLOAD
        cut_bytes = self._generator.randint(1, len(download)) if is_cut else 0
        return framing.encode_reply(reply) + download, cut_bytes
