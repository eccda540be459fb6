import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np

from sparsefed.simulation.scenario.definition import load_scenario
from sparsefed.telemetry.reader import read_telemetry

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "cesnet"


def test_conversion_gives_the_columns_that_the_scenario_reads(tmp_path):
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
    command = [sys.executable, EXAMPLE_DIRECTORY / "convert.py", tmp_path]
    subprocess.run([*command, "--output-directory", tmp_path / "telemetry"], check=True)

    scenario = load_scenario(shutil.copy(EXAMPLE_DIRECTORY / "scenario.toml", tmp_path / "s.toml"))
    telemetry = read_telemetry(tmp_path / "telemetry" / "7.csv", scenario.telemetry.feature_columns)
    assert telemetry.interval_seconds == 600
    idle, unrecorded = [0] * 4, [np.nan] * 4
    expected = [[0.5, 20, 1, 1], idle, idle, unrecorded, [7, 60, 5, 2]]
    np.testing.assert_array_equal(telemetry.values, expected)
