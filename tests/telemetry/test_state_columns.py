"""A text or key column that changes at a reboot is a state, not a second series."""

from datetime import UTC, datetime

import numpy as np
import pytest

from sparsefed.errors import InputError
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.reader import read_telemetry

HEADER = "timestamp,load,channel\n"
IDENTITY_COLUMNS = ("device_id", "ap_name", "ap_mac", "bssid", "ifname", "device_serial", "node_id")
START_TIME = datetime(2026, 10, 24, tzinfo=UTC).timestamp()


@pytest.fixture
def path(tmp_path):
    return tmp_path / "telemetry.csv"


def format_lines(channel, first_seconds, row_count):
    times = START_TIME + first_seconds + 300 * np.arange(row_count)
    return [f"{time:.0f},{channel + np.sin(time):.3f},{channel}\n" for time in times]


@pytest.mark.parametrize(("second_gap", "last_channel"), [(100, 100), (170, 36)])
def test_short_gaps_at_reboots_separate_no_series(path, second_gap, last_channel):
    last_start = 298 * 300 + 110 + second_gap
    lines = [*format_lines(36, 0, 200), *format_lines(44, 199 * 300 + 110, 100)]
    path.write_text(HEADER + "".join([*lines, *format_lines(last_channel, last_start, 60)]))
    assert read_telemetry(path, ["load"]).values[-60:].round(-1).min() == round(last_channel, -1)


@pytest.mark.parametrize("step_seconds", [1_800, 3_600, 86_400])
@pytest.mark.parametrize("misdated_count", [2, 4, 24])
def test_late_clock_after_a_reboot_separates_no_series(path, step_seconds, misdated_count):
    lines = [
        *format_lines(36, 0, 600),
        *format_lines(44, 600 * 300 + 37 - step_seconds, misdated_count),
        *format_lines(44, (600 + misdated_count) * 300 + 37, 100),
    ]
    path.write_text(HEADER + "".join(lines))
    telemetry = read_telemetry(path, ["load"])
    assert telemetry.row_count == 700 + misdated_count
    assert telemetry.values[-100:].min() >= 43


@pytest.mark.parametrize("state_columns", [("channel",), ()])
def test_missing_row_before_a_clock_correction_separates_no_series(path, state_columns):
    late_lines = format_lines(44, 588 * 300 + 37, 6)
    del late_lines[2]
    lines = [*format_lines(36, 0, 600), *late_lines, *format_lines(44, 606 * 300 + 37, 100)]
    path.write_text(HEADER + "".join(lines))
    telemetry = read_telemetry(path, ["load"], ReadOptions(state_columns=state_columns))
    assert telemetry.row_count == 706
    assert telemetry.values[-100:].min() >= 43


@pytest.mark.parametrize(("first_row", "row_count"), [(0, 610), (100, 600), (570, 31), (300, 20)])
def test_series_that_follow_each_other_in_the_file_are_named(path, first_row, row_count):
    lines = [*format_lines(36, 0, 600), *format_lines(44, first_row * 300 + 2, row_count)]
    path.write_text(HEADER + "".join(lines))
    with pytest.raises(InputError, match=r"channel=(36|44)"):
        read_telemetry(path, ["load"])


@pytest.mark.parametrize("column", ["uplink_interface", "gateway_mac", "parent_node"])
def test_uplink_may_change_at_a_reboot_with_a_late_clock(path, column):
    lines = [*format_lines(36, 0, 900), *format_lines(44, 876 * 300 + 7, 300)]
    path.write_text(f"timestamp,load,{column}\n" + "".join(lines).replace("\n", "-east\n"))
    with pytest.raises(InputError, match="--row-filter, --state-columns"):
        read_telemetry(path, ["load"])
    values = read_telemetry(path, ["load"], ReadOptions(state_columns=(column,))).values
    path.write_text("timestamp,load\n" + "".join(f"{line.rpartition(',')[0]}\n" for line in lines))
    np.testing.assert_array_equal(values, read_telemetry(path, ["load"]).values)


@pytest.mark.parametrize(
    ("column", "overlap_row_count"), [*((name, 24) for name in IDENTITY_COLUMNS), ("location", 288)]
)
def test_series_with_partly_overlapping_periods_are_named(path, column, overlap_row_count):
    lines = [
        *format_lines(36, 0, 900),
        *format_lines(44, (900 - overlap_row_count) * 300 + 7, 900),
    ]
    path.write_text(f"timestamp,load,{column}\n" + "".join(lines).replace("\n", "-east\n"))
    with pytest.raises(InputError, match=f"{column}=36-east"):
        read_telemetry(path, ["load"])


def test_series_with_a_short_overlap_are_named_in_any_column(path):
    lines = [*format_lines(36, 0, 600), *format_lines(44, 576 * 300 + 7, 600)]
    path.write_text(HEADER + "".join(lines))
    with pytest.raises(InputError, match="channel=36"):
        read_telemetry(path, ["load"])


def test_overlap_of_the_shortest_of_three_series_is_named(path):
    series = (36, 0, 600), (44, 576 * 300 + 7, 50), (100, 630 * 300, 600)
    path.write_text(HEADER + "".join(line for each in series for line in format_lines(*each)))
    with pytest.raises(InputError, match="channel=36"):
        read_telemetry(path, ["load"])


def test_extra_rows_with_another_status_need_state_columns(path):
    lines = [line.replace("\n", ",up\n") for line in format_lines(36, 0, 400)]
    lines += [f"{START_TIME + 300 * row + 100:.0f},1,36,starting\n" for row in (99, 387)]
    path.write_text("timestamp,load,channel,status\n" + "".join(sorted(lines)))
    with pytest.raises(InputError, match=r"status=up.*--state-columns"):
        read_telemetry(path, ["load"])
    assert read_telemetry(path, ["load"], ReadOptions(state_columns=("status",))).row_count == 400


def test_interleaved_series_with_missing_rows_is_no_clock_step(path):
    pairs = zip(format_lines(36, 0, 100), format_lines(44, -2, 100), strict=True)
    lines = [line for row, pair in enumerate(pairs) for line in pair[: row % 3]]
    text = "".join([*format_lines(36, -100 * 300, 100), *lines]).replace("\n", "-east\n")
    path.write_text("timestamp,load,network\n" + text)
    with pytest.raises(InputError, match="network=36-east"):
        read_telemetry(path, ["load"])


def test_later_outage_of_a_second_series_corrects_no_clock(path):
    parts = (36, 0, 600), (44, 576 * 300 + 7, 200), (44, 800 * 300 + 7, 200)
    path.write_text(HEADER + "".join(line for part in parts for line in format_lines(*part)))
    with pytest.raises(InputError, match="channel=36"):
        read_telemetry(path, ["load"])
