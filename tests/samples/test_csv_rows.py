"""How an agent follows a CSV file, from its bytes to the forecast lines and faults."""

import os
import tracemalloc
from datetime import UTC, datetime

import numpy as np
import pytest

from sparsefed.errors import InputError
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.protocol.faults import DeviceFault
from sparsefed.telemetry.read_options import ReadOptions
from tests.support.access_point import FIRMWARE_TIME, INTERVAL, START_TIME, AccessPoint

HEADER = "timestamp,load\n"


def append_text(device, text):
    with device.path.open("a") as file:
        file.write(text)


def format_rows(rows):
    return "".join(f"{time},{load}\n" for time, load in rows)


def add_line(device, cells, seconds=INTERVAL):
    device.time += seconds
    append_text(device, f"{device.time},{cells}\n")
    return device.poll()


@pytest.fixture
def device(tmp_path):
    return AccessPoint(tmp_path, row_count=40)


@pytest.mark.parametrize("line_break", ["\n", "\r\n", "\r"])
def test_file_written_byte_by_byte_never_shows_a_partial_value(tmp_path, caplog, line_break):
    device = AccessPoint(tmp_path, row_count=0)
    device.path.write_text("")
    rows = [(START_TIME + INTERVAL * row, load) for row, load in enumerate([98, 101, "bad", 99])]
    for character in f"Title\n{HEADER}{format_rows(rows)}".replace("\n", line_break):
        append_text(device, character)
        device.poll()
    np.testing.assert_array_equal(device.get_loads(), [98, 101, np.nan, 99])
    assert len(device.origins) == 3
    assert "line 5: load 'bad'" in caplog.text


@pytest.mark.parametrize(
    "damage",
    [f"{START_TIME},3{START_TIME},3\n", '17,"\n', "\0" * 200_000 + "1\n", ",3\ntime\n"],
    ids=["joined_lines", "open_quote", "zeroed_blocks", "torn_header"],
)
def test_damaged_line_is_skipped_with_a_fault(device, caplog, damage):
    append_text(device, damage)
    assert device.add_rows(2) == list(device.loads)[-2:]
    assert "line 42" in caplog.text
    device.add_rows(1)
    assert device.host.source.row_source.faults == {}


@pytest.mark.parametrize(
    "replace_file",
    [
        lambda path: path.write_text(HEADER + format_rows([(START_TIME, 1)]), encoding="utf-16"),
        lambda path: path.write_bytes(np.random.default_rng(0).bytes(100_000)),
        lambda path: path.mkdir(),
        lambda path: path.symlink_to(path),
        os.mkfifo,
    ],
    ids=["utf_16", "random_bytes", "directory", "link_loop", "named_pipe"],
)
def test_agent_recovers_from_an_unreadable_file(device, replace_file):
    device.path.unlink()
    replace_file(device.path)
    assert device.poll() == []
    assert not device.host.has_training_data()
    device.path.rename(device.path.with_suffix(".old"))
    device.empty_file()
    assert device.add_rows(2) == list(device.loads)[-2:]
    assert device.host.has_training_data()


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("timestamp,clients\n0,1\n", "no column 'load'"),
        ("device,when,load\nap,0,1\n", "--timestamp-column"),
        (HEADER + "01/02/2026 23:58,0\n", "--date-order"),
        (HEADER + format_rows((60 * x, 1_000 * x + x % 2 * 700) for x in range(40)), "--counter-"),
    ],
    ids=["column", "header", "date_order", "counter"],
)
def test_first_start_names_the_missing_column_or_option(tmp_path, content, message):
    device = AccessPoint(tmp_path, row_count=0)
    device.path.write_text(content)
    with pytest.raises(InputError, match=message):
        device.start_agent()


def test_unset_clock_of_the_first_row_is_no_interval(tmp_path):
    device = AccessPoint(tmp_path, row_count=0)
    append_text(device, "60,20\n")
    assert device.poll() == device.add_rows(1) == []
    assert device.add_rows(1) == [60, *device.loads]


def test_first_start_reads_the_rotated_file_first(tmp_path):
    device = AccessPoint(tmp_path, row_count=0)
    rows = [(START_TIME + INTERVAL * row, 20 + row % 3) for row in range(6)]
    device.path.with_suffix(".csv.1").write_text(HEADER + format_rows(rows[:4]))
    device.path.write_text(HEADER + format_rows(rows[4:]))
    assert device.start_agent() == [rows[-1][0]]
    assert device.get_loads() == [load for _, load in rows]


def test_stored_rows_decide_the_interval_of_a_file_that_is_imported_again(device):
    for row in range(30):
        add_line(device, 20 + row % 5, 3 * INTERVAL if row > 10 else INTERVAL)
    device.options = ReadOptions(gauge_columns=("load",))
    assert device.start_agent() == [device.time]


def test_header_may_change_and_a_missing_column_is_a_fault_until_it_returns(device):
    device.path.write_text("timestamp,clients\n")
    assert add_line(device, 3) == []
    assert not device.host.has_training_data()
    device.path.write_text(f"Load;Clients;Time\n22,5;9;{device.time + INTERVAL}\n")
    device.poll()
    assert device.get_loads()[-1] == 22.5
    assert device.host.has_training_data()
    append_text(device, f"23,5;9;{device.time + 2 * INTERVAL}\n")
    device.start_agent()
    assert device.get_loads()[-1] == 23.5


def test_settled_date_order_reads_the_firmware_date_after_a_reboot(tmp_path):
    def write_date(time):
        append_text(device, f"{datetime.fromtimestamp(time, UTC):%y.%m.%d %R},30\n")

    device = AccessPoint(tmp_path, row_count=0)
    for row in range(-20, 20):
        write_date(START_TIME + INTERVAL * row)
    device.poll()
    device.host.save_state()
    device.empty_file()
    write_date(firmware_time := datetime(2023, 1, 2, tzinfo=UTC).timestamp())
    assert device.start_agent() == [firmware_time]


@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("stop_indices", [(0,), (1, 2), (5, -8, -4, -2), (-1,)])
def test_rewrite_adds_only_its_new_row_however_it_stalls(
    device, stop_indices, is_killed, direction
):
    for _ in range(3):
        device.write_row()
        expected_loads, times, origins = list(device.loads.values()), list(device.loads), set()
        rows = [(time, load + 3 * (time == times[-6])) for time, load in device.loads.items()]
        for stop_index in (*stop_indices, None):
            device.path.write_text(HEADER + format_rows(rows[::direction][:stop_index]))
            origins.update(device.start_agent() if is_killed else device.poll())
            device.uptime += 60
        # A start repeats the newest row.
        assert origins - {times[-2] * is_killed} == {device.time}
        assert device.get_loads() == expected_loads
        assert not device.host.get_faults() & DeviceFault.WRONG_DATES


@pytest.mark.parametrize("is_rotated", [False, True])
def test_export_that_appears_after_a_kill_has_each_new_row_once(device, is_rotated):
    device.add_rows(11)
    device.path.rename(device.path.with_suffix(".csv.1" if is_rotated else ".old"))
    device.start_agent()
    for _ in range(7):
        device.write_row()
    device.path.write_text(HEADER + format_rows(device.loads.items()))
    assert device.poll() == list(device.loads)[-7:]


def test_file_that_lost_its_end_repeats_no_row_beside_a_rotated_one(device):
    device.path.rename(device.path.with_suffix(".csv.1"))
    device.empty_file()
    device.add_rows(6)
    device.path.write_text(HEADER + format_rows(list(device.loads.items())[-6:-2]))
    assert device.start_agent() == [device.time]
    assert device.add_rows(1) == [device.time]
    assert device.get_loads() == list(device.loads.values())


def test_logger_whose_clock_is_behind_has_all_rows_after_its_next_line(device):
    device.empty_file()
    device.time -= 40 * 288 * INTERVAL
    assert device.add_rows(13) == []
    device.uptime += INTERVAL
    assert device.add_rows(1) == list(device.loads)[-14:]


@pytest.mark.parametrize("options", [{}, {"interval_seconds": INTERVAL}])
def test_equal_rows_after_a_backward_step_are_forecast_and_a_fault(tmp_path, options):
    device = AccessPoint(tmp_path, row_count=0, **options)
    for _ in range(20):
        add_line(device, 0)
    assert add_line(device, 0, -5 * INTERVAL) == [device.time]
    assert device.host.get_faults() == DeviceFault.WRONG_DATES
    assert device.start_agent() == [device.time]
    assert add_line(device, 0) == [device.time]


def test_first_sample_after_a_backward_step_is_not_averaged_with_older_ones(tmp_path):
    device = AccessPoint(tmp_path, row_count=0, interval_seconds=INTERVAL)
    for _ in range(100):
        add_line(device, 10, 60)
    add_line(device, 30, -90)
    assert device.get_loads()[-1] == 30


@pytest.mark.parametrize("step_seconds", [-120, -INTERVAL, -1_000])
def test_backward_clock_step_invents_no_traffic(tmp_path, step_seconds):
    device = AccessPoint(tmp_path, row_count=0, counter_columns=("load",))
    for row in range(30):
        add_line(device, 1_000 * (row + 1), INTERVAL + step_seconds * (row == 20))
        assert np.nanmax([0, *device.get_loads()]) <= 1_000
    assert device.get_loads()[-1] == 1_000


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_decrease_near_the_limit_is_a_wrap_only_without_a_reboot(tmp_path, is_rebooted):
    device = AccessPoint(tmp_path, row_count=0, counter_columns=("load",))
    for row in range(1, 15):
        add_line(device, 300_000_000 * row)
    if is_rebooted:
        device.start_agent()
    origins = add_line(device, 300_000_000 * 15 - 2**32)
    assert origins == ([] if is_rebooted else [device.time])


@pytest.mark.parametrize("seconds", [60, 900])
def test_changed_interval_keeps_the_horizon_and_names_its_option(device, caplog, seconds):
    for row in range(13):
        assert add_line(device, 20 + row % 5, seconds) == [device.time]
    assert device.host.source.get_telemetry().interval_seconds == INTERVAL
    assert device.host.get_faults() & DeviceFault.INVALID_FILE
    assert "--interval-seconds" in caplog.text


@pytest.mark.parametrize("has_overlap", [False, True])
def test_second_series_is_ignored_and_names_its_option(tmp_path, caplog, has_overlap):
    device = AccessPoint(tmp_path, row_count=0)
    device.path.write_text("timestamp,radio,load\n")
    for row in range(20):
        add_line(device, f"a,{20 + row % 3}")
    for _ in range(60):
        if has_overlap:
            assert add_line(device, "a,21", INTERVAL - 10) == [device.time]
        assert add_line(device, "b,90", 10 if has_overlap else INTERVAL) == []
    assert max(device.get_loads()) == 22
    assert "--row-filter" in caplog.text


@pytest.mark.parametrize("column", ["ssid", "hostname", "ap_name"])
def test_renamed_series_continues_but_a_second_one_is_ignored(tmp_path, column):
    device = AccessPoint(tmp_path, row_count=0)
    device.path.write_text(f"timestamp,{column},load\n")
    for _ in range(20):
        add_line(device, "old,20")
    assert add_line(device, "new,20") == []  # It could be of a second series.
    for _ in range(5):
        assert add_line(device, "new,20") == [device.time]
    assert not device.host.get_faults() & DeviceFault.INVALID_FILE
    for _ in range(20):
        assert add_line(device, "new,21", INTERVAL - 10) == [device.time]
        add_line(device, "guest,90", 10)
    assert np.nanmax(device.get_loads()) == 21
    assert device.host.get_faults() & DeviceFault.INVALID_FILE


@pytest.mark.parametrize("line_count", [1, 4])
def test_second_host_is_no_rename_while_the_first_one_continues(tmp_path, line_count):
    device = AccessPoint(tmp_path, row_count=0)
    device.path.write_text("timestamp,hostname,load\n")
    for row in range(30):
        add_line(device, "ap1,20")
        for index in range(line_count * (row >= 20)):
            append_text(device, f"{device.time + 10 * (index + 1)},ap2,90\n")
            device.poll()
    assert list(device.get_loads()) == [20] * 30


@pytest.mark.parametrize("extra_line_count", [1, 30])
def test_extra_line_with_another_label_does_not_replace_the_series(tmp_path, extra_line_count):
    device = AccessPoint(tmp_path, row_count=0)
    device.path.write_text("timestamp,status,load\n")
    for row in range(20):
        add_line(device, f"ok,{20 + row % 3}")
    for row in range(30):
        if row < extra_line_count:
            append_text(device, f"{device.time + 100},boot,90\n")
            device.poll()
        assert add_line(device, f"ok,{20 + row % 3}") == [device.time]
    assert max(device.get_loads()[-29:]) == 22


@pytest.mark.parametrize("options", [{}, {"interval_seconds": INTERVAL}])
def test_repeated_line_counts_once(tmp_path, options):
    device = AccessPoint(tmp_path, row_count=40, **options)
    for row in range(6):
        device.write_row()
        device.write_sample(device.time, device.loads[device.time])
        assert device.poll() == [device.time]
        if row % 2:
            device.start_agent()
        device.write_sample(device.time, device.loads[device.time])
        assert device.poll() == []
    assert device.host.get_faults() == 0
    assert device.host.source.row_source.log.list_times().tolist() == list(device.loads)


def test_old_series_of_a_file_that_is_imported_again_needs_no_option(device):
    lines = [
        f"{time},{load},{'OpenWrt' if row < 3 else 'ap-1'}\n"
        for row, (time, load) in enumerate(device.loads.items())
    ]
    device.path.write_text("".join(["timestamp,load,hostname\n", *lines]))
    device.options = ReadOptions(gauge_columns=("load",))  # An upgrade has no checkpoint either.
    assert device.start_agent() == [device.time]
    assert add_line(device, "25,ap-1") == [device.time]
    assert device.get_loads() == [*device.loads.values(), 25]


@pytest.mark.parametrize("pattern", ["%d.%m.%y", "%y.%m.%d", "%y/%m/%d", "%y-%b-%d"])
def test_stored_rows_show_which_field_is_the_year(device, pattern):
    device.empty_file()
    device.options = ReadOptions(gauge_columns=("load",))  # An upgrade has no checkpoint either.
    device.start_agent()
    for _ in range(3):
        device.time += INTERVAL
        append_text(device, f"{datetime.fromtimestamp(device.time, UTC):{pattern} %R},25\n")
        assert device.poll() == [device.time]
    assert device.get_loads() == [*device.loads.values(), 25, 25, 25]


def test_undeclared_counter_is_a_fault_after_four_rows(tmp_path, monkeypatch):
    manifest = create_manifest(ForecasterConfig(15_000, "tx_bytes", ("tx_bytes",)))
    monkeypatch.setattr("tests.support.access_point.MANIFEST", manifest)
    device = AccessPoint(tmp_path, row_count=0)
    device.path.write_text("timestamp,tx_bytes\n")
    for total in [1_000, 2_500, 3_100, 5_000]:
        add_line(device, total)
    assert device.host.get_faults() == DeviceFault.COUNTER


def test_target_that_is_never_positive_is_a_fault_until_it_is_negated(tmp_path, caplog):
    device = AccessPoint(tmp_path, row_count=0)
    for row in range(5):
        add_line(device, -20 - row % 3)
    assert device.host.get_faults() == DeviceFault.INVALID_FILE
    assert "--negated-columns" in caplog.text
    device.options = ReadOptions(negated_columns=("load",))
    device.start_agent()
    assert (device.host.get_faults(), min(device.get_loads())) == (0, 20)


@pytest.mark.parametrize("unread_row_count", [0, 1, 100])
def test_file_that_is_three_hours_old_is_stale_at_once(device, unread_row_count):
    for _ in range(unread_row_count):
        device.write_row()
    device.time += 3 * 3_600
    device.start_agent()
    assert device.host.get_faults() == DeviceFault.STALE


@pytest.mark.parametrize("direction", [1, -1])
def test_memory_of_a_start_or_a_replacement_does_not_grow_with_the_file(tmp_path, direction):
    device = AccessPoint(tmp_path, row_count=0)
    rows = [(START_TIME + INTERVAL * row, 20 + row % 7) for row in range(-100_000, 2)]
    peaks = []
    for stop in (-1, None):
        device.path.write_text(HEADER + format_rows(rows[:stop][::direction]))
        tracemalloc.start()
        device.host.source.row_source.read_rows()
        peaks.append(tracemalloc.get_traced_memory()[1])
        tracemalloc.stop()
    assert device.host.source.row_source.log.list_times()[-1] == rows[-1][0]
    assert max(peaks) < 3_000_000


def reboot_with_lines(device, rows):
    """The file is in memory, and has `rows` when the agent starts."""
    device.uptime += 10**6
    device.add_rows(1)
    device.host.save_state()
    device.path.write_text(HEADER + format_rows(rows))
    device.uptime = 30 * INTERVAL
    return device.start_agent()


def test_no_line_of_a_boot_without_a_clock_is_lost(device):
    for load, line_count in [(50, 20), (60, 28)]:  # The second boot repeats the dates.
        rows = [(INTERVAL * row, load + row % 3) for row in range(line_count)]
        device.time = rows[-1][0] if load == 60 else device.time
        assert reboot_with_lines(device, rows) == [time for time, _ in rows]


def test_export_after_a_reboot_repeats_no_row(device):
    rows = [*list(device.loads.items())[-20:], (device.time + 2 * INTERVAL, 25)]
    device.uptime += 10**6
    device.add_rows(1)
    rows.insert(-1, (device.time, device.loads[device.time]))
    device.path.write_text(HEADER + format_rows(rows))
    device.uptime = 30 * INTERVAL
    assert device.start_agent() == [rows[-1][0]]


def test_fast_logger_whose_clock_is_behind_has_the_mean_of_all_its_lines(tmp_path):
    device = AccessPoint(tmp_path, interval_seconds=INTERVAL)
    device.path.write_text(HEADER + format_rows((2 * row, 50) for row in range(20)))
    device.poll()
    device.time, device.uptime = 38, device.uptime + 1
    assert add_line(device, 71, 2)
    assert device.get_loads()[-1] == 51


@pytest.mark.parametrize("is_sorted", [False, True])
def test_row_that_is_dated_ahead_hides_no_later_export(device, is_sorted):
    rows = [*device.loads.items(), (device.time + 400 * 86_400, 25)]
    device.path.write_text(HEADER + format_rows(rows))
    assert device.poll() == [rows[-1][0]]
    for load in range(20, 35):
        device.time += INTERVAL
        rows.append((device.time, load))
        device.path.unlink()
        device.path.write_text(HEADER + format_rows(sorted(rows) if is_sorted else rows))
        assert device.poll() == [device.time]


@pytest.mark.parametrize("rotation_count", [1, 2])
@pytest.mark.parametrize("is_copied", [False, True])
def test_rotations_between_two_polls_lose_no_row_of_the_rotated_file(
    device, rotation_count, is_copied
):
    for _ in range(3):
        earlier_count = len(device.loads)
        for index in range(rotation_count):
            # The second copy overwrites what the first file had not delivered.
            for _ in range(0 if is_copied and index < rotation_count - 1 else 15):
                device.write_row()
            if is_copied:
                device.path.with_suffix(".csv.1").write_text(device.path.read_text())
            else:
                device.path.rename(device.path.with_suffix(".csv.1"))
            device.empty_file()
        assert device.add_rows(2) == list(device.loads)[earlier_count:]


@pytest.mark.parametrize("pattern", ["%m/%d/%Y", "%d/%m/%Y"])
def test_stored_rows_show_which_field_is_the_month(tmp_path, pattern):
    device = AccessPoint(tmp_path, 40, datetime(2027, 1, 10, tzinfo=UTC).timestamp())
    device.empty_file()
    device.options = ReadOptions(gauge_columns=("load",))  # An upgrade has no checkpoint either.
    device.start_agent()
    device.time += INTERVAL
    append_text(device, f"{datetime.fromtimestamp(device.time, UTC):{pattern} %R},25\n")
    assert device.poll() == [device.time]


def test_each_row_of_a_backlog_has_a_line_although_later_rows_remove_it(tmp_path):
    device = AccessPoint(tmp_path, row_count=20)
    loads = [10**6] * 8 + [25, 26] * 20  # The cleaner removes an outlying episode after its end.
    rows = [(device.time + INTERVAL * (row + 1), load) for row, load in enumerate(loads)]
    append_text(device, format_rows(rows))
    assert device.poll() == [time for time, _ in rows]


@pytest.mark.parametrize("is_unlinked", [False, True])
@pytest.mark.parametrize("row_count", [8, 40])
def test_copy_of_the_previous_export_repeats_no_row(tmp_path, is_unlinked, row_count):
    device = AccessPoint(tmp_path, row_count)
    for load in range(20, 23):
        device.path.with_suffix(".csv.1").write_text(device.path.read_text())
        if is_unlinked:
            device.path.unlink()
        device.time += INTERVAL
        device.loads[device.time] = load
        device.path.write_text(HEADER + format_rows([*device.loads.items()][-row_count:]))
        assert device.poll() + device.poll() == [device.time]


def replace_file(device, rows):
    (path := device.path.with_suffix(".new")).write_text(HEADER + format_rows(rows))
    path.rename(device.path)


@pytest.mark.parametrize("row_count", [20, 900])
@pytest.mark.parametrize("event", ["append", "copy", "restart"])
def test_remote_logger_that_restarts_without_a_clock_loses_no_line(device, row_count, event):
    rows = [(FIRMWARE_TIME + INTERVAL * row, 50 + row % 3) for row in range(row_count + 3)]
    replace_file(device, rows[:row_count])
    origins = device.poll()
    if event == "restart":
        origins += [time for time in device.start_agent() if time < START_TIME]
    for index in range(row_count, len(rows)):
        device.uptime += INTERVAL
        if event == "copy":
            replace_file(device, rows[: index + 1])
        else:
            append_text(device, format_rows(rows[index : index + 1]))
        origins += device.poll()
    assert origins == [time for time, _ in rows]


@pytest.mark.parametrize("first_count", [20, 21, 60])
def test_remote_logger_whose_clock_is_then_set_loses_no_line(device, first_count):
    times = [INTERVAL * row + (device.time if row >= 20 else 0) for row in range(61)]
    rows = [(time, 50 + time % 7) for time in times]
    replace_file(device, rows[:first_count])
    origins = device.poll()
    append_text(device, format_rows(rows[first_count:]))
    assert origins + device.poll() == times


def test_export_with_a_gap_of_days_repeats_no_row(tmp_path):
    device = AccessPoint(tmp_path, row_count=400)
    rows = [*list(device.loads.items())[:50], (device.time + INTERVAL, 20)]
    replace_file(device, rows)
    assert device.poll() == [device.time + INTERVAL]


def add_averaged_lines(device, line_count, seconds):
    """No line is dated on the grid, or equals the mean of its row."""
    for index in range(line_count):
        device.time += seconds
        append_text(device, f"{device.time + 1 + index % 3},{20 + (device.time % 997) / 64}\n")
    device.uptime += line_count * seconds
    return device.poll()


@pytest.mark.parametrize("seconds", [60, INTERVAL])
@pytest.mark.parametrize("lost_count", [3, 1_500])
@pytest.mark.parametrize("is_appended_first", [False, True])
def test_averaged_file_that_lost_its_end_repeats_no_row(
    tmp_path, seconds, lost_count, is_appended_first
):
    device = AccessPoint(tmp_path, row_count=0, interval_seconds=INTERVAL)
    add_averaged_lines(device, 1_600, seconds)
    newest_time = device.host.source.row_source.log.list_times()[-1]
    device.host.save_state()
    device.path.write_text("".join(device.path.read_text().splitlines(True)[:-lost_count]))
    device.time, device.uptime = device.time + INTERVAL, 0
    if is_appended_first:
        append_text(device, f"{device.time},20\n")
    origins = device.start_agent()
    for _ in range(2):
        origins += add_averaged_lines(device, 1, INTERVAL)
    assert min(origins) >= newest_time
    assert len([time for time in origins if time > newest_time]) == 2 + is_appended_first


@pytest.mark.parametrize("options", [{}, {"interval_seconds": INTERVAL}])
def test_copies_of_a_logger_whose_clock_is_reset_add_each_line_once(tmp_path, options):
    device = AccessPoint(tmp_path, row_count=0, **options)
    add_averaged_lines(device, 100, 60 if options else INTERVAL)
    times = [FIRMWARE_TIME + INTERVAL * row for row in range(4)] + [device.time + 5 * INTERVAL]
    text, origins = device.path.read_text(), []
    for time in times:
        text += f"{time},50\n"
        (path := device.path.with_suffix(".new")).write_text(text)
        path.rename(device.path)
        device.time, device.uptime = device.time + INTERVAL, device.uptime + INTERVAL
        origins += device.poll()
    np.testing.assert_allclose(origins, times, rtol=0, atol=INTERVAL / 2)


@pytest.mark.parametrize(
    "lost_count",
    [
        1,
        pytest.param(
            4,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the file shows no backward step"
            ),
        ),
    ],
)
def test_copy_that_lost_the_newest_lines_of_a_reset_logger_repeats_no_row(device, lost_count):
    rows = [*device.loads.items(), *((FIRMWARE_TIME + INTERVAL * row, 50) for row in range(4))]
    append_text(device, format_rows(rows[-4:]))
    device.poll()
    replace_file(device, rows[:-lost_count])
    assert device.poll() == []


def test_unordered_export_loses_no_row(tmp_path):
    device = AccessPoint(tmp_path, row_count=400)
    rows = list(device.loads.items())
    rows = [rows[(index + 1) * 157 % 400] for index in range(400)]
    first, second = ((device.time + INTERVAL * row, 20) for row in (1, 2))
    replace_file(device, [first, *rows, second])
    assert device.poll() == [first[0], second[0]]
