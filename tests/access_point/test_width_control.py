"""`sparsefed device` with `--capacity`, as a process with a real cluster."""

import json
import signal
import subprocess
import time
from itertools import groupby

import pytest

from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from tests.support.devices.device_processes import (
    EVERY_SECOND,
    SPARSEFED,
    enroll_device,
    read_line_until,
    run_command,
    start_process,
)
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration

INTERVAL = 300


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory, manifest = (
        tmp_path_factory.mktemp("width"),
        create_manifest(ForecasterConfig(15_000)),
    )
    with LocalCluster.create(directory / "cluster", 1, manifest, EVERY_SECOND) as cluster:
        yield cluster


class Device:
    """An enrollment, and a hook that records its argument and exits with `hook_status`."""

    def __init__(self, cluster, directory, hook_status=0):
        self.name, self._calls_path = directory.name[-30:], directory / "calls"
        self._calls_path.touch()
        (hook := directory / "hook").write_text(
            f'#!/bin/sh\necho "$1" >> "{self._calls_path}"\nexit {hook_status}\n'
        )
        hook.chmod(0o755)
        enrollment = enroll_device(cluster, directory / self.name, 128)
        self.command = [*SPARSEFED, "device", enrollment, "--capacity", 100, "--on-change", hook]
        # A sample that is dated ahead is present at its arrival, however slowly the agent starts.
        self._start_time = time.time() // INTERVAL * INTERVAL + 40 * INTERVAL

    def start_agent(self, *options):
        return start_process(*self.command, "--samples", "-", *options, stdin=subprocess.PIPE)

    def send_samples(self, process, loads_by_seconds):
        for seconds, load in loads_by_seconds.items():
            sample = {"boot_id": "a", "uptime_seconds": seconds, "values": {"downlink_mbps": load}}
            print(
                json.dumps(sample | {"timestamp": self._start_time + seconds}), file=process.stdin
            )
        process.stdin.flush()

    def list_calls(self):
        """Omit the periodic repeats of a call."""
        return [width for width, _ in groupby(self._calls_path.read_text().split())]

    def wait_for_width(self, width):
        wait_until(lambda: self.list_calls()[-1:] == [width])


def read_rows(process, row_count):
    """Return the first line of each row. A new version repeats one."""
    lines = {}
    while len(lines) < row_count:
        line = read_line_until(process)
        lines.setdefault(line["origin_timestamp"], line)
    return list(lines.values())


@pytest.mark.parametrize("is_counter", [False, True])
def test_overload_between_rows_widens_and_sigterm_narrows(cluster, tmp_path, is_counter):
    device = Device(cluster, tmp_path)
    # As a counter, these rise by 30 and then by 150 per interval.
    loads, options = (
        ([0, 1, 6], ["--counter-columns=downlink_mbps"]) if is_counter else ([9, 9, 95], [])
    )
    with device.start_agent(*options) as process:
        device.send_samples(process, {10: loads[0], 20: loads[1]})
        device.wait_for_width("narrow")
        device.send_samples(process, {30: loads[2]})
        device.wait_for_width("wide")
        second_agent = subprocess.run([*map(str, device.command), "--interface=lo"], check=False)
        assert (second_agent.returncode, device.list_calls()) == (1, ["narrow", "wide"])
        process.send_signal(signal.SIGTERM)
        assert (process.wait(), process.stdout.read()) == (0, "")
    assert device.list_calls() == ["narrow", "wide", "narrow"]


def test_hangup_leaves_the_default_width(cluster, tmp_path):
    device = Device(cluster, tmp_path)
    command = ["env", "--default-signal=HUP", *device.command, "--samples", "-"]
    with start_process(*command, stdin=subprocess.PIPE) as process:
        device.send_samples(process, {10: 95})
        device.wait_for_width("wide")
        process.send_signal(signal.SIGHUP)
        assert process.wait() == 128 + signal.SIGHUP
    assert device.list_calls()[-1] == "narrow"


def test_each_line_has_the_width_of_its_row(cluster, tmp_path):
    device, loads = Device(cluster, tmp_path), [10] * 30 + [300] * 3
    with device.start_agent() as process:
        device.send_samples(process, {INTERVAL * row: load for row, load in enumerate(loads)})
        lines = read_rows(process, len(loads) - 1)
    assert [line["width"] for line in lines] == ["narrow"] * 30 + ["wide"] * 2
    assert lines[29]["congestion_probability"] < 0.01 < lines[-1]["congestion_probability"] <= 1


def test_link_is_wide_before_each_recurring_burst_but_not_always(cluster, tmp_path):
    device, loads = Device(cluster, tmp_path), ([300] * 4 + [15] * 8) * 40
    with device.start_agent("--interval-seconds=10", "--minimum-hold-seconds=0") as process:
        device.send_samples(process, {10 * row: load for row, load in enumerate(loads)})
        widths = [line["width"] for line in read_rows(process, len(loads) - 1)]
    assert set(widths[395::12]) == {"wide"}  # The last row before a burst.
    assert set(widths[391::12]) == {"narrow"}


def test_stale_samples_end_in_the_default_width(cluster, tmp_path):
    device = Device(cluster, tmp_path)
    with device.start_agent("--interval-seconds=1", "--minimum-hold-seconds=3600") as process:
        device.send_samples(process, {10: 95})
        device.wait_for_width("wide")
        device.wait_for_width("narrow")
        assert process.poll() is None


def test_widening_of_the_site_overrides_that_of_the_fleet_and_survives_a_restart(cluster, tmp_path):
    device = Device(cluster, tmp_path)

    def configure(*options):
        return run_command(*SPARSEFED, "configure", "--config", cluster.config.directory, *options)

    with device.start_agent() as process:
        device.send_samples(process, {10: 95})
        device.wait_for_width("wide")
        assert "widening = off" in configure("--widening=off")
        device.wait_for_width("narrow")
        assert "widening = reactive" in configure("--site=site", "--widening=reactive")
        device.wait_for_width("wide")
        configure("--site=site", "--widening=auto")
        device.wait_for_width("narrow")
    cluster.stop()
    try:
        with device.start_agent() as process:
            device.send_samples(process, {INTERVAL * row: 95 for row in (1, 2, 3)})
            assert read_line_until(process)["width"] == "narrow"
    finally:
        cluster.start()
        cluster.wait_until_ready()
        configure("--widening=auto")


def test_old_row_of_a_file_decides_no_width(cluster, tmp_path):
    device, path = Device(cluster, tmp_path), tmp_path / "telemetry.csv"
    rows = [f"{1_700_000_000 + INTERVAL * row},{row % 7},1\n" for row in range(20)]
    path.write_text("".join(["timestamp,downlink_mbps,client_count\n", *rows]))
    with start_process(*device.command, "--telemetry", path, "--default-width=wide"):
        device.wait_for_width("wide")
    assert device.list_calls() == ["wide"]


def test_old_samples_of_a_file_do_not_widen(cluster, tmp_path):
    device, path = Device(cluster, tmp_path), tmp_path / "samples.jsonl"
    samples = (
        {
            "boot_id": "a",
            "uptime_seconds": x,
            "timestamp": 1.7e9 + x,
            "values": {"downlink_mbps": 500},
        }
        for x in range(0, 100 * INTERVAL, INTERVAL)
    )
    path.write_text("".join(json.dumps(sample) + "\n" for sample in samples))
    with start_process(*device.command, "--samples", path, stdout=subprocess.DEVNULL):
        device.wait_for_width("narrow")


def test_interface_gives_forecasts_and_a_failing_hook_is_in_the_status(cluster, tmp_path):
    device = Device(cluster, tmp_path, hook_status=3)
    with (
        start_process(*device.command, "--interface=lo", "--interval-seconds=1") as process,
        cluster.create_operator_client() as client,
    ):
        assert read_line_until(process)["forecast"] >= 0
        wait_until(lambda: "hook" in client.get_device(device.name).faults)
        assert "stale" not in client.get_device(device.name).faults


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--on-change=true"], "--on-change needs --capacity"),
        (["--capacity=nan"], "--capacity must be a positive number"),
        (["--capacity=1", "--minimum-hold-seconds=-1"], "must be 0 or more"),
        (["--capacity=1", "--on-change=echo x"], "is not an executable file"),
    ],
)
def test_invalid_option_is_refused(tmp_path, options, message):
    command = [*SPARSEFED, "device", str(tmp_path), "--interface=lo", *options]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (result.returncode, message in result.stderr) == (1, True)
