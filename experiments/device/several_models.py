"""Measures `sparsefed device` with two built-in models. See journal/several-models.md.

`memory` reads the peak RSS of the process. `counters` runs the same command for days of a simulated
clock, with reboots, and reads the kernel's counters of the loopback interface. It therefore needs a
network namespace of its own: `unshare -rn sh -c 'ip link set lo up; python ... counters'`.
"""

import argparse
import collections
import contextlib
import os
import random
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from unittest import mock

from sparsefed.access_point.forecast_stream import ForecastStream
from sparsefed.budget.settings import Settings
from sparsefed.cli.main import main
from sparsefed.device import meter, schedule, service
from sparsefed.device.host import Host
from sparsefed.device.transport import Transport
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.protocol.framing import SIMULATED_TIME_HEADER
from sparsefed.simulation.scenario.traffic import generate_telemetry
from sparsefed.units import SECONDS_PER_DAY

TELEMETRY = generate_telemetry(seed=0, device_index=0, site_index=0, day_count=42)
ETHERNET_HEADER_BYTES = 14


class Reboot(BaseException):
    pass


def append_rows(path, start, stop, time_offset=0.0):
    with path.open("a") as file:
        if not file.tell():
            print("timestamp", *TELEMETRY.columns, sep=",", file=file)
        for index in range(start, stop):
            timestamp = f"{TELEMETRY.timestamps[index] + time_offset:.0f}"
            print(timestamp, *TELEMETRY.values[index], sep=",", file=file)


@contextlib.contextmanager
def open_cluster(directory, arguments, settings, start_time=None):
    first_count, *added_counts = arguments.parameter_counts
    manifest = create_manifest(ForecasterConfig(first_count))
    config = f"--config={directory}/cluster"
    with LocalCluster.create(
        directory / "cluster", 1, manifest, settings, simulated_start_time=start_time
    ) as cluster:
        options = ["--device=ap", "--site=site", f"--tier={arguments.tier}"]
        assert not main(["enroll", config, *options, f"--output-directory={directory}/ap"])
        for index, count in enumerate(added_counts):
            options = [f"--budget-share={1 / (len(added_counts) + 1):.2f}", "--minimum-tier=128"]
            options += [f"--parameter-count={count}", "--target-column=client_count"]
            options += ["--feature-columns=client_count,downlink_mbps"]
            assert not main(["add-model", f"added{index}", config, *options])
        with cluster.create_operator_client() as client:
            yield client


def measure_memory(directory, arguments):
    settings = Settings(daily_bytes=10**9, quorum=1, round_seconds=arguments.round_seconds)
    path, row_count = directory / "telemetry.csv", TELEMETRY.row_count - 1000
    offset = time.time() - TELEMETRY.timestamps[row_count]
    append_rows(path, 0, row_count, offset)
    with open_cluster(directory, arguments, settings) as client:
        command = [sys.executable, "-m", "sparsefed", "device", directory / "ap"]
        process = subprocess.Popen([*command, "--telemetry", path], stdout=subprocess.DEVNULL)
        while min(model.version for model in client.list_models()) < 4:
            time.sleep(1)
            append_rows(path, row_count, row_count := row_count + 1, offset)
        status = Path(f"/proc/{process.pid}/status").read_text()
        process.kill()
    peak_bytes = 1024 * int(re.search(r"VmHWM:\s*(\d+)", status)[1])
    print(f"tier {arguments.tier}, {arguments.parameter_counts}: {peak_bytes / 1e6:.1f} MB")


def read_loopback_bytes():
    (line,) = (line for line in Path("/proc/net/dev").read_text().splitlines() if "lo:" in line)
    byte_count, packet_count = map(int, line.partition(":")[2].split()[:2])
    return byte_count - ETHERNET_HEADER_BYTES * packet_count


class SimulatedMachine:
    """The clocks of the agent. Time passes only while it sleeps."""

    def __init__(self, client, path, row_count, arguments):
        self.client, self.path, self.row_count = client, path, row_count
        self.generator, self.response_loss = random.Random(arguments.seed), arguments.response_loss
        self.window = self.wait_for_window(-1)
        self.time = self.start_time = self.window.start
        self.daily_bytes, self.boot_count = collections.Counter(), 0
        self.counted_bytes = read_loopback_bytes()

    def boot(self):
        self.boot_count, self.boot_time = self.boot_count + 1, self.time
        self.reboot_time = self.time + self.generator.expovariate(1 / 10_000)

    def get_uptime(self):
        return self.time - self.boot_time

    def get_wall_time(self):
        return self.time

    def get_boot_id(self):
        return str(self.boot_count)

    def wait_for_window(self, index):
        while (window := self.client.finish_window(0, 1, index)).index == index:
            pass
        return window

    def sleep(self, seconds):
        day = int((self.time - self.start_time) // SECONDS_PER_DAY)
        self.daily_bytes[day] += read_loopback_bytes() - self.counted_bytes
        self.time += max(seconds, 0.001)
        while self.time >= self.window.end:
            self.window = self.wait_for_window(self.window.index)
            time.sleep(0.05)  # For the last acknowledgement of this request.
        self.counted_bytes = read_loopback_bytes()
        row_count = int(TELEMETRY.timestamps.searchsorted(self.time))
        append_rows(self.path, self.row_count, row_count)
        self.row_count = row_count
        if self.time >= self.reboot_time:
            raise Reboot

    def create_transport(self, *arguments, **options):
        def get_header():
            return f"{SIMULATED_TIME_HEADER}:{self.time - self.window.start:.1f}\r\n".encode()

        def post_request(*request):
            response = post(*request)
            if self.generator.random() < self.response_loss:
                response.read(response.remaining_bytes)
                raise ConnectionResetError("the response is lost after its last byte")
            return response

        transport = Transport(*arguments, **options, get_header=get_header)
        post, transport.post = transport.post, post_request
        return transport


def measure_counters(directory, arguments):
    start_time = (TELEMETRY.timestamps[-1] // SECONDS_PER_DAY - 4) * SECONDS_PER_DAY
    path, row_count = (
        directory / "telemetry.csv",
        int(TELEMETRY.timestamps.searchsorted(start_time)),
    )
    append_rows(path, row_count - 600, row_count)
    settings = Settings(daily_bytes=arguments.daily_bytes, quorum=1)
    with open_cluster(directory, arguments, settings, float(start_time)) as client:
        machine = SimulatedMachine(client, path, row_count, arguments)
        with (
            mock.patch.object(Host, "get_uptime", machine.get_uptime),
            mock.patch.object(Host, "get_wall_time", machine.get_wall_time),
            mock.patch.object(Host, "sleep", machine.sleep),
            mock.patch.object(meter, "_read_boot_id", machine.get_boot_id),
            mock.patch.object(service, "_POLL_SECONDS", 600.0),
            mock.patch.object(service, "Transport", machine.create_transport),
            mock.patch.object(os, "setpriority"),
            mock.patch.object(schedule, "_MAXIMUM_BACKOFF_SECONDS", arguments.backoff_seconds),
            mock.patch.object(ForecastStream, "update_calibration", return_value=False),
            Path(os.devnull).open("w") as output,
            contextlib.redirect_stdout(output),
        ):
            while machine.time < start_time + 2 * SECONDS_PER_DAY:
                machine.boot()
                with contextlib.suppress(Reboot):
                    main(["device", str(directory / "ap"), f"--telemetry={path}"])
        versions = {model.name: model.version for model in client.list_models()}
    shares = [f"{machine.daily_bytes[day] / arguments.daily_bytes:.1%}" for day in range(2)]
    print(f"seed {arguments.seed}: {shares} of the budget, {machine.boot_count} boots, {versions}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["memory", "counters"])
    parser.add_argument("parameter_counts", type=int, nargs="+")
    parser.add_argument("--tier", type=int, default=128)
    parser.add_argument("--round-seconds", type=float, default=8)
    parser.add_argument("--daily-bytes", type=int, default=200_000)
    parser.add_argument("--response-loss", type=float, default=0.0)
    parser.add_argument("--backoff-seconds", type=float, default=14_400, help="its maximum")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    measure = measure_memory if arguments.measurement == "memory" else measure_counters
    with tempfile.TemporaryDirectory() as name:
        measure(Path(name), arguments)
