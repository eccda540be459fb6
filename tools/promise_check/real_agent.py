"""A real agent behind a relay that decrypts, records and disturbs its traffic."""

import asyncio
import dataclasses
import random
import ssl
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import numpy as np

from sparsefed import open_agent
from sparsefed.campaign.recording.telemetry_file import write_telemetry
from sparsefed.model.manifest import Manifest
from sparsefed.operations.enrollment_directory import write_enrollment_directory
from sparsefed.process.parent_death import wrap_with_parent_death_signal
from sparsefed.protocol.credentials import Credential
from sparsefed.units import SECONDS_PER_DAY

from . import agent_process
from .gateways import NETWORK_ERRORS, Gateways, read_http_message
from .history import AgentRequest, AgentResult, HistoryWriter
from .network_namespace import NetworkNamespace
from .scripted_device import fetch_verdict

_POLL_SECONDS = 0.1
_MEAN_LIFETIME_SECONDS = 20.0
_KILL_PROBABILITY = 0.04
_CUT_PROBABILITY = 0.08


class RealAgent:
    def __init__(
        self,
        credential: Credential,
        manifest: Manifest,
        directory: Path,
        gateways: Gateways,
        history: HistoryWriter,
        seed: int,
        is_rebooting: bool = False,
    ) -> None:
        self._credential = credential
        self._manifest = manifest
        self._directory = directory
        self._gateways = gateways
        self._history = history
        self._generator = random.Random(f"{seed} {credential.device_number}")
        self._is_rebooting = is_rebooting
        self._kill_count = 0
        self._wire_bytes: Counter[int] = Counter()
        self._namespace = NetworkNamespace()
        self._listener = self._namespace.create_listener()
        addresses = ("{}:{}".format(*self._listener.getsockname()),)
        write_enrollment_directory(
            directory, dataclasses.replace(credential, addresses=addresses), manifest
        )
        write_telemetry(directory / agent_process.TELEMETRY_FILE_NAME, self._generator)

    async def run(
        self, stop: asyncio.Event, tls_context: ssl.SSLContext, has_flash_errors: bool
    ) -> None:
        """Run the agent, with SIGKILL at random times and during exchanges."""
        server = await asyncio.start_server(self._relay, sock=self._listener, ssl=tls_context)
        command = [sys.executable, "-m", agent_process.__name__, str(self._directory)]
        command += ["--rebooting"] * self._is_rebooting + ["--flash-errors"] * has_flash_errors
        with (self._directory / "agent.log").open("ab") as log_file:
            while not stop.is_set():
                self._process = self._namespace.start_process(
                    wrap_with_parent_death_signal(command), log_file
                )
                await self._watch_process(stop)
                self._kill_count += 1
                # Otherwise the backoff after an outage would idle the agent for much of the run.
                (self._directory / "state" / "schedule").unlink(missing_ok=True)
        server.close()

    async def resolve_pending_update(self) -> None:
        """Record the final state, and get the verdict on the pending update."""
        with open_agent(self._directory) as agent:
            updates = agent.updates
            produced, residual = np.zeros((2, self._manifest.parameter_count), "<i8")
            for sequence in range(1, updates.sequence + 1):
                change = np.load(agent_process.get_change_path(self._directory, sequence))
                produced[: len(change)] += change
            stored_residual = updates.read_residual()
            residual[: len(stored_residual)] = stored_residual
            if pending := updates.pending:
                payload = updates.read_payload()
                await fetch_verdict(self._gateways, self._credential, pending, payload)
        activations = np.loadtxt(
            self._directory / agent_process.ACTIVATIONS_FILE_NAME, np.int64, ndmin=2
        )
        result = AgentResult(
            device_number=self._credential.device_number,
            is_rebooting=self._is_rebooting,
            kill_count=self._kill_count,
            wire_bytes=dict(self._wire_bytes),
            activations=activations.tolist(),
            produced=produced.tobytes(),
            residual=residual.tobytes(),
            sequence=updates.sequence,
            pending_sequence=pending.sequence if pending else None,
        )
        self._history.write_event(result)

    async def _watch_process(self, stop: asyncio.Event) -> None:
        while self._process.poll() is None:
            if stop.is_set() or self._draw_kill(_POLL_SECONDS / _MEAN_LIFETIME_SECONDS):
                self._process.kill()
            await asyncio.sleep(_POLL_SECONDS)
            new_bytes = self._namespace.count_wire_bytes() - self._wire_bytes.total()
            self._wire_bytes[int(time.time() // SECONDS_PER_DAY)] += new_bytes
        if self._process.returncode > 0:
            raise ChildProcessError(f"the agent failed; see {self._directory / 'agent.log'}")

    async def _relay(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(*NETWORK_ERRORS):
            while True:
                request = await read_http_message(reader)
                self._history.write_event(AgentRequest(self._credential.device_number, *request))
                response = await self._gateways.send_unreliably(request.body)
                if response is None or writer.is_closing():
                    break
                data = response.head + response.body
                is_cut = self._generator.random() < _CUT_PROBABILITY
                writer.write(data[: self._generator.randrange(len(data))] if is_cut else data)
                await asyncio.sleep(self._generator.uniform(0, 0.02))
                if self._draw_kill(_KILL_PROBABILITY):
                    self._process.kill()
                if is_cut:
                    break
        writer.transport.abort()

    def _draw_kill(self, probability: float) -> bool:
        # A kill forfeits the meter's reservation, which would keep the wire far below the budget.
        return not self._is_rebooting and self._generator.random() < probability
