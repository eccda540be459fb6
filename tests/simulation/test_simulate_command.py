import csv
import json
from datetime import datetime

import msgspec
import numpy as np
import pytest

from sparsefed.cli.main import main
from sparsefed.simulation.evaluation.quality import QualitySums
from sparsefed.simulation.evaluation.results import read_result, write_result
from sparsefed.simulation.scenario.fleet import Fleet
from sparsefed.simulation.scenario.setup import prepare_run
from tests.support.simulations import (
    run_sparsefed,
    write_scenario,
)

pytestmark = pytest.mark.integration


def check_forecasts(scenario_path, forecasts_path, log_rmse):
    """Recompute the reported error from the forecasts and the telemetry."""
    setup = prepare_run(scenario_path)
    fleet, targets = Fleet(setup.scenario), {}
    for index, device_id in enumerate(setup.telemetry.device_ids):
        telemetry = setup.telemetry.load_device(index, fleet.get_profile(index).site_index)
        values = telemetry.get_column("downlink_mbps")
        targets[device_id] = dict(zip(telemetry.timestamps, values, strict=True))
    errors = []
    with forecasts_path.open() as file:
        for row in csv.DictReader(file):
            time = datetime.fromisoformat(row["timestamp"]).timestamp()
            assert time > setup.end_time
            target = targets[row["device_id"]][time]
            errors.append(np.log1p(float(row["forecast"])) - np.log1p(target))
    assert np.sqrt(np.nanmean(np.square(errors))) == pytest.approx(log_rmse, rel=1e-2)


def test_simulation_trains_within_the_budget_and_can_be_reported_again(tmp_path):
    scenario = write_scenario(tmp_path, days=1.25, evaluation={"row_count": 10_000})
    directory = tmp_path / "output"
    status, output, errors = run_sparsefed(
        "simulate", scenario, "--output-directory", directory, "--write-forecasts"
    )
    assert status == 0, errors
    assert errors.index("Enrolling") < errors.index("Preparing") < errors.index("the fast pace")
    assert "no violations" in output
    assert str(directory / "report.html") in output
    report = json.loads((directory / "report.json").read_text())

    days = [point["day"] for point in report["quality"]]
    assert days == pytest.approx([hour / 24 for hour in [*range(1, 25), 30]])
    final, persistence = report["quality"][-1], report["baselines"]["persistence"]
    for tier in ("128", "256", "512"):
        assert final["tiers"][tier]["log_rmse"] < persistence["tiers"][tier]["log_rmse"]
    check_forecasts(scenario, directory / "forecasts.csv", final["log_rmse"])

    budget, updates = report["budget"], report["updates"]
    assert 0 < budget["maximum_charged_bytes"] < budget["maximum_wire_bytes"] <= 40_000
    assert budget["daily_bytes"] == 40_000
    assert 0 < budget["overhead_share"] < 1
    assert updates["acknowledged"] == updates["applied"] + updates["staged"] > 0
    assert report["rounds"]["minimum_update_count"] >= report["rounds"]["quorum"]
    first_usage, *_, last_usage = report["usage"]
    assert 0 < first_usage["mean_wire_bytes"] < last_usage["mean_wire_bytes"]
    update_count = last_usage["mean_update_count"] * report["device_count"]
    assert 0.9 * updates["acknowledged"] < round(update_count) <= updates["acknowledged"]
    assert report["version_lag"][-1]["head_version"] > 0
    assert (report["violations"], report["audit_gaps"]) == ([], [])

    assert main(["report", str(directory), f"--output-directory={tmp_path / 'again'}"]) == 0
    assert json.loads((tmp_path / "again" / "report.json").read_text()) == report
    assert not list(directory.glob("cluster*"))

    shard_directory = directory / "shard-0000"
    forecasts = (shard_directory / "forecasts.csv").read_bytes()
    assert main(["report", str(shard_directory)]) == 0
    assert (shard_directory / "forecasts.csv").read_bytes() == forecasts

    # A shard of a large fleet may have no evaluated device.
    result = msgspec.structs.replace(read_result(shard_directory), quality=QualitySums())
    write_result(shard_directory, result)
    assert main(["report", str(shard_directory)]) == 0

    for wire_bytes, payload_bytes, expected_share in [(400, 300, 0.25), (0, 0, None)]:
        totals = {"wire_bytes": wire_bytes, "payload_bytes": payload_bytes}
        devices = [msgspec.structs.replace(device, **totals) for device in result.devices]
        write_result(shard_directory, msgspec.structs.replace(result, devices=devices))
        assert main(["report", str(shard_directory)]) == 0
        report = json.loads((shard_directory / "report.json").read_text())
        assert report["budget"]["overhead_share"] == expected_share


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--shard-count=2"], "need --attach"),
        (["--process-count=0"], "--process-count must be at least 1"),
        (["--attach=cluster", "--process-count=2"], "do not apply with --attach"),
        (["--attach=cluster", "--seeds=1,2"], "--seeds needs a new cluster"),
        (["--seeds=1,-2"], "seed=-2"),
    ],
)
def test_conflicting_options_are_named(tmp_path, capsys, arguments, message):
    assert main(["simulate", f"--output-directory={tmp_path}", *arguments]) == 1
    assert message in capsys.readouterr().err


def test_impossible_plan_fails_before_it_removes_the_previous_report(tmp_path, capsys):
    scenario = write_scenario(tmp_path, rounds={"cohort_size": 30, "round_seconds": 60})
    (tmp_path / "report.json").write_text("{}")
    assert main(["simulate", str(scenario), f"--output-directory={tmp_path}"]) == 1
    assert "cohort_size 30" in capsys.readouterr().err
    assert (tmp_path / "report.json").exists()


def test_seeds_are_separate_runs_with_the_overrides(tmp_path):
    scenario = write_scenario(tmp_path, fleet={"device_count": 6}, telemetry={"test_share": 0.02})
    arguments = ["--set=days=0.02", "--seeds=7,3", "--quiet", f"--output-directory={tmp_path}"]
    assert main(["simulate", str(scenario), *arguments]) == 0
    reports = [json.loads((tmp_path / f"seed-{n}" / "report.json").read_text()) for n in (7, 3)]
    assert [(report["seed"], report["days"]) for report in reports] == [(7, 0.02), (3, 0.02)]
    errors = [report["quality"][-1]["log_rmse"] for report in reports]
    [experiment] = json.loads((tmp_path / "comparison.json").read_text())["experiments"]
    assert experiment["metrics"]["quality.log_rmse"]["values"] == errors
    assert experiment["metrics"]["quality.log_rmse"]["margin"] > 0
    assert all(experiment["metrics"][key]["mean"] for key in ("quality.gain", "updates.applied"))
    assert main(["report", "--compare", str(tmp_path)]) == 0
