"""Agents whose state is lost, or restored from an image, at every start."""

import shutil

import pytest
from msgspec.structs import replace

from sparsefed.device.observer import Observer
from sparsefed.device.service import open_agent, run_agent
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from tests.support.devices.device_doubles import ManualHost, NoiseTrainer
from tests.support.devices.device_processes import EVERY_SECOND, enroll_device, start_agent
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    manifest = create_manifest(ForecasterConfig(15_000))
    settings = replace(EVERY_SECOND, daily_bytes=10**7)
    directory = tmp_path_factory.mktemp("reboots") / "cluster"
    with LocalCluster.create(directory, 1, manifest, settings) as cluster:
        yield cluster


def run_until_contact(cluster, directory):
    with start_agent(directory), cluster.create_operator_client() as client:
        wait_until(lambda: client.get_device(directory.name).last_contact)
    # The kill races with the write of the schedule, whose wait would add to that of the meter.
    (directory / "state" / "schedule").unlink(missing_ok=True)


class FirstRequestError(BaseException):
    """Not an Exception, because the agent logs those and goes on."""


class FirstRequestObserver(Observer):
    def record_request(self, message, payload):
        raise FirstRequestError


def measure_first_request_minutes(directory):
    """Boot the agent in virtual time, and return its uptime when it is about to send."""
    host = ManualHost()
    with open_agent(directory, FirstRequestObserver()) as agent, pytest.raises(FirstRequestError):
        run_agent(agent, NoiseTrainer(), host)
    return round(host.get_uptime() / 60)


@pytest.mark.parametrize("image", ["empty", "enrolled", "used"])
def test_replaced_state_pays_for_its_first_exchange_with_uptime(cluster, tmp_path, image):
    directory = enroll_device(cluster, tmp_path / f"ap-{image}", 128)
    (tmp_path / "empty").mkdir()
    shutil.copytree(directory / "state", tmp_path / "enrolled")
    run_until_contact(cluster, directory)
    shutil.copytree(directory / "state", tmp_path / "used")
    assert measure_first_request_minutes(directory) == 1
    for _ in range(3):
        shutil.rmtree(directory / "state")
        shutil.copytree(tmp_path / image, directory / "state")
        assert 38 <= measure_first_request_minutes(directory) <= 42


def test_whole_directory_may_be_copied_only_before_its_first_start(cluster, tmp_path):
    enrolled_directory = enroll_device(cluster, tmp_path / "ap", 128)
    directory = shutil.copytree(enrolled_directory, tmp_path / "device" / "ap")
    run_until_contact(cluster, directory)
    assert measure_first_request_minutes(shutil.copytree(directory, tmp_path / "image")) >= 38
    assert measure_first_request_minutes(directory.rename(tmp_path / "moved")) == 1
