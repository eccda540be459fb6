import os
import pickle
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from sparsefed.simulation.scenario.definition import load_scenario
from sparsefed.telemetry.reader import read_telemetry

pytestmark = pytest.mark.integration

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"


def run_converter(name, source, directory, *options):
    command = [sys.executable, EXAMPLES_DIRECTORY / name / "convert.py", source, *options]
    command += ["--output-directory", directory / "telemetry"]
    return subprocess.run(command, capture_output=True, text=True, cwd=directory)


def convert_fleet(name, source, directory, *options):
    """Return each device's telemetry, as the example's scenario reads it."""
    result = run_converter(name, source, directory, *options)
    assert result.returncode == 0, result.stderr
    scenario_path = shutil.copy(EXAMPLES_DIRECTORY / name / "scenario.toml", directory / "s.toml")
    section = load_scenario(scenario_path).telemetry
    paths = Path(section.directory).iterdir()
    return {path.stem: read_telemetry(path, section.feature_columns) for path in paths}


def create_wifi_pickle(device_id):
    times = ["2019-04-29 23:50", "2019-04-30 00:10", "2019-04-30 00:20", "2019-04-30 00:00"]
    columns = {
        "Bytes": [9e6, 250_000, -1e-3, 125_000],
        "Active Connections": [9, 4.5, 0, 1],
        "Active Users": [9.0, 3, 0, 1],
        "AP ID": ["7-10"] * 3 + [device_id],
    }
    records = pd.DataFrame(columns, pd.to_datetime(times)).astype({"AP ID": object})
    records.columns = records.columns.astype(object)  # As in the public file.
    return pickle.dumps(records, protocol=5)


class DirectoryCreator:
    def __reduce__(self):
        return os.mkdir, ("created",)


def test_wifi_conversion_fills_the_grid_and_converts_the_unit(tmp_path):
    (tmp_path / "data.pkl").write_bytes(create_wifi_pickle("7-11"))
    fleet = convert_fleet("wifi", "data.pkl", tmp_path)
    assert {name: rows.row_count for name, rows in fleet.items()} == {
        "ap7-10": 2124,
        "ap7-11": 2124,
    }
    np.testing.assert_array_equal(fleet["ap7-10"].values[:3], [[0, 0, 0], [2, 3, 4.5], [0, 0, 0]])


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (pickle.dumps(DirectoryCreator()), "mkdir is not in ALLOWED_GLOBALS"),
        (create_wifi_pickle("/../../7"), "an AP ID has characters"),
        (create_wifi_pickle("7-11")[:200], "truncated"),
    ],
    ids=["function call", "path as ID", "truncated"],
)
def test_wifi_conversion_refuses_an_invalid_file_without_any_effect(tmp_path, content, message):
    (tmp_path / "data.pkl").write_bytes(content)
    result = run_converter("wifi", "data.pkl", tmp_path)
    assert result.returncode == 2
    assert message in result.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["data.pkl"]


def test_abilene_conversion_selects_used_pairs_of_different_nodes(tmp_path):
    (tmp_path / "data.csv").write_text(
        "time,OD_1-1,OD_1-11,OD_2-1\n"
        "2004-05-02-23-55,9000,9000,9000\n"
        "2004-05-03-00-00,9000,1500,10\n"
        "2004-05-03-00-05,9000,2500,10\n"
        "2004-05-03-00-10,9000,0,9000\n"
    )
    fleet = convert_fleet("abilene", "data.csv", tmp_path)
    assert [*fleet] == ["od_1-11"]
    assert fleet["od_1-11"].values.tolist() == [[1.5], [2.5], [0]]


def test_cesnet_conversion_selects_the_busiest_addresses_before_the_test_period(tmp_path):
    (tmp_path / "times_10_minutes.csv").write_text(
        "id_time,time\n"
        "0,2023-10-09 02:03:49+02:00\n"
        "1,2023-10-09 02:13:49+02:00\n"
        "2,2023-10-09 02:24:56+02:00\n"
        "3,2023-10-09 02:44:56+02:00\n"
    )
    (tmp_path / "agg_10_minutes").mkdir()
    (tmp_path / "agg_10_minutes" / "7.csv").write_text(
        "id_time,n_flows,n_packets,n_bytes,n_dest_ip\n3,5,60,7000000,2.0\n0,1,20,500000,1.0\n"
    )
    (tmp_path / "agg_10_minutes" / "6.csv").write_text(
        "id_time,n_flows,n_packets,n_bytes,n_dest_ip\n3,5,60,900000000,2.0\n"
    )
    (telemetry,) = convert_fleet("cesnet", tmp_path, tmp_path, "--device-count", "1").values()
    assert telemetry.interval_seconds == 600
    idle, unrecorded = [0] * 4, [np.nan] * 4
    expected = [[0.5, 20, 1, 1], idle, idle, unrecorded, [7, 60, 5, 2]]
    np.testing.assert_array_equal(telemetry.values, expected)
