"""Runs `sparsefed device DIRECTORY ...` of any release, and records its replies and updates."""

import json
import os
import runpy
import sys
import time
import zlib
from pathlib import Path
from typing import Any
from unittest import mock

from sparsefed.device import observer, schedule
from sparsefed.device.agent import Agent

_load_state = Agent.load_state


def _load_and_record_agent(agent: Agent) -> None:
    vars(agent.observer)["agent"] = agent
    _load_state(agent)


class _RecordingObserver(observer.LoggingObserver):
    """A kill before an update is saved reuses its sequence, so the last file of a name counts."""

    agent: Agent

    def __init__(self, *model_name: str) -> None:
        """Only an added model has a name, and a subdirectory of the record."""
        super().__init__(*model_name)
        self._directory = Path(sys.argv[2]).with_suffix(".record").joinpath(*model_name)

    def record_change(self, sequence: int, change: Any) -> None:
        self._write_vector(f"change-{sequence}", change)

    def record_update(self, header: Any, payload: bytes) -> None:
        (self._directory / f"payload-{header.sequence}").write_bytes(payload)
        head: Any = getattr(self.agent, "head", self.agent.model)  # One object before 0.4.0.
        bounds = self.agent.manifest.shell_bounds
        self._write_event(
            "update",
            sequence=header.sequence,
            base_version=header.base_version,
            base_crc=zlib.crc32(head.get_lattice()[: bounds[header.shell_count]].data),
            shell_count=header.shell_count,
            shell_bounds=bounds,
        )

    def record_request(self, message: Any, payload: bytes) -> None:
        self._pending = self.agent.updates.pending

    def record_reply(self, message: Any, reply: Any) -> None:
        self._write_event(
            "reply",
            sequence=message.sequence,
            verdict=reply.verdict and reply.verdict.name,
            charged_bytes=reply.charged_bytes,
            daily_bytes=reply.daily_bytes,
        )
        super().record_reply(message, reply)

    def record_late_acknowledgement(self, sequence: int) -> None:
        self._write_event("late_acknowledgement", sequence=sequence, verdict="ACKNOWLEDGED")
        super().record_late_acknowledgement(sequence)

    def record_activation(self, version: int, shell_count: int, lattice: Any) -> None:
        self._write_event("activation", version=version, size=len(lattice), crc=zlib.crc32(lattice))
        super().record_activation(version, shell_count, lattice)

    def record_retirement(self, residual: Any, acknowledged_update: Any) -> None:
        # The observer is not told about the reply that offers another model.
        verdict = self._pending and ("ACKNOWLEDGED" if acknowledged_update else "REFUSED")
        self._write_vector(name := f"retired-{time.monotonic_ns()}", residual)
        self._write_event(
            "retirement", name=name, sequence=self.agent.updates.sequence, verdict=verdict
        )
        super().record_retirement(residual, acknowledged_update)

    def record_state_loss(self, name: str, cause: str) -> None:
        self._write_event("loss", name=name, cause=cause)
        super().record_state_loss(name, cause)

    def _write_event(self, kind: str, **fields: object) -> None:
        with (self._directory / "events.jsonl").open("a") as file:
            file.write(json.dumps({"kind": kind, "time": time.monotonic(), **fields}) + "\n")

    def _write_vector(self, name: str, vector: Any) -> None:
        (self._directory / name).write_bytes(zlib.compress(vector.astype("<i4").tobytes(), 1))


if __name__ == "__main__":
    with (
        mock.patch.object(observer, "LoggingObserver", _RecordingObserver),
        mock.patch.object(Agent, "load_state", _load_and_record_agent),
        # An agent would otherwise sleep through the next fault, and starve beside the nodes.
        mock.patch.object(schedule, "_MAXIMUM_BACKOFF_SECONDS", 1.0),
        mock.patch.object(os, "setpriority"),
    ):
        runpy.run_module("sparsefed", run_name="__main__")
