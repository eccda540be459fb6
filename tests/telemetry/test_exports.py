"""Files as monitoring systems export them."""

from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import numpy as np
import pytest

from sparsefed.errors import InputError
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.reader import inspect_telemetry, read_telemetry

START_TIME = 1_771_574_400  # 2026-02-20T08:00:00Z
LOADS = np.random.default_rng(0).integers(10, 90, 60).tolist()


def format_time(row, pattern="%F %T", interval_seconds=300, zone=UTC):
    return datetime.fromtimestamp(START_TIME + interval_seconds * row, zone).strftime(pattern)


@pytest.fixture
def read_lines(tmp_path):
    def read(header, lines, columns=("load",), encoding="utf-8", **options):
        path = tmp_path / "export.csv"
        path.write_text("\n".join([header, *lines, ""]), encoding=encoding)
        return read_telemetry(path, columns, ReadOptions(**options))

    return read


def assert_has_loads(telemetry, interval_seconds=300, start_time=START_TIME):
    assert (telemetry.start_time, telemetry.interval_seconds) == (start_time, interval_seconds)
    assert telemetry.values[:, 0].tolist() == LOADS


def format_rows(template):
    return [
        template.format(time=START_TIME + 300 * row, load=load) for row, load in enumerate(LOADS)
    ]


@pytest.mark.parametrize("offset_seconds", [0.25, 1, 100])
@pytest.mark.parametrize("columns", [["load"], ["load", "clients"]])
def test_joined_columns_with_an_offset_share_rows(read_lines, offset_seconds, columns):
    clients = [f"{START_TIME + 300 * row + offset_seconds},,4" for row in range(60)]
    lines = sorted(format_rows("{time},{load},") + clients)
    telemetry = read_lines("time,load,clients", lines, columns)
    assert_has_loads(telemetry)
    assert not np.isnan(telemetry.values).any()


@pytest.mark.parametrize("arrange", [sorted, list], ids=["interleaved", "stacked"])
@pytest.mark.parametrize(
    ("name", "labels", "offset_seconds", "row_step"),
    [
        ("itemid", ["7001", "7002"], 1, 1),
        ("itemid", ["7001", "7002"], 150, 1),
        ("ifIndex", ["3", "4"], 7, 5),
        ("ssid", ["guest", "lab", "staff"], 0, 1),
        ("direction", ["down", "up"], 0, 1),
        ("metric", ["traffic", "clients"], 40, 1),
    ],
)
def test_several_series_need_a_filter(read_lines, arrange, name, labels, offset_seconds, row_step):
    lines = format_rows(f"{{time}},wifi,{labels[0]},{{load}}")
    for label in labels[1:]:
        times = range(START_TIME + offset_seconds, START_TIME + 18_000, 300 * row_step)
        lines += [f"{time},wifi,{label},1" for time in times]
    header, condition = f"time,kind,{name},load", f"{name.lower()}={labels[0]}"
    with pytest.raises(InputError, match=f"several series.*'{condition}'.*--row-filter"):
        read_lines(header, arrange(lines), interval_seconds=300)
    assert_has_loads(read_lines(header, arrange(lines), row_filter=(condition,)))


@pytest.mark.parametrize(
    ("name", "labels"),
    [
        ("channel", [36] * 20 + [44] * 20 + [36] * 10 + [44] * 10),
        ("channel", [36 + load % 2 for load in LOADS]),
        ("id", range(60)),
        ("shift", (["early"] * 10 + ["late"] * 10) * 3),
    ],
)
def test_changing_label_of_one_series_is_accepted(read_lines, name, labels):
    lines = [f"{a},{b}" for a, b in zip(format_rows("{time},{load}"), labels, strict=True)]
    assert_has_loads(read_lines(f"time,load,{name}", lines))


@pytest.mark.parametrize("labels", [["guest", "staff"], ["a", "b", "c"]])
def test_evenly_interleaved_series_need_a_filter(read_lines, labels):
    lines = [
        f"{START_TIME + 300 * row + 300 * index // len(labels)},{label},{load + index}"
        for row, load in enumerate(LOADS)
        for index, label in enumerate(labels)
    ]
    with pytest.raises(InputError, match=f"several series.*network={labels[0]}"):
        read_lines("time,network,load", lines)
    assert_has_loads(read_lines("time,network,load", lines, row_filter=(f"network={labels[0]}",)))


@pytest.mark.parametrize(("pattern", "interval_seconds"), [("%A", 86_400), ("%I %p", 3600)])
def test_part_of_the_date_names_no_series(read_lines, pattern, interval_seconds):
    lines = [
        f"{format_time(row, '%F %T,' + pattern, interval_seconds)},{load}"
        for row, load in enumerate(LOADS)
    ]
    assert read_lines("time,period,load", lines).values[-28:, 0].tolist() == LOADS[-28:]


@pytest.mark.parametrize("name", ["", '""', "Unnamed: 0"])
@pytest.mark.parametrize("units", [[], [",Mbit/s"]])
def test_unnamed_first_column_holds_the_timestamps(read_lines, name, units):
    lines = [f"{format_time(row)},{load}" for row, load in enumerate(LOADS)]
    assert_has_loads(read_lines(f"{name},load", units + lines))


def test_row_numbers_are_not_timestamps(read_lines):
    lines = [f"{row},{format_time(row)},{load}" for row, load in enumerate(LOADS)]
    assert_has_loads(read_lines(",time,load", lines))
    with pytest.raises(InputError, match="may be a row number"):
        read_lines(",when,load", lines)


@pytest.mark.parametrize("age_days", [9, 94, 364])
@pytest.mark.parametrize("boot_rows", [[0], [0, 0, 0], [0, 30], [0, 20, 40]])
@pytest.mark.parametrize("step_seconds", [0, 7, 300])
def test_rows_with_the_firmware_date_are_ignored(read_lines, age_days, boot_rows, step_seconds):
    lines = format_rows("{time},{load}")
    for index, row in enumerate(boot_rows):
        time = START_TIME - 86_400 * age_days + 13 + step_seconds * index
        lines.insert(row + index, f"{time},{index}")
    assert_has_loads(read_lines("time,load", lines))


def test_rows_before_an_outage_are_kept(read_lines):
    earlier_lines = [f"{START_TIME - 3 * 86_400 + 300 * row},1" for row in range(12)]
    telemetry = read_lines("time,load", earlier_lines + format_rows("{time},{load}"))
    assert telemetry.start_time == START_TIME - 3 * 86_400


@pytest.mark.parametrize("first_total", [900_000_000_000, 2_000_000_000])
@pytest.mark.parametrize(
    ("rows", "value"),
    [([30], 0), ([30, 31, 32], 0), ([0], 0), ([59], 0), ([30], -1), ([30], 10**6), ([30], 2**63)],
)
def test_failed_poll_of_a_counter_is_no_traffic(read_lines, first_total, rows, value):
    totals = [value if row in rows else first_total + sum(LOADS[: row + 1]) for row in range(60)]
    lines = [f"{START_TIME + 300 * row},{total}" for row, total in enumerate(totals)]
    loads = read_lines("time,load", lines, counter_columns=("load",)).values[:, 0]
    is_unknown = np.isin(range(60), [0, *rows, rows[-1] + 1])
    np.testing.assert_array_equal(loads, np.where(is_unknown, np.nan, LOADS))


def test_failed_poll_just_before_a_wrap_is_no_traffic(read_lines):
    increases = [10_000 if row == 27 else 1000 for row in range(60)]
    totals = (np.cumsum(increases) - sum(increases[:34]) + 7) % 2**32
    totals[30] = 0
    lines = [f"{START_TIME + 300 * row},{total}" for row, total in enumerate(totals)]
    loads = read_lines("time,load", lines, counter_columns=("load",)).values[:, 0]
    is_unknown = np.isin(range(60), [0, 30, 31])
    np.testing.assert_array_equal(loads, np.where(is_unknown, np.nan, increases))


@pytest.mark.parametrize("value", [0, 2**32 - 1])
@pytest.mark.parametrize("first_row", range(26, 33))
@pytest.mark.parametrize("row_count", [1, 3])
def test_failed_polls_around_a_wrap_give_no_wrong_value(read_lines, value, first_row, row_count):
    increases = 10**6 * np.array(LOADS)
    totals = (increases.cumsum() - increases[:30].sum() - 5) % 2**32
    totals[first_row : first_row + row_count] = value
    lines = [f"{START_TIME + 300 * row},{total}" for row, total in enumerate(totals)]
    loads = read_lines("time,load", lines, counter_columns=("load",)).values[:, 0]
    is_known = ~np.isnan(loads)
    np.testing.assert_array_equal(loads[is_known], increases[is_known])
    assert is_known.sum() >= 60 - row_count - 3


@pytest.mark.parametrize("name", ["__init__/x", "a/" * 2000 + "b", "Europe", "../x", "\0"])
def test_invalid_time_zone_is_an_input_error(name):
    with pytest.raises(InputError, match="not an installed IANA time zone"):
        ReadOptions(time_zone=name)


@pytest.mark.parametrize("name", ["rx", "value", "downlink_mbps"])
def test_traffic_counter_needs_an_option_whatever_its_name(read_lines, name):
    lines = [f"{START_TIME + 300 * row},{total}" for row, total in enumerate(np.cumsum(LOADS))]
    with pytest.raises(InputError, match=f"{name} resembles .*--counter-columns"):
        read_lines(f"epoch,{name}", lines, [name])
    telemetry = read_lines(f"epoch,{name}", lines, [name], counter_columns=(name,))
    assert telemetry.values[1:, 0].tolist() == LOADS[1:]


def test_reset_of_a_counter_is_not_a_wrap(read_lines):
    totals = [14, 20, 26, 32, 2, 8]
    lines = [f"{START_TIME + 300 * row},{total}e8" for row, total in enumerate(totals)]
    telemetry = read_lines("time,load", lines, counter_columns=("load",))
    np.testing.assert_array_equal(telemetry.values[:, 0], [np.nan, 6e8, 6e8, 6e8, np.nan, 6e8])


def test_counter_with_uneven_steps_has_a_constant_rate(read_lines):
    lines = [f"{START_TIME + seconds},{50 * seconds}" for seconds in np.cumsum(LOADS)]
    telemetry = read_lines("time,load", lines, counter_columns=("load",), interval_seconds=120)
    assert set(telemetry.values[1:, 0]) == {6000}


@pytest.mark.parametrize("delimiter", ";\t|")
def test_point_before_three_digits_needs_an_option(read_lines, delimiter):
    header, lines = f"time{delimiter}load", format_rows(f"{{time}}{delimiter}{{load}}.500")
    with pytest.raises(InputError, match=r"decimals or thousands.*--decimal-separator"):
        read_lines(header, lines)
    assert read_lines(header, lines, decimal_separator=",").values[0, 0] == 1000 * LOADS[0] + 500


@pytest.mark.parametrize("interval_seconds", [300, 1800, 3600])
@pytest.mark.parametrize(
    ("start_pattern", "end_pattern"),
    [
        ("%F %R", "-%R"),
        ("%d.%m.%Y %T", " - %T"),
        ("%m/%d/%Y %I:%M:%S %p", " - %I:%M:%S %p"),
        ("%F %R", " \N{EN DASH} %F %R"),
        ("%FT%TZ", "/%FT%TZ"),
    ],
)
def test_time_range_is_read_as_its_start(read_lines, start_pattern, end_pattern, interval_seconds):
    lines = [
        format_time(row, start_pattern, interval_seconds)
        + format_time(row + 1, f"{end_pattern},{load}", interval_seconds)
        for row, load in enumerate(LOADS)
    ]
    assert_has_loads(read_lines("Date Time,load", lines), interval_seconds)


@pytest.mark.parametrize("pattern", ["%F %R-09:00", "%FT%T-09:00", "%d %b %Y %R -09:00"])
def test_negative_offset_is_not_a_range(read_lines, pattern):
    lines = [f"{format_time(row, pattern)},{load}" for row, load in enumerate(LOADS)]
    assert_has_loads(read_lines("time,load", lines), start_time=START_TIME + 9 * 3600)


@pytest.mark.parametrize(
    "name", ["{instance=198.51.100.4:9100}", "Gi1/0/24 load", "02:00:5e:10:00:01", "load 08:00"]
)
def test_column_name_may_resemble_a_date(read_lines, name):
    assert_has_loads(read_lines(f"Time,{name}", format_rows("{time},{load}"), [name]))


@pytest.mark.parametrize("title", ["#datatype double,dateTime", "Date;5 May 2026\n2.4 GHz;1"])
def test_last_header_above_the_rows_counts(read_lines, title):
    assert_has_loads(read_lines(f"{title}\nload,time", format_rows("{load},{time}")))


@pytest.mark.parametrize("marker", ["undefined", "<nil>", "No data", "\\N", "-nan"])
def test_markers_of_missing_values(read_lines, marker):
    lines = [*format_rows("{time},{load}"), f"{START_TIME + 18_000},{marker}"]
    np.testing.assert_array_equal(read_lines("time,load", lines).values[:, 0], [*LOADS, np.nan])


@pytest.mark.parametrize("interval_seconds", [600, 1800, 3600])
@pytest.mark.parametrize("arrange", [list, reversed])
def test_repeated_hour_in_both_directions(read_lines, arrange, interval_seconds):
    start_time = int(datetime(2026, 11, 1, 2, tzinfo=UTC).timestamp())
    zone = ZoneInfo("America/New_York")
    lines = [
        f"{datetime.fromtimestamp(start_time + interval_seconds * row, zone):%F %T},{load}"
        for row, load in enumerate(LOADS)
    ]
    telemetry = read_lines("time,load", arrange(lines), time_zone=zone.key)
    assert_has_loads(telemetry, interval_seconds, start_time)


@pytest.mark.parametrize("block_starts", [(20, 40, 0), (40, 20, 0), (0, 40, 20), (0, 20, 10, 40)])
def test_exports_may_be_concatenated_in_any_order(read_lines, block_starts):
    rows = format_rows("{time},{load}")
    lines = [line for start in block_starts for line in ["time,load", *rows[start : start + 20]]]
    assert_has_loads(read_lines("", lines))


def test_rows_from_before_the_clock_was_set_are_ignored(read_lines):
    assert_has_loads(read_lines("time,load", ["40,1", "340,1", *format_rows("{time},{load}")]))


def test_errors_name_the_cause_and_the_fix(read_lines):
    rows = format_rows("{time},{load}")
    with pytest.raises(InputError, match=r"'when,load'.*--timestamp-column"):
        read_lines("when,load", rows)
    for encoding in ("utf-16", "utf-32"):
        with pytest.raises(InputError, match="line 1 is not UTF-8 text; save"):
            read_lines("time,load", rows, encoding=encoding)
    with pytest.raises(InputError, match=r"line 1 has NUL bytes.*UTF-16, save it as CSV in UTF-8"):
        read_lines("time,load", rows, encoding="utf-16-be")
    with pytest.raises(InputError, match=r"same timestamp.*correct their timestamps$"):
        read_lines("time,load", format_rows(f"{format_time(0)},{{load}}"))


@pytest.mark.parametrize("first_marker", ["# ", ""])
@pytest.mark.parametrize("delimiter", [",", ";"])
def test_later_header_behind_a_comment_marker_applies(read_lines, first_marker, delimiter):
    later_lines = ["# timestamp,clients,load", *format_rows("{time},4,{load}")[30:]]
    lines = format_rows("{time},{load},4")[:30] + [x.replace(",", delimiter) for x in later_lines]
    assert_has_loads(read_lines(first_marker + "timestamp,load,clients", lines))


def test_comments_that_name_columns_stay_comments(read_lines):
    rows = format_rows("{time},{load},4")
    comments = ["# time, as set by NTP 4", "# load, clients: 2 columns"]
    lines = ["# timestamp,clients,load", *rows[:30], *comments, *rows[30:]]
    assert_has_loads(read_lines("timestamp,load,clients", lines))


@pytest.mark.parametrize("interval_seconds", [None, 300])
@pytest.mark.parametrize("guest_rows", [range(60), range(10, 20), [*range(3, 9), *range(50, 56)]])
@pytest.mark.parametrize(("column", "keys"), [("ssid", ("staff", "guest")), ("mhz", (2412, 5180))])
def test_intermittent_or_numbered_series_is_named(
    read_lines, column, keys, guest_rows, interval_seconds
):
    guest_lines = [f"{START_TIME + 300 * row + 2},{keys[1]},{row}" for row in guest_rows]
    header, lines = (
        f"time,{column},load",
        sorted(format_rows(f"{{time}},{keys[0]},{{load}}") + guest_lines),
    )
    with pytest.raises(InputError, match=f"row_filter.*{column}={keys[0]}"):
        read_lines(header, lines, interval_seconds=interval_seconds)
    assert_has_loads(read_lines(header, lines, row_filter=(f"{column}={keys[0]}",)))


@pytest.mark.parametrize("seed", range(20))
def test_state_and_periodic_numbers_are_no_series(read_lines, seed):
    states = np.random.default_rng(seed).choice(
        ["busy", "idle"], 60, p=[0.04 * seed + 0.1, 0.9 - 0.04 * seed]
    )
    rows = zip(format_rows("{time},{load}"), states, strict=True)
    lines = [f"{line},{state},{row % 2},{5 * (row % 12)}" for row, (line, state) in enumerate(rows)]
    assert_has_loads(read_lines("time,load,state,parity,minute", lines))


@pytest.mark.parametrize("name", ["rx_bytes", "load"])
def test_signed_counter_is_read_like_an_unsigned_one(read_lines, name):
    increases = np.random.default_rng(0).integers(6e8, 9e8, 100)
    counter = increases.cumsum().astype(np.int32)
    lines = [f"{START_TIME + 300 * row},{value}" for row, value in enumerate(counter)]
    with pytest.raises(InputError, match="counter_columns"):
        read_lines(f"time,{name}", lines, columns=[name])
    telemetry = read_lines(f"time,{name}", lines, columns=[name], counter_columns=(name,))
    np.testing.assert_allclose(telemetry.values[1:, 0], increases[1:], rtol=1e-6)


def test_counter_that_saturates_at_the_signed_limit_is_missing(read_lines):
    counter = np.minimum(30_000_000 * np.arange(100), 2**31 - 1)
    lines = [f"{START_TIME + 300 * row},{value}" for row, value in enumerate(counter)]
    values = read_lines("time,load", lines, counter_columns=("load",)).values[:, 0]
    assert (set(values[1:72]), np.isnan(values[72:]).all()) == ({30_000_000}, True)


@pytest.mark.parametrize(
    "pattern",
    [
        "%y/%m/%d",
        "%y-%m-%d",
        "%y.%m.%d",
        "%d/%m/%y",
        "%m/%d/%y",
        "%y/%-m/%-d",
        "%y-%b-%d",
        "%d-%b-%y",
    ],
)
def test_two_digit_year_is_found_in_any_position(read_lines, pattern):
    lines = [f"{format_time(row, pattern + ' %R', 3600)},{load}" for row, load in enumerate(LOADS)]
    assert_has_loads(read_lines("time,load", lines), 3600)


@pytest.mark.parametrize(("pattern", "order"), [("%y/%m/%d", "year"), ("%d/%m/%y", "day")])
def test_one_day_with_a_two_digit_year_needs_the_date_order(read_lines, pattern, order):
    lines = [f"{format_time(row, pattern + ' %R')},{load}" for row, load in enumerate(LOADS)]
    with pytest.raises(InputError, match="date_order to day_first or year_first"):
        read_lines("time,load", lines)
    assert_has_loads(read_lines("time,load", lines, date_order=f"{order}_first"))


def test_nul_bytes_are_named(tmp_path):
    rows = format_rows("{time},{load}\n")
    (path := tmp_path / "export.csv").write_text(
        "".join(["time,load\n", *rows[:6], "\0" * 14, *rows[7:]])
    )
    with pytest.raises(InputError, match=r"line 8 has NUL bytes.*remove them"):
        read_telemetry(path)


@pytest.mark.parametrize(
    "comment", ["# timestamp, load (mean), clients", "# timestamp,clients,load"]
)
def test_comment_below_a_repeated_header_stays_a_comment(read_lines, comment):
    header, rows = "timestamp,load,clients", format_rows("{time},{load},4")
    assert_has_loads(read_lines(header, [comment, *rows[:30], header, comment, *rows[30:]]))


@pytest.mark.parametrize("day_count", [2, 6])
@pytest.mark.parametrize("pattern", ["%d/%m/%Y", "%m/%d/%Y", "%d.%m.%y", "%y/%m/%d"])
def test_date_order_is_inferred_without_consecutive_days(read_lines, pattern, day_count):
    seconds = 86_400 * day_count
    lines = [f"{format_time(row, pattern + ' %R', seconds)},{x}" for row, x in enumerate(LOADS)]
    telemetry = read_lines("time,load", lines)
    assert (telemetry.interval_seconds, telemetry.end_time) == (seconds, START_TIME + 59 * seconds)


def test_commented_header_that_shares_only_the_timestamp_applies(read_lines):
    rows = format_rows("{time},{load}")
    assert_has_loads(read_lines("# time,load", [*rows[:30], "# time, set by NTP", *rows[30:]]))
    with pytest.raises(InputError, match="line 32: the header has no column 'load'"):
        read_lines("# time,load", [*rows[:30], "# time,clients", *rows[30:]])


def test_short_file_with_a_changing_state_is_one_series(read_lines):
    rows = zip(format_rows("{time},{load}"), "bibibibbbiii", strict=False)
    telemetry = read_lines("time,load,state", [f"{line},{state}" for line, state in rows])
    assert telemetry.values[:, 0].tolist() == LOADS[:12]


def test_one_corrupt_date_does_not_swap_day_and_month(tmp_path):
    lines = [f"3/{1 + row // 6}/2026 {4 * (row % 6):02}:00,{x}" for row, x in enumerate(LOADS)]
    lines.insert(30, "13/5/2026 10:00,4")
    (path := tmp_path / "export.csv").write_text("\n".join(["time,load", *lines, ""]))
    with pytest.raises(InputError, match="line 32"):
        read_telemetry(path)


@pytest.mark.parametrize("index", [0, 25, 60])
@pytest.mark.parametrize("interval_seconds", [300, 3_600, 14_400])
@pytest.mark.parametrize(
    ("pattern", "date"), [("%m/%d/%Y", "13/03/2026"), ("%d/%m/%Y", "03/31/2026")]
)
def test_corrupt_date_never_decides_the_order(tmp_path, pattern, date, interval_seconds, index):
    start_time = 1_772_496_000  # 2026-03-03
    times = (datetime.fromtimestamp(start_time + interval_seconds * row, UTC) for row in range(60))
    lines = [f"{time:{pattern} %R},{load}" for time, load in zip(times, LOADS, strict=True)]
    lines.insert(index, f"{date} 10:00,4")
    (path := tmp_path / "export.csv").write_text("\n".join(["time,load", *lines, ""]))
    with pytest.raises(InputError, match="set date_order"):
        read_telemetry(path)


def test_first_row_of_the_thirteenth_decides_the_order(read_lines):
    lines = [f"{12 + hour // 24}/3/2026 {hour % 24:02}:00,{LOADS[hour]}" for hour in range(25)]
    assert read_lines("time,load", lines).end_time == datetime(2026, 3, 13, tzinfo=UTC).timestamp()


@pytest.mark.parametrize("pattern", ["%d/%m/%Y", "%m/%d/%Y"])
@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize(
    "hours",
    [
        [24 * day for day in (0, 1, 2, 7, 21, 25, 32, 34, 36, 38)],
        [*range(24), 400, 401],
    ],
)
def test_sorted_sparse_dates_decide_the_order(read_lines, pattern, step, hours):
    start_time = datetime(2026, 7, 3, tzinfo=UTC).timestamp()
    times = [datetime.fromtimestamp(start_time + 3_600 * hour, UTC) for hour in hours[::step]]
    actual, expected = (
        read_lines("time,load", [f"{time:{form} %R},{LOADS[i]}" for i, time in enumerate(times)])
        for form in (pattern, "%F")
    )
    np.testing.assert_array_equal(actual.timestamps, expected.timestamps)
    np.testing.assert_array_equal(actual.values, expected.values)


@pytest.mark.parametrize("pattern", ["%d/%m/%Y", "%m/%d/%Y"])
@pytest.mark.parametrize(
    ("dates", "hours"),
    [
        ([(2026, month, 7) for month in range(3, 9)], [0]),
        ([(2026, 3, 10), (2026, 4, 9), (2026, 5, 9), (2026, 6, 8), (2026, 7, 8)], [8, 20]),
        ([(2026, 3, 8), (2026, 4, 8), (2026, 5, 9), (2026, 6, 9), (2026, 7, 10)], [8, 20]),
        ([*((2026, month, 6) for month in range(1, 13)), (2027, 1, 6)], [8, 20]),
    ],
)
def test_monthly_dates_are_not_read_as_consecutive_days(read_lines, pattern, dates, hours):
    lines = [f"{datetime(*day, hour):{pattern} %R},{hour}" for day in dates for hour in hours]
    with pytest.raises(InputError, match="set date_order to day_first or month_first"):
        read_lines("time,load", lines)


def test_monthly_dates_that_start_with_the_year_are_not_misread(read_lines):
    lines = [f"{26 + month // 12}/{1 + month % 12:02}/28 08:00,{month}" for month in range(5, 35)]
    with pytest.raises(InputError, match="set date_order to day_first or year_first"):
        read_lines("time,load", lines)


@pytest.mark.parametrize(("order", "end"), [("day_first", (5, 6)), ("month_first", (6, 5))])
def test_dates_without_rows_through_midnight_need_the_date_order(read_lines, order, end):
    lines = [f"06/{month:02}/2026 {hour:02}:00,{hour}" for month in (3, 4, 5) for hour in (8, 9)]
    with pytest.raises(InputError, match="set date_order to day_first or month_first"):
        read_lines("time,load", lines)
    end_time = read_lines("time,load", lines, date_order=order).end_time
    assert end_time == datetime(2026, *end, 9, tzinfo=UTC).timestamp()


@pytest.mark.parametrize("offset_seconds", [2, 100, 150])
@pytest.mark.parametrize(
    ("staff_rows", "guest_rows"),
    [
        ((0, 1, 3), (0, 3)),
        ((0, 2, 3, 5), (0, 1, 4, 5)),
        ((0, 1, 4, 6, 7, 10, 11), (1, 2, 3, 6, 8, 9, 11)),
    ],
)
def test_short_series_with_missing_rows_are_named(
    read_lines, staff_rows, guest_rows, offset_seconds
):
    lines = [f"{START_TIME + 300 * row},staff,{LOADS[row]}" for row in staff_rows]
    lines += [f"{START_TIME + 300 * row + offset_seconds},guest,{row}" for row in guest_rows]
    with pytest.raises(InputError, match=r"row_filter.*ssid=staff"):
        read_lines("time,ssid,load", sorted(lines))


@pytest.mark.parametrize("column", ["ssid", "port", "network"])
def test_series_of_one_row_is_named(read_lines, column):
    lines = [*format_rows("{time},staff,{load}"), f"{START_TIME + 302},guest,1"]
    with pytest.raises(InputError, match="row_filter"):
        read_lines(f"time,{column},load", sorted(lines))


def test_measurement_that_recurs_across_a_gap_names_no_series(read_lines):
    rows = zip((0, 1, 10, 11, 12, 13), (12, 11, 12, 11, 14, 13), strict=True)
    lines = [f"{START_TIME + 300 * row},{LOADS[row]},{clients}" for row, clients in rows]
    assert read_lines("time,load,clients", lines).row_count == 14


@pytest.mark.parametrize("value_count", [8, 60, 2_000])
@pytest.mark.parametrize("row_count", [12, 24, 288])
def test_measurement_with_a_unit_names_no_series(read_lines, row_count, value_count):
    for values in np.random.default_rng(0).integers(value_count, size=(30, row_count)):
        lines = [f"{START_TIME + 300 * i},{i % 7},{value} MB" for i, value in enumerate(values)]
        assert read_lines("time,load,free_memory", lines).row_count == row_count


@pytest.mark.parametrize("other_labels", [["", "", ""], ["x", "y", "z"]])
def test_series_that_take_turns_are_named_despite_other_labels(read_lines, other_labels):
    labels = ["wlan0", "wlan1"] * 60
    labels[40:43] = other_labels
    lines = [f"{START_TIME + 150 * row},{label},{row % 7}" for row, label in enumerate(labels)]
    with pytest.raises(InputError, match=r"radio=wlan[01]"):
        read_lines("time,radio,load", lines)


def test_export_with_a_shorter_interval_may_be_out_of_order(read_lines):
    offsets = [*range(0, 60_000, 300), *range(60_000, 66_000, 60)]
    lines = [f"{START_TIME + offset},{LOADS[row % 60]}" for row, offset in enumerate(offsets)]
    actual = read_lines(
        "time,load", [*lines[:200], *lines[270:], *lines[200:270]], interval_seconds=60
    )
    expected = read_lines("time,load", lines, interval_seconds=60)
    np.testing.assert_array_equal(actual.timestamps, expected.timestamps)
    np.testing.assert_array_equal(actual.values, expected.values)


def test_repeated_rows_name_no_series(read_lines):
    loads = [5, 9, 5, 9, 5, 9, 5, 9]
    lines = [f"{START_TIME + 300 * row},{load}" for row, load in enumerate(loads)]
    assert read_lines("time,load", [*lines, *lines]).values[:, 0].tolist() == loads


def test_rows_may_be_sorted_by_another_column(read_lines):
    rows = np.argsort(np.random.default_rng(0).integers(4, size=60), kind="stable")
    assert_has_loads(read_lines("time,load", [f"{format_time(row)},{LOADS[row]}" for row in rows]))


@pytest.mark.parametrize("poller_count", [2, 3])
def test_pollers_that_take_turns_need_the_interval(read_lines, poller_count):
    rows = np.argsort(np.arange(60) % poller_count, kind="stable")
    lines = [f"{format_time(row)},{LOADS[row]}" for row in rows]
    with pytest.raises(InputError, match="--interval-seconds"):
        read_lines("time,load", lines)
    assert_has_loads(read_lines("time,load", lines, interval_seconds=300))


@pytest.mark.parametrize("repeated_row", [12, 13, 23, 24, 30])
def test_repeated_line_in_the_repeated_hour_counts_once(read_lines, repeated_row):
    zone, start_time = ZoneInfo("Europe/Berlin"), 1_792_882_800  # 2026-10-25T01:00:00+02:00
    lines = [
        f"{datetime.fromtimestamp(start_time + 300 * row, zone):%F %T},{LOADS[row]}"
        for row in sorted([*range(60), repeated_row])
    ]
    assert_has_loads(read_lines("time,load", lines, time_zone=zone.key), 300, start_time)


def test_stray_row_does_not_hide_the_repeated_hour_of_hourly_rows(read_lines):
    zone, start_time = ZoneInfo("Europe/Berlin"), 1_792_882_800 - 30 * 3600
    lines = [
        f"{datetime.fromtimestamp(start_time + 3600 * hours, zone):%F %T},{LOADS[int(hours)]}"
        for hours in sorted([*range(60), 3.1])
    ]
    assert read_lines("time,load", lines, time_zone=zone.key).values[:, 0].tolist() == LOADS


def test_jittered_rows_may_be_sorted_by_another_column(read_lines):
    generator = np.random.default_rng(0)
    times = START_TIME + 300 * np.arange(900) + generator.integers(-70, 70, 900)
    rows = np.argsort(generator.poisson(5, 900), kind="stable")
    telemetry = read_lines("time,load", [f"{times[row]},{LOADS[row % 60]}" for row in rows])
    assert telemetry.values[:, 0].tolist() == 15 * LOADS


def test_one_day_with_a_leading_year_and_a_month_name_is_not_misread(read_lines):
    lines = [f"{format_time(row, '%y-%b-%d %R')},{load}" for row, load in enumerate(LOADS)]
    with pytest.raises(InputError, match="date_order"):
        read_lines("time,load", lines)


def test_backward_step_to_the_opposite_phase_needs_the_interval(read_lines):
    times = START_TIME + 300 * np.arange(200) - 28_950 * (np.arange(200) >= 100)
    lines = [f"{time},{LOADS[row % 60]}" for row, time in enumerate(times)]
    with pytest.raises(InputError, match=r"every 300 s, but lie 150 s apart.*--interval-seconds"):
        read_lines("time,load", lines)
    with pytest.raises(InputError, match="contradict the later"):
        read_lines("time,load", lines, interval_seconds=300)
    assert np.isfinite(read_lines("time,load", lines, interval_seconds=150).values).sum() == 200


@pytest.mark.parametrize("error_code", [-99_999, -999_999_999])
def test_large_error_code_makes_no_counter_signed(read_lines, error_code):
    totals = [error_code if row in (20, 40) else 1_000 * (row + 1) for row in range(60)]
    lines = [f"{START_TIME + 300 * row},{total}" for row, total in enumerate(totals)]
    assert np.nanmax(read_lines("time,load", lines, counter_columns=("load",)).values) == 1_000


def test_types_below_a_commented_header_stay_a_comment(read_lines):
    header, types = "# timestamp,load,clients", "# timestamp,float,int"
    rows = format_rows("{time},{load},4")
    assert_has_loads(read_lines(header, [types, *rows[:30], header, types, *rows[30:]]))


@pytest.mark.parametrize(("offset_seconds", "row_step"), [(2, 1), (100, 1), (2, 3), (7, 4)])
def test_two_series_without_a_key_are_refused(read_lines, offset_seconds, row_step):
    lines = [f"{START_TIME + 300 * row + offset_seconds},1" for row in range(0, 60, row_step)]
    lines = sorted([*format_rows("{time},{load}"), *lines])
    with pytest.raises(InputError, match="interval_seconds"):
        read_lines("time,load", lines)
    assert read_lines("time,load", lines, interval_seconds=300).row_count == 60


def test_comment_between_rows_may_describe_the_columns(read_lines):
    rows = format_rows("{time},{load},4")
    lines = [*rows[:30], "# timestamp, load (Mbit/s), clients", *rows[30:]]
    assert_has_loads(read_lines("timestamp,load,clients", lines))


@pytest.mark.parametrize(
    ("first_header", "header", "template"),
    [
        ("timestamp,load", "host,timestamp,load", "ap,{time},{load}"),
        ("# timestamp, load in Mbit/s", "# timestamp,load", "{time},{load}"),
    ],
)
def test_second_of_two_first_headers_applies(read_lines, first_header, header, template):
    assert_has_loads(read_lines(first_header, [header, *format_rows(template)]))


def test_comment_that_may_rename_a_needed_column_is_refused(read_lines):
    rows = format_rows("{time},{load},4")
    with pytest.raises(InputError, match="line 32: the header has no column 'load'"):
        read_lines("timestamp,load,clients", [*rows[:30], "# timestamp,noise,clients", *rows[30:]])


@pytest.mark.parametrize("row_count", [4, 12, 24])
def test_few_rising_rows_suffice_in_a_column_with_the_name_of_a_counter(read_lines, row_count):
    totals = np.cumsum(LOADS[:row_count])
    lines = [f"{START_TIME + 300 * row},{total}" for row, total in enumerate(totals)]
    with pytest.raises(InputError, match=r"tx_bytes resembles .*--counter-columns"):
        read_lines("time,tx_bytes", lines, None)
    for name in ("load", "tx_bytes_per_second"):
        assert read_lines(f"time,{name}", lines, None).row_count == row_count


def test_sum_of_the_counters_of_clients_needs_an_option(read_lines):
    total, lines = 0, []
    for row, load in enumerate(LOADS):
        total = 0.7 * total if row % 6 == 5 else total + load  # A client leaves.
        lines.append(f"{START_TIME + 300 * row},{total:.0f}")
    with pytest.raises(InputError, match="--counter-columns"):
        read_lines("time,tx_bytes", lines, None)


def test_negative_load_has_a_note_and_can_be_negated(read_lines, tmp_path):
    lines = format_rows("{time},-{load},{load}")
    telemetry = read_lines("time,sent,received", lines, None, negated_columns=("Sent",))
    assert telemetry.values.T.tolist() == [LOADS, LOADS]
    [note] = inspect_telemetry(tmp_path / "export.csv").notes
    assert "sent is never positive" in note
