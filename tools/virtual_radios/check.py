"""Runs in the guest of run.sh: an access point on `wlan0`, its agent, and a station on `wlan1`."""

import math
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from sparsefed.device.host import Host
from sparsefed.samples.interfaces import InterfaceSource

HOSTAPD_CONFIGURATION = """\
interface=wlan0
ctrl_interface=/run/hostapd
ssid=office
country_code=US
hw_mode=a
channel=36
wmm_enabled=1
ieee80211n=1
ht_capab=[HT40+]
ieee80211ac=1
vht_oper_chwidth=1
vht_oper_centr_freq_seg0_idx=42
bss_load_update_period=10
chan_util_avg_period=20
"""
STATION_CONFIGURATION = 'network={\nssid="office"\nkey_mgmt=NONE\nscan_freq=5180\n}\n'
HOSTAPD_COMMAND = "hostapd -B -t -P /run/hostapd.pid -f /run/hostapd.log /run/hostapd.conf"
SETUP_SCRIPT = f"""
iw reg set US
{HOSTAPD_COMMAND}
ip address add 192.0.2.1/24 dev wlan0
ip netns add station
iw phy phy1 set netns name station
ip netns exec station wpa_supplicant -B -t -f /run/station.log -i wlan1 -c /run/station.conf
ip -n station address add 192.0.2.2/24 dev wlan1
"""
STATION_ADDRESS = "192.0.2.2"
IN_STATION = "nsenter --net=/run/netns/station"
TIMEOUT_SECONDS = 120


def run_shell(script: str) -> str:
    return subprocess.check_output(["bash", "-ec", script], text=True)


def wait_until(description: str, condition: Callable[[], bool], has_load: bool = False) -> None:
    """With `has_load`, send about 1 Mbit/s to the station meanwhile."""
    start = time.monotonic()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        while not condition():
            if time.monotonic() - start > TIMEOUT_SECONDS:
                sys.exit(f"Failed: {description}")
            for _ in range(50):
                if has_load:
                    sender.sendto(bytes(1_250), (STATION_ADDRESS, 9))
                time.sleep(0.01)
    print(f"After {time.monotonic() - start:.1f} s: {description}")


def has_width(megahertz: int) -> bool:
    """Return whether the access point and the station both have this width."""
    output = run_shell(f"iw wlan0 info; {IN_STATION} iw wlan1 info")
    return output.count(f"width: {megahertz} MHz") == 2


def check_association() -> None:
    run_shell(f"busybox ping -c1 -W5 {STATION_ADDRESS}")
    if "AP-STA-DISCONNECTED" in (log := Path("/run/hostapd.log").read_text()):
        sys.exit(f"{log}{Path('/run/station.log').read_text()}Failed: the station was disconnected")


def restart_hostapd() -> None:
    """It starts with its configured 80 MHz, and with an empty log."""
    os.kill(int(Path("/run/hostapd.pid").read_text()), signal.SIGTERM)
    wait_until("hostapd has exited", lambda: not Path("/run/hostapd.pid").exists())
    Path("/run/hostapd.log").unlink()
    run_shell(HOSTAPD_COMMAND)


def main() -> None:
    Path("/run/hostapd.conf").write_text(HOSTAPD_CONFIGURATION)
    Path("/run/station.conf").write_text(STATION_CONFIGURATION)
    run_shell(SETUP_SCRIPT)
    source = InterfaceSource(["wlan0"], 2, Host())

    def has_all_columns() -> bool:
        values = next((sample.values for sample in source.read_samples()), {})
        has_station = values.get("client_count") == 1 and values["downlink_mbps"] > 0.1
        return has_station and not any(map(math.isnan, values.values()))

    wait_until("samples have the load, the station and the busy share", has_all_columns, True)
    command = [sys.executable, "-m", "sparsefed", "device", "/run/device", "--interface=wlan0"]
    command += ["--interval-seconds=2", "--capacity=0.3", "--hook-timeout-seconds=30"]
    command += ["--on-change=deploy/hooks/set-channel-width"]
    environment = os.environ | {"SPARSEFED_HOSTAPD_SOCKET": "/run/hostapd/wlan0"}
    with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL) as agent:
        try:
            wait_until("the idle channel has 20 MHz", lambda: has_width(20))
            wait_until("the loaded channel has 80 MHz", lambda: has_width(80), True)
            wait_until("the channel is narrow after the load", lambda: has_width(20))
            check_association()
            restart_hostapd()
            wait_until("the channel is narrow after hostapd's restart", lambda: has_width(20))
            wait_until("the channel is wide again", lambda: has_width(80), True)
            agent.send_signal(signal.SIGTERM)
            wait_until("the agent has exited", lambda: agent.poll() == 0, True)
        finally:
            agent.kill()
    wait_until("the channel has the default width", lambda: has_width(20))
    check_association()
    print("All checks passed.")


if __name__ == "__main__":
    main()
