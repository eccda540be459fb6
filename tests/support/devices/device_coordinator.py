"""The real coordinator and its TLS gateway in a thread, for blocking device code."""

import asyncio
import contextlib
import threading

import numpy as np
from msgspec.structs import replace

from sparsefed.cluster.config.creation import create_cluster
from sparsefed.coordinator.devices.keys import LOG_PREFIX, TABLE_CHECKPOINT_KEY
from sparsefed.coordinator.devices.log_format import SEED_REVISION, TABLE_KIND, encode_rows
from sparsefed.coordinator.devices.log_pages import start_log
from sparsefed.coordinator.devices.store import create_rows
from sparsefed.coordinator.downloads.differences import DifferenceStore
from sparsefed.coordinator.fleet.keys import CLOCK_KEY
from sparsefed.coordinator.gateway.device_listener import serve_devices
from sparsefed.coordinator.gateway.handler import Gateway
from sparsefed.coordinator.leader.publisher import Publisher
from sparsefed.coordinator.leader.retention import save_checkpoint
from sparsefed.coordinator.models.epochs import create_epoch
from sparsefed.coordinator.models.keys import EPOCH_KEY, HEAD_KEY, SEGMENT_PREFIX
from sparsefed.coordinator.models.records import Head, Segment
from sparsefed.coordinator.models.segments import select_accepted
from sparsefed.coordinator.rollouts.changes import start_rollout
from sparsefed.coordinator.state import records
from sparsefed.coordinator.state.schema import encode_control
from sparsefed.coordinator.state.transactions import Transaction
from sparsefed.local_cluster.launcher import create_local_node
from sparsefed.model.digest import compute_model_digest
from sparsefed.network.listening import create_server_socket
from sparsefed.network.tls_stream import create_tls_context
from sparsefed.protocol.credentials import Credential
from sparsefed.storage.metadata import get_key_range
from tests.support.admission_calls import submit_message
from tests.support.coordinator_harness import START_TIME, CoordinatorHarness


class ThreadedCoordinator:
    """Enrolls one device for each of `tiers`. `host` is the address of its gateway."""

    def __init__(self, directory, manifest, settings, tiers, host="127.0.0.1"):
        self.manifest = manifest
        self.time = START_TIME
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()
        config = create_cluster(directory, [create_local_node("node")], manifest, settings=settings)
        self._harness = self._run(CoordinatorHarness.create(directory, tiers, settings, manifest))
        self._context = self._harness.context
        port = self._run(self._start_gateway(host, config.get_identity_path("node", "device")))
        self.credentials = [
            Credential(
                f"ap{number}",
                number,
                tier,
                self._harness.secrets[number],
                (f"[{host}]:{port}" if ":" in host else f"{host}:{port}",),
                config.get_authority_path("device").read_text(),
                self.view.clock.day,
                self.view.control.plan.daily_bytes,
            )
            for number, tier in enumerate(tiers)
        ]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._run(self._stop())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    @property
    def view(self):
        return self._run(self._harness.read_view())

    def set_time(self, time):
        """Move the clock forward, and end the current round if its deadline has passed."""
        seconds, self.time = max(time - self.time, 0), max(time, self.time)
        self._run(self._harness.advance_time(seconds))

    def handle_message(self, device_number, message, payload=b""):
        """Return the reply of the admission core and the bytes of each of its parts."""
        admission, sender = self._harness.admission, self._harness.get_sender(device_number)
        reply, parts = self._run(submit_message(admission, sender, message, payload))
        return reply, [bytes(part) for part in parts]

    def read_lattice(self, version):
        if version == 0:
            return np.zeros(self.manifest.parameter_count, self.manifest.index_dtype)
        return self._run(DifferenceStore(self._context).read_lattice(version))

    def read_versions(self):
        return self._run(self._context.model.read_versions(1, self.view.head.version))

    def read_record(self, device_number):
        return self._run(self._harness.read_record(self._harness.devices[device_number]))

    def copy_metadata(self):
        """Return the values and the device records. No blob is ever deleted here."""
        values = self._read_values()
        proposed = {
            key: records.decode_value(Segment, values.pop(key))
            for key in list(values)
            if key.startswith(SEGMENT_PREFIX)
        }
        for key, segment in self._run(select_accepted(self._context.log, proposed)).items():
            values[key] = records.encode_value(segment)
        return values, self._run(self._context.devices.read_range(range(len(self.credentials))))

    def restore_metadata(self, copy, is_new_epoch=True):
        """Restore `copy` under the running gateway: from a backup, or as copied files."""
        values, devices = copy
        deleted_ranges = [get_key_range(key) for key in self._read_values().keys() - values]
        if is_new_epoch:
            head = records.decode_value(Head, values[HEAD_KEY])
            epoch = create_epoch(compute_model_digest(self.manifest), head.version)
            values = values | {EPOCH_KEY: records.encode_value(epoch)}
        rows = create_rows([device._replace(revision=SEED_REVISION) for device in devices])
        chunk = self._run(self._context.blobs.write(TABLE_KIND, 0, encode_rows(rows)))
        transaction = Transaction({}, dict(values), deleted_ranges)
        self._run(start_log(self._context.metadata, transaction, [chunk]))
        assert self._run(transaction.commit(self._context.metadata))
        self._harness.publisher = Publisher(self._context)

    def save_checkpoint(self):
        """Spare a later leader the replay of all versions."""
        version = self.view.head.version
        model = self._run(self._harness.publisher.follow_version(version))
        assert self._run(save_checkpoint(self._context, version, model.encode_checkpoint()))

    def set_daily_bytes(self, daily_bytes):
        """Change the budget, and keep the sizes that were planned for the old one."""
        control = self.view.control
        control = replace(control, plan=replace(control.plan, daily_bytes=daily_bytes))
        puts = encode_control(control)
        self._run(self._context.metadata.transact({}, puts))

    def start_shadow(self, version):
        self._run(start_rollout(self._context, version, (0,), 3_600, 0))

    def _read_values(self):
        """Omit the clock, and the log, whose order is in revisions that cannot be restored."""
        entries = self._run(self._context.metadata.read_range("", "~"))
        omitted = CLOCK_KEY, LOG_PREFIX, TABLE_CHECKPOINT_KEY
        return {entry.key: entry.value for entry in entries if not entry.key.startswith(omitted)}

    def _run(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _start_gateway(self, host, identity_path):
        server_socket = create_server_socket(host, 0)
        self._server = contextlib.AsyncExitStack()
        await self._server.enter_async_context(
            serve_devices(Gateway(self._context), server_socket, create_tls_context(identity_path))
        )
        return server_socket.getsockname()[1]

    async def _stop(self):
        await self._server.aclose()
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await self._loop.shutdown_default_executor()
        await self._context.metadata.close()
