"""Train a PyTorch model with sparsefed. See docs/own-models.md."""

import argparse
import csv
import json
import logging
from contextlib import suppress
from pathlib import Path

import torch
from lag_model import LAG_COUNT, MANIFEST, LagNetwork, LagTrainer, create_network
from safetensors.torch import load_file

import sparsefed

TARGET_COLUMN = "downlink_mbps"


class ReportingHost(sparsefed.Host):
    """Prints one line for each version that the agent activates."""

    def __init__(self, agent: sparsefed.Agent, series: torch.Tensor, trainer: LagTrainer) -> None:
        self._model, self._series, self._trainer = agent.model, series, trainer
        self._version = -1

    def poll(self) -> None:
        if not self._model.is_loaded or self._model.version == self._version:
            return
        self._version, shell_count = self._model.version, self._model.shell_count
        weights = self._model.get_weights()
        network = create_network(weights, shell_count, self._series)
        line = {
            "model_version": self._version,
            "width": MANIFEST.widths[shell_count - 1],
            "forecast": compute_forecast(network, self._series) if self._model.is_trained else None,
            "error_ratio": self._trainer.measure_error_ratio(weights, shell_count),
        }
        print(json.dumps(line), flush=True)


def read_series(path: Path) -> torch.Tensor:
    with path.open(newline="", encoding="utf-8") as file:
        values = torch.tensor([float(row[TARGET_COLUMN]) for row in csv.DictReader(file)])
    return values[values.isfinite()].log1p()


@torch.no_grad()
def compute_forecast(network: LagNetwork, series: torch.Tensor) -> float:
    return float(network(series[None, -LAG_COUNT:]).expm1())


def run_device(enrollment_directory: Path, series: torch.Tensor) -> None:
    logging.basicConfig(level=logging.INFO)
    trainer = LagTrainer(series)
    with sparsefed.open_agent(enrollment_directory) as agent, suppress(KeyboardInterrupt):
        sparsefed.run_agent(agent, trainer, ReportingHost(agent, series, trainer))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("manifest", help="print the model's manifest")
    device = commands.add_parser("device", help="run one device")
    device.add_argument("enrollment_directory", type=Path)
    device.add_argument("telemetry", type=Path)
    exported = commands.add_parser("forecast", help="forecast with a file from sparsefed export")
    exported.add_argument("weights", type=Path)
    exported.add_argument("telemetry", type=Path)
    arguments = parser.parse_args()

    torch.set_num_threads(1)
    if arguments.command == "manifest":
        print(MANIFEST.to_json())
    elif arguments.command == "device":
        run_device(arguments.enrollment_directory, read_series(arguments.telemetry))
    else:
        series = read_series(arguments.telemetry)
        print(compute_forecast(LagNetwork(load_file(arguments.weights), series), series))


if __name__ == "__main__":
    main()
