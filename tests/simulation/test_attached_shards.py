import contextlib
import json
import shutil
import signal
import threading

import pytest

from sparsefed.audit.history import find_histories
from sparsefed.cli.main import main
from sparsefed.device.agent import Agent
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.simulation.run import attached
from sparsefed.simulation.run.shard_layout import ShardLayout
from sparsefed.simulation.scenario.setup import prepare_run
from tests.support.histories import audit_in_parts
from tests.support.polling import wait_until
from tests.support.simulations import start_sparsefed, write_scenario

pytestmark = pytest.mark.integration


@pytest.fixture
def cluster(tmp_path):
    setup = prepare_run(write_scenario(tmp_path, days=1.0, fleet={"device_count": 48}))
    with LocalCluster.create(
        tmp_path / "cluster",
        1,
        setup.manifest,
        setup.settings,
        simulated_start_time=setup.start_time,
    ) as cluster:
        yield cluster


def list_arguments(directory, shard_index, scenario_path=None):
    return [
        "simulate",
        str(scenario_path or directory / "scenario.toml"),
        f"--attach={directory / 'cluster'}",
        f"--shard-index={shard_index}",
        "--shard-count=3",
        f"--output-directory={directory / 'output' / str(shard_index)}",
    ]


def test_run_survives_a_dead_shard_and_one_that_falls_behind(tmp_path, cluster, capsys):
    (earlier_run := tmp_path / "output" / "0" / "shard-0000").mkdir(parents=True)
    for name in ("shard.json", "forecasts.csv"):
        (earlier_run / name).write_text("of an earlier run")
    with contextlib.ExitStack() as stack:
        client = stack.enter_context(cluster.create_operator_client())
        shards = [
            stack.enter_context(start_sparsefed(*list_arguments(tmp_path, i))) for i in range(3)
        ]
        for shard in shards:
            stack.callback(shard.kill)
        dead, stopped, healthy = shards
        wait_until(lambda: client.get_status().version >= 3)
        dead.kill()
        stopped.send_signal(signal.SIGSTOP)
        version = client.get_status().version
        wait_until(lambda: client.get_status().version > version + 2)
        stopped.send_signal(signal.SIGCONT)
        for shard in (stopped, healthy):
            errors = shard.communicate()[1]
            assert shard.returncode == 0, errors

    assert main(["report", str(tmp_path / "output")]) == 0
    assert not list((tmp_path / "output").rglob("forecasts.csv"))
    report = json.loads((tmp_path / "output" / "report.json").read_text())
    assert report["device_count"] == report["quality"][-1]["device_count"] == 32
    assert report["rounds"]["committed"] > version + 2
    assert any("ends before its shard finished" in gap for gap in report["audit_gaps"])

    output_directory = tmp_path / "output"
    audit_in_parts(find_histories([output_directory]))
    for path in [*output_directory.rglob("history.*"), *output_directory.rglob("*.updates")]:
        path.unlink()
    (output_directory / "report.json").unlink()
    assert main(["report", str(output_directory), f"--audit-directory={output_directory}"]) == 0
    assert json.loads((output_directory / "report.json").read_text()) == report
    assert "shards have no shard.json" in report["audit_gaps"][-1]
    shutil.copy(next(output_directory.rglob("shard.json")), output_directory)
    assert main(["report", str(output_directory), f"--audit-directory={output_directory}"]) == 1
    assert "the directories hold several runs" in capsys.readouterr().err

    assert main(list_arguments(tmp_path, 0)) == 1
    assert "shard 0 has already run" in capsys.readouterr().err


def test_devices_that_train_in_threads_pass_the_audit(tmp_path, monkeypatch):
    path = write_scenario(
        tmp_path,
        days=0.01,
        fleet={"device_count": 16, "reboots_per_day": 200},
        training={"daily_bytes": 10_000_000},
        telemetry={"test_share": 0.02},
    )
    setup, train, threads = prepare_run(path), Agent.train, set()

    def record_thread(*arguments):
        threads.add(threading.current_thread())
        train(*arguments)

    monkeypatch.setattr(Agent, "train", record_thread)
    monkeypatch.setattr(attached, "_MINIMUM_THREADED_PARAMETER_COUNT", 0)
    monkeypatch.setattr(attached, "retain_freed_memory", lambda: None)
    arguments = tmp_path / "cluster", 1, setup.manifest, setup.settings
    with LocalCluster.create(*arguments, simulated_start_time=setup.start_time):
        assert main([*list_arguments(tmp_path, 0), "--shard-count=1"]) == 0
    assert main(["report", str(tmp_path / "output")]) == 0
    report = json.loads((tmp_path / "output" / "report.json").read_text())
    assert report["violations"] == report["audit_gaps"] == []
    assert report["updates"]["applied"] > 16
    assert threading.main_thread() not in threads


def test_consecutive_ranks_of_a_tier_are_in_different_shards(tmp_path, cluster):
    layout = ShardLayout(prepare_run(tmp_path / "scenario.toml"), 4, tmp_path, False, 60)
    assignments = layout.enroll_shards(cluster.config, range(4))
    assert sorted(p.index for shard in assignments for p in shard.profiles) == list(range(48))
    with cluster.create_operator_client() as client:
        for shard in assignments:
            records = client.get_device_records(c.device_number for c in shard.credentials)
            for tier in (128, 256, 512):
                assert len({record.rank % 4 for record in records if record.tier == tier}) == 1


def test_shard_refuses_another_scenario_and_an_index_out_of_range(tmp_path, cluster, capsys):
    other = write_scenario(tmp_path / "other", seed=2)
    assert main(list_arguments(tmp_path, 0, other)) == 1
    assert "sparsefed init --scenario" in capsys.readouterr().err
    assert main(list_arguments(tmp_path, 3)) == 1
    assert "shard index (3) < shard count (3)" in capsys.readouterr().err
