"""`sparsefed replace-model` on three nodes with separate configuration directories."""

import json
import shutil
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import sparsefed
from sparsefed.budget.pace import Pace
from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.coordinator.downloads.catch_up import find_route
from sparsefed.coordinator.models.records import Head
from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.errors import InputError
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.model.manifest import Manifest, TensorSpec
from sparsefed.operations.changes.messages import MODEL_PATH, ModelRequest
from sparsefed.operations.changes.requests import replace_model
from sparsefed.protocol.manifest_transfer import compress_manifest
from sparsefed.simulation.scenario.traffic import generate_telemetry
from sparsefed.telemetry.measurements import format_timestamp
from sparsefed.version import VERSION, VERSION_CODE, format_version_code
from tests.support.devices.device_processes import (
    EVERY_SECOND,
    SPARSEFED,
    enroll_device,
    read_line_until,
    start_agent,
    start_process,
)
from tests.support.devices.recording_agent import PowerLoss
from tests.support.devices.replacing_agent import (
    LARGER,
    SAME_SIZE,
    ReplacingAgent,
    check_applied_once,
    list_versions,
    replace_manifest,
)
from tests.support.operated_cluster import MANIFEST
from tests.support.polling import wait_until
from tests.support.release_fixtures import extract_fixture, move_to_free_ports
from tests.support.separate_nodes import FAST_ROUNDS, create_config, run_separate_nodes
from tests.support.telemetry_files import write_telemetry_file

pytestmark = pytest.mark.integration


def test_each_update_is_applied_once_or_retired(tmp_path):
    settings = replace(FAST_ROUNDS, quorum=3)
    with run_separate_nodes(create_config(tmp_path, settings=settings)) as cluster:
        agents = {name: ReplacingAgent(cluster, name) for name in ("saved", "answered", "sent")}
        for event, agent in agents.items():
            agent.run_until(event)
        with pytest.raises(InputError, match="2 acknowledged updates, fewer than the quorum of 3"):
            replace_model(cluster.client, SAME_SIZE, None, {}, allow_below_quorum=False)
        cluster.cluster.nodes[cluster.client.get_status().leader].kill()

        output = replace_manifest(cluster, SAME_SIZE, "--allow-below-quorum", "--quorum=1")
        assert "now trains this model, from version 2" in output
        assert "already" in replace_manifest(cluster, SAME_SIZE)
        assert [record.update_counts[0] for record in list_versions(cluster)] == [2, 0]
        agents["sent"].train_once()
        replace_manifest(cluster, LARGER)
        cluster.cluster.start()
        cluster.cluster.wait_until_ready()

        for agent in agents.values():
            agent.train_once()
            agent.check_export(cluster)
            assert agent.active_versions == sorted(agent.active_versions)
        assert [agent.retirement_count for agent in agents.values()] == [1, 1, 2]
        check_applied_once(cluster, agents.values())
        with pytest.raises(InputError, match="version 1 is not available"):
            cluster.client.rollback(1)


@pytest.mark.parametrize("node_count", [1, 3])
def test_backups_and_enrollments_follow_a_pretrained_model(tmp_path, node_count):
    weights_path = tmp_path / "weights.npy"
    np.save(weights_path, np.linspace(-1, 1, LARGER.parameter_count, dtype=np.float32))
    with run_separate_nodes(create_config(tmp_path, node_count=node_count)) as cluster:
        old = ReplacingAgent(cluster, "old")
        for _ in range(2):
            old.train_once()
        replace_manifest(cluster, LARGER, "--initial-weights", weights_path)
        new = ReplacingAgent(cluster, "new")
        new.train_once()
        cluster.run_cli("backup", "--output", tmp_path / "backup")
        cluster.restore_to_empty_disks(tmp_path / "backup")

        old.run_until("saved")
        assert old.retirement_count == 0
        for name in ("manifest.json", "initial_weights.npy"):
            shutil.copy(new.directory / name, old.directory)
        for agent in (old, new):
            agent.train_once()
            agent.check_export(cluster)
        assert old.active_versions == sorted(old.active_versions)
        assert (old.retirement_count, new.retirement_count) == (1, 0)


def test_device_survives_power_losses_and_a_restore_of_the_first_model(tmp_path, monkeypatch):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        agent = ReplacingAgent(cluster, "ap")
        for _ in range(2):
            agent.train_once()
        cluster.run_cli("backup", "--output", tmp_path / "backup")
        replace_manifest(cluster, SAME_SIZE)

        def delete_and_lose_power(storage, name):
            if (path := storage.directory / name).exists():
                path.unlink()
                raise PowerLoss

        with monkeypatch.context() as patch:
            patch.setattr(DirectoryStorage, "delete", delete_and_lose_power)
            for _ in range(3):
                agent.run_until("saved")
        agent.train_once()
        agent.check_export(cluster)

        cluster.restore_to_empty_disks(tmp_path / "backup")
        agent.train_once()
        agent.check_export(cluster)
        assert agent.retirement_count == 2
        assert agent.active_versions == sorted(agent.active_versions)


def test_unusable_model_is_refused_and_changes_nothing(tmp_path):
    stacked_gates = Manifest((TensorSpec("lstm.weight_hh_l0", (256, 64), scaled_axes=(0, 1)),))
    largest = create_manifest(ForecasterConfig(16_000_000))
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        for manifest, weights, changes, message in [
            (stacked_gates, None, {}, "block_counts"),
            (largest, None, {"daily_bytes": 10_000}, "bytes"),
            (LARGER, np.zeros(3, np.float32), {}, "9,216 finite numbers"),
        ]:
            with pytest.raises(InputError, match=message):
                replace_model(cluster.client, manifest, weights, changes, allow_below_quorum=False)
        status = cluster.client.get_status()
        assert (status.version, status.is_sealed, status.settings) == (0, False, FAST_ROUNDS)


def test_forecast_file_stays_whole_and_current_while_a_new_column_is_missing(tmp_path):
    config = ForecasterConfig(15_000)
    telemetry = generate_telemetry(0, 0, 0, day_count=3).select_columns(config.columns)
    path = write_telemetry_file(tmp_path / "telemetry.csv", telemetry)
    forecast_path, versions, timestamps = tmp_path / "forecast.json", [], []

    def has_newest_forecast():
        forecast = json.loads(forecast_path.read_text())
        versions.append(forecast["model_version"])
        return forecast["origin_timestamp"] == timestamps[-1]

    def forecast_next_row(*values):
        timestamps.append(format_timestamp(telemetry.end_time + 300 * (len(timestamps) + 1)))
        with path.open("a") as file:
            print(timestamps[-1], 10 + len(timestamps) % 7, *values, sep=",", file=file)
        wait_until(has_newest_forecast)
        return client.get_device("ap")

    with (
        run_separate_nodes(
            create_config(tmp_path, create_manifest(config), EVERY_SECOND)
        ) as cluster,
        cluster.cluster.create_operator_client() as client,
    ):
        options = ["--telemetry", path, "--forecast-file", forecast_path]
        command = [*SPARSEFED, "device", enroll_device(cluster, tmp_path / "ap", 256), *options]
        with start_process(*command) as device:
            read_line_until(device, lambda line: line["model_version"] > 0)
            columns = "downlink_mbps,retries"
            cluster.run_cli(
                "replace-model", "--parameter-count=30000", "--feature-columns", columns
            )
            wait_until(lambda: forecast_next_row(3).last_reason == "identity_mismatch")
            forecast_next_row(4)
            assert len(set(versions[-2:])) == 1

            with path.open("a") as file:
                print("timestamp", columns, sep=",", file=file)
            first_version = client.get_status().model_version
            wait_until(lambda: forecast_next_row(1).last_verdict_version > first_version)
            forecast_path.unlink()
            wait_until(forecast_path.exists)

        (temporary_path := tmp_path / ".forecast.json.abcdefgh.tmp").touch()
        cluster.cluster.stop()
        with start_process(*command) as device:
            assert read_line_until(device)["model_version"] >= versions[-1] > first_version
    assert versions == sorted(versions)
    assert not temporary_path.exists()


def test_released_cluster_gets_the_newest_forecaster_and_its_recipe(tmp_path):
    extract_fixture("0.1.0/three_nodes", tmp_path)
    move_to_free_ports(tmp_path)
    config = load_config(tmp_path / "cluster")
    released = ForecasterConfig.from_manifest(config.load_manifest())
    expected = create_manifest(ForecasterConfig(released.parameter_count))
    assert (released.forecaster_format, expected.attributes["forecaster_format"]) == (1, 4)
    with (
        run_separate_nodes(config) as cluster,
        cluster.cluster.create_operator_client() as client,
    ):
        assert client.get_device("unsent").agent_version == "0.1.0"
        client.update_settings(recipe={"step_count": 3})
        cluster.run_cli("replace-model", "--allow-below-quorum")
        status = client.get_status()
        with start_agent(tmp_path / "unsent"), start_agent(tmp_path / "unanswered"):
            wait_until(lambda: client.get_status().version > status.model_version + 1)

        assert status.settings.recipe is None
        assert client.update_settings().progress.pace is Pace.FAST
        assert status.plan.recipe.step_count == Recipe().step_count
        wait_until(lambda: client.get_fleet().agent_versions.get(VERSION) == 2)
        assert cluster.run_cli("status").count(VERSION) == 4
        assert client.get_manifest().to_json() == expected.to_json()
        cluster.run_cli("replace-model", "--undo", "--allow-below-quorum")
        undo_version = client.get_status().version
        with start_agent(tmp_path / "unanswered"):
            wait_until(lambda: client.get_device("unanswered").last_verdict_version >= undo_version)
        assert ForecasterConfig.from_manifest(client.get_manifest()) == released
        assert client.get_status().plan.recipe.step_count == 3
    with sparsefed.open_agent(tmp_path / "unsent") as agent:
        assert agent.manifest.to_json() == expected.to_json()


def test_package_metadata_has_the_reported_version():
    text = (Path(__file__).parents[2] / "pyproject.toml").read_text()
    assert tomllib.loads(text)["project"]["version"] == VERSION == format_version_code(VERSION_CODE)


def test_replacements_under_load_survive_the_loss_of_the_leader(tmp_path):
    stop = threading.Event()

    def train_until_stopped(agent):
        while not stop.is_set():
            agent.run_until("saved")

    with (
        run_separate_nodes(create_config(tmp_path)) as cluster,
        cluster.cluster.create_operator_client() as client,
        ThreadPoolExecutor(4) as executor,
    ):
        agents = [ReplacingAgent(cluster, f"ap{index}") for index in range(3)]
        futures = [executor.submit(train_until_stopped, agent) for agent in agents]
        try:
            for count, manifest in enumerate((LARGER, MANIFEST)):
                wait_until(lambda count=count: all(a.retirement_count == count for a in agents))
                wait_until(lambda: all(agent.acknowledged_payloads for agent in agents))
                status = client.get_status()
                request = ModelRequest(manifest.to_json(), None, {}, False, status.model_version)
                client.request_binary("PUT", MODEL_PATH, request, bool)
                cluster.cluster.nodes[status.leader].kill()
                replace_manifest(cluster, manifest)
                cluster.cluster.start()
                cluster.cluster.wait_until_ready()
        finally:
            stop.set()
        for agent, future in zip(agents, futures, strict=True):
            future.result()
            agent.train_once()
            assert agent.active_versions == sorted(agent.active_versions)
        check_applied_once(cluster, agents)


def test_catch_up_passes_through_no_version_of_the_old_model():
    head = Head(version=100, oldest_version=97, model_version=97)
    assert find_route(head, 0, period_slots=1) == [0, 100]


def test_model_is_replaced_before_a_simulated_clock_starts(tmp_path):
    with (
        LocalCluster.create(tmp_path, 1, MANIFEST, FAST_ROUNDS, simulated_start_time=0) as cluster,
        cluster.create_operator_client() as client,
    ):
        assert replace_model(client, LARGER, None, {}, allow_below_quorum=False)
        assert client.get_status().parameter_count == LARGER.parameter_count


def test_meter_spans_a_replacement_at_the_smallest_budget(tmp_path):
    class MeteredAgent(ReplacingAgent):
        def record_budget_wait(self, seconds):
            raise PowerLoss

        def record_retirement(self, residual, acknowledged_update):
            self.retirement_count += 1

    manifest, settings = create_manifest(ForecasterConfig(15_000)), Settings(daily_bytes=9_230)
    with run_separate_nodes(create_config(tmp_path, manifest, settings, node_count=1)) as cluster:
        agent = MeteredAgent(cluster, "ap")
        assert "9,230 bytes per device" in cluster.run_cli("replace-model", "--horizon-steps=6")
        agent.run_until("answered")

        first, second = (message.spent_bytes for message in agent.check_ins)
        assert agent.retirement_count == 1
        assert first + len(compress_manifest(manifest)) < second < 9_230 / 2
        assert cluster.client.get_device("ap").last_verdict == "acknowledged"
