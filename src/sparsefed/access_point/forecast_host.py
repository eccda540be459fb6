"""The host of `sparsefed device`: a telemetry file in, JSON Lines out, and a busy file."""

import dataclasses
import json
import logging
import math
from pathlib import Path
from typing import TextIO

from sparsefed.access_point.forecast_stream import ForecastStream
from sparsefed.device.agent import Agent
from sparsefed.device.host import Host
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.factory import create_forecaster
from sparsefed.telemetry.follower import TelemetryFollower
from sparsefed.telemetry.read_options import ReadOptions

_POLL_INTERVAL_SECONDS = 0.5

_logger = logging.getLogger(__name__)


class ForecastHost(Host):
    """Writes each due forecast to `output`. The device is busy while `busy_path` exists."""

    def __init__(
        self,
        agent: Agent,
        telemetry_path: Path,
        read_options: ReadOptions,
        output: TextIO,
        busy_path: Path | None = None,
    ) -> None:
        config = ForecasterConfig.from_manifest(agent.manifest)
        follower = TelemetryFollower(telemetry_path, config.columns, read_options)
        self._read_telemetry = follower.poll
        self._telemetry = follower.poll()
        # Row indices must mean the same to the stream and the forecaster, so both see one snapshot.
        self.forecaster = create_forecaster(agent.manifest, lambda: self._telemetry)
        self.stream = ForecastStream(config, agent.model, self.forecaster, lambda: self._telemetry)
        self._output = output
        self._busy_path = busy_path
        self._next_poll_uptime = -math.inf
        self._last_errno: int | None = None

    def is_busy(self) -> bool:
        return self._busy_path is not None and self._busy_path.exists()

    def has_training_data(self) -> bool:
        return self.forecaster.has_training_data()

    def poll(self) -> None:
        if self.get_uptime() < self._next_poll_uptime:
            return
        try:
            self.write_forecasts()
            self._last_errno = None
        except BrokenPipeError:
            raise  # The reader of the output has exited.
        except OSError as error:
            if error.errno != self._last_errno:
                _logger.error("cannot read telemetry or write forecasts: %s", error)
            self._last_errno = error.errno
        self._next_poll_uptime = self.get_uptime() + _POLL_INTERVAL_SECONDS

    def sleep(self, seconds: float) -> None:
        # An agent sleeps during a contact only while it is busy, so this never delays an upload
        # and never adds to the memory of training.
        if not self.is_busy():
            self.stream.update_calibration()
        super().sleep(seconds)

    def write_forecasts(self) -> None:
        self._telemetry = self._read_telemetry()
        for forecast in self.stream.poll():
            self._output.write(json.dumps(dataclasses.asdict(forecast)) + "\n")
        self._output.flush()
