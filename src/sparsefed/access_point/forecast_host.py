"""The host of `sparsefed device`: rows in, JSON Lines out, and a busy file."""

import json
import math
import os
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from sparsefed.access_point.fault_log import FaultLog
from sparsefed.access_point.forecast_file import ForecastFile
from sparsefed.access_point.forecast_stream import ForecastStream
from sparsefed.access_point.guarded_predictor import create_history
from sparsefed.access_point.heap import compute_row_limit, has_spare_memory
from sparsefed.access_point.impact_counter import ImpactCounter
from sparsefed.access_point.output import TextOutput
from sparsefed.access_point.paired_scorer import PairedScorer
from sparsefed.access_point.row_feed import RowFeed, open_row_source
from sparsefed.access_point.sampler import Sampler
from sparsefed.access_point.surge_counter import SurgeCounter, get_last_finished_day
from sparsefed.access_point.termination import defer_termination
from sparsefed.access_point.width.control import WidthControl
from sparsefed.access_point.width.widening_file import WideningFile
from sparsefed.device.agent import Agent
from sparsefed.device.allocation import trim_agent_heap
from sparsefed.device.host import Host
from sparsefed.files import delete_temporary_files
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.forecasting.surge.flag import DEFAULT_FALSE_ALARMS_PER_DAY
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.faults import DeviceFault
from sparsefed.protocol.impact import ImpactCounts
from sparsefed.protocol.models import DEFAULT_MODEL_NAME
from sparsefed.protocol.surges import SurgeCounts
from sparsefed.protocol.widening import Widening
from sparsefed.samples.sample import SampleSource
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.units import SECONDS_PER_DAY

_POLL_INTERVAL_SECONDS = 0.5
_IDLE_POLL_SECONDS = 1.0  # Between two polls of an agent that waits for its next contact.
_POLL_TOLERANCE_SECONDS = 0.1
_READ_AHEAD_SECONDS = 0.5  # The hook is polled between two such periods.
_CALIBRATION_TIME_SHARE = 0.5
_FLEET_THRESHOLD_SECONDS = 2 * SECONDS_PER_DAY  # An older one no longer holds the false alarm rate.


class ForecastHost(Host):
    """Writes each due forecast to `output`, and the newest one to `forecast_path`.

    `telemetry` is a CSV file or a source of samples.
    The device is busy while `busy_path` exists. Only the constructor and `load_state` raise errors.
    With `is_reopened`, a fault of the telemetry file is reported as it is while the agent runs.
    From the first `poll` until `save_state`, `sampler` covers each late `poll`.
    """

    def __init__(
        self,
        agent: Agent,
        telemetry: Path | SampleSource,
        read_options: ReadOptions,
        output: TextOutput,
        busy_path: Path | None = None,
        forecast_path: Path | ForecastFile | None = None,
        false_alarms_per_day: float = DEFAULT_FALSE_ALARMS_PER_DAY,
        is_reopened: bool = False,
        width_control: WidthControl | None = None,
        model_name: str = DEFAULT_MODEL_NAME,
        sampler: Sampler | None = None,
    ) -> None:
        self._sampler = sampler or Sampler()
        self._lock = self._sampler.lock
        self._read_deadline = math.inf  # From this uptime on, the sampler's thread reads.
        self._has_unread_input = False
        self._config = config = ForecasterConfig.from_manifest(agent.manifest)
        self._fault_log = FaultLog(self.get_uptime, model_name)
        row_source = open_row_source(telemetry, read_options, config.columns, agent.storage, self)
        row_limit = compute_row_limit(agent.credential.tier, len(config.columns))
        with self._lock:
            self.source = source = RowFeed(
                row_source, read_options, self, self._fault_log, row_limit, is_reopened
            )
        self.forecaster = Forecaster(
            agent.manifest, source.get_telemetry, source.get_whole_target, row_limit
        )
        self.stream = ForecastStream(
            config,
            agent.model,
            self.forecaster,
            source.get_telemetry,
            false_alarms_per_day,
            width_control.policy.capacity if width_control else None,
            has_spare_memory(agent.credential.tier, agent.manifest),
        )
        self._model = agent.model
        agent.head.keep_lattice_deflated()  # Takes 1.4 MB off the smallest tier's peak.
        stores = agent.storage, agent.observer, row_source.log.journal_entries
        self._surge_counter = SurgeCounter(config, false_alarms_per_day, *stores)
        policy = width_control.policy if width_control else None
        self._impact_counter = ImpactCounter(config, policy, *stores)
        self._surge_counts: SurgeCounts | None = None
        self._counted_state: tuple[int, bool] | None = None
        self._threshold_expiry_uptime = math.inf
        self._width_control = width_control
        self._widening_file = WideningFile(agent.storage, agent.observer)
        self._maximum_sleep_seconds = (
            math.inf if isinstance(telemetry, Path) else telemetry.maximum_sleep_seconds
        )
        self._output = output
        self._busy_path = busy_path
        self._model_name = model_name
        self._file = (
            ForecastFile(forecast_path) if isinstance(forecast_path, Path) else forecast_path
        )
        self._next_poll_uptime = -math.inf
        self._was_usable = False
        if self._file is not None:
            with self._record_errors(DeviceFault.OUTPUT, "delete unfinished forecast files"):
                delete_temporary_files(self._file.path)

    def is_busy(self) -> bool:
        # Path.exists raises an error for an unreadable directory.
        return self._busy_path is not None and os.access(self._busy_path, os.F_OK)

    def has_training_data(self) -> bool:
        return self.source.allows_training() and self.forecaster.has_training_data()

    def check_model(self, manifest: Manifest) -> None:
        """The old model keeps forecasting until the file has the columns of the new one."""
        columns = ForecasterConfig.from_manifest(manifest).columns
        if columns != self.source.get_telemetry().columns:
            self.source.row_source.check_columns(columns)

    def get_interval_seconds(self) -> int:
        # Neither the first rows of a file nor an ambiguous file show the interval reliably.
        if self.source.has_ambiguous_file() or not self.forecaster.has_training_data():
            return 0
        return max(round(self.source.get_telemetry().interval_seconds), 1)

    def get_faults(self) -> int:
        with self._lock:
            return int(self._fault_log.get_faults())

    def get_surge_counts(self) -> SurgeCounts | None:
        """Count again after each day, and with the first trained version."""
        telemetry = self.source.get_telemetry()
        state = get_last_finished_day(telemetry), self._model.is_usable
        if state != self._counted_state and telemetry.row_count and not self.source.has_backlog:
            self._counted_state = state
            with self._record_errors(DeviceFault.OUTPUT, "count the surges"):
                predict = self.stream.predict_scores
                self._surge_counts = self._surge_counter.create_counts(telemetry, predict)
        return self._surge_counts

    def create_scorer(self) -> PairedScorer:
        return PairedScorer(
            self._config,
            self.forecaster,
            lambda: create_history(self.source.get_telemetry(), self.forecaster),
            self._width_control.policy if self._width_control else None,
            keeps_fits=False,
        )

    def list_impact_counts(self) -> tuple[ImpactCounts, ...]:
        return self._impact_counter.list_counts()

    def record_impact_group(self, group: int, sent_counts: tuple[ImpactCounts, ...]) -> None:
        self._impact_counter.receive_reply(group, sent_counts)

    def record_surge_threshold(self, threshold: float | None) -> None:
        self.stream.fleet_threshold = threshold
        self._threshold_expiry_uptime = self.get_uptime() + _FLEET_THRESHOLD_SECONDS

    def record_widening(self, widening: Widening) -> None:
        """Store it without a `width_control` too, because the next start can have one."""
        with self._lock, self._record_errors(DeviceFault.OUTPUT, "store the widening policy"):
            self._widening_file.save_widening(widening)

    def load_state(self) -> None:
        self._surge_counter.load_counts()
        self._impact_counter.load_counts()

    def save_state(self) -> None:
        """Store what is not yet due for it, before a shutdown."""
        self._sampler.remove_callback(self._take_samples)
        with self._record_errors(DeviceFault.OUTPUT, "store the widening policy"):
            self._widening_file.retry_write()
        with self._lock:
            self.source.save_history()
        self._surge_counter.save_counts()
        self._impact_counter.save_counts()

    def record_coordinator_time(self, unix_time: float) -> None:
        self.source.freshness.record_coordinator_time(unix_time)
        self._impact_counter.record_coordinator_time(unix_time)

    def poll(self) -> None:
        if self._model.is_training:
            self.stream.release_calibration()
        # The fits must follow the first version before training starts, which has no room for them.
        was_usable, self._was_usable = self._was_usable, self._model.is_usable
        if self.get_uptime() >= self._next_poll_uptime or was_usable != self._was_usable:
            deadline = self.get_uptime() + _POLL_INTERVAL_SECONDS
            self.write_forecasts()
            while self.source.has_backlog and self.get_uptime() < deadline:
                self.write_forecasts()
            self._next_poll_uptime = self.get_uptime() + _POLL_INTERVAL_SECONDS

    def sleep(self, seconds: float) -> None:
        # An agent sleeps during a contact only while its training is paused, so this never delays
        # an upload and never adds to the memory of training.
        seconds = min(seconds, self._maximum_sleep_seconds)
        start, is_training = self.get_uptime(), self._model.is_training
        with self._record_errors(DeviceFault.OUTPUT, "calibrate the forecasts"):
            while not is_training and self.stream.update_calibration(self.is_busy()):
                if self.get_uptime() - start >= _CALIBRATION_TIME_SHARE * seconds:
                    break
        if self.source.has_backlog and not is_training and not self.is_busy():
            self._next_poll_uptime = -math.inf  # The present has no forecast until its end.
        else:
            super().sleep(max(start + seconds - self.get_uptime(), 0))

    @defer_termination()
    def write_forecasts(self) -> None:
        with self._lock, self._record_errors(DeviceFault.INVALID_FILE, "read the telemetry"):
            self.source.poll()
            self._has_unread_input = False
            if self.source.has_backlog:
                self._read_ahead()
            seconds = min(_IDLE_POLL_SECONDS, self._maximum_sleep_seconds)
            self._read_deadline = self.get_uptime() + seconds + _POLL_TOLERANCE_SECONDS
            self._sampler.add_callback(self._take_samples)
        if self.get_uptime() > self._threshold_expiry_uptime:
            self.stream.fleet_threshold = None
        forecasts = []
        with self._record_errors(DeviceFault.OUTPUT, "compute a forecast"):
            forecasts = self.stream.poll(self.source.due_times)
        records = [forecast.to_record() | {"model": self._model_name} for forecast in forecasts]
        if self._model.is_loaded and self._model.published_version != self._model.version:
            for record in records:
                record["weights_version"] = self._model.published_version
        if (control := self._width_control) is not None:
            with self._lock, self._record_errors(DeviceFault.HOOK, "set the width"):
                control.set_widening(self._widening_file.get_widening())
                widths = control.record_rows(self.source, forecasts, self._config.horizon_steps)
                for record, width in zip(records, widths, strict=True):
                    record["width"] = width
                self._poll_hook(control)
        with self._record_errors(DeviceFault.OUTPUT, "write a forecast"):
            for record in records:
                line = json.dumps(record) + "\n"
                if self._file is not None:
                    self._file.set_line(self._model_name, line)
                self._output.write(line)
        with self._record_errors(DeviceFault.OUTPUT, "write the forecast file"):
            if self._file is not None:
                self._file.save_lines()
        with self._record_errors(DeviceFault.OUTPUT, "write forecasts to standard output"):
            self._output.flush()
        with self._lock:  # The sampler's thread must not commit the counts without their rows.
            if forecasts:
                with self._record_errors(DeviceFault.OUTPUT, "count a forecast"):
                    self._surge_counter.record_forecasts(self.source.get_telemetry(), forecasts)
                    self._impact_counter.record_lines(self.source.get_telemetry(), records)
            self.source.confirm_forecasts()
        if forecasts and self._model.is_training:
            trim_agent_heap()

    def _take_samples(self) -> None:
        """Runs on the sampler's thread. New rows stay pending until the next `poll`."""
        if self.get_uptime() < self._read_deadline:
            return
        with self._record_errors(DeviceFault.INVALID_FILE, "read the telemetry"):
            self._read_ahead()
        if (control := self._width_control) is not None:
            with self._record_errors(DeviceFault.HOOK, "set the width"):
                control.set_widening(self._widening_file.get_widening())
                control.record_present_load(self.source)
                self._poll_hook(control)

    def _read_ahead(self) -> None:
        """Read toward the newest sample. Only a read without input shows that it has been read."""
        deadline, self._has_unread_input = self.get_uptime() + _READ_AHEAD_SECONDS, False
        while self.source.can_read_ahead and self.get_uptime() < deadline:
            if not self.source.read_ahead():
                return
            if self._width_control is not None:
                self._width_control.record_present_load(self.source)
        self._has_unread_input = True

    def _poll_hook(self, control: WidthControl) -> None:
        has_backlog = self._has_unread_input or self.source.has_backlog
        if error := control.poll_hook(has_backlog, self._has_unread_input):
            self._fault_log.record_fault(DeviceFault.HOOK, error, error)

    @contextmanager
    def _record_errors(self, kind: DeviceFault, action: str) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            details = str(error) if isinstance(error, OSError) else traceback.format_exc()
            with self._lock:
                self._fault_log.record_fault(kind, action, f"cannot {action}: {details}")
