import json
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from sparsefed.benchmark import paced_fleet, storm
from sparsefed.benchmark.fleet import ReplayFleet, start_cluster
from sparsefed.benchmark.fleet_report import read_result, write_result
from sparsefed.benchmark.load import LoadGenerator, LoadOptions
from sparsefed.benchmark.round import RoundBenchmark, RoundOptions
from sparsefed.benchmark.updates import UpdateSpec, generate_update
from sparsefed.cli.main import main
from sparsefed.cluster.config.cluster_config import create_operator_client, load_config
from sparsefed.coordinator.state.scheduler import Schedule
from sparsefed.errors import InputError
from tests.support.etcd import create_local_cluster
from tests.support.injection import inject_patch
from tests.support.patches.node_patches import close_rounds_from_rank
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration

SMALL_CLUSTER = "--parameter-count 162500 --gateway-count 1 --process-count 1 --json"


def run_benchmark(capsys, arguments):
    assert main(["bench", *arguments.split(), *SMALL_CLUSTER.split()]) == 0
    return json.loads(capsys.readouterr().out.splitlines()[-1])


def test_generated_updates_are_distinct_and_uneven():
    first, second = (generate_update(UpdateSpec(n, 0, 1 << 20, 10_000, 1 << 20)) for n in (0, 1))
    assert len(np.unique(first[0])) == 10_000
    assert len(np.intersect1d(first[0], second[0])) < 1000
    region_counts = np.bincount(first[0] // 4096)
    assert region_counts.max() > 5 * np.median(region_counts)


def test_round_downloads_twelve_bytes_per_nonzero(capsys):
    result = run_benchmark(capsys, "round --update-count 30 --device-count 100 --node-count 1")
    assert result["verified"]
    assert result["update_count"] == 30
    assert result["coordinator_cpu_seconds"] > 0
    assert result["node_peak_rss_bytes"] > 0
    nonzero_count = 10 * 1625 * (1 + 1 / 4 + 1 / 16)
    assert result["downlink_bytes"] == pytest.approx(12 * nonzero_count, rel=0.15)


@pytest.fixture
def fault_during_contacts(monkeypatch):
    """Injects the fault after the first acknowledgement, and before the last 50 contacts."""
    run_contacts = LoadGenerator.run_contacts
    timers = []

    def create_timer(benchmark, _delay_seconds, inject_fault):
        def inject_after_acknowledgement():
            with create_operator_client(benchmark._cluster.config) as client:
                wait_until(lambda: client.get_status().staged_update_count)
            inject_fault()

        timers.append(threading.Thread(target=inject_after_acknowledgement))
        return timers[-1]

    def schedule_fault(benchmark, fault, original=RoundBenchmark._schedule_fault):
        with mock.patch("threading.Timer", partial(create_timer, benchmark)):
            original(benchmark, fault)

    def run_in_two_batches(load, workload, devices, on_ready):
        run_contacts(load, workload, devices[:-50], on_ready)
        timers[0].join()
        run_contacts(load, workload, devices[-50:])

    monkeypatch.setattr(RoundBenchmark, "_schedule_fault", schedule_fault)
    monkeypatch.setattr(LoadGenerator, "run_contacts", run_in_two_batches)


def test_nothing_is_lost_when_the_leader_is_killed_under_load(capsys, fault_during_contacts):
    result = run_benchmark(
        capsys,
        "round --update-count 150 --device-count 150 --node-count 3 --arrival-rate 50 "
        "--fault kill --fault-delay-seconds 0.5",
    )
    assert result["verified"]
    assert result["retry_count"] > 0


def test_soak_verifies_every_version(capsys):
    result = run_benchmark(capsys, "soak --version-count 5 --device-count 100 --node-count 1")
    assert (result["version"], result["verified"]) == (5, True)


def test_verification_notices_a_wrong_sum_and_a_used_cluster_is_refused():
    with start_cluster(1, 15_000, 1) as cluster, LoadGenerator(LoadOptions(1)) as load:
        fleet = ReplayFleet(cluster.config)
        benchmark = RoundBenchmark(fleet, load, RoundOptions(3, 3), cluster=None)
        [result] = benchmark.run_rounds()
        workload = fleet.create_workload(fleet.read_schedule(), base_version=1)
        specs = [workload.describe_update(d.number, len(d.shells)) for d in fleet.devices]

        assert result["verified"]
        assert fleet.verify_version(2, specs, load)
        assert not fleet.verify_version(2, [specs[0]._replace(device_number=9), *specs[1:]], load)
        with pytest.raises(InputError, match="new cluster"):
            next(benchmark.run_rounds())


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("--update-count 10 --device-count 5", "must be at least update_count 10"),
        ("--fault kill --node-count 1", "at least 3 nodes"),
        ("--shard-count 2", "needs --attach"),
    ],
)
def test_impossible_options_are_rejected(capsys, arguments, message):
    assert main(["bench", "round", *arguments.split()]) == 1
    assert message in capsys.readouterr().err


def test_devices_use_the_clusters_load_balancer(tmp_path):
    arguments = ["init", str(tmp_path / "cluster"), "--device-address", "localhost:8439"]
    assert main([*arguments, "--parameter-count", "15000"]) == 0
    fleet = ReplayFleet(load_config(tmp_path / "cluster"))
    workload = fleet.create_workload(Schedule(None, 0), base_version=0)
    assert list(workload.addresses) == ["localhost:8439"]


def test_any_shard_can_drive_the_device_that_staged_version_1():
    def run_shard(shard_index):
        options = RoundOptions(3, 3, round_count=3, shard_index=shard_index, shard_count=3)
        fleet = ReplayFleet(cluster.config, shard_index, options.shard_count)
        return list(RoundBenchmark(fleet, loads[shard_index], options, cluster=None).run_rounds())

    with ExitStack() as stack:
        cluster = stack.enter_context(start_cluster(1, 15_000, 1))
        loads = [stack.enter_context(LoadGenerator(LoadOptions(1))) for _ in range(3)]
        shards = stack.enter_context(ThreadPoolExecutor(3)).map(run_shard, range(3))
        assert [result["verified"] for results in shards for result in results] == [True] * 9


def test_fleet_publishes_verified_versions_on_the_real_clock(capsys):
    options = "--device-count 120 --node-count 1 --duration-seconds 9 --contacts-per-second 15"
    exit_status = main(["bench", "fleet", *options.split(), *SMALL_CLUSTER.split()])
    result = json.loads(capsys.readouterr().out)
    assert result["is_correct"]
    # A busy machine sheds some contacts of such short rounds.
    shed_count = result["contact_count"] - result["update_count"]
    assert sum(result["unacknowledged_counts"].values()) == shed_count
    late_reasons = {"round_closing", "version_closed", "not_selected", "already_contributed"}
    assert result["unacknowledged_counts"].keys() <= late_reasons
    assert (exit_status == 0) == result["verified"] == (result["shed_share"] <= 0.02)
    assert result["version_count"] >= 1
    assert result["includes_checkpoint"] is False
    assert result["downlink_bytes"] > 0
    assert result["node_peak_pss_bytes"] > 0
    cpu_seconds = result["coordinator_cores"] * result["measured_seconds"]
    expected = pytest.approx(cpu_seconds / result["update_count"], rel=0.01)
    assert result["cpu_seconds_per_update"] == expected
    expected = pytest.approx(cpu_seconds / result["contact_count"], rel=0.01)
    assert result["cpu_seconds_per_contact"] == expected
    assert result["egress_bytes_per_contact"] > result["downlink_bytes"] / result["contact_count"]


def test_shards_of_a_fleet_have_one_report_that_needs_every_update(capsys, tmp_path):
    options = "--device-count 300 --duration-seconds 6 --contacts-per-second 30 --shard-count 2"
    options += " --training-share 0.5 --storm-share 0.1 --fault external --process-count 1"
    paths = [tmp_path / "first", tmp_path / "second"]
    with start_cluster(1, 162_500, 1, is_simulated=False) as cluster:
        command = [sys.executable, "-m", "sparsefed", "bench", "fleet", *options.split()]
        command += ["--attach", cluster.config.directory]
        shards = [
            subprocess.Popen([*command, "--shard-index", str(index), "--output", path])
            for index, path in enumerate(paths)
        ]
        assert [shard.wait() for shard in shards] == [0, 0]
    first, second = map(read_result, paths)

    def merge_results():
        main(["bench", "merge", *map(str, paths), "--json", f"--fault-time={first.start_time + 2}"])
        return json.loads(capsys.readouterr().out)

    report = merge_results()
    assert report["is_correct"]
    assert report["contact_count"] == len(first.contacts) + len(second.contacts)
    assert report["fault_request_count"] > 0
    assert "storm_update_share" in report

    last_update = np.flatnonzero(second.contacts["acknowledged_shell_count"])[-1]
    write_result(paths[1], replace(second, contacts=np.delete(second.contacts, last_update)))
    assert not merge_results()["is_correct"]
    for arguments, message in ((paths[0], "each of 2 shards"), (__file__, "is not a result")):
        assert main(["bench", "merge", str(arguments)]) == 1
        assert message in capsys.readouterr().err


def test_fleet_is_correct_while_its_leader_is_paused(capsys, monkeypatch):
    monkeypatch.setattr("sparsefed.benchmark.leader_fault._WINDOW_SECONDS", 4.0)
    options = "--device-count 300 --duration-seconds 12 --contacts-per-second 20 --node-count 3"
    main(["bench", "fleet", "--fault", "pause-leader", *options.split(), *SMALL_CLUSTER.split()])
    result = json.loads(capsys.readouterr().out)
    assert result["is_correct"]
    assert {"fault_p99_seconds", "fault_publication_delay_seconds"} <= result.keys()


@pytest.mark.parametrize(
    ("options", "message"),
    [("--node-count 1", "at least 3 nodes"), ("--fault-round-share 2", "at most 1.1")],
)
def test_fleet_refuses_an_impossible_fault(capsys, options, message):
    assert main(["bench", "fleet", "--fault", "kill-leader", *options.split()]) != 0
    assert message in capsys.readouterr().err


def test_fleet_with_a_training_share_and_a_storm_mostly_downloads(capsys, monkeypatch):
    monkeypatch.setattr(storm, "_BOOT_SECONDS", 0.1)
    options = "--device-count 900 --node-count 1 --duration-seconds 6 --contacts-per-second 40"
    options += " --training-share 0.25 --storm-share 0.05"
    main(["bench", "fleet", *options.split(), *SMALL_CLUSTER.split()])
    result = json.loads(capsys.readouterr().out)
    assert result["is_correct"]
    # A busy machine sheds some contacts of such short rounds, and must count those.
    shed_count = round(result["shed_share"] * result["contact_count"])
    assert result["unacknowledged_counts"]["not_selected"] >= 150 - shed_count  # Of 180.
    assert result["update_count"] <= 0.3 * result["contact_count"]
    assert 45 * result["storm_recovered_share"] > max(36 - shed_count, 0)
    assert (result["storm_recovery_seconds"] is None) == (result["storm_recovered_share"] < 0.99)


def test_fleet_that_sheds_contacts_is_not_verified(capsys, monkeypatch, tmp_path):
    # The second half of each tier, which takes no part in the versions before the measurement.
    inject_patch(monkeypatch, tmp_path, close_rounds_from_rank, 20)
    options = "--device-count 120 --node-count 1 --duration-seconds 6 --contacts-per-second 30"
    assert main(["bench", "fleet", *options.split(), *SMALL_CLUSTER.split()]) == 1
    result = json.loads(capsys.readouterr().out)
    assert result["is_correct"]
    assert result["shed_share"] > 0.2
    assert not result["verified"]


def test_checkpoint_and_scrub_are_noticed(tmp_path):
    with create_local_cluster(tmp_path, 1) as cluster, cluster.create_operator_client() as client:
        status = client.get_status()
        start = replace(status, nodes=[replace(status.nodes[0], scrub_count=0)])
        assert not any(paced_fleet._check_background_work(status, status).values())

        for _ in range(16):
            client.rollback(0, force=True)

        wait_until(
            lambda: all(paced_fleet._check_background_work(start, client.get_status()).values())
        )
