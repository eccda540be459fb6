import json
import re

import pytest

from sparsefed.audit.history import find_histories
from sparsefed.campaign.results import ScheduleResult, summarize_campaign
from sparsefed.campaign.simulations import create_schedule, find_problems
from sparsefed.simulation.report.builder import write_report
from sparsefed.simulation.run.fault_actions import FAULT_ACTIONS
from sparsefed.simulation.scenario.definition import load_scenario
from tests.support.simulations import (
    run_sparsefed,
    simulate_scenario,
    simulate_training,
    write_scenario,
)

pytestmark = pytest.mark.integration

NO_DEVICE_FAULTS = {"request_loss": 0, "response_loss": 0, "transfer_cut": 0, "reboots_per_day": 0}
AMPLE_BUDGET = {
    "training": {"daily_bytes": 400_000},
    "rounds": {"round_seconds": 2190.0, "cohort_size": 12},
}


def list_events_before_restarts(log_path):
    """Return the last event of a round that the node logged before each restart."""
    pattern = r'"(node_started|round_sealed|round_merged|round_aborted|version_published)"'
    events = re.findall(pattern, log_path.read_text())
    return [events[i - 1] for i, event in enumerate(events) if i and event == "node_started"]


def test_faults_fire_in_their_phase_even_at_the_end_of_the_run(tmp_path):
    faults = [
        {"at_day": day, "kind": "kill", "target": "leader", "phase": phase, "duration_seconds": 0}
        for day, phase in ((0.1, "collect"), (0.1, "merge"), (0.25, "publish"))
    ]
    report = simulate_scenario(tmp_path, days=0.25, cluster={"faults": faults})
    assert find_problems(report) == []
    collect, *others = list_events_before_restarts(tmp_path / "logs" / "node0.log")
    assert collect in ("version_published", "round_aborted")
    assert others == ["round_sealed", "round_merged"]
    assert report["quality"][-1]["day"] == 0.25
    assert write_report(find_histories([tmp_path]), tmp_path)["faults"] == report["faults"]


def test_outage_of_the_cluster_costs_devices_no_simulated_time(tmp_path):
    fault = {"at_day": 0.1, "kind": "kill", "target": "all", "phase": "collect"}
    expected = simulate_training(tmp_path / "healthy")["updates"]["applied"]
    report = simulate_training(tmp_path / "outage", cluster={"faults": [fault]})
    assert report["faults"][0]["fired"]
    assert report["updates"]["applied"] > 0.85 * expected


def test_jump_of_all_clocks_changes_no_result(tmp_path):
    fault = {"at_day": 0.1, "kind": "clock_jump", "target": "all", "phase": "collect"}
    report = simulate_training(tmp_path / "jump", cluster={"faults": [fault]})
    assert find_problems(report) == []
    # Device faults make two runs differ by themselves. A timeout costs a third of this budget, and
    # near its end a TCP acknowledgement decides a contact. A reboot races with its last request.
    fleet = NO_DEVICE_FAULTS
    expected = simulate_training(tmp_path / "healthy", fleet=fleet)
    report = simulate_training(tmp_path / "equal", fleet=fleet, cluster={"faults": [fault]})
    assert find_problems(report) == []
    assert expected["budget"]["over_budget_refusals"] == 0
    assert (report["updates"], report["rounds"]) == (expected["updates"], expected["rounds"])


def test_rounds_with_a_complete_cohort_seal_early_across_a_jump_of_all_clocks(tmp_path):
    # One device that is offline, slow or out of budget keeps its round open until the deadline.
    fleet = NO_DEVICE_FAULTS | {"availability": 1.0, "late_join_share": 0, "training_seconds": 1}
    fault = {"at_day": 0.1, "kind": "clock_jump", "target": "all", "phase": "collect"}
    simulate_training(tmp_path, days=0.2, fleet=fleet, cluster={"faults": [fault]}, **AMPLE_BUDGET)
    seals = re.findall(r'"is_early": ?(true|false)', (tmp_path / "logs" / "node0.log").read_text())
    assert seals.count("true") > len(seals) / 2, seals


def simulate_jump_with_ample_budget(tmp_path, **changes):
    fault = {"at_day": 0.1, "kind": "clock_jump", "target": "all", "phase": "collect"}
    options = AMPLE_BUDGET | changes
    expected = simulate_training(tmp_path / "healthy", **options)
    report = simulate_training(tmp_path / "jump", cluster={"faults": [fault]}, **options)
    assert find_problems(report) == []
    assert expected["budget"]["over_budget_refusals"] == 0
    return expected, report


def test_jump_of_all_clocks_changes_no_result_of_faulty_devices_with_an_ample_budget(tmp_path):
    expected, report = simulate_jump_with_ample_budget(tmp_path)
    for updates in (report["updates"], expected["updates"]):
        assert updates.pop("duplicate_requests") > 0  # A reboot races with its last request.
    assert (report["updates"], report["rounds"]) == (expected["updates"], expected["rounds"])


def test_jump_of_all_clocks_repeats_no_further_request_on_faulty_links(tmp_path):
    expected, report = simulate_jump_with_ample_budget(tmp_path, fleet={"reboots_per_day": 0.0})
    assert expected["updates"]["duplicate_requests"] > 0
    assert (report["updates"], report["rounds"]) == (expected["updates"], expected["rounds"])


@pytest.mark.parametrize(("seed", "node_count"), [(1, 3), (2, 5)])
def test_short_campaign_passes_on_three_and_five_nodes(tmp_path, seed, node_count):
    status, output, errors = run_sparsefed(
        "campaign", f"--first-seed={seed}", "--schedule-count=1", "--output-directory", tmp_path
    )
    assert status == 0, output + errors
    summary = json.loads((tmp_path / "campaign.json").read_text())
    assert [schedule["node_count"] for schedule in summary["schedules"]] == [node_count]
    assert sum(kind["fault_count"] for kind in summary["recovery"].values()) == 3


def test_campaign_runs_each_seed_and_reports_those_that_fail(tmp_path):
    options = "--schedule-count=2", "--job-count=1", "--python=false"
    assert run_sparsefed("campaign", *options, "--output-directory", tmp_path)[0] == 1
    summary = json.loads((tmp_path / "campaign.json").read_text())
    assert [schedule["node_count"] for schedule in summary["schedules"]] == [3, 5]
    assert summary["failed_seeds"] == [1, 2]


def test_summary_has_the_recoveries_of_all_schedules():
    faults = [{"kind": "kill", "phase": None, "recovery_seconds": x} for x in (1.0, 3.0)]
    results = [ScheduleResult(seed, "simulation", 3, faults=[faults[seed]]) for seed in (0, 1)]
    expected = {"fault_count": 2, "median_seconds": 2.0, "maximum_seconds": 3.0}
    assert summarize_campaign(results)["recovery"] == {"kill": expected}


def test_schedules_are_valid_and_cover_every_kind_in_every_phase(tmp_path):
    combinations = set()
    for seed in range(1, 201):
        scenario = load_scenario(write_scenario(tmp_path, **create_schedule(seed)))
        combinations |= {(fault.kind, fault.phase) for fault in scenario.cluster.faults}
    assert len(combinations) == len(FAULT_ACTIONS) * 4


def test_slow_missing_and_unaudited_recoveries_are_problems():
    fault = {"kind": "kill", "target": "leader", "phase": None, "fired": True}
    faults = [fault | {"recovery_seconds": seconds} for seconds in (29.0, 31.0, None)]
    violation = {"promise": "P1", "evidence": "applied twice"}
    report = {"violations": [violation], "audit_gaps": ["no history"], "faults": faults}
    assert find_problems(report) == [
        "P1: applied twice",
        "not audited: no history",
        "kill leader (any phase): next commit after 31.0 s",
        "kill leader (any phase): no commit followed",
    ]
