"""A text or key column that changes at a reboot is a state, not a second series."""

from contextlib import closing
from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import numpy as np
import pytest

from sparsefed.errors import InputError
from sparsefed.telemetry.faults import FileFault
from sparsefed.telemetry.follower import TelemetryFollower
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


def list_end_times(path, first_lines, later_lines, options):
    """Return the follower's last timestamp after each of `later_lines`."""
    path.write_text(HEADER + "".join(first_lines))
    end_times = []
    with closing(TelemetryFollower(path, ["load"], options)) as follower:
        follower.start()
        with path.open("a", buffering=1) as file:
            for line in later_lines:
                file.write(line)
                end_times.append(follower.poll().end_time)
    return end_times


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


@pytest.mark.parametrize(
    "state_columns",
    [
        ("channel",),
        pytest.param(
            (),
            marks=pytest.mark.xfail(
                strict=True, raises=InputError, reason="journal/bug-missing-row-in-late-clock.md"
            ),
        ),
    ],
)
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
    with pytest.raises(InputError, match="channel=36"):
        read_telemetry(path, ["load"])


@pytest.mark.parametrize("column", ["uplink_interface", "gateway_mac", "parent_node"])
def test_uplink_may_change_at_a_reboot_with_a_late_clock(path, column):
    lines = [*format_lines(36, 0, 900), *format_lines(44, 876 * 300 + 7, 300)]
    path.write_text(f"timestamp,load,{column}\n" + "".join(lines).replace("\n", "-east\n"))
    with pytest.raises(InputError, match="--row-filter, --state-columns"):
        read_telemetry(path, ["load"])
    values = read_telemetry(path, ["load"], ReadOptions(state_columns=(column,))).values
    with closing(TelemetryFollower(path, ["load"], known_time=START_TIME + 899 * 300)) as follower:
        np.testing.assert_array_equal(follower.start().values, values)
    path.write_text("timestamp,load\n" + "".join(f"{line.rpartition(',')[0]}\n" for line in lines))
    np.testing.assert_array_equal(values, read_telemetry(path, ["load"]).values)


def test_state_may_change_in_the_repeated_hour(path):
    zone, times = ZoneInfo("Europe/Berlin"), START_TIME + 300 * np.arange(330)
    dates = [datetime.fromtimestamp(time, zone) for time in times]
    lines = [f"{date:%F %T},{20 + np.sin(row):.3f},{date:%Z}\n" for row, date in enumerate(dates)]
    options = ReadOptions(time_zone=zone.key)
    assert list_end_times(path, lines[:280], lines[280:], options) == list(times[280:])


@pytest.mark.parametrize("offset_seconds", [0, 37, 190])
@pytest.mark.parametrize("first_row", [597, 590, 400])
def test_rows_of_a_new_state_are_followed_while_the_clock_is_late(path, first_row, offset_seconds):
    first_seconds, row_count = first_row * 300 + offset_seconds, 606 - first_row
    lines = format_lines(36, 0, 600), format_lines(44, first_seconds, row_count)
    end_times = list_end_times(path, *lines, ReadOptions())
    assert end_times == list_end_times(path, *lines, ReadOptions(state_columns=("channel",)))
    assert abs(end_times[3] - (START_TIME + first_seconds + 3 * 300)) < 150


@pytest.mark.parametrize(("channel", "first_row"), [(100, 574), (36, 574), (100, 560), (36, 605)])
def test_state_may_change_again_while_the_clock_is_late(path, channel, first_row):
    lines = [*format_lines(44, 570 * 300, 4), *format_lines(channel, first_row * 300, 50)]
    actual, expected = (
        list_end_times(path, format_lines(36, 0, 600), lines, ReadOptions(state_columns=columns))
        for columns in ((), ("channel",))
    )
    assert actual == expected


@pytest.mark.parametrize("row_count", [4, 20, 300])
def test_device_with_stored_rows_restarts_after_a_new_state(path, row_count):
    lines = [*format_lines(36, 0, 600), *format_lines(44, 576 * 300, row_count)]
    path.write_text(HEADER + "".join(lines))
    with closing(TelemetryFollower(path, ["load"], known_time=START_TIME + 590 * 300)) as follower:
        assert follower.start().end_time == START_TIME + (575 + row_count) * 300


@pytest.mark.parametrize("lag_row_count", [0, 1, 5])
def test_second_series_in_a_rewritten_export_is_no_new_state(path, lag_row_count):
    with closing(TelemetryFollower(path, ["load"])) as follower:
        for count in range(10):
            second_lines = format_lines(44, (600 - lag_row_count) * 300 + 2, count)
            path.write_text(HEADER + "".join([*format_lines(36, 0, 600 + count), *second_lines]))
            values = follower.poll().values
        assert "channel=36" in follower.faults[FileFault.AMBIGUOUS]
    assert np.nanmax(values) <= 37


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


@pytest.mark.xfail(strict=True, reason="a reboot gives the same file and the same stored rows")
def test_device_with_stored_rows_names_an_appended_series(path):
    lines = [*format_lines(36, 0, 600), *format_lines(44, 576 * 300 + 7, 600)]
    path.write_text(HEADER + "".join(lines))
    with closing(TelemetryFollower(path, ["load"], known_time=START_TIME + 599 * 300)) as follower:
        follower.poll()
    assert FileFault.AMBIGUOUS in follower.faults


def test_two_distant_boot_rows_separate_no_series(path):
    lines = [line.replace("\n", ",up\n") for line in format_lines(36, 0, 400)]
    lines += [f"{START_TIME + 300 * row + 100:.0f},1,36,starting\n" for row in (99, 387)]
    path.write_text("timestamp,load,channel,status\n" + "".join(sorted(lines)))
    assert read_telemetry(path, ["load"]).row_count == 400


@pytest.mark.parametrize("known_time", [-np.inf, START_TIME])
@pytest.mark.parametrize("lag_seconds", [2, 200, 3_607])
def test_interleaved_series_with_earlier_times_is_no_clock_step(path, lag_seconds, known_time):
    pairs = zip(format_lines(36, 0, 100), format_lines(44, -lag_seconds, 100), strict=True)
    path.write_text(HEADER + "".join([*format_lines(36, -100 * 300, 100), *map("".join, pairs)]))
    with closing(TelemetryFollower(path, ["load"], known_time=known_time)) as follower:
        assert follower.poll().values.max() <= 37
    assert "channel=36" in follower.faults[FileFault.AMBIGUOUS]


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


def test_frequent_state_between_two_short_gaps_is_no_series(path):
    parts = (44, 0, 100), (36, 100 * 300, 50), (44, 149 * 300 + 170, 1), (36, 150 * 300, 50)
    path.write_text(HEADER + "".join(line for part in parts for line in format_lines(*part)))
    assert read_telemetry(path, ["load"]).row_count == 200
