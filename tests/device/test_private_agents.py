"""`sparsefed device` with privacy settings, on a real cluster and the real clock."""

import shutil
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from sparsefed.device.observer import Observer
from sparsefed.device.privacy.allowance import ADOPTED_FILE_NAME, ALLOWANCE_FILE_NAME, Allowance
from sparsefed.device.service import open_agent
from sparsefed.device.state.origin import discard_copied_meter
from sparsefed.errors import InputError
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from tests.operations.test_privacy_commands import read_dashboard
from tests.support.devices.device_doubles import MassObserver
from tests.support.devices.device_processes import (
    EVERY_SECOND,
    enroll_device,
    start_agent,
)
from tests.support.devices.replacing_agent import list_versions
from tests.support.operated_cluster import OperatedCluster
from tests.support.polling import wait_until
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration

MANIFEST = create_manifest(ForecasterConfig(30_000))


def test_real_agents_spend_one_sample_and_no_copy_or_command_renews_it(tmp_path):
    settings = replace(EVERY_SECOND, privacy_epsilon=8.0, round_seconds=4)
    with ExitStack() as stack:
        local = stack.enter_context(LocalCluster.create(tmp_path / "c", 1, MANIFEST, settings))
        cluster = OperatedCluster(local, stack.enter_context(local.create_operator_client()))
        used, copied = (enroll_device(cluster, tmp_path / name, 128) for name in ("used", "copied"))

        def get_reason(name):
            return cluster.client.get_device(name).last_reason

        cluster.read_output("pause")
        with start_agent(copied):
            wait_until(lambda: get_reason("copied"))
        shutil.copytree(copied, tmp_path / "backup")
        shutil.copytree(tmp_path / "backup", copied, dirs_exist_ok=True)
        cluster.read_output("resume")
        with start_agent(used):
            wait_until(lambda: get_reason("used") == "allowance_spent")
        with open_agent(copied, observer := MassObserver(0)) as agent:
            discard_copied_meter(agent.storage, observer)
            assert not Allowance(agent.storage, observer, lambda: 0.0, is_yearly=False).is_available
        assert ADOPTED_FILE_NAME in observer.lost_names
        wait_until(lambda: cluster.client.get_status().version == 1)

        again = enroll_device(cluster, tmp_path / "again" / "used", 128)
        assert not (again / "state" / ALLOWANCE_FILE_NAME).exists()
        assert cluster.client.list_versions()[0].update_counts == [1, 0, 0]
        wait_until(lambda: "1 of 2" in cluster.read_output("status"))
        assert "local, epsilon 8; a device has one update in its life" in cluster.read_output(
            "status"
        )
        assert "epsilon 8" in read_dashboard(cluster)
        with pytest.raises(InputError, match="only a new cluster"):
            cluster.client.update_settings(privacy_epsilon=None)


def test_replaced_model_renews_no_allowance(tmp_path):
    settings = replace(EVERY_SECOND, privacy_epsilon=8.0, round_seconds=4)
    with run_separate_nodes(create_config(tmp_path, MANIFEST, settings, 1)) as cluster:
        directory = enroll_device(cluster, tmp_path / "ap", 128)

        def is_spent_at_version(version):
            device = cluster.client.get_device("ap")
            return (device.last_reason, device.version) == ("allowance_spent", version)

        with start_agent(directory):
            wait_until(lambda: is_spent_at_version(1))
            assert "from version 2" in cluster.run_cli("replace-model", "--seed", 7)
            cluster.cluster.wait_until_ready()
            wait_until(lambda: is_spent_at_version(2))

        with open_agent(directory) as agent:
            assert agent.manifest.seed == 7
            allowance = Allowance(agent.storage, Observer(), lambda: 0.0, is_yearly=False)
        # A lost count would also have one sample, but no sequence.
        assert (allowance.record.sample_count, allowance.record.sequence) == (1, 1)
        assert [record.update_counts[0] for record in list_versions(cluster)] == [1, 0]
