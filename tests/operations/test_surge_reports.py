"""The surge figures and the fleet's threshold, with real agents and a real cluster."""

import json
import re
from contextlib import ExitStack
from dataclasses import replace
from datetime import datetime
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from sparsefed.budget.recipe import Recipe
from sparsefed.coordinator.state.surges import compute_threshold
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.features import compute_target_scale
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.protocol.surges import LEVEL_LOGITS, decode_threshold
from sparsefed.telemetry.measurements import format_timestamp
from tests.support.devices.device_processes import EVERY_SECOND, SPARSEFED, start_process
from tests.support.operated_cluster import OperatedCluster
from tests.support.polling import wait_until
from tests.support.telemetry_files import write_telemetry_file
from tools.learning.client_sessions import COLUMNS, HORIZON_STEPS, generate_session_telemetry

pytestmark = pytest.mark.integration

ROWS_PER_DAY = 288
HISTORY_ROW_COUNT = 7 * ROWS_PER_DAY + 1
LAST_MIDNIGHT_ROW = 9 * ROWS_PER_DAY
BATCH_ROW_COUNT = 48
# No weight moves, so the flags do not depend on how many versions a machine has time for.
SETTINGS = msgspec.structs.replace(EVERY_SECOND, recipe=Recipe(server_rate=1e-6))
SITES = ("Oslo", "Oslo", "Lima")
FORECAST_NAMES = ("forecast", "regression_forecast")


class AgentProcess:
    """`sparsefed device`, with its newest output line for each origin row."""

    def __init__(self, stack, directory, site, telemetry):
        self.site, self.telemetry, self.lines = site, telemetry, {}
        self._stack, self._directory, self._row_count = stack, directory, HISTORY_ROW_COUNT
        history = replace(telemetry, values=telemetry.values[:HISTORY_ROW_COUNT])
        self._path = write_telemetry_file(directory.with_suffix(".csv"), history)
        self._start_process()

    def restart_process(self):
        self._process.terminate()
        self._process.communicate()
        self._start_process()
        self.read_forecasts()

    def append_rows(self):
        rows = slice(self._row_count, self._row_count + BATCH_ROW_COUNT)
        pairs = zip(self.telemetry.timestamps[rows], self.telemetry.values[rows], strict=True)
        with self._path.open("a") as file:
            for time, values in pairs:
                print(format_timestamp(time), *values, sep=",", file=file)
        self._row_count = rows.stop

    def read_forecasts(self):
        row = None
        while row != self._row_count - 1:
            line = json.loads(self._process.stdout.readline())
            time = datetime.fromisoformat(line["origin_timestamp"]).timestamp()
            row = self.telemetry.count_rows_until(time) - 1
            self.lines[row] = line

    def list_outcomes(self):
        """Return the flag and the label of each row whose outcome is in a finished day."""
        target, outcomes = self.telemetry.values[:, 0], []
        for row, line in self.lines.items():
            if (outcome_row := row + HORIZON_STEPS) < LAST_MIDNIGHT_ROW:
                threshold = 2 * target[row - 2 : row + 1].max() + target[: outcome_row + 1].mean()
                outcomes.append((line["surge"], target[outcome_row] > threshold))
        return outcomes

    def compute_error_ratio(self):
        """Return the log RMSE of those rows' forecasts, divided by the regression's."""
        rows = [row for row in self.lines if row + HORIZON_STEPS < LAST_MIDNIGHT_ROW]
        target = self.telemetry.values[:, 0]
        values = [[self.lines[row][name] for row in rows] for name in FORECAST_NAMES]
        values.append(target[np.add(rows, HORIZON_STEPS)])
        logs = np.log1p(np.divide(values, compute_target_scale(target[:LAST_MIDNIGHT_ROW])))
        return np.divide(*np.linalg.norm(logs[:2] - logs[2], axis=1))

    def _start_process(self):
        options = ["--telemetry", self._path, "--false-alarms-per-day", 24]
        process = start_process(*SPARSEFED, "device", self._directory, *options)
        self._process = self._stack.enter_context(process)


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    """Agents that have forecast two days, and have reported them. One was restarted at noon."""
    directory = tmp_path_factory.mktemp("surges")
    manifest = create_manifest(ForecasterConfig(15_000, COLUMNS[0], COLUMNS[:2], HORIZON_STEPS))
    with ExitStack() as stack:
        nodes = LocalCluster.create(directory / "cluster", 1, manifest, SETTINGS)
        stack.enter_context(nodes)
        cluster = OperatedCluster(nodes, stack.enter_context(nodes.create_operator_client()))
        agents = []
        for index, site in enumerate(SITES):
            path = directory / f"ap{index}"
            options = ["--site", site, "--tier", 128, "--output-directory", path]
            cluster.read_output("enroll", "--device", path.name, *options)
            agents.append(AgentProcess(stack, path, site, generate_session_telemetry(1, index, 2)))
        for agent in agents:
            agent.read_forecasts()
        wait_until(lambda: count_error_reports(cluster) == len(agents))
        first_surges = cluster.read_status()["surges"]
        for batch in range(2 * ROWS_PER_DAY // BATCH_ROW_COUNT):
            if batch == 3:
                agents[0].restart_process()
            for agent in agents:
                agent.append_rows()
            for agent in agents:
                agent.read_forecasts()
            if batch == 5:  # Every agent then has the threshold for the second day.
                wait_for_reports(cluster, day_count=1)
                wait_for_contacts(cluster)
                records = cluster.client.get_device_records(list(range(len(SITES))))
        wait_for_reports(cluster, day_count=2)
        yield SimpleNamespace(
            cluster=cluster, agents=agents, first_surges=first_surges, first_day_records=records
        )


def count_error_reports(cluster):
    records = cluster.client.get_device_records(list(range(len(SITES))))
    return sum(record.error_report is not None for record in records)


def wait_for_reports(cluster, day_count):
    device_days = day_count * len(SITES) - 0.5
    wait_until(lambda: cluster.read_status()["surges"]["device_days"] > device_days)


def wait_for_contacts(cluster):
    def read_transfer_numbers():
        records = cluster.client.get_device_records(list(range(len(SITES))))
        return np.array([record.ledger.transfer.number for record in records])

    expected = read_transfer_numbers() + 3
    wait_until(lambda: all(read_transfer_numbers() >= expected))


def count_figures(agents):
    flags, is_onset = np.array([pair for agent in agents for pair in agent.list_outcomes()]).T
    assert is_onset.sum() >= 5
    return {
        "onset_recall": flags[is_onset].mean(),
        "false_alarms_per_day": ROWS_PER_DAY * np.mean(flags & ~is_onset),
        # Of at most 4 values, the interquartile mean is the median.
        "gain": 1 - np.median([agent.compute_error_ratio() for agent in agents]),
    }


def test_status_metrics_and_dashboard_agree_with_the_agents_output(fleet):
    cluster = fleet.cluster
    assert fleet.first_surges["onset_recall"] is fleet.first_surges["false_alarms_per_day"] is None
    authorization, status = f"Bearer {cluster.config.load_operator_token()}", cluster.read_status()
    metrics = cluster.send_request("GET", "/metrics", authorization)[2].decode()
    for site in (None, *set(SITES)):
        expected = count_figures([agent for agent in fleet.agents if site in (None, agent.site)])
        group = status["fleet"]["sites"][site] if site else status
        figures = group["surges"] | {"gain": group["gain"]}
        for name, value in expected.items():
            assert figures[name] == pytest.approx(value, rel=0.1, abs=0.01)
            series = f'sparsefed_site_{name}{{site="{site}"}}' if site else f"sparsefed_{name}"
            assert float(re.search(f"^{re.escape(series)} (.+)", metrics, re.M)[1]) == figures[name]
        path = f"/?site={site}" if site else "/"
        page = cluster.send_request("GET", path, authorization)[2].decode()
        assert f"{figures['onset_recall']:.1%}" in page
        assert f"{figures['false_alarms_per_day']:.2f}" in page
        assert f">{figures['gain']:z.1%}<" in page


def test_agents_share_one_threshold_within_their_limits(fleet):
    rows = range(LAST_MIDNIGHT_ROW - ROWS_PER_DAY + 1, LAST_MIDNIGHT_ROW - BATCH_ROW_COUNT)
    quiet_curve, pairs = [-100.0] * len(LEVEL_LOGITS), []
    for agent, record in zip(fleet.agents, fleet.first_day_records, strict=True):
        minimum = decode_threshold(compute_threshold(quiet_curve, 1.2, record.surge_report))
        lines = [agent.lines[row] for row in rows]
        assert not any(line["surge"] for line in lines if line["surge_probability"] < minimum)
        pairs += [
            (p, line["surge"]) for line in lines if (p := line["surge_probability"]) > minimum
        ]
    flags = [flag for _, flag in sorted(pairs)]
    assert 10 <= sum(flags) <= len(flags) - 10
    assert flags == sorted(flags)
