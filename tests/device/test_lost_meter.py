"""Time queries of a device that has lost its meter: their budget, and their cost behind a proxy."""

import shutil

import pytest

from sparsefed.device.routing.proxy import Proxy
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR
from tests.device.test_reachability import IdleHost, run_contacts
from tests.support.coordinator_harness import START_TIME
from tests.support.devices.device_doubles import HOURLY, run_devices
from tests.support.devices.device_processes import enroll_device
from tests.support.relays import ConnectProxy
from tests.support.separate_nodes import create_config, run_separate_nodes

pytestmark = pytest.mark.integration


class ReplyTimingHost(IdleHost):
    reply_uptime = None

    def record_coordinator_time(self, coordinator_time):
        self.reply_uptime = self.get_uptime()


def test_lost_meter_has_the_budget_of_the_last_reply(tmp_path):
    with run_separate_nodes(create_config(tmp_path, node_count=1)) as cluster:
        directory = enroll_device(cluster, tmp_path / "ap", 512)
        cluster.read_output("configure", "--site", "site", "--daily-bytes", "100000")
        run_contacts(directory, 1)
        shutil.rmtree(directory / "state")
        run_contacts(directory, 1, host := ReplyTimingHost())
    # The enrolled budget would pay for a query every 3 seconds.
    assert host.reply_uptime >= SECONDS_PER_DAY


@pytest.mark.parametrize(("proxy_host", "grant_count"), [("127.0.0.1", 1), ("localhost", 2)])
def test_lost_meter_asks_for_the_time_through_a_proxy(start_fleet, proxy_host, grant_count):
    _, [device] = start_fleet()
    with ConnectProxy() as server:
        device.proxy = Proxy(f"http://{proxy_host}:{server.server_address[1]}")
        device.storage.delete("meter")
        device.reboot()
        run_devices([device], START_TIME + (grant_count + 0.5) * SECONDS_PER_HOUR)
    assert device.observer.failures == []
    [(check_in, _)] = device.observer.exchanges
    # The coordinator recognizes a lost meter by these counts.
    assert check_in.spent_bytes == check_in.carried_bytes == HOURLY.daily_bytes
