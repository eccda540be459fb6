"""`--samples`: the lines, the rows that they make, and the command."""

import json
import subprocess
from pathlib import Path

import numpy as np
import pytest

from sparsefed.device.state.storage import DirectoryStorage, MemoryStorage
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.samples import journal
from sparsefed.samples.json_lines import SampleFile
from sparsefed.samples.row_log import RowLog
from sparsefed.samples.sample import Schema
from sparsefed.samples.sampled_rows import SampledRows
from sparsefed.telemetry.read_options import ReadOptions
from tests.support.access_point import MANIFEST, START_TIME, parse_time
from tests.support.devices.device_processes import (
    EVERY_SECOND,
    SPARSEFED,
    enroll_device,
    start_process,
)
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration


def format_sample(uptime, load, boot_id="a", offset=START_TIME):
    times = {"uptime_seconds": uptime, "timestamp": offset + uptime}
    return json.dumps({"boot_id": boot_id, **times, "values": {"Load": load}}) + "\n"


def read_rows(directory, lines, counter_columns=()):
    """Return the source after `lines`, and the time since the start and the value of each row."""
    (path := directory / "samples.jsonl").write_text("".join(lines))
    log = RowLog(MemoryStorage(), ("load",), ReadOptions(counter_columns=counter_columns))
    source = SampledRows(SampleFile(path), Schema(60, ("load",), counter_columns), log)
    source.read_rows()
    times = (log.list_rows()[0] - START_TIME).tolist()
    return source, list(zip(times, log._rows["values"][:, 0].tolist(), strict=True))


def test_row_is_finished_by_its_last_sample(tmp_path):
    lines = [format_sample(20 * index, index) for index in range(6)]
    assert read_rows(tmp_path, lines[:5])[1] == [(0, 1)]
    assert read_rows(tmp_path, lines)[1] == [(0, 1), (60, 4)]


def test_jitter_at_the_bounds_loses_no_row(tmp_path):
    lines = [format_sample(60 * row + 0.4 * (-1) ** row, row) for row in range(10)]
    assert read_rows(tmp_path, lines)[1] == [(60 * row, row) for row in range(10)]


def test_repeated_samples_and_boots_count_once(tmp_path):
    lines = [format_sample(60 * row, row) for row in range(3)]
    lines += [format_sample(60 * row, row, "b", START_TIME + 180) for row in range(2)]
    assert read_rows(tmp_path, [*lines, *lines])[1] == read_rows(tmp_path, lines)[1]
    assert len(read_rows(tmp_path, lines)[1]) == 5


def test_reboot_without_a_new_boot_id_is_a_fault(tmp_path):
    lines = [format_sample(600, 1), format_sample(60, 2, offset=START_TIME + 700)]
    [message] = read_rows(tmp_path, lines)[0].faults.values()
    assert "boot_id must change" in message


def test_counter_has_no_increase_across_a_reset_a_reboot_or_a_gap(tmp_path):
    totals = {0: 0, 60: 500, 120: 2**32 - 100, 180: 50, 240: 150, 420: 900, 480: 1_000}
    lines = [format_sample(uptime, total) for uptime, total in totals.items()]
    lines += [format_sample(60 * row, 2_000 * row, "b", START_TIME + 480) for row in (1, 2)]
    increases = [value for _, value in read_rows(tmp_path, lines, ("load",))[1]]
    expected = [np.nan, 500, 2**32 - 600, np.nan, 100, np.nan, 100, np.nan, 2_000]
    np.testing.assert_allclose(increases, expected, rtol=1e-6)


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ("timestamp,load", "is not JSON"),
        ("[" * 60_000, "is not JSON"),
        ("[]", "not a JSON object"),
        (format_sample(1, 2, boot_id=None), "boot_id must"),
        (format_sample(-1, 2), "'uptime_seconds' must"),
        (format_sample(1, 2, offset=1000 * START_TIME), "'timestamp' must"),
        (format_sample(1, "2"), "'Load' must"),
        (format_sample(1, 10**400), "'Load' must"),
    ],
    ids=range(8),
)
def test_invalid_line_is_skipped_and_named(tmp_path, line, cause):
    lines = [format_sample(0, 1), line.strip() + "\n", format_sample(60, None)]
    source, rows = read_rows(tmp_path, lines)
    np.testing.assert_array_equal(rows, [(0, 1), (60, np.nan)])
    [message] = source.faults.values()
    assert message.startswith("line 2: ")
    assert cause in message


@pytest.mark.parametrize("period", [10, 60])
@pytest.mark.parametrize("delay", [0, 1])
def test_increase_of_a_counter_is_dated_by_its_start(tmp_path, period, delay):
    uptimes = range(delay, 302, period)
    lines = [format_sample(x, 1_000 + x + 9 * min(max(x - 120, 0), 60)) for x in uptimes]
    assert max(read_rows(tmp_path, lines, ("load",))[1][-5:], key=lambda row: row[1])[0] == 120


def test_row_is_a_mean_over_time(tmp_path):
    loads = {0: 10, 10: 10, 20: 10, 30: 10, 40: 10} | dict.fromkeys(range(41, 51), 100)
    lines = [format_sample(uptime, load) for uptime, load in (loads | {60: 10}).items()]
    assert read_rows(tmp_path, lines)[1] == [(0, 25)]


def test_pause_of_a_counter_is_divided_among_its_rows(tmp_path):
    totals = {x: 1_000 + x for x in range(0, 31, 10)} | {x: 1_600 + x for x in (90, 100, 110, 120)}
    lines = [format_sample(uptime, total) for uptime, total in totals.items()]
    assert read_rows(tmp_path, lines, ("load",))[1][-2:] == [(0, 360), (60, 360)]


@pytest.mark.parametrize("value", [0, -1, 2**32 - 1])
@pytest.mark.parametrize("line_count", [1, 100])
def test_failed_poll_of_a_counter_is_no_traffic(tmp_path, value, line_count):
    source, _ = read_rows(tmp_path, [], ("load",))
    lines = [format_sample(20 * x, value if x == 40 else 10**6 + 20 * x) for x in range(61)]
    for start in range(0, len(lines), line_count):
        with (tmp_path / "samples.jsonl").open("a") as file:
            file.writelines(lines[start : start + line_count])
        source.read_rows()
    assert source.log._rows["values"][1:, 0].tolist() == [60] * 20
    assert set(source.pop_loads()[:, 1]) == {60}


@pytest.mark.parametrize(
    ("samples", "cause"),
    [
        ([(0, 3), (0, 120)], "line 2 is skipped, because it has the uptime_seconds of line 1"),
        ([(0, 3), (20, 3), (10, 4)], "line 3 is skipped, because its uptime_seconds is before"),
        ([(0, 3), (10, 3, "b"), (20, 3)], "line 3 is skipped, because its boot_id 'a' has ended"),
        ([(x // 2 * 10 + x % 2 / 100, x) for x in range(8)], "line 8 follows another after 0.01 s"),
        ([(0, 2**31 - 9), (60, 2**31 - 1)], "line 2: the counter 'load' is 2147483647"),
        ([(0, 1), (120, 2), (240, 3)], "line 3: the counter 'load' has samples 120 s apart"),
    ],
    ids=["equal_uptime", "earlier", "earlier_boot", "second_series", "saturated", "slow"],
)
def test_sample_without_a_usable_value_is_named(tmp_path, samples, cause):
    lines = [format_sample(*sample) for sample in samples]
    [message] = read_rows(tmp_path, lines, ("load",))[0].faults.values()
    assert message.startswith(cause)


def test_target_that_is_renamed_later_is_named(tmp_path):
    source, _ = read_rows(tmp_path, [format_sample(60 * row, 1) for row in range(3)])
    with (tmp_path / "samples.jsonl").open("a") as file:
        file.writelines(format_sample(60 * row, 1).replace("Load", "tx") for row in range(3, 6))
    source.read_rows()
    assert list(source.faults.values()) == ["line 6: no sample has the target 'load', only tx"]


def test_copies_of_samples_are_no_fault(tmp_path):
    lines = [format_sample(10 * index, index) for index in range(40)]
    assert not read_rows(tmp_path, [*lines, lines[-1], *lines])[0].faults


@pytest.mark.parametrize("columns", [("load",), ("load", "clients")])
def test_restart_while_the_file_is_read_again_forecasts_no_old_row(tmp_path, columns):
    path, storage = tmp_path / "samples.jsonl", MemoryStorage()
    lines = (format_sample(60 * row, row).replace("}}", ', "clients": 3}}') for row in range(2_000))
    path.write_text("".join(lines))
    for counter_columns, read_count in [((), 9), (columns[-1:], 1), (columns[-1:], 9)]:
        log = RowLog(storage, columns, ReadOptions(counter_columns=counter_columns))
        source = SampledRows(SampleFile(path), Schema(60, columns, counter_columns), log)
        for _ in range(read_count):
            source.read_rows()
        assert log.pending_count == (0 if counter_columns else 2_000)
        log.pending_count = 0
        log.commit(60, is_final=True)


def test_command_forecasts_each_row_once_across_a_kill_and_a_stop(tmp_path, monkeypatch):
    monkeypatch.setattr(journal, "JOURNAL_PARENT_DIRECTORY", Path("/dev/shm"))
    with LocalCluster.create(tmp_path / "cluster", 1, MANIFEST, EVERY_SECOND) as cluster:
        directory = enroll_device(cluster, tmp_path / "ap", 128)
    command = [*SPARSEFED, "device", directory, "--samples", "-", "--interval-seconds", "1"]
    storage, origins = DirectoryStorage(directory / "state"), []
    for stop in (5, 10, 12):
        with start_process(*command, stdin=subprocess.PIPE) as agent:
            agent.stdin.write("".join(format_sample(row, 20 + row % 3) for row in range(stop)))
            agent.stdin.flush()
            while START_TIME + stop - 1 not in origins:
                origins.append(parse_time(json.loads(agent.stdout.readline())["origin_timestamp"]))
            if stop == 5:
                wait_until(lambda: RowLog(storage, ("load",)).pending_count == 0)
            else:
                agent.terminate()
                assert agent.wait() == 0
    assert origins == [START_TIME + row for row in range(12)]


@pytest.mark.parametrize("options", [["--time-zone", "Asia/Tokyo"], ["--interval-seconds", "0.5"]])
def test_command_refuses_an_option_that_does_not_apply(tmp_path, options):
    command = [*SPARSEFED, "device", tmp_path, "--samples", "-", *options]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (result.returncode, options[0] in result.stderr) == (1, True)
