import itertools
import os
import tracemalloc
from contextlib import closing

import numpy as np
import pytest

from sparsefed.errors import InputError
from sparsefed.telemetry.faults import FileFault
from sparsefed.telemetry.follower import MAXIMUM_FOLLOWED_ROW_COUNT, TelemetryFollower
from sparsefed.telemetry.read_options import ReadOptions

HEADER = "timestamp,load\n"
START_TIME = 1_770_000_000


def format_rows(start, stop, interval_seconds=60):
    return "".join(f"{START_TIME + interval_seconds * row},{row}\n" for row in range(start, stop))


def append_text(path, text):
    with path.open("a") as file:
        file.write(text)


def poll_loads(follower):
    return follower.poll().get_column("load").tolist()


@pytest.fixture
def path(tmp_path):
    return tmp_path / "telemetry.csv"


@pytest.fixture
def follower(path):
    with closing(TelemetryFollower(path, ["load"])) as follower:
        yield follower


def test_file_written_byte_by_byte_never_shows_a_partial_value(path, follower):
    assert follower.poll().row_count == 0
    text = "Title\r\n" + HEADER + format_rows(98, 103)
    for length, character in enumerate(text, start=1):
        append_text(path, character)
        row_count = text[:length].count("\n") - 2
        assert poll_loads(follower) == (list(range(98, 98 + row_count)) if row_count >= 2 else [])


@pytest.mark.parametrize("line_break", ["\n", "\r\n", "\r"])
def test_every_line_break_counts_once_also_across_polls(path, follower, line_break):
    text = HEADER + format_rows(0, 2) + f"{START_TIME + 120},bad\fvalue\n" + format_rows(3, 4)
    messages = set()
    for character in text.replace("\n", line_break):
        append_text(path, character)
        follower.poll()
        messages.update(follower.faults.values())
    np.testing.assert_array_equal(poll_loads(follower), [0, 1, np.nan, 3])
    assert ["line 4: load" in message for message in messages] == [True]


def test_rows_that_start_with_text_do_not_hide_a_missing_header(path, follower):
    path.write_text(f"device,when,load\nap,{START_TIME},1\n")
    with pytest.raises(InputError, match=r"names the column 'timestamp'.*--timestamp-column"):
        follower.start()


def test_unchanged_file_returns_the_same_object(path, follower):
    path.write_text(HEADER + format_rows(0, 3))
    assert follower.poll() is follower.poll()


@pytest.mark.parametrize("new_header", [HEADER, ""])
def test_rotation_by_rename_loses_no_row(path, follower, new_header):
    path.write_text(HEADER + format_rows(0, 3))
    follower.poll()
    append_text(path, format_rows(3, 5))
    path.rename(path.with_suffix(".old"))
    path.write_text(new_header + format_rows(5, 7))
    assert poll_loads(follower) == list(range(7))


@pytest.mark.parametrize("stop", [4, 20])
def test_rotation_by_truncation_keeps_the_history(path, follower, stop):
    path.write_text(HEADER + format_rows(0, 3))
    follower.poll()
    path.write_text(HEADER + format_rows(3, stop))
    assert poll_loads(follower) == list(range(stop))


def test_header_may_change_after_rotation(path, follower):
    path.write_text(HEADER + format_rows(0, 2))
    follower.poll()
    path.write_text(f"Load;Clients;Time\n2,5;9;{START_TIME + 120}\n")
    assert poll_loads(follower) == [0, 1, 2.5]


def test_restart_reads_the_rotated_file_first(path):
    path.with_name("telemetry.csv.1").write_text(HEADER + format_rows(0, 3))
    path.write_text(HEADER + format_rows(3, 5))
    with closing(TelemetryFollower(path, ["load"])) as follower:
        assert poll_loads(follower) == list(range(5))


@pytest.mark.parametrize(
    "damage",
    [
        f"{START_TIME + 180},3{START_TIME + 190},3\n",
        '17,"\n',
        "\0" * 200_000 + "1\n",
        ",3\ntime\n",
        f"timestamp,lo{START_TIME},3\n",
    ],
    ids=["joined_lines", "open_quote", "zeroed_blocks", "torn_header", "joined_header"],
)
def test_damaged_line_is_skipped_with_a_fault(path, follower, damage):
    path.write_text(HEADER + format_rows(0, 3) + damage + format_rows(4, 6))
    np.testing.assert_array_equal(poll_loads(follower), [0, 1, 2, np.nan, 4, 5])
    assert "line 5" in next(iter(follower.faults.values()))
    assert follower.start().row_count == 6
    append_text(path, format_rows(6, 7))
    assert poll_loads(follower)[-1] == 6
    assert follower.faults == {}


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("timestamp,clients\n0,1\n", "no column 'load'"),
        (HEADER + "01/02/2026 08:00,1\n", "date_order"),
        (format_rows(0, 3), "no header row"),
    ],
)
def test_unreadable_file_is_an_error_at_the_start(path, follower, content, message):
    path.write_text(content)
    for _ in range(2):
        with pytest.raises(InputError, match=f"telemetry.csv.*{message}"):
            follower.start()


@pytest.mark.parametrize("wrong_time", [60, 4_000_000_020])
def test_history_returns_after_a_wrong_clock(path, follower, wrong_time):
    path.write_text(HEADER + format_rows(0, 3) + f"{wrong_time},7\n{wrong_time + 60},8\n")
    assert poll_loads(follower) == [7, 8]
    append_text(path, format_rows(3, 4))
    assert poll_loads(follower) == [0, 1, 2, 3]


def test_memory_does_not_grow_with_the_file(path, follower):
    row_count = 3 * MAXIMUM_FOLLOWED_ROW_COUNT
    path.write_text(HEADER + format_rows(0, row_count, interval_seconds=10))
    tracemalloc.start()
    telemetry = follower.poll()
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert telemetry.row_count == MAXIMUM_FOLLOWED_ROW_COUNT
    assert telemetry.values[-1, 0] == row_count - 1
    assert peak_bytes < 8 * 2**20


@pytest.mark.parametrize("order", ["oldest_first", "newest_first", "repeated_row"])
def test_expired_rows_do_not_add_to_the_peak_memory_of_a_start(path, order):
    def measure_start(row_count):
        lines = format_rows(0, row_count, interval_seconds=300).splitlines(keepends=True)
        if order == "repeated_row":
            lines.insert(100, lines[100])
        path.write_text(HEADER + "".join(lines[:: -1 if order == "newest_first" else 1]))
        tracemalloc.start()
        with closing(TelemetryFollower(path, ["load"])) as follower:
            loads = follower.start().values[:, 0]
        _, peak_bytes = tracemalloc.get_traced_memory()
        tracemalloc.stop()
        assert loads.tolist() == list(range(row_count - 28 * 288 - 1, row_count))
        return peak_bytes

    assert measure_start(50_000) < 1.2 * measure_start(25_000)


@pytest.mark.parametrize(
    "boundaries", [(35_000, 20_000, 0), (40_000, 26_000, 13_000, 0), (30_000, 16_000, 14_000, 0)]
)
def test_long_exports_that_are_concatenated_newest_first_are_sorted(path, boundaries):
    exports = (format_rows(start, stop, 300) for stop, start in itertools.pairwise(boundaries))
    path.write_text(HEADER + "".join(exports))
    with closing(TelemetryFollower(path, ["load"])) as follower:
        for row_count in range(boundaries[0], boundaries[0] + 3):
            loads = follower.poll().values[:, 0]
            # With CI set, pytest takes over ten minutes to describe two unequal lists of this size.
            np.testing.assert_array_equal(loads, np.arange(row_count - 28 * 288 - 1, row_count))
            assert not follower.faults
            append_text(path, format_rows(row_count, row_count + 1, 300))


@pytest.mark.parametrize(
    "row_ranges",
    [
        [(0, 4_000), (24_000, 45_000), (7_000, 24_000), (4_000, 7_000)],
        [(13_000, 19_000), (0, 5_000), (19_000, 45_000), (5_000, 13_000)],
        [(11_000, 25_000), (38_000, 45_000), (0, 11_000), (25_000, 38_000)],
        [(3_400, 20_900), (0, 3_400), (22_200, 25_000), (20_900, 22_200)],
        [
            *[(2_551, 3_933), (16_521, 22_356), (14_859, 16_283), (620, 2_551), (0, 620)],
            *[(10_109, 14_859), (7_273, 10_109), (3_933, 7_273), (16_283, 16_521)],
            (22_356, 25_000),
        ],
    ],
)
def test_long_exports_that_fill_a_gap_between_earlier_ones_are_sorted(path, row_ranges):
    path.write_text(HEADER + "".join(format_rows(start, stop, 300) for start, stop in row_ranges))
    with closing(TelemetryFollower(path, ["load"])) as follower:
        first_row_count = max(stop for _, stop in row_ranges)
        for row_count in range(first_row_count, first_row_count + 3):
            loads = follower.poll().values[:, 0]
            np.testing.assert_array_equal(loads, np.arange(row_count - 28 * 288 - 1, row_count))
            assert not follower.faults
            append_text(path, format_rows(row_count, row_count + 1, 300))


@pytest.mark.parametrize(("row_count", "file_count"), [(600, 200), (30_000, 20)])
def test_exports_in_any_order_are_sorted(path, row_count, file_count):
    generator, lines = np.random.default_rng(0), format_rows(0, row_count, 300).splitlines(True)
    for _ in range(file_count):
        starts = np.unique(generator.integers(1, row_count, generator.integers(2, 12)))
        ranges = generator.permutation(list(itertools.pairwise([0, *starts, row_count])))
        path.write_text(HEADER + "".join("".join(lines[start:stop]) for start, stop in ranges))
        with closing(TelemetryFollower(path, ["load"])) as follower:
            expected = np.arange(row_count)[-28 * 288 - 1 :]
            np.testing.assert_array_equal(follower.poll().values[:, 0], expected, str(ranges))
            assert not follower.faults


@pytest.mark.parametrize(("interval_seconds", "kept_count"), [(None, 12_001), (180, 36_001)])
def test_samples_beyond_the_row_limit_are_freed(path, interval_seconds, kept_count):
    path.write_text(HEADER + format_rows(0, 45_000))
    options = ReadOptions(interval_seconds=interval_seconds)
    with closing(TelemetryFollower(path, ["load"], options, row_limit=12_000)) as follower:
        loads = follower.start().values[:, 0]
        assert len(loads) >= 11_999
        assert np.isfinite(loads).all()
        assert len(follower._parser.merge_batches()) <= kept_count + 3


@pytest.mark.parametrize("content", [format_rows(0, 3), "timestamp,clients\n0,1\n"])
def test_unreadable_rotated_file_does_not_prevent_the_start(path, content):
    path.with_name("telemetry.csv.1").write_text(content)
    path.write_text(HEADER + format_rows(3, 5))
    with closing(TelemetryFollower(path, ["load"])) as follower:
        assert poll_loads(follower) == [3, 4]
        assert follower.faults == {}


def test_header_may_change_within_the_file(path, follower):
    rows = f"timestamp,load,clients\n{START_TIME},0,9\n"
    path.write_text(f"{rows}timestamp,clients,load\n{START_TIME + 60},9,1\n")
    assert poll_loads(follower) == [0, 1]


def append_rows(path, follower, rows, offset_seconds=0):
    """Append and poll one row at a time. Return each end time's row, and all fault kinds."""
    end_rows, kinds = [], set()
    for row in rows:
        append_text(path, f"{START_TIME + 60 * row + offset_seconds},{row}\n")
        end_rows.append(round((follower.poll().end_time - START_TIME - offset_seconds) / 60))
        kinds.update(follower.faults)
    return end_rows, kinds


@pytest.mark.parametrize("wrong_count", [1, 2, 20])
@pytest.mark.parametrize(
    "offset_seconds",
    [7200, 7217, 86_400, 10**9, -3600, -3617, -86_400, -(10**7), 1000 - START_TIME],
)
def test_wrong_dates_neither_stop_new_rows_nor_destroy_the_history(
    path, follower, offset_seconds, wrong_count
):
    path.write_text(HEADER + format_rows(0, 100))
    follower.start()
    _, wrong_kinds = append_rows(path, follower, range(100, 100 + wrong_count), offset_seconds)
    later_rows = range(100 + wrong_count, 260)
    end_rows, kinds = append_rows(path, follower, later_rows)
    assert end_rows == list(later_rows)
    assert kinds | wrong_kinds == {FileFault.WRONG_DATES}
    assert follower.faults == {}

    expected = [*range(100), *[np.nan] * wrong_count, *later_rows]
    np.testing.assert_array_equal(poll_loads(follower), expected)
    with closing(TelemetryFollower(path, ["load"])) as restarted:
        np.testing.assert_array_equal(restarted.start().get_column("load"), expected)


@pytest.mark.parametrize("offset_seconds", [-600, -617, -630, -645, -86_400, 86_400, 10**8])
def test_lasting_correction_of_the_clock_is_followed(path, follower, offset_seconds):
    path.write_text(HEADER + format_rows(0, 100))
    follower.start()
    append_rows(path, follower, [100], offset_seconds)
    for row in range(101, 150):
        append_rows(path, follower, [row], offset_seconds)
        assert poll_loads(follower)[-1] == row


@pytest.mark.parametrize("wrong_count", [60, 300])
@pytest.mark.parametrize("offset_seconds", [86_400, -START_TIME])
def test_fault_ends_after_a_long_run_of_wrong_dates(path, follower, offset_seconds, wrong_count):
    path.write_text(HEADER + format_rows(0, 100))
    append_rows(path, follower, range(100, 100 + wrong_count), offset_seconds)
    assert append_rows(path, follower, [400]) == ([400], {FileFault.WRONG_DATES})
    assert append_rows(path, follower, [401, 402]) == ([401, 402], set())
    assert poll_loads(follower)[:100] == list(range(100))


def test_gap_keeps_the_history(path, follower):
    path.write_text(HEADER + format_rows(0, 100))
    assert append_rows(path, follower, [5000, 5001]) == ([5000, 5001], set())
    assert poll_loads(follower)[:100] == list(range(100))


def test_missing_column_is_a_fault_until_it_returns(path):
    path.write_text(f"timestamp,load,clients\n{START_TIME},0,5\n")
    with closing(TelemetryFollower(path, ["load", "clients"])) as follower:
        follower.start()
        path.write_text(HEADER + format_rows(1, 2))
        assert append_rows(path, follower, [2]) == ([2], {FileFault.MISSING_COLUMN})
        assert append_rows(path, follower, [3]) == ([3], {FileFault.MISSING_COLUMN})
        path.write_text(f"timestamp,load,clients\n{START_TIME + 240},4,6\n")
        expected = [[0, 5], [1, np.nan], [2, np.nan], [3, np.nan], [4, 6]]
        np.testing.assert_array_equal(follower.poll().values, expected)
        assert follower.faults == {}


def test_rising_gauge_with_a_counter_name_is_read_unchanged(path):
    path.write_text("timestamp,total_clients\n")
    with closing(TelemetryFollower(path, ["total_clients"])) as follower:
        follower.start()
        assert append_rows(path, follower, range(40))[1] == {FileFault.COUNTER}
        assert follower.poll().values[:, 0].tolist() == list(range(40))


@pytest.mark.parametrize(
    "replace_file",
    [
        lambda path: path.write_text("\0" * len(HEADER) + format_rows(2, 3)),
        lambda path: path.write_text(HEADER + format_rows(3, 4), encoding="utf-16"),
        lambda path: path.write_bytes(np.random.default_rng(0).bytes(100_000)),
        lambda path: path.mkdir(),
        lambda path: path.symlink_to(path),
        os.mkfifo,
    ],
    ids=["zeroed_header", "utf_16", "random_bytes", "directory", "link_loop", "named_pipe"],
)
def test_follower_recovers_from_an_unreadable_file(path, follower, replace_file):
    path.write_text(HEADER + format_rows(0, 3))
    follower.start()
    path.unlink()
    replace_file(path)
    assert poll_loads(follower) == [0, 1, 2]
    assert FileFault.UNREADABLE in follower.faults
    path.rename(path.with_suffix(".old"))
    path.write_text(HEADER + format_rows(3, 5))
    assert poll_loads(follower) == list(range(5))
    assert follower.faults == {}


def test_ambiguous_rows_are_read_once_a_later_row_decides(path, follower):
    path.write_text(HEADER + "01/02/2026 23:58,0\n01/02/2026 23:59,1\n")
    assert poll_loads(follower) == []
    assert "--date-order" in follower.faults[FileFault.AMBIGUOUS]
    append_text(path, "02/02/2026 00:00,2\n")
    assert poll_loads(follower) == [0, 1, 2]
    assert follower.faults == {}


@pytest.mark.parametrize(("interval_seconds", "kept_count"), [(300, 10_000), (120, 20_161)])
def test_expired_samples_are_freed_without_a_loss_at_a_wrong_date(
    tmp_path, interval_seconds, kept_count
):
    path, start_time = tmp_path / "telemetry.csv", 1_700_000_400

    def poll_rows(indices):
        with path.open("a") as file:
            file.writelines(f"{start_time + i * interval_seconds},{i % 7}\n" for i in indices)
        return follower.poll()

    path.write_text("timestamp,load\n")
    follower = TelemetryFollower(path, ["load"])
    poll_rows(range(30_000))
    assert len(follower._parser.merge_batches()) == kept_count
    poll_rows([90_000])
    values = poll_rows(range(30_000, 30_020)).values[:, 0]
    follower.close()
    row_count = 28 * 86_400 // interval_seconds + 1
    assert values.tolist() == [index % 7 for index in range(30_020 - row_count, 30_020)]


def test_memory_does_not_grow_with_each_replacement_of_the_file(path, follower):
    sizes = []
    tracemalloc.start()
    try:
        for start in range(12):
            path.with_suffix(".new").write_text(HEADER + format_rows(start, start + 3_000))
            path.with_suffix(".new").replace(path)
            follower.poll()
            sizes.append(tracemalloc.get_traced_memory()[0])
    finally:
        tracemalloc.stop()
    assert sizes[-1] - sizes[2] < 50_000
    assert (follower.new_times.tolist(), follower.faults) == ([START_TIME + 60 * 3_010], {})
    np.testing.assert_array_equal(poll_loads(follower), range(3_011))


def test_last_row_years_ahead_has_the_interval_of_the_earlier_rows(path, follower):
    path.write_text(HEADER + format_rows(0, 600) + format_rows(4_000_000, 4_000_001))
    telemetry = follower.start()
    assert (telemetry.row_count, telemetry.interval_seconds) == (1, 60)
    assert list(follower.faults) == [FileFault.WRONG_DATES]
    append_text(path, format_rows(600, 601))
    np.testing.assert_array_equal(poll_loads(follower), range(601))


def format_day(date):
    return HEADER + "".join(f"{date} {hour:02}:00,{hour % 5}\n" for hour in range(24))


@pytest.mark.parametrize(("date", "row_count"), [("08/01/2027", 48), ("2027-01-08", 24)])
def test_file_decides_the_date_order_of_its_predecessor_or_replaces_it(path, date, row_count):
    path.with_suffix(".csv.1").write_text(format_day("07/01/2027"))
    path.write_text(format_day(date))
    with closing(TelemetryFollower(path, ["load"])) as follower:
        telemetry = follower.start()
    assert (telemetry.row_count, telemetry.end_time) == (row_count, 1_799_449_200)


def test_no_row_is_the_average_of_only_its_newer_samples(path):
    sample_count = MAXIMUM_FOLLOWED_ROW_COUNT + 7
    path.write_text(HEADER + format_rows(0, sample_count, interval_seconds=10))
    options = ReadOptions(interval_seconds=300, gauge_columns=("load",))
    with closing(TelemetryFollower(path, ["load"], options)) as follower:
        for row in range(sample_count, sample_count + 30, 10):
            assert set(np.diff(poll_loads(follower)[:-1])) == {30}
            append_text(path, format_rows(row, row + 10, interval_seconds=10))
