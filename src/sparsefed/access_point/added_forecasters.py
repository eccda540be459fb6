"""The built-in forecasters that `sparsefed device` runs beside the default model."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from sparsefed.access_point.forecast_file import ForecastFile
from sparsefed.access_point.forecast_host import ForecastHost
from sparsefed.access_point.low_priority_trainer import LowPriorityTrainer
from sparsefed.access_point.output import TextOutput
from sparsefed.access_point.row_feed import open_row_source
from sparsefed.access_point.sampler import Sampler
from sparsefed.device.agent import Agent
from sparsefed.device.host import Host
from sparsefed.device.models.added_model import ModelProvider
from sparsefed.device.models.peers import Peers
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.device.trainer import Trainer
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.model.manifest import Manifest
from sparsefed.samples.sample import SampleSource
from sparsefed.telemetry.read_options import ReadOptions


class _DiscardedOutput:
    def write(self, text: str, /) -> None:
        pass

    def flush(self) -> None:
        pass


@dataclass(frozen=True)
class AddedForecasters(ModelProvider):
    """Each has its own source and rows. Only the default model sets the width."""

    open_telemetry: Callable[[], Path | SampleSource]
    read_options: ReadOptions
    output: TextOutput | None
    forecast_file: ForecastFile | None
    busy_path: Path | None
    false_alarms_per_day: float
    sampler: Sampler

    def check_model(self, agent: Agent, manifest: Manifest) -> None:
        columns, telemetry = ForecasterConfig.from_manifest(manifest).columns, self.open_telemetry()
        source = open_row_source(telemetry, self.read_options, columns, MemoryStorage(), Host())
        source.check_columns(columns)

    def open_model(self, name: str, agent: Agent, peers: Peers) -> tuple[Trainer, Host]:
        host = ForecastHost(
            agent,
            self.open_telemetry(),
            self.read_options,
            self.output or _DiscardedOutput(),
            self.busy_path,
            self.forecast_file,
            self.false_alarms_per_day,
            is_reopened=True,
            model_name=name,
            sampler=self.sampler,
        )
        return LowPriorityTrainer(host.forecaster), host

    def close_model(self, name: str) -> None:
        if self.forecast_file is not None:
            self.forecast_file.remove_line(name)
