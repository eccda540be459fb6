"""A real agent behind a relay that decrypts, records and disturbs its traffic."""

import asyncio
import dataclasses
import itertools
import random
import ssl
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

from sparsefed import open_agent
from sparsefed.campaign.recording.telemetry_file import write_telemetry
from sparsefed.device.agent import Agent
from sparsefed.device.enrollment.model_replacement import PLACEHOLDER_MANIFEST
from sparsefed.device.models.added_model import open_added_agent
from sparsefed.model.manifest import Manifest
from sparsefed.operations.enrollment_directory import write_enrollment_directory
from sparsefed.process.parent_death import wrap_with_parent_death_signal
from sparsefed.protocol.credentials import Credential
from sparsefed.units import SECONDS_PER_DAY

from . import agent_process
from .added_model import ADDED_MODEL
from .gateways import NETWORK_ERRORS, Gateways, read_http_message
from .history import AgentRequest, AgentResult, HistoryWriter
from .network_namespace import NetworkNamespace
from .scripted_device import fetch_verdict

_POLL_SECONDS = 0.1
_MEAN_LIFETIME_SECONDS = 20.0
_KILL_PROBABILITY = 0.04
_CUT_PROBABILITY = 0.08
# A comparison needs 6 new rows. Future rows stop training, so the file starts incomplete.
_INITIAL_LINE_COUNT = 900
_APPENDED_LINE_COUNT = 8
_MEAN_APPEND_SECONDS = 3.0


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
        self._directory = directory
        self._gateways = gateways
        self._history = history
        self._generator = random.Random(f"{seed} {credential.device_number}")
        self._is_rebooting = is_rebooting
        # The meter charges a failure far above its bytes, so only this agent nears the budget.
        self._has_reliable_link = is_rebooting and credential.device_number % 3 > 0
        self._kill_count = 0
        self._wire_bytes: Counter[int] = Counter()
        self._namespace = NetworkNamespace()
        self._listener = self._namespace.create_listener()
        addresses = ("{}:{}".format(*self._listener.getsockname()),)
        write_enrollment_directory(
            directory, dataclasses.replace(credential, addresses=addresses), manifest
        )
        self._telemetry_path = directory / agent_process.TELEMETRY_FILE_NAME
        write_telemetry(self._telemetry_path, self._generator)
        lines = self._telemetry_path.read_text().splitlines(keepends=True)
        self._telemetry_path.write_text("".join(lines[:_INITIAL_LINE_COUNT]))
        self._later_lines = iter(lines[_INITIAL_LINE_COUNT:])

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
                for path in (self._directory / "state").rglob("schedule"):
                    path.unlink()
        server.close()

    def has_spent_budget(self) -> bool:
        return b"the daily budget is spent" in (self._directory / "agent.log").read_bytes()

    async def resolve_pending_update(self) -> None:
        """Record the final state, and get the verdict on the pending update."""
        with open_agent(self._directory) as agent:
            await self._record_result(agent)
            arguments = self._directory, agent.credential, agent.observer
            with open_added_agent(ADDED_MODEL, *arguments) as added_agent:
                if added_agent.manifest is not PLACEHOLDER_MANIFEST:
                    await self._record_result(added_agent)

    async def _record_result(self, agent: Agent) -> None:
        updates = agent.updates
        directory = agent_process.get_log_directory(self._directory, agent.model_id)
        produced, residual = np.zeros((2, agent.manifest.parameter_count), "<i8")
        for sequence in range(1, updates.sequence + 1):
            change = np.load(agent_process.get_change_path(directory, sequence))
            produced[: len(change)] += change
        stored_residual = updates.read_residual()
        residual[: len(stored_residual)] = stored_residual
        if pending := updates.pending:
            payload = updates.read_payload()
            await fetch_verdict(self._gateways, self._credential, agent.model_id, pending, payload)
        result = AgentResult(
            model_id=agent.model_id,
            device_number=self._credential.device_number,
            is_rebooting=self._is_rebooting,
            has_spent_budget=self._is_rebooting and self.has_spent_budget(),
            kill_count=self._kill_count,
            wire_bytes=dict(self._wire_bytes),
            activations=_read_rows(directory / agent_process.ACTIVATIONS_FILE_NAME),
            servings=_read_rows(directory / agent_process.SERVINGS_FILE_NAME),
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
            if self._generator.random() < _POLL_SECONDS / _MEAN_APPEND_SECONDS:
                with self._telemetry_path.open("a") as file:
                    file.writelines(itertools.islice(self._later_lines, _APPENDED_LINE_COUNT))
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
                if self._has_reliable_link:
                    writer.write(b"".join(await self._gateways.send_reliably(request.body)))
                    continue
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


def _read_rows(path: Path) -> list[Any]:
    return np.loadtxt(path, np.int64, ndmin=2).tolist() if path.exists() else []
