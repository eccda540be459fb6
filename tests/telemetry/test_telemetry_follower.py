import tracemalloc
from contextlib import closing

import numpy as np
import pytest

from sparsefed.errors import InputError
from sparsefed.telemetry.follower import MAXIMUM_FOLLOWED_ROW_COUNT, TelemetryFollower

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
def test_every_line_break_counts_once_also_across_polls(path, follower, line_break, caplog):
    text = HEADER + format_rows(0, 2) + f"{START_TIME + 120},bad\fvalue\n" + format_rows(3, 4)
    for character in text.replace("\n", line_break):
        append_text(path, character)
        follower.poll()
    np.testing.assert_array_equal(poll_loads(follower), [0, 1, np.nan, 3])
    assert "skipped 1 lines; line 4: load" in caplog.text


def test_rows_that_start_with_text_do_not_hide_a_missing_header(path, follower, caplog):
    path.write_text(f"device,when,load\nap,{START_TIME},1\n")
    follower.poll()
    assert "no header row names the column 'timestamp'" in caplog.text
    append_text(path, f"ap,{START_TIME},1\n" * 100)
    with pytest.raises(InputError, match="no header row names the column 'timestamp'"):
        follower.poll()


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
    [f"{START_TIME + 180},3{START_TIME + 190},3\n", '17,"\n', "\0" * 200_000 + "1\n"],
    ids=["joined_lines", "open_quote", "zeroed_blocks"],
)
def test_damaged_line_is_skipped_with_a_warning(path, follower, damage, caplog):
    path.write_text(HEADER + format_rows(0, 3) + damage + format_rows(4, 6))
    np.testing.assert_array_equal(poll_loads(follower), [0, 1, 2, np.nan, 4, 5])
    assert "skipped 1 lines" in caplog.text


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("timestamp,clients\n0,1\n", "no column 'load'"),
        (HEADER + "01/02/2026 08:00,1\n", "date_order"),
        (format_rows(0, 3), "no header row"),
    ],
)
def test_unreadable_file_is_an_error_at_every_poll(path, follower, content, message):
    path.write_text(content)
    for _ in range(2):
        with pytest.raises(InputError, match=f"telemetry.csv.*{message}"):
            follower.poll()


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


@pytest.mark.parametrize("content", [format_rows(0, 3), "timestamp,clients\n0,1\n"])
def test_unreadable_rotated_file_does_not_prevent_the_start(path, content, caplog):
    path.with_name("telemetry.csv.1").write_text(content)
    path.write_text(HEADER + format_rows(3, 5))
    with closing(TelemetryFollower(path, ["load"])) as follower:
        assert poll_loads(follower) == [3, 4]
    assert "telemetry.csv.1 is ignored" in caplog.text


def test_header_may_change_within_the_file(path, follower):
    rows = f"timestamp,load,clients\n{START_TIME},0,9\n"
    path.write_text(f"{rows}timestamp,clients,load\n{START_TIME + 60},9,1\n")
    assert poll_loads(follower) == [0, 1]
