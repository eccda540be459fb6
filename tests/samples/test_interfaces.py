"""The interface source on real interfaces, in a network namespace of its own."""

import functools
import math
import tempfile
from contextlib import closing
from pathlib import Path

import pytest

from sparsefed.device.host import Host
from sparsefed.errors import InputError
from sparsefed.samples.interfaces import InterfaceSource
from sparsefed.telemetry.faults import FileFault
from tests.support.devices.access_point_links import ControlSocket, create_link, run_ip, send_frames
from tests.support.devices.device_link import enter_new_namespace, require_namespaces, run_in_thread
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration

STATUS = """\
state=ENABLED
bss[0]=guest0
ssid[0]=bss[0]=ap0
num_sta[0]=9
bss[1]=ap0
num_sta[1]=4
chan_util_avg=51
"""


class Sampler(Host):
    """Each sample is 10 s after the previous one, so 100 frames are 0.1 Mbit/s."""

    def __init__(self, directory, *names):
        self._uptime = 0
        self.source = InterfaceSource(names, 300, self, directory)

    def get_uptime(self):
        return self._uptime

    def read_values(self):
        """Return the values that are not missing."""
        self._uptime += 10
        [sample] = self.source.read_samples()
        assert self.source.read_samples() == []
        return {name: round(x, 6) for name, x in sample.values.items() if not math.isnan(x)}


@pytest.fixture
def directory():
    with tempfile.TemporaryDirectory() as name:  # A socket's path has at most 107 bytes.
        yield Path(name)


def run_with_link(test):
    def run_test(directory):
        enter_new_namespace()
        create_link()
        test(directory)

    @functools.wraps(test)
    def run_in_namespace(directory):
        require_namespaces()
        run_in_thread(run_test, directory)

    return run_in_namespace


@run_with_link
def test_downlink_is_what_the_interfaces_transmit(directory):
    create_link("ap1", "10.9.1")
    sampler, peer_sampler = Sampler(directory, "ap0", "ap1", "ap0"), Sampler(directory, "ap0peer")
    assert sampler.read_values() == peer_sampler.read_values() == {}
    send_frames(100)
    send_frames(50, "10.9.1.2")
    assert sampler.read_values() == {"downlink_mbps": 0.15, "uplink_mbps": 0}
    assert peer_sampler.read_values() == {"downlink_mbps": 0, "uplink_mbps": 0.1}
    assert not sampler.source.faults


@run_with_link
def test_interface_that_is_created_again_gives_no_false_rate(directory):
    sampler = Sampler(directory, "ap0")
    send_frames(100)
    sampler.read_values()
    for frame_count in (10, 500):  # The counter falls, and then rises.
        run_ip("link delete ap0")
        create_link()
        send_frames(frame_count)
        assert sampler.read_values() == {}
        send_frames(100)
        assert sampler.read_values()["downlink_mbps"] == 0.1


@run_with_link
def test_absent_interface_is_a_fault_until_it_returns(directory):
    sampler = Sampler(directory, "ap0", "ap1")
    sampler.read_values()
    assert sampler.read_values()["downlink_mbps"] == 0
    assert "no interface ap1" in sampler.source.faults[FileFault.INVALID_ROWS]
    run_ip("link delete ap0")
    assert sampler.read_values() == {}
    assert "no interface ap0, ap1, only lo" in sampler.source.faults[FileFault.MISSING_COLUMN]
    create_link()
    create_link("ap1", "10.9.1")
    assert [sampler.read_values().get("downlink_mbps") for _ in range(2)] == [None, 0]
    assert not sampler.source.faults


@run_with_link
def test_radio_columns_exist_only_while_hostapd_answers(directory):
    sampler, replies = Sampler(directory, "ap0"), [STATUS]
    rates = {"downlink_mbps": 0, "uplink_mbps": 0}
    with closing(ControlSocket(directory / "ap0", lambda _: replies[-1])) as hostapd:

        def read_after_reply(reply):
            replies.append(reply)
            for _ in range(2):
                count = len(hostapd.commands)
                values = sampler.read_values()
                wait_until(lambda count=count: len(hostapd.commands) > count)
            return values

        assert read_after_reply(STATUS) == {**rates, "client_count": 4, "channel_busy_share": 0.2}
        assert read_after_reply("num_sta[0]=0\n") == {**rates, "client_count": 0}
        assert read_after_reply("FAIL\n") == rates
        assert not sampler.source.faults
        assert read_after_reply(None) == rates
        assert "no reply" in sampler.source.faults[FileFault.INVALID_ROWS]
    assert (sampler.read_values(), sampler.source.faults) == (rates, {})


@pytest.mark.parametrize("names", [(), ("../x",), ("..",), ("a b",), ("x" * 16,)])
def test_invalid_name_is_refused(names):
    with pytest.raises(InputError, match="--interface must list names"):
        InterfaceSource(names, 300, Host())
