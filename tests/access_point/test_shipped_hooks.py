"""The programs in deploy/hooks: with the real `tc`, and with a stand-in for hostapd."""

import json
import os
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import pytest

from tests.support.devices.access_point_links import ControlSocket, create_link
from tests.support.devices.device_link import enter_new_namespace, require_namespaces, run_in_thread

pytestmark = pytest.mark.integration

HOOK_DIRECTORY = Path(__file__).parents[2] / "deploy" / "hooks"


def run_hook(*command, **variables):
    environment = os.environ | {f"SPARSEFED_{name}": value for name, value in variables.items()}
    return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)


def test_tc_hook_sets_each_rate():
    def list_rates():
        enter_new_namespace()
        create_link()
        variables, rates = (
            {"TC_INTERFACE": "ap0", "NARROW_RATE": "8mbit", "WIDE_RATE": "80mbit"},
            [],
        )
        for width in ("narrow", "wide", "wide", "narrow"):
            assert run_hook(HOOK_DIRECTORY / "set-tc-rate", width, **variables).returncode == 0
            [qdisc] = json.loads(
                subprocess.check_output(["tc", "-j", "qdisc", "show", "dev", "ap0"])
            )
            rates.append(qdisc["options"]["rate"])
        return rates

    require_namespaces()
    assert run_in_thread(list_rates) == [10**6, 10**7, 10**7, 10**6]
    assert "SPARSEFED_WIDE_RATE" in run_hook(HOOK_DIRECTORY / "set-tc-rate", "wide").stderr


@pytest.mark.parametrize(
    ("qdiscs", "expected"),
    [
        (["root handle 1: htb"], [("tbf", "2:")]),
        (["root handle 2: htb"], [("tbf", "1:")]),
        (
            ["root handle 7: tbf rate 1mbit burst 9kb limit 9kb", "parent 7:1 handle 1: pfifo"],
            [("tbf", "7:"), ("pfifo", "1:")],
        ),
    ],
)
def test_tc_hook_replaces_any_other_root_and_keeps_a_tbf(qdiscs, expected):
    def list_qdiscs():
        enter_new_namespace()
        create_link()
        for qdisc in qdiscs:
            subprocess.run(f"tc qdisc add dev ap0 {qdisc}".split(), check=True)
        for _ in range(2):
            variables = {"TC_INTERFACE": "ap0", "WIDE_RATE": "80mbit"}
            assert run_hook(HOOK_DIRECTORY / "set-tc-rate", "wide", **variables).returncode == 0
        return json.loads(subprocess.check_output(["tc", "-j", "qdisc", "show", "dev", "ap0"]))

    require_namespaces()
    result = run_in_thread(list_qdiscs)
    assert [(qdisc["kind"], qdisc["handle"]) for qdisc in result] == expected
    assert result[0]["options"]["rate"] == 10**7


def switch_channel(width, frequency, present_mhz, switch_reply="OK\n", status="", **variables):
    """Return the result of the hook, and the arguments of its switches."""
    widths = [present_mhz]

    def create_reply(command):
        if command != "STATUS":
            widths.append(int(command.split("bandwidth=")[1].split()[0]))
            return switch_reply
        return (
            f"state=ENABLED\nfreq={frequency}\nsecondary_channel={int(widths[-1] > 20)}\n"
            f"ieee80211n=1\nieee80211ac=1\nieee80211ax=0\nvht_oper_chwidth={int(widths[-1] > 40)}\n"
            f"{status}"
        )

    with (
        tempfile.TemporaryDirectory() as directory,
        closing(ControlSocket(path := Path(directory, "wlan0"), create_reply)) as hostapd,
    ):
        command = sys.executable, HOOK_DIRECTORY / "set-channel-width", width
        result = run_hook(*command, HOSTAPD_SOCKET=str(path), **variables)
    return result, [x.removeprefix("CHAN_SWITCH 5 ") for x in hostapd.commands if x != "STATUS"]


@pytest.mark.parametrize(
    ("frequency", "wide_mhz", "expected"),
    [
        (5180, "80", "5180 center_freq1=5210 bandwidth=80 sec_channel_offset=1 ht vht"),
        (5240, "80", "5240 center_freq1=5210 bandwidth=80 sec_channel_offset=-1 ht vht"),
        (5220, "40", "5220 center_freq1=5230 bandwidth=40 sec_channel_offset=1 ht vht"),
        (5765, "80", "5765 center_freq1=5775 bandwidth=80 sec_channel_offset=-1 ht vht"),
    ],
)
def test_channel_is_widened_around_its_primary_channel(frequency, wide_mhz, expected):
    result, switches = switch_channel("wide", frequency, 20, WIDE_MHZ=wide_mhz)
    assert (result.returncode, switches) == (0, [expected])


def test_channel_is_narrowed_only_once():
    assert switch_channel("narrow", 5200, 80)[1] == ["5200 center_freq1=5200 bandwidth=20 ht vht"]
    result, switches = switch_channel("narrow", 5200, 20)
    assert (result.returncode, switches) == (0, [])


@pytest.mark.parametrize("frequency", [2437, 5260, 5500, 5825])
def test_channel_without_a_safe_wide_block_is_not_switched(frequency):
    result, switches = switch_channel("wide", frequency, 20)
    assert (result.returncode, switches) == (1, [])
    assert f"{frequency} MHz is not on channel" in result.stderr


def test_switch_keeps_wifi_7():
    _, switches = switch_channel("narrow", 5200, 80, status="ieee80211ax=1\nieee80211be=1\n")
    assert switches == ["5200 center_freq1=5200 bandwidth=20 ht vht he eht"]


def test_hook_waits_for_the_announcements_of_a_long_beacon_interval():
    start = time.monotonic()
    result, [switch] = switch_channel("wide", 5180, 20, status="beacon_int=1000\n")
    assert (result.returncode, switch.split()[:2]) == (0, ["CHAN_SWITCH", "3"])
    assert time.monotonic() - start >= 3 * 1.024  # No load can shorten the wait.


@pytest.mark.parametrize(
    ("width", "present_mhz", "status", "cause"),
    [
        ("narrow", 80, "punct_bitmap=0x4\n", "punct_bitmap"),
        ("wide", 20, "ieee80211ac=0\n", "needs"),
    ],
)
def test_switch_that_would_change_more_than_the_width_is_refused(width, present_mhz, status, cause):
    result, switches = switch_channel(width, 5180, present_mhz, status=status)
    assert (result.returncode, switches, cause in result.stderr) == (1, [], True)


def test_refused_switch_fails():
    result, _ = switch_channel("wide", 5180, 20, "FAIL\n")
    assert (result.returncode, "with 'FAIL'" in result.stderr) == (1, True)
