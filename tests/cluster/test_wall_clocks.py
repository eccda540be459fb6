"""Real nodes with wrong wall clocks, and a real agent."""

import contextlib
import time

import pytest

from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR
from tests.support.devices.device_processes import EVERY_SECOND, enroll_device, start_agent
from tests.support.injection import inject_patch
from tests.support.patches.wall_clocks import ERROR_PATH_VARIABLE, shift_wall_clock
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration

TOLERANCE_SECONDS = 600


class ShiftedCluster:
    """Its correct time starts at `start_seconds` of a day. No test runs from noon to midnight."""

    def __init__(self, directory, monkeypatch, node_count, start_seconds=SECONDS_PER_DAY / 2):
        self._directory, self._monkeypatch = directory, monkeypatch
        self._base_seconds = start_seconds - time.time() % SECONDS_PER_DAY
        manifest = create_manifest(ForecasterConfig(15_000))
        self.cluster = LocalCluster.create(directory / "nodes", node_count, manifest, EVERY_SECOND)
        self.client = self.cluster.create_operator_client()
        inject_patch(monkeypatch, directory, shift_wall_clock)
        self.set_error(0)

    def get_time(self):
        return time.time() + self._base_seconds

    def set_error(self, seconds, *names):
        for name in names or self.cluster.nodes:
            (path := self._directory / "error").write_text(str(self._base_seconds + seconds))
            path.rename(self._directory / name)

    def jump_all_clocks(self, seconds):
        self.set_error(seconds)
        wait_until(lambda: abs(self.measure_error() - seconds) < TOLERANCE_SECONDS)

    def measure_error(self):
        return self.client.get_status().time - self.get_time()

    def start_node(self, name):
        with self._monkeypatch.context() as monkeypatch:
            monkeypatch.setenv(ERROR_PATH_VARIABLE, str(self._directory / name))
            self.cluster.nodes[name].start()

    def wait_for_versions(self, count=3):
        """Also assert that the device is never told to wait long."""
        version = self.client.get_status().version + count

        def has_version():
            [record] = self.client.get_device_records([0])
            if record.contact:
                assert abs(record.contact.next_check_in - self.get_time()) < TOLERANCE_SECONDS
            return self.client.get_status().version >= version

        wait_until(has_version)

    @contextlib.contextmanager
    def run_training(self):
        with contextlib.ExitStack() as stack, self.client:
            stack.callback(self.cluster.stop)
            for name in self.cluster.nodes:
                self.start_node(name)
            self.cluster.wait_until_ready()
            directory = enroll_device(self.cluster, self._directory / "ap", 128)
            stack.enter_context(start_agent(directory))
            self.wait_for_versions()
            yield self


def test_slow_minority_clock_moves_no_schedule_while_another_node_restarts(tmp_path, monkeypatch):
    with ShiftedCluster(tmp_path, monkeypatch, 3).run_training() as shifted:
        shifted.set_error(-SECONDS_PER_HOUR, "node0")
        shifted.cluster.nodes["node1"].drain()
        shifted.wait_for_versions()
        assert abs(shifted.measure_error()) < TOLERANCE_SECONDS
        shifted.start_node("node1")
        shifted.cluster.wait_until_ready()
        shifted.set_error(0)
        shifted.wait_for_versions()


def test_training_goes_on_through_jumps_that_renew_no_budget(tmp_path, monkeypatch):
    with ShiftedCluster(tmp_path, monkeypatch, 1).run_training() as shifted:
        day = shifted.client.get_status().day
        for hours in (8, -8, 365 * 24, -365 * 24, 0):
            shifted.jump_all_clocks(hours * SECONDS_PER_HOUR)
            shifted.wait_for_versions(2)
            assert shifted.client.get_status().day == day

        shifted.cluster.nodes["node0"].drain()
        shifted.set_error(365 * SECONDS_PER_DAY)
        shifted.start_node("node0")
        shifted.wait_for_versions(1)
        shifted.jump_all_clocks(0)
        assert shifted.client.get_status().day == day

        midnight = (day + 1) * SECONDS_PER_DAY
        shifted.set_error(midnight - 8 - shifted.get_time())
        wait_until(lambda: shifted.client.get_status().time > midnight + 4)
        shifted.wait_for_versions(2)
        assert shifted.client.get_status().day == day


def test_day_ends_at_midnight(tmp_path, monkeypatch):
    for lead_seconds in (20, 60, 180):
        directory = tmp_path / str(lead_seconds)
        directory.mkdir()
        with monkeypatch.context() as patch:
            shifted = ShiftedCluster(directory, patch, 1, SECONDS_PER_DAY - lead_seconds)
            day = round(shifted.get_time() / SECONDS_PER_DAY) - 1
            midnight = (day + 1) * SECONDS_PER_DAY
            with shifted.run_training():
                status = shifted.client.get_status()
                if shifted.get_time() >= midnight:
                    continue  # The startup took longer than `lead_seconds`.
                assert status.day == day
                time.sleep(max(midnight - 20 - shifted.get_time(), 0))
                wait_until(lambda client=shifted.client, day=day: client.get_status().day > day)
                status = shifted.client.get_status()
                assert status.day == day + 1
                assert status.time >= midnight
                shifted.wait_for_versions(2)
                return
    raise AssertionError("no cluster started before its midnight")
