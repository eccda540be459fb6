"""`init`, `cluster up`, `cluster wait` and cluster.toml."""

import shutil
import subprocess
import sys

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import save_file

from sparsefed.budget.recipe import PRESETS
from sparsefed.cli.main import main
from sparsefed.cluster.config.cluster_config import create_operator_client, load_config, save_config
from sparsefed.errors import InputError
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.model.layout import unflatten_slice
from tests.support.etcd import create_local_cluster
from tests.support.operated_cluster import MANIFEST
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration


def run_init(directory, *arguments):
    return main(["init", str(directory), *map(str, arguments)])


def test_init_for_separate_machines(tmp_path):
    nodes = ["a=one.example", "two.example:9000", "[2001:db8::1]", "192.0.2.4"]
    options = ["--round-seconds=900", "--target-column=load", "--device-address=lb.example:443"]

    assert run_init(tmp_path, *(f"--node={node}" for node in nodes), *options) == 0

    config = load_config(tmp_path)
    assert [(node.name, node.operator_address, node.voter) for node in config.nodes] == [
        ("a", "one.example:8441", True),
        ("node1", "two.example:9001", True),
        ("node2", "[2001:db8::1]:8441", True),
        ("node3", "192.0.2.4:8441", False),
    ]
    assert config.settings.round_seconds == 900
    assert config.device_addresses == ("lb.example:443",)
    assert ForecasterConfig.from_manifest(config.load_manifest()).columns == ("load",)


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (["--node=a", "--node=b"], "1 node or at least 3"),
        (["--node=a", "--node=b", "--node=a"], "a:8440 is used 2 times"),
        (["--node=x=a", "--node=x=b", "--node=c"], "the name x is used 2 times"),
        (["--node=a", "--node=b", "--node=c", "--voter-count=5"], "voter_count must be 3"),
        (["--node=../x=a"], "not a valid"),
        (["--node=a", "--node=b.example.", "--node=c"], "omit the dot"),
        (["--node=a:99999"], "not a valid"),
        (["--gateway-count=0"], "gateway_count"),
        (["--device-address=balancer"], "'balancer' is not a valid HOST:PORT"),
        (["--device-address=x:0"], "'x:0' is not a valid HOST:PORT"),
        (["--device-address=a..b:1"], "'a..b:1' is not a valid HOST:PORT"),
        (["--horizon-steps=10000000000"], "--horizon-steps must be at most"),
        (["--target-column="], "names no column"),
        (["--daily-bytes=100"], "bytes"),
        (["--simulated-start-time=nan"], "simulated_start_time"),
        (["--round-seconds=-1"], "round_seconds"),
        (["--manifest=m.json", "--horizon-steps=2"], "cannot be combined with --horizon-steps"),
    ],
)
def test_invalid_options_are_named_and_write_nothing(tmp_path, capsys, arguments, expected):
    assert run_init(tmp_path / "cluster", *arguments) == 1

    assert expected in capsys.readouterr().err
    assert not (tmp_path / "cluster").exists()


def test_init_never_replaces_credentials(tmp_path):
    assert run_init(tmp_path) == 0
    secret = load_config(tmp_path).load_secret()

    assert run_init(tmp_path) == 1
    assert load_config(tmp_path).load_secret() == secret


def test_initial_weights_are_checked_and_flattened(tmp_path, capsys):
    weights = np.random.default_rng(0).standard_normal(MANIFEST.parameter_count, np.float32)
    tensors = unflatten_slice(MANIFEST, weights, MANIFEST.shell_count)
    manifest_path, weights_path = tmp_path / "model.json", tmp_path / "model.safetensors"
    manifest_path.write_text(MANIFEST.to_json())
    arguments = [
        tmp_path / "cluster",
        "--daily-bytes=99999",
        f"--manifest={manifest_path}",
        "--initial-weights",
    ]

    save_file({"hidden": tensors["hidden"]}, weights_path)
    assert run_init(*arguments, weights_path) == 1
    assert "'output' is missing" in capsys.readouterr().err
    np.save(tmp_path / "short.npy", weights[1:])
    assert run_init(*arguments, tmp_path / "short.npy") == 1
    assert "has shape" in capsys.readouterr().err

    save_file(tensors, weights_path)
    assert run_init(*arguments, weights_path) == 0
    saved_weights = np.load(load_config(tmp_path / "cluster").find_initial_weights())
    np.testing.assert_array_equal(saved_weights, weights)


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("drain_seconds", "drain_secs", "unknown field `drain_secs`"),
        ("format_version = 1", "format_version = 2", "format_version"),
        ("device_port = 8440", 'device_port = "8440"', r"nodes\[0\].device_port"),
        ("format_version =", "format_version", "line 1"),
    ],
)
def test_error_in_the_file_is_named(tmp_path, old, new, expected):
    run_init(tmp_path)
    path = tmp_path / "cluster.toml"
    path.write_text(path.read_text().replace(old, new))

    with pytest.raises(InputError, match=expected):
        load_config(path)


def test_recipe_in_the_file_overrides_single_values_of_the_preset(tmp_path):
    run_init(tmp_path)
    path = tmp_path / "cluster.toml"
    text = path.read_text().replace('preset = "default"', 'preset = "stc"')
    # This learning rate is that of the default preset, and must still count as an override.
    path.write_text(f"{text}\n[settings.recipe]\nstep_count = 3\nlearning_rate = 0.35\n")
    expected = replace(
        PRESETS["stc"], step_count=3, learning_rate=0.35, fixed_names=("learning_rate",)
    )

    assert load_config(path).settings.get_recipe() == expected
    save_config(load_config(path))
    assert load_config(path).settings.get_recipe() == expected


def test_add_node_names_the_missing_authority_keys(tmp_path, capsys):
    config = create_local_cluster(tmp_path).config
    shutil.rmtree(tmp_path / "authority_keys")

    assert main(["cluster", "add-node", f"--config={tmp_path}"]) == 1

    assert f"certificates need {config.get_authority_key_path('device')}" in capsys.readouterr().err


def test_add_node_refuses_this_machine_for_a_cluster_on_other_hosts(tmp_path, capsys):
    run_init(tmp_path, "--node=a.invalid", "--node=b.invalid", "--node=c.invalid")
    # Without the keys, a failure of the check cannot lead to a connection either.
    shutil.rmtree(tmp_path / "authority_keys")

    assert main(["cluster", "add-node", f"--config={tmp_path}"]) == 1

    assert "cannot reach 127.0.0.1" in capsys.readouterr().err


@pytest.mark.parametrize("value", ["nan", "-1", "soon"])
def test_invalid_timeout_is_a_usage_error(value, capsys):
    with pytest.raises(SystemExit):
        main(["cluster", "wait", "--config=unused", f"--timeout-seconds={value}"])

    assert f"{value!r} is not a number of seconds" in capsys.readouterr().err


def test_stopped_cluster_is_reported_without_error_numbers(tmp_path, capsys):
    address = create_local_cluster(tmp_path, node_count=1).config.nodes[0].operator_address

    assert main(["cluster", "wait", f"--config={tmp_path}", "--timeout-seconds=0"]) == 1

    assert f"cluster is running ({address}: Connection refused)" in capsys.readouterr().err


def test_cluster_up_starts_added_nodes_and_stops_on_sigterm(tmp_path):
    def list_ready_nodes():
        with create_operator_client(load_config(tmp_path)) as client:
            return [
                (node.name, node.is_voter) for node in client.get_status().nodes if node.is_ready
            ]

    command = [sys.executable, "-m", "sparsefed", "cluster", "up", tmp_path, "--gateway-count=2"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert any("ready" in line for line in process.stdout)
            assert main(["cluster", "up", str(tmp_path)]) == 1
            assert main(["cluster", "add-node", "--non-voting", f"--config={tmp_path}"]) == 0
            wait_until(lambda: list_ready_nodes()[3:] == [("node3", False)])
        finally:
            process.terminate()
        assert process.wait() == 0

    for log_path in (tmp_path / "logs").iterdir():
        assert "node_stopped" in log_path.read_text()


def test_repeated_cluster_up_restarts_the_cluster_and_wait_returns_when_it_is_ready(tmp_path):
    directory = tmp_path / "cluster"
    options = ["--node-count=1", "--quorum=1", "--round-seconds=900", "--target-column=load"]
    command = [sys.executable, "-m", "sparsefed", "cluster", "up", directory, *options]
    for _ in range(2):
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                assert main(["cluster", "wait", f"--config={directory}"]) == 0
                with create_operator_client(load_config(directory), retry_seconds=0) as client:
                    assert [node.is_ready for node in client.get_status().nodes] == [True]
                assert any("ready" in line for line in process.stdout)
            finally:
                process.terminate()
            assert process.wait() == 0


@pytest.mark.parametrize(
    ("option", "expected"),
    [
        ("--quorum=2", "quorum"),
        ("--node-count=3", "node_count"),
        ("--seed=1", "seed"),
        ("--device-address=lb.example:443", "device_addresses"),
    ],
)
def test_cluster_up_names_the_option_that_differs(tmp_path, capsys, option, expected):
    run_init(tmp_path, "--quorum=1", "--round-seconds=900")

    assert main(["cluster", "up", str(tmp_path), "--round-seconds=900", option]) == 1
    assert f"differs in {expected};" in capsys.readouterr().err


def test_cluster_wait_reports_the_reason_after_its_timeout(tmp_path, capsys):
    assert main(["cluster", "wait", f"--config={tmp_path}", "--timeout-seconds=0"]) == 1
    assert "cluster.toml does not exist" in capsys.readouterr().err
