"""One `sparsefed device` process with its default options, and the firmware around it."""

import json
import random
import subprocess
import zlib
from pathlib import Path
from typing import Any

from sparsefed import open_agent
from sparsefed.campaign.recording.telemetry_file import append_row, write_telemetry
from sparsefed.device.agent import Agent
from sparsefed.device.models.added_model import open_added_agent
from sparsefed.process.parent_death import wrap_with_parent_death_signal
from sparsefed.protocol.models import DEFAULT_MODEL_NAME, AnnouncedModel


def read_json_lines(path: Path) -> list[dict[str, Any]]:
    """Return the complete lines of a file that may still grow."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def get_model_directory(record_directory: Path, model_name: str) -> Path:
    return record_directory if model_name == DEFAULT_MODEL_NAME else record_directory / model_name


def read_forecasts(record_directory: Path, model_name: str) -> list[dict[str, Any]]:
    lines = read_json_lines(record_directory / "forecasts.jsonl")
    return [line for line in lines if line.get("model", DEFAULT_MODEL_NAME) == model_name]


class AgentProcess:
    def __init__(self, enrollment_directory: Path, python: str, generator: random.Random) -> None:
        self.python = python
        self.options: list[str] = []
        self.name = enrollment_directory.name
        self._enrollment_directory = enrollment_directory
        self._directory = enrollment_directory.with_suffix(".record")
        self._process: subprocess.Popen[bytes] | None = None
        self._directory.mkdir()
        (self._directory / "events.jsonl").touch()
        write_telemetry(self._directory / "telemetry.csv", generator)

    def restart(self) -> None:
        self.kill()
        command = [self.python, str(Path(__file__).with_name("recorded_agent.py")), "device"]
        command += [str(self._enrollment_directory), f"--telemetry={self._directory}/telemetry.csv"]
        command += self.options
        with (
            (self._directory / "forecasts.jsonl").open("ab") as output,
            (self._directory / "agent.log").open("ab") as log,
        ):
            self._process = subprocess.Popen(
                wrap_with_parent_death_signal(command), stdout=output, stderr=log
            )

    def kill(self) -> None:
        if self._process is not None:
            if self._process.poll() is not None:
                raise ChildProcessError(f"{self.name} has exited; see {self._directory}/agent.log")
            self._process.kill()
            self._process.wait()
            self._process = None

    def append_row(self) -> None:
        append_row(self._directory / "telemetry.csv")

    def prepare_added_model(self, model_name: str) -> None:
        (directory := self._directory / model_name).mkdir()
        (directory / "events.jsonl").touch()
        self.options.append("--all-models")
        self.restart()

    def count_forecast_rows(self, model_name: str = DEFAULT_MODEL_NAME) -> int:
        forecasts = read_forecasts(self._directory, model_name)
        return len({forecast["origin_timestamp"] for forecast in forecasts})

    def has_trained_since(self, start: float, model_name: str = DEFAULT_MODEL_NAME) -> bool:
        """Return whether an update that was created after `start` is acknowledged."""
        events = read_json_lines(get_model_directory(self._directory, model_name) / "events.jsonl")
        created = {e["sequence"] for e in events if e["kind"] == "update" and e["time"] > start}
        return any(e.get("verdict") == "ACKNOWLEDGED" and e["sequence"] in created for e in events)

    def read_last_log_line(self) -> str:
        return (self._directory / "agent.log").read_text().rstrip().rpartition("\n")[2]

    def record_final_state(self) -> None:
        self.kill()
        with open_agent(self._enrollment_directory) as agent:
            _write_final_state(agent, self._directory)

    def record_added_state(self, model_name: str, model_id: int) -> None:
        self.kill()
        directory, model = self._enrollment_directory, AnnouncedModel(model_id, model_name, 0)
        with (
            open_agent(directory) as default,
            open_added_agent(model, directory, default.credential, default.observer) as agent,
        ):
            _write_final_state(agent, self._directory / model_name)


def _write_final_state(agent: Agent, directory: Path) -> None:
    residual = agent.updates.read_residual().astype("<i4")
    state = {"sequence": agent.updates.sequence, "is_pending": bool(agent.updates.pending)}
    (directory / "residual").write_bytes(zlib.compress(residual.tobytes()))
    (directory / "final.json").write_text(json.dumps(state))
