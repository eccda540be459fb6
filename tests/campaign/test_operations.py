import json
import sys
from itertools import combinations, product

import pytest

from sparsefed.campaign.operations.actions import ACTION_TYPES, MODEL_ACTION_TYPES
from sparsefed.campaign.operations.old_machines import MachineFaultInjector
from sparsefed.campaign.operations.schedule import (
    FAULT_WEIGHTS,
    FULL_DISK_FAULTS,
    NON_VOTER_FAULT,
    draw_schedule,
)
from sparsefed.campaign.recording.nodes import SeparateNodes
from sparsefed.cluster.config.cluster_config import load_config
from tests.support.simulations import run_sparsefed

pytestmark = pytest.mark.integration


def test_schedules_overlap_every_pair_of_actions_and_interrupt_each():
    steps = [step for seed in range(1, 201) for step in draw_schedule(seed).steps]
    pairs = {pair for step in steps for pair in combinations([a.kind for a in step.actions], 2)}
    killed = {a.kind for step in steps for a in step.actions if a.disturbance == "kill"}

    assert pairs >= set(combinations(sorted(ACTION_TYPES.keys() - {"restore"}), 2))
    assert killed == ACTION_TYPES.keys()
    faults = {*FAULT_WEIGHTS, *FULL_DISK_FAULTS, NON_VOTER_FAULT}
    assert {step.fault for step in steps} == faults
    assert all(hasattr(MachineFaultInjector, f"_{name}") for name in faults)


def test_schedules_interrupt_each_change_to_an_added_model():
    steps = [step for seed in range(1, 201) for step in draw_schedule(seed).model_steps]
    killed = {a.kind for step in steps for a in step.actions if a.disturbance == "kill"}

    assert killed >= {*MODEL_ACTION_TYPES, "backup", "restore"}
    assert {step.fault for step in steps} == FAULT_WEIGHTS.keys()


def test_schedules_combine_every_count_of_voters_non_voters_and_gateways():
    schedules = map(draw_schedule, range(1, 201))
    counts = {(item.node_count, item.non_voter_count, item.gateway_count) for item in schedules}

    assert counts == set(product([3, 5], [0, 1, 2], [1, 2, 3]))


def test_campaign_draws_operator_actions_by_default(tmp_path):
    options = ["--first-seed=23", "--schedule-count=1", "--output-directory", tmp_path]
    status, output, errors = run_sparsefed("campaign", *options)

    assert status == 0, output + errors
    summary = json.loads((tmp_path / "campaign.json").read_text())
    assert summary["event_counts"].keys() >= {"restore", "replace_model", "rotate_operator_token"}
    assert summary["acknowledged_count"] > 0


def test_missing_installation_is_an_input_error(tmp_path):
    options = ["--python", tmp_path / "python", "--output-directory", tmp_path]
    status, _, errors = run_sparsefed("campaign", *options)
    assert status == 1
    assert "is not an executable" in errors


def test_removed_node_does_not_get_the_current_configuration(tmp_path, monkeypatch):
    directory, addresses = (
        tmp_path / "operator",
        [f"--node=n{i}=127.0.0.1:{7000 + 10 * i}" for i in range(4)],
    )
    assert run_sparsefed("init", directory, "--voter-count=3", *addresses)[0] == 0
    nodes = SeparateNodes(load_config(directory), sys.executable)
    text = (directory / "cluster.toml").read_text()
    (directory / "cluster.toml").write_text(text.replace('"n3"', '"successor"'))
    nodes.leaving_names.add("n3")
    monkeypatch.setattr(nodes, "get_unready_reason", lambda _: "directory to n3 and restart it")
    for node in nodes.nodes.values():
        monkeypatch.setattr(node, "start", lambda: None)

    assert len(nodes.repair_nodes()) == 3
    assert (tmp_path / "n3" / "cluster.toml").read_text() == text
