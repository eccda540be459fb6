"""The process that `sparsefed bench device` measures. It imports only what a device imports.

It runs the agent of an enrollment directory for one contact, forecasts from new telemetry rows,
and prints its measurements as JSON.
"""

import argparse
import contextlib
import dataclasses
import io
import itertools
import json
import time
from dataclasses import dataclass
from pathlib import Path
from timeit import timeit
from typing import TextIO

from sparsefed.access_point.forecast_host import ForecastHost
from sparsefed.access_point.heap import limit_heap_growth
from sparsefed.device.agent import Agent
from sparsefed.device.observer import Observer
from sparsefed.device.service import open_agent, run_agent
from sparsefed.protocol.messages import Action, CheckIn, Reply, UpdateHeader, Verdict
from sparsefed.telemetry.read_options import ReadOptions


@dataclass
class Measurements:
    acknowledged: bool = False
    shell_count: int = 0
    download_bytes: int = 0
    upload_bytes: int = 0
    peak_rss_bytes: int = 0
    catch_up_seconds: float = 0.0
    training_seconds: float = 0.0
    """Local steps, compression, and the write of the residual."""
    calibration_seconds: float = 0.0
    """The first forecast after training, with all fits that it makes due."""
    forecast_seconds: float = 0.0
    flash_bytes_per_contact: int = 0
    """Without the file system's journal, and without the rare rewrites of whole files."""
    forecast_source: str = ""
    """The most advanced source that the timed forecast computed, whatever its share was."""


class _ContactFinishedError(Exception):
    pass


class _ContactObserver(Observer):
    def __init__(self, measurements: Measurements) -> None:
        self._measurements = measurements
        self._phase_start = time.perf_counter()

    def record_request(self, message: CheckIn | UpdateHeader, payload: bytes) -> None:
        seconds = self._finish_phase()
        if isinstance(message, UpdateHeader):
            self._measurements.training_seconds = seconds
            self._measurements.shell_count = message.shell_count
            self._measurements.upload_bytes = len(payload)

    def record_reply(self, message: CheckIn | UpdateHeader, reply: Reply) -> None:
        self._measurements.download_bytes += sum(part.length for part in reply.parts)
        self._measurements.acknowledged = reply.verdict is Verdict.ACKNOWLEDGED
        if isinstance(message, CheckIn) and reply.action is not Action.TRAIN:
            raise SystemExit(f"the device got no assignment: {reply.reason.name}")

    def record_activation(self, *_: object) -> None:
        self._measurements.catch_up_seconds = self._finish_phase()

    def record_failure(self, message: CheckIn | UpdateHeader | None, error: Exception) -> None:
        raise SystemExit(f"the contact failed: {error!r}")

    def _finish_phase(self) -> float:
        start, self._phase_start = self._phase_start, time.perf_counter()
        return self._phase_start - start


class _ContactHost(ForecastHost):
    """Forecasts a new row before each training step, while training holds its memory."""

    def __init__(self, agent: Agent, telemetry_path: Path, rows: list[str], output: TextIO) -> None:
        super().__init__(agent, telemetry_path, ReadOptions(), output)
        self.forecast_durations: list[float] = []
        self._telemetry_path = telemetry_path
        self._rows = itertools.cycle(rows)

    def is_busy(self) -> bool:
        self.forecast_next_row()
        return False

    def poll(self) -> None:
        """Leave all forecasts to `forecast_next_row`, which times them."""

    def get_wall_time(self) -> float:
        """The generated rows match no clock, so their dates are not checked."""
        return 0.0

    def record_coordinator_time(self, unix_time: float) -> None:
        """Ignore it, for the same reason."""

    def sleep(self, seconds: float) -> None:
        raise _ContactFinishedError

    def finish_calibration(self) -> None:
        self.forecast_next_row()  # The first forecast after training starts it.
        while self.stream.update_calibration():
            pass

    def forecast_next_row(self) -> None:
        with self._telemetry_path.open("a", encoding="utf-8") as file:
            print(next(self._rows), file=file)
        self.forecast_durations.append(timeit(self.write_forecasts, number=1))


def measure_contact(
    enrollment_directory: Path, telemetry_path: Path, rows: list[str]
) -> Measurements:
    """Measure one contact. `rows` are the lines that continue the telemetry file."""
    measurements, output = Measurements(), io.StringIO()
    with open_agent(enrollment_directory, _ContactObserver(measurements)) as agent:
        limit_heap_growth(agent.credential.tier)
        host = _ContactHost(agent, telemetry_path, rows, output)
        written_bytes = _read_process_field("io", "write_bytes")
        with contextlib.suppress(_ContactFinishedError):
            run_agent(agent, host.forecaster, host)
        measurements.flash_bytes_per_contact = (
            _read_process_field("io", "write_bytes") - written_bytes
        )
        # The first forecast came before the contact.
        measurements.training_seconds -= sum(host.forecast_durations[1:])
        measurements.calibration_seconds = timeit(host.finish_calibration, number=1)
        host.forecast_next_row()
    measurements.forecast_seconds = host.forecast_durations[-1]
    # The benchmark's server rate makes the model bad, so the guard may give it no share.
    source = json.loads(output.getvalue().splitlines()[-1])["source"]
    has_model = agent.model.is_usable and source != "persistence"
    measurements.forecast_source = "model" if has_model else source
    # Unlike ru_maxrss, this peak does not include the parent's memory before the exec.
    measurements.peak_rss_bytes = _read_process_field("status", "VmHWM") * 1024
    return measurements


def _read_process_field(file_name: str, field: str) -> int:
    lines = Path("/proc/self", file_name).read_text("utf-8").splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{field}:"))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("enrollment_directory", type=Path)
    parser.add_argument("telemetry_path", type=Path)
    parser.add_argument("rows", nargs="+")
    print(json.dumps(dataclasses.asdict(measure_contact(**vars(parser.parse_args())))))
