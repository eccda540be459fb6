"""Real agent processes that follow an announced address, or run behind a proxy."""

import secrets
import subprocess

import pytest

from sparsefed.errors import InputError
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.protocol.credentials import load_credential
from tests.support.devices.device_processes import (
    EVERY_SECOND,
    EXAMPLE_TELEMETRY_PATH,
    SPARSEFED,
    enroll_device,
    run_command,
    start_agent,
    start_process,
)
from tests.support.polling import wait_until
from tests.support.relays import ConnectProxy, Relay

pytestmark = pytest.mark.integration

MANIFEST = create_manifest(ForecasterConfig(15_000))
# Both hello messages and the certificate, but no request and no response.
HANDSHAKE_BYTES = 1_000


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster.create(tmp_path / "cluster", 3, MANIFEST, EVERY_SECOND) as cluster:
        yield cluster


def run_cli(cluster, *arguments):
    return run_command(*SPARSEFED, *arguments, "--config", cluster.config.directory)


def enroll_behind_relay(cluster, directory, relay):
    path = enroll_device(cluster, directory, 256) / "credential.json"
    for node in cluster.config.nodes:
        path.write_text(path.read_text().replace(node.device_address, relay.address))
    return directory


def wait_for_training(cluster, relay):
    """Return once the only running agent has contributed to new versions through `relay`."""
    connection_count = relay.connection_count
    wait_until(lambda: relay.connection_count >= connection_count + 2)
    with cluster.create_operator_client() as client:
        version = client.get_status().version
        wait_until(lambda: client.get_status().version >= version + 2)


def test_devices_follow_a_new_address_and_fall_back_from_a_wrong_one(cluster, tmp_path):
    target = cluster.config.nodes[0].device_address
    with (
        LocalCluster.create(tmp_path / "other", 1, MANIFEST) as other_cluster,
        Relay(other_cluster.config.nodes[0].device_address) as foreign,
        Relay(target) as old,
        Relay(target) as new,
        Relay(target) as silent,
    ):
        online, offline = (enroll_behind_relay(cluster, tmp_path / name, old) for name in "ab")
        with start_agent(online):
            wait_for_training(cluster, old)
            output = run_cli(cluster, "configure", "--device-address", new.address)
            assert f"device_addresses = {new.address}" in output
            wait_for_training(cluster, new)
        with start_agent(offline):
            wait_for_training(cluster, new)
        assert new.address in load_credential(enroll_device(cluster, tmp_path / "c", 128)).addresses

        old.stop()
        silent.is_paused = True
        options = ["--device-address", foreign.address, "--device-address", silent.address]
        run_cli(cluster, "configure", *options)
        with start_agent(online):
            wait_until(lambda: foreign.connection_count and silent.connection_count)
            wait_for_training(cluster, new)
        assert foreign.relayed_bytes < HANDSHAKE_BYTES * foreign.connection_count


def test_automatic_address_returns_devices_to_their_credentials(cluster, tmp_path):
    target = cluster.config.nodes[0].device_address
    with Relay(target) as old, Relay(target) as new:
        directory = enroll_behind_relay(cluster, tmp_path / "ap", old)
        run_cli(cluster, "configure", "--device-address", new.address)
        with start_agent(directory):
            wait_for_training(cluster, new)
            run_cli(cluster, "configure", "--device-address", "auto")
            wait_for_training(cluster, old)
    with cluster.create_operator_client() as client:
        for addresses in (["host"], ["host:0"], ["a..b:1"], ["a b:1"], ["host:1"] * 9):
            with pytest.raises(InputError, match="address"):
                client.update_settings(device_addresses=addresses)


def test_unit_enrolls_and_trains_behind_a_proxy(cluster, tmp_path):
    directory, key = tmp_path / "unit", secrets.token_hex(16)
    run_cli(cluster, "provision", "--image-directory", directory)
    (directory / "factory.key").write_text(key)
    (tmp_path / "units.csv").write_text(f"device_id,site,tier,factory_key\nunit,site,256,{key}\n")
    run_cli(cluster, "provision", "--inventory", tmp_path / "units.csv")
    # Only the proxy can resolve the gateways' name.
    path = directory / "bootstrap.json"
    path.write_text(path.read_text().replace("127.0.0.1", "gateway.invalid"))
    with ConnectProxy() as proxy:
        command = [*SPARSEFED, "device", directory, "--telemetry", EXAMPLE_TELEMETRY_PATH]
        with start_process(
            *command, "--proxy", f"http://{proxy.address}", stdout=subprocess.DEVNULL
        ):
            wait_for_training(cluster, proxy)
    assert {target.split(":")[0] for target in proxy.targets} == {"gateway.invalid"}
