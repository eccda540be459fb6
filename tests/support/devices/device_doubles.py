"""A clock, storage, trainer and sockets for real agents under test."""

import collections
import dataclasses
import heapq
import random
import socket
import struct

import numpy as np

from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.compression.codec import add_payload
from sparsefed.device.agent import Agent
from sparsefed.device.host import Host
from sparsefed.device.meter import write_first_meter
from sparsefed.device.observer import Observer
from sparsefed.device.runner import Runner
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.device.transport import Transport, create_ssl_context
from sparsefed.model.manifest import Manifest, TensorSpec
from sparsefed.protocol.messages import UpdateHeader, Verdict
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR

ETHERNET_PACKET_BYTES = 66
FAST_RECIPE = Recipe(server_rate=64.0, weight_decay=0.06, fixed_names=("uplink_density",))
HOURLY = Settings(
    daily_bytes=10_000_000, round_seconds=SECONDS_PER_HOUR, quorum=1, recipe=FAST_RECIPE
)
LATENCY_SECONDS = 0.05


def create_square_manifest(side):
    tensor = TensorSpec("weight", (side, side), scaled_axes=(0, 1), initial_scale=0.1)
    return Manifest((tensor,))


class PowerLoss(BaseException):
    pass


class CrashingStorage(MemoryStorage):
    """Loses power at the write `crash_countdown` writes from now, before or after it lands."""

    def __init__(self):
        super().__init__()
        self.crash_countdown = None
        self.is_write_durable = False
        self.written_bytes = collections.Counter()

    def replace(self, name, chunks):
        data = b"".join(chunks)
        self._write(name, len(data), lambda: MemoryStorage.replace(self, name, [data]))

    def append(self, name, data):
        if self.crash_countdown == 0:
            data = data[: len(data) // 2]
        self._write(name, len(data), lambda: MemoryStorage.append(self, name, data))

    def delete(self, name):
        self._write(name, 0, lambda: MemoryStorage.delete(self, name))

    def _write(self, name, size, write):
        is_crash = self.crash_countdown == 0
        self.crash_countdown = self.crash_countdown - 1 if self.crash_countdown else None
        if self.is_write_durable or not is_crash:
            write()
            self.written_bytes[name] += size
        if is_crash:
            raise PowerLoss


class ManualHost(Host):
    """`time` is the true time. The uptime restarts at a reboot, and the wall clock is in 1970."""

    def __init__(self, time=0.0):
        self.time = self.boot_time = time
        self.busy_until = 0.0

    def get_uptime(self):
        return self.time - self.boot_time

    def get_wall_time(self):
        return self.get_uptime()

    def is_busy(self):
        return self.time < self.busy_until

    def sleep(self, seconds):
        self.time += seconds

    def reboot(self, downtime_seconds=0.0):
        self.time = self.boot_time = self.time + downtime_seconds


class NoiseTrainer:
    """Adds Gaussian noise, whose mean keeps the published model moving."""

    def __init__(self, scale=0.01, host=None, step_seconds=0.0):
        self.scale = scale
        self.step_times = []
        self._host = host or ManualHost()
        self.step_seconds = step_seconds

    def train(self, weights, shell_count, step_count, learning_rate, seed, should_continue):
        for _ in range(step_count):
            if not should_continue():
                break
            self.step_times.append(self._host.time)
            self._host.time += self.step_seconds
        weights += self.scale * np.random.default_rng(seed).normal(0.3, 1, len(weights))
        return True

    def measure_error_ratio(self, weights, shell_count):
        return 0.8123


class MassObserver(Observer):
    """Keeps the two sides of P3 that are not in the agent's own state."""

    def __init__(self, size):
        self.size = size
        self.changes, self.updates, self.verdicts = {}, {}, {}
        self.activations, self.failures, self.lost_names, self.exchanges = [], [], [], []

    def record_change(self, sequence, change):
        self.changes[sequence] = self._pad(change)

    def record_update(self, header, payload):
        self.updates[header.sequence] = header, payload

    def record_reply(self, message, reply):
        self.exchanges.append((message, reply))
        header = message if isinstance(message, UpdateHeader) else message.pending
        if header is not None and reply.verdict is not None:
            assert self.verdicts.setdefault(header.sequence, reply.verdict) == reply.verdict

    def record_failure(self, message, error):
        self.failures.append(error)

    def record_activation(self, version, shell_count, lattice):
        self.activations.append((version, shell_count))

    def record_state_loss(self, name, cause):
        self.lost_names.append(name)

    def list_acknowledged_updates(self):
        return [self.updates[n] for n, v in self.verdicts.items() if v is Verdict.ACKNOWLEDGED]

    def assert_mass_reconciles(self, updates):
        """Assert produced = residual + pending + acknowledged, at every index."""
        balance = self._pad(updates.read_residual())
        if updates.pending is not None:
            add_payload(balance, updates.read_payload())
        for header, payload in self.list_acknowledged_updates():
            if header != updates.pending:
                add_payload(balance, payload)
        for sequence in range(1, updates.sequence + 1):
            balance -= self.changes[sequence]
        assert not balance.any()

    def _pad(self, values):
        return np.pad(values.astype(np.int64), (0, self.size - len(values)))


class FaultySocket(socket.socket):
    """Counts its wire bytes from the kernel, and loses responses after they have arrived."""

    def __init__(self, family, device):
        super().__init__(family)
        self._device = device
        self._counted_bytes = self._send_count = self.empty_packet_count = 0

    def send(self, data):
        self._send_count += 1
        self._device.host.time += LATENCY_SECONDS
        self._device.synchronize_coordinator()
        size = super().send(data)
        self._count_bytes(0)
        return size

    def recv(self, size):
        if self._device.receive_limit == 0:
            raise ConnectionResetError("injected cut")
        data = super().recv(size)
        self._count_bytes(0)
        if self._send_count > 1 and self._device.generator.random() < self._device.response_loss:
            raise ConnectionResetError("injected response loss")
        if self._device.receive_limit is not None:
            data = data[: self._device.receive_limit]
            self._device.receive_limit -= len(data)
        return data

    def close(self):
        if self.fileno() >= 0:
            self._count_bytes(ETHERNET_PACKET_BYTES)
        super().close()

    def _count_bytes(self, closing_bytes):
        info = self.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 208)
        received, packets_out, packets_in = struct.unpack_from("=QII", info, 128)
        (sent,) = struct.unpack_from("=Q", info, 200)
        data_packet_count = sum(struct.unpack_from("=II", info, 152))
        self.empty_packet_count = packets_out + packets_in - data_packet_count
        total = received + sent + (packets_out + packets_in) * ETHERNET_PACKET_BYTES
        total += closing_bytes if packets_in else 0
        day = self._device.host.time // SECONDS_PER_DAY
        self._device.daily_wire_bytes[day] += total - self._counted_bytes
        self._counted_bytes = total


class VirtualDevice:
    """A real agent and runner on real sockets, in virtual time."""

    def __init__(self, coordinator, credential, response_loss=0.0, timeout_seconds=30.0):
        self.credential = credential
        self.response_loss, self._timeout_seconds = response_loss, timeout_seconds
        self.receive_limit = self.proxy = None
        self.is_hedging = False
        self.generator = random.Random(credential.device_number)
        self.daily_wire_bytes = collections.Counter()
        self.host = ManualHost(coordinator.time)
        self.trainer = NoiseTrainer(host=self.host, step_seconds=1.0)
        self.observer = MassObserver(coordinator.manifest.parameter_count)
        self.storage = CrashingStorage()
        self.sockets = []
        self._coordinator = coordinator
        self._context = create_ssl_context(credential.authority_certificate)
        write_first_meter(self.storage, credential)
        self.reboot()

    def reboot(self, downtime_seconds=0.0):
        self.close()
        self.host.reboot(downtime_seconds)
        self.agent = Agent(self.credential, self._coordinator.manifest, self.storage, self.observer)
        transport = Transport(
            self.credential.addresses,
            self._context,
            self.create_socket,
            timeout_seconds=self._timeout_seconds,
            proxy=self.proxy,
            is_hedging=self.is_hedging,
        )
        seed = self.generator.getrandbits(32)
        self.runner = Runner(self.agent, transport, self.trainer, self.host, seed)
        self._steps = self.runner.run()
        self.wake_time = self.host.time

    def close(self):
        for device_socket in self.sockets[-1:]:
            device_socket.close()

    def create_socket(self, family):
        self.sockets.append(FaultySocket(family, self))
        return self.sockets[-1]

    def synchronize_coordinator(self):
        self._coordinator.set_time(self.host.time)

    def run_step(self):
        self.host.time = max(self.host.time, self.wake_time)
        try:
            self.wake_time = self.host.boot_time + next(self._steps)
        except PowerLoss:
            self.reboot(self.generator.uniform(10, 600))


def count_acknowledgements(device):
    return len(device.observer.list_acknowledged_updates())


def replace_credential(device, **changes):
    device.credential = dataclasses.replace(device.credential, **changes)
    device.reboot()


def run_devices(devices, end_time, before_step=lambda device: None):
    """Run the devices' steps in the order of their times."""
    queue = [(device.wake_time, index) for index, device in enumerate(devices)]
    heapq.heapify(queue)
    while queue[0][0] < end_time:
        index = queue[0][1]
        before_step(devices[index])
        devices[index].run_step()
        heapq.heapreplace(queue, (devices[index].wake_time, index))
