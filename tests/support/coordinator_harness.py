"""The real coordinator in one process, on SQLite and a blob directory, with a simulated clock."""

import dataclasses

import numpy as np
from msgspec.structs import replace

from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.compression.codec import add_payload, encode_sparse
from sparsefed.coordinator.fleet.keys import CLOCK_KEY
from sparsefed.coordinator.fleet.records import Clock, Window
from sparsefed.coordinator.gateway.admission import Admission, Sender
from sparsefed.coordinator.leader.publisher import Publisher
from sparsefed.coordinator.leader.rounds import advance_round
from sparsefed.coordinator.state import records
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.control import initialize_cluster
from sparsefed.coordinator.state.records import SECRETS_KEY, ClusterSecrets, encode_value
from sparsefed.coordinator.state.view import read_view
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.model.digest import compute_model_digest
from sparsefed.model.weights import compute_shell_checksum
from sparsefed.operations.enrollment import EnrollmentRequest, InventoryRow, Registrar
from sparsefed.protocol.credentials import get_enrollment_id
from sparsefed.protocol.messages import (
    Action,
    CheckIn,
    PartialDownload,
    ShellProgress,
    UpdateHeader,
    compute_digest,
)
from sparsefed.protocol.tiers import get_shell_count
from sparsefed.storage.blob_directory import LocalBlobStore
from sparsefed.storage.sqlite_store import SqliteStore
from sparsefed.units import SECONDS_PER_DAY
from tests.support.admission_calls import submit_message

START_TIME = 20_000 * SECONDS_PER_DAY
ROUND_SECONDS = 600
# The budget lets every device take part in every round.
AMPLE_SETTINGS = Settings(
    daily_bytes=5_000_000,
    round_seconds=ROUND_SECONDS,
    quorum=2,
    # These rates make a few devices move the published weights, however the defaults are tuned.
    recipe=Recipe(
        maximum_daily_contacts=1000, server_rate=0.5, full_rate_update_count=1, weight_decay=0.0
    ),
)


async def store_cluster_secret(metadata):
    await metadata.transact({}, {SECRETS_KEY: encode_value(ClusterSecrets(b"cluster secret"))})


def change_fields(record, **changes):
    """Return the `DeviceRecord` with `changes` in whichever of its parts has each field."""
    for name in ("enrollment", "agent", "progress"):
        part = getattr(record, name)
        own = {key: changes.pop(key) for key in part.__struct_fields__ if key in changes}
        changes[name] = replace(part, **own)
    return replace(record, **changes)


class CoordinatorHarness:
    @classmethod
    async def create(cls, directory, tiers=(128, 256, 512), settings=AMPLE_SETTINGS, manifest=None):
        self = cls()
        config = ForecasterConfig(15_000, "traffic", ("traffic", "clients"), 3)
        self.manifest = manifest or create_manifest(
            config, 1, settings.get_recipe().needs_fine_lattice
        )
        self.context = CoordinatorContext(
            "node0",
            self.manifest,
            SqliteStore(directory / "metadata.sqlite"),
            LocalBlobStore(directory / "blobs"),
            directory / "cache",
        )
        await store_cluster_secret(self.context.metadata)
        await self.context.model.register_model(compute_model_digest(self.manifest))
        await initialize_cluster(self.context, settings, START_TIME)
        rows = [InventoryRow(f"ap{index}", "site", tier) for index, tier in enumerate(tiers)]
        issued = await Registrar(self.context).enroll(EnrollmentRequest(rows))
        self.secrets = [issued[row.device_id].secret for row in rows]
        self.admission = Admission(self.context)
        self.publisher = Publisher(self.context)
        self.devices = [ScriptedDevice(self, number, tier) for number, tier in enumerate(tiers)]
        await self.advance_time(0)
        return self

    def get_sender(self, device_number):
        return Sender(device_number, get_enrollment_id(self.secrets[device_number]))

    async def read_view(self):
        return await read_view(self.context)

    async def read_record(self, device):
        [stored] = await self.context.devices.read_devices([device.number])
        return stored.record

    async def change_record(self, device, **changes):
        [stored] = await self.context.devices.read_devices([device.number])
        changed = stored._replace(record=change_fields(stored.record, **changes))
        assert await self.context.devices.write_records([changed])

    async def set_time(self, time):
        clock = Clock(int(time // SECONDS_PER_DAY), window=Window(0, time, time + 1))
        await self.context.metadata.transact({}, {CLOCK_KEY: records.encode_value(clock)})

    async def advance_time(self, seconds=ROUND_SECONDS):
        """Move the clock, and let the leader do all that is due."""
        time = (await self.read_view()).time + seconds
        await self.set_time(time)
        while await advance_round(self.context, self.publisher, await self.read_view(), time):
            pass

    async def run_round(self, devices=None):
        """Let `devices` contribute, then end the round. Return their updates."""
        updates = [await device.contribute() for device in devices or self.devices]
        await self.advance_time()
        return updates


class ScriptedDevice:
    """A protocol client whose every step a test calls itself."""

    def __init__(self, harness, number, tier):
        self.harness, self.number, self.sender = harness, number, harness.get_sender(number)
        bounds = harness.manifest.shell_bounds[: get_shell_count(tier, harness.manifest) + 1]
        self.lattice = np.zeros(bounds[-1], harness.manifest.index_dtype)
        self.shells = np.split(self.lattice, bounds[1:-1])
        self.progress = [ShellProgress(0) for _ in self.shells]
        self.buffers = [b"" for _ in self.shells]
        self.sequence, self.transfer_number = 0, 1
        self.random = np.random.default_rng(number)

    async def request(self, **changes):
        """Send a check-in, and return the response without acting on it."""
        message = CheckIn(self.sequence, None, self.transfer_number, 0, 0, 0, tuple(self.progress))
        message = dataclasses.replace(message, **changes)
        return await submit_message(self.harness.admission, self.sender, message)

    async def check_in(self, **changes):
        reply, chunks = await self.request(**changes)
        for part, chunk in zip(reply.parts, chunks, strict=True):
            self.receive_part(part, bytes(chunk))
        self.transfer_number = reply.transfer_number + 1
        return reply

    def receive_part(self, part, data):
        assert part.offset in (0, len(self.buffers[part.shell]))
        received = self.buffers[part.shell][: part.offset] + data
        if len(received) < part.size:
            self.buffers[part.shell] = received
            partial = PartialDownload(part.from_version, part.to_version, len(received))
            self.progress[part.shell] = ShellProgress(self.progress[part.shell].version, partial)
            return
        if part.from_version == 0:
            self.shells[part.shell].fill(0)
        add_payload(self.shells[part.shell], received)
        assert compute_shell_checksum(self.shells[part.shell]) == part.checksum
        self.progress[part.shell], self.buffers[part.shell] = ShellProgress(part.to_version), b""

    def create_update(self, reply, magnitude=2000):
        """Return the header and the payload of a random update for the assignment in `reply`."""
        assignment = reply.assignment
        size = self.harness.manifest.shell_bounds[assignment.shell_count]
        indices = np.sort(self.random.choice(size, assignment.nonzero_count, replace=False))
        # The sign depends only on the index, so that the master weights drift and get published.
        payload = encode_sparse(indices, magnitude * (1 - 2 * (indices % 2)))
        self.sequence += 1
        digest = compute_digest(payload)
        header = UpdateHeader(
            self.sequence, reply.head_version, assignment.shell_count, len(payload), digest
        )
        return header, payload

    async def train(self):
        reply = await self.check_in()
        assert reply.action == Action.TRAIN, reply
        return self.create_update(reply)

    async def upload(self, header, payload):
        return (await submit_message(self.harness.admission, self.sender, header, payload)).reply

    async def contribute(self):
        update = await self.train()
        await self.upload(*update)
        return update
