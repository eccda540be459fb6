import json

import numpy as np
import pytest
import safetensors.numpy

from sparsefed import Manifest, TensorSpec, unflatten_slice
from sparsefed.cli.main import main
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.designs import DESIGNS
from sparsefed.model.weights import compute_weights
from sparsefed.simulation.scenario.traffic import generate_telemetry

COLUMNS = ForecasterConfig().columns


@pytest.fixture
def targets(tmp_path):
    """Write three devices' files, and return their targets."""
    (tmp_path / "telemetry").mkdir()
    columns = []
    for index in range(3):
        telemetry = generate_telemetry(1, index, 0, day_count=8, columns=COLUMNS)
        rows = np.column_stack([telemetry.timestamps, np.nan_to_num(telemetry.values)])
        header = ",".join(["timestamp", *COLUMNS])
        np.savetxt(
            tmp_path / "telemetry" / f"{index}.csv", rows, "%.10g", ",", header=header, comments=""
        )
        columns.append(rows[:, 1])
    return np.array(columns)


def write_export(directory, manifest, index_limit=2, version=7):
    size = manifest.shell_bounds[2]
    lattice = np.random.default_rng(0).integers(-index_limit, index_limit + 1, size)
    tensors = unflatten_slice(manifest, compute_weights(manifest, lattice), 2)
    metadata = {"version": str(version), "width": "0.5", "manifest": manifest.to_json()}
    safetensors.numpy.save_file(tensors, directory / "weights", metadata)


def run_evaluate(directory, *options):
    paths = ["--weights", str(directory / "weights"), "--telemetry", str(directory / "telemetry")]
    return main(["evaluate", *paths, *options])


@pytest.mark.parametrize("forecaster_format", DESIGNS)
def test_scores_follow_the_weights_and_the_horizon_of_the_export(
    tmp_path, targets, capsys, forecaster_format
):
    manifest = create_manifest(
        ForecasterConfig(horizon_steps=2, forecaster_format=forecaster_format)
    )
    results = []
    for index_limit in (0, 2):
        write_export(tmp_path, manifest, index_limit)
        assert run_evaluate(tmp_path, "--json") == 0
        results.append(json.loads(capsys.readouterr().out))
    initial, scores = results
    assert (scores["version"], scores["width"], scores["device_count"]) == (7, 0.5, 3)
    assert scores["baselines"] == initial["baselines"]
    [quality], baselines = scores["quality"], scores["baselines"]
    assert quality["log_rmse"] != initial["quality"][0]["log_rmse"]
    assert quality["gain"] == pytest.approx(
        1 - quality["log_rmse"] / baselines["regression"]["log_rmse"]
    )
    logs = np.log1p(targets[:, 3 * targets.shape[1] // 4 - 2 :])
    persistence_error = np.sqrt(np.mean(np.square(logs[:, 2:] - logs[:, :-2])))
    assert baselines["persistence"]["log_rmse"] == pytest.approx(persistence_error, rel=1e-5)


def test_only_the_sampled_files_are_read(tmp_path, targets, capsys):
    write_export(tmp_path, create_manifest(ForecasterConfig()))
    (tmp_path / "telemetry" / "2.csv").write_text("timestamp,other\n1700000000,1\n1700000300,1\n")
    assert run_evaluate(tmp_path, "--device-count", "2") == 0
    assert "of 2 of 3 files" in capsys.readouterr().out
    assert run_evaluate(tmp_path) == 1
    errors = capsys.readouterr().err
    assert "2.csv" in errors
    assert "downlink_mbps" in errors


def test_invalid_input_is_named(tmp_path, targets, capsys):
    def read_error(*options):
        assert run_evaluate(tmp_path, *options) == 1
        return capsys.readouterr().err

    assert "No such file" in read_error()
    (tmp_path / "weights").write_text("not a safetensors file")
    assert "is not a 'sparsefed export'" in read_error()
    safetensors.numpy.save_file({"weight": np.zeros(1)}, tmp_path / "weights")
    assert "its metadata has no 'manifest'" in read_error()
    write_export(tmp_path, Manifest((TensorSpec("weight", (64,), (0,)),)))
    assert "custom model" in read_error()
    assert "--test-share must be between 0 and 1" in read_error("--test-share", "nan")
    assert "is not a directory" in read_error("--telemetry", str(tmp_path / "absent"))


def test_gain_does_not_depend_on_the_unit_of_the_files(tmp_path, targets, capsys):
    write_export(tmp_path, create_manifest(ForecasterConfig()), index_limit=0)
    results = []
    for _ in range(3):
        assert run_evaluate(tmp_path, "--json") == 0
        results.append(json.loads(capsys.readouterr().out))
        for path in (tmp_path / "telemetry").iterdir():
            rows = np.loadtxt(path, delimiter=",", skiprows=1) * [1, 1000, 1]
            header = ",".join(["timestamp", *COLUMNS])
            np.savetxt(path, rows, "%.10g", ",", header=header, comments="")
    gains = [result["quality"][0]["gain"] for result in results]
    assert gains == pytest.approx(3 * gains[:1], abs=1e-3)
    assert [result["gain_scale"] for result in results] == [1, 1e3, 1e6]
    errors = [result["baselines"]["regression"]["log_rmse"] for result in results]
    assert errors[0] < 0.9 * errors[1]  # It stays the error of log1p(target).


def read_scores(directory, capsys):
    assert run_evaluate(directory, "--json") == 0
    return json.loads(capsys.readouterr().out)


def list_gains(scores):
    return [errors["gain"] for errors in (*scores["quality"], *scores["baselines"].values())]


def test_gains_of_the_baselines_do_not_depend_on_the_unit(tmp_path, targets, capsys):
    write_export(tmp_path, create_manifest(ForecasterConfig()), index_limit=0)
    expected = list_gains(read_scores(tmp_path, capsys))
    for path in (tmp_path / "telemetry").iterdir():
        rows = np.loadtxt(path, delimiter=",", skiprows=1) * [1, 1e6, 1]
        np.savetxt(path, rows, "%.10g", ",", header=",".join(["timestamp", *COLUMNS]), comments="")
    scores = read_scores(tmp_path, capsys)
    assert list_gains(scores) == pytest.approx(expected, abs=1e-3)
    assert scores["baselines"]["regression"]["gain"] == 0


@pytest.mark.parametrize("line_index", [500, -100])
def test_row_that_an_agent_removes_hardly_changes_a_score(tmp_path, targets, capsys, line_index):
    write_export(tmp_path, create_manifest(ForecasterConfig()))
    expected, path = read_scores(tmp_path, capsys), tmp_path / "telemetry" / "0.csv"
    lines = path.read_text().splitlines(keepends=True)
    time, _, client_count = lines[line_index].split(",")
    lines[line_index] = f"{time},4294967295,{client_count}"
    path.write_text("".join(lines))
    scores = read_scores(tmp_path, capsys)
    assert list_gains(scores) == pytest.approx(list_gains(expected), abs=3e-3)
    assert scores["surges"]["onset_count"] == expected["surges"]["onset_count"]


@pytest.mark.parametrize("index_limit", [0, 2])
def test_version_0_is_scored_only_with_initial_weights(tmp_path, targets, capsys, index_limit):
    write_export(tmp_path, create_manifest(ForecasterConfig()), index_limit, version=0)
    scores = read_scores(tmp_path, capsys)
    assert (scores["quality"][0] == scores["baselines"]["alone"]) == (index_limit == 0)


def test_rotated_files_are_read(tmp_path, targets, capsys):
    write_export(tmp_path, create_manifest(ForecasterConfig()))
    expected = read_scores(tmp_path, capsys)
    for path in list((tmp_path / "telemetry").iterdir()):
        header, *lines = path.read_text().splitlines(keepends=True)
        for suffix, part in {".2": lines[:900], ".1": lines[900:2200], "": lines[2200:]}.items():
            path.with_name(path.name + suffix).write_text("".join([header, *part]))
    assert read_scores(tmp_path, capsys) == expected
    with (tmp_path / "telemetry" / "1.csv.2").open("a") as file:
        file.write("noon,1,1\n")
    assert run_evaluate(tmp_path) == 1
    assert "1.csv.2" in capsys.readouterr().err


def test_file_that_starts_in_the_test_period_is_scored_as_a_new_device(tmp_path, targets, capsys):
    write_export(tmp_path, create_manifest(ForecasterConfig()))
    expected = read_scores(tmp_path, capsys)
    header, *lines = (tmp_path / "telemetry" / "0.csv").read_text().splitlines(keepends=True)
    (tmp_path / "telemetry" / "3.csv").write_text("".join([header, *lines[-400:]]))
    scores = read_scores(tmp_path, capsys)
    assert scores["surges"]["onset_count"] > expected["surges"]["onset_count"]
    assert scores["quality"][0]["gain"] == pytest.approx(expected["quality"][0]["gain"], abs=0.1)


def test_target_that_is_never_positive_is_refused(tmp_path, targets, capsys):
    write_export(tmp_path, create_manifest(ForecasterConfig()))
    path = tmp_path / "telemetry" / "1.csv"
    header, rows = path.read_text().split("\n", 1)
    path.write_text(f"{header}\n{rows.replace(',', ',-')}")
    assert run_evaluate(tmp_path) == 1
    assert "1.csv: downlink_mbps is never positive" in capsys.readouterr().err
