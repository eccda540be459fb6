"""`sparsefed device` follows assignments, scores a candidate, and reports a day's impact."""

import itertools
import json
import time
from dataclasses import replace

import numpy as np
import pytest

from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.simulation.scenario.traffic import generate_telemetry
from sparsefed.units import SECONDS_PER_DAY
from tests.support.devices.device_processes import (
    EVERY_SECOND,
    SPARSEFED,
    enroll_device,
    read_line_until,
    start_process,
)
from tests.support.operated_cluster import OperatedCluster
from tests.support.polling import wait_until
from tests.support.telemetry_files import write_telemetry_file

pytestmark = pytest.mark.integration

CONFIG = ForecasterConfig(15_000)
INTERVAL_SECONDS, DAY_ROW_COUNT, CAPACITY = 1_800, 48, 20.0


class Device:
    def __init__(self, cluster, directory):
        telemetry = generate_telemetry(0, 0, 0, day_count=2).select_columns(CONFIG.columns)
        start_time = (time.time() // SECONDS_PER_DAY - 20) * SECONDS_PER_DAY
        telemetry = replace(
            telemetry,
            start_time=start_time,
            interval_seconds=INTERVAL_SECONDS,
            values=telemetry.values[: 8 * DAY_ROW_COUNT],
        )
        self.path = write_telemetry_file(directory / "telemetry.csv", telemetry)
        self.directory = enroll_device(cluster.cluster, directory / "ap", 128)
        self._times = itertools.count(telemetry.end_time + INTERVAL_SECONDS, INTERVAL_SECONDS)

    def start_agent(self):
        options = "--telemetry", self.path, "--capacity", CAPACITY
        return start_process(*SPARSEFED, "device", self.directory, *options)

    def append_rows(self, loads):
        with self.path.open("a") as file:
            for load in loads:
                timestamp = time.strftime("%FT%TZ", time.gmtime(next(self._times)))
                print(timestamp, load, 3, sep=",", file=file)
        return timestamp


def read_origin(agent, timestamp):
    return read_line_until(agent, lambda line: line["origin_timestamp"] == timestamp)


@pytest.fixture
def cluster(tmp_path):
    nodes = LocalCluster.create(tmp_path / "cluster", 1, create_manifest(CONFIG), EVERY_SECOND)
    with nodes, nodes.create_operator_client() as client:
        yield OperatedCluster(nodes, client)


def test_pin_outlasts_a_kill_and_a_shadow_is_scored(cluster, tmp_path):
    device = Device(cluster, tmp_path)
    with device.start_agent() as agent:
        read_line_until(agent, lambda line: line["model_version"] >= 3)
        cluster.read_output("configure", "--site", "site", "--pin-version", 1)
        pinned = read_line_until(agent, lambda line: "weights_version" in line)
        assert (pinned["weights_version"], pinned["model_version"] > 3) == (1, True)
    with device.start_agent() as agent:
        line = read_origin(agent, device.append_rows([5.0]))
        assert (line["weights_version"], line["model_version"]) == (1, pinned["model_version"])
        cluster.read_output("configure", "--site", "site", "--pin-version", "auto")
        read_line_until(agent, lambda line: line["model_version"] > pinned["model_version"])
        cluster.read_output("rollout", "start", 2, "--shadow", "--step-hours", 0.001)

        def has_comparison():
            read_origin(agent, device.append_rows([5.0, 9.0]))
            running = json.loads(cluster.read_output("rollout", "status", "--json"))["running"]
            return running["evidence"] and running["evidence"]["report_count"]

        wait_until(has_comparison)


def test_impact_has_the_widths_and_errors_of_the_output_lines(cluster, tmp_path):
    device = Device(cluster, tmp_path)
    cluster.read_output("configure", "--control-share", 0)
    loads = np.random.default_rng(0).choice([2.0, 8.0, 30.0], 2 * DAY_ROW_COUNT, p=[0.6, 0.3, 0.1])
    with device.start_agent() as agent:
        read_line_until(agent, lambda line: line["model_version"] >= 1)
        cluster.read_output("pause")  # A new version would repeat the last line.
        last_timestamp, lines = device.append_rows(loads[: DAY_ROW_COUNT + 4]), {}
        while last_timestamp not in lines:
            line = read_line_until(agent)
            lines[line["origin_timestamp"]] = line
        cluster.read_output("resume")
        wait_until(lambda: cluster.client.get_impact().groups["fleet"].device_days)
    fleet = json.loads(cluster.read_output("status", "--impact", "--json"))["groups"]["fleet"]
    # These origins have their outcome on the first day.
    counted = list(lines.values())[-DAY_ROW_COUNT - 4 :][: DAY_ROW_COUNT - CONFIG.horizon_steps]
    is_wide = np.array([line["width"] == "wide" for line in counted])
    is_congested = (loads[1:][: len(counted)] > CAPACITY) & ~is_wide
    assert fleet["device_days"] * DAY_ROW_COUNT == pytest.approx(len(counted), abs=1.1)
    assert fleet["wide_share"]["value"] == pytest.approx(is_wide.mean(), abs=0.03)
    assert is_congested.any()
    assert fleet["congested_minutes"]["value"] == pytest.approx(
        1440 * is_congested.mean(), rel=0.03
    )
    assert 0.3 < fleet["error_ratio"]["value"] <= 2
