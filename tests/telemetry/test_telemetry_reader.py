import random
from datetime import UTC, datetime, timedelta, timezone
from zoneinfo import ZoneInfo

import numpy as np
import pytest
from hypothesis import example, given
from hypothesis import strategies as st

from sparsefed.errors import InputError
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.reader import inspect_telemetry, read_telemetry

START = datetime(2026, 2, 3, 20, tzinfo=UTC)
MOMENTS = [START + timedelta(minutes=5 * row) for row in range(100)]
VALUES = [(row * 37 % 100 * 20.25, -90.5 + row % 7) for row in range(100)]


def format_rows(format_time=datetime.isoformat, format_number=str, delimiter=","):
    return [
        delimiter.join([format_time(moment), *map(format_number, values)])
        for moment, values in zip(MOMENTS, VALUES, strict=True)
    ]


@pytest.fixture
def inspect_lines(tmp_path):
    def inspect(lines, header="timestamp,load,noise", columns=None, end="\n", **options):
        path = tmp_path / "telemetry.csv"
        path.write_text("\n".join([header, *lines]) + end, encoding="utf-8")
        return inspect_telemetry(path, columns, ReadOptions(**options))

    return inspect


def assert_equals_clean_file(file):
    telemetry = file.telemetry
    assert (telemetry.start_time, telemetry.interval_seconds) == (START.timestamp(), 300)
    assert telemetry.columns == ("load", "noise")
    np.testing.assert_array_equal(telemetry.values, VALUES)


@pytest.mark.parametrize(
    "pattern",
    [
        "%Y-%m-%dT%H:%M:%SZ",
        "%Y-%m-%d %H:%M",
        "%Y-%m-%d %H:%M:%S.%f UTC",
        "%Y-%m-%d %H:%M:%S +0000 UTC",
        "%Y/%m/%d %H:%M:%S",
        "%Y%m%dT%H%M%SZ",
        "%Y%m%d%H%M%S",
        "%d.%m.%Y %H:%M",
        "%d/%m/%Y %H:%M",
        "%m/%d/%y %I:%M:%S %p",
        "%d-%b-%Y %H:%M",
        '"%B %d, %Y at %I:%M %p"',
        '"%a, %d %b %Y %H:%M:%S GMT"',
        "%a %b %d %H:%M:%S UTC %Y",
    ],
)
def test_date_spellings(inspect_lines, pattern):
    assert_equals_clean_file(inspect_lines(format_rows(lambda moment: moment.strftime(pattern))))


@pytest.mark.parametrize("unit", [1, 10**3, 10**6, 10**9])
def test_unix_time_units(inspect_lines, unit):
    rows = format_rows(lambda moment: str(int(moment.timestamp()) * unit))
    assert_equals_clean_file(inspect_lines(rows))


@pytest.mark.parametrize("pattern", ["%Y-%m-%dT%H:%M%z", "%d %b %Y %H:%M %z"])
def test_offsets_may_differ_between_rows(inspect_lines, pattern):
    def format_time(moment):
        offset = timedelta(minutes=330 if moment.minute % 10 else -480)
        return moment.astimezone(timezone(offset)).strftime(pattern)

    assert_equals_clean_file(inspect_lines(format_rows(format_time)))


def test_separate_date_and_time_columns(inspect_lines):
    rows = format_rows(lambda moment: moment.strftime("%d.%m.%Y,%H:%M"))
    assert_equals_clean_file(inspect_lines(rows, header="Date,Time,Load,Noise"))


def test_local_times_across_the_end_of_daylight_saving_time(inspect_lines):
    start = datetime(2026, 10, 24, 23, tzinfo=UTC).timestamp()
    zone = ZoneInfo("Europe/Prague")
    rows = [f"{datetime.fromtimestamp(start + 1800 * row, zone):%F %R},{row},0" for row in range(8)]
    telemetry = inspect_lines(rows, time_zone="Europe/Prague").telemetry
    assert telemetry.start_time == start
    assert telemetry.get_column("load").tolist() == list(range(8))
    with pytest.raises(InputError, match=r"lines 4 and 6 have the same timestamp.*time_zone"):
        inspect_lines(rows)


def test_ambiguous_date_order_needs_the_option(inspect_lines):
    rows = ["01/02/2026 08:00,1,0", "01/02/2026 08:05,2,0"]
    with pytest.raises(InputError, match=r"line 2: .*'01/02/2026 08:00' is ambiguous.*date_order"):
        inspect_lines(rows)
    start_time = inspect_lines(rows, date_order="month_first").telemetry.start_time
    assert start_time == datetime(2026, 1, 2, 8, tzinfo=UTC).timestamp()


@pytest.mark.parametrize(
    ("delimiter", "format_number"),
    [
        (";", lambda value: str(value).replace(".", ",")),
        (";", lambda value: f"{value:,.2f}".translate(str.maketrans(",.", ".,"))),
        ("\t", lambda value: f"{value:,.2f}".translate(str.maketrans(",.-", "\u202f,\u2212"))),
        (",", lambda value: f'"{value:,.2f}"'),
        (",", lambda value: f'"{value}"'.replace(".", ",")),
        ("|", lambda value: f" {value:+.6E} "),
    ],
)
def test_number_formats(inspect_lines, delimiter, format_number):
    rows = format_rows(format_number=format_number, delimiter=delimiter)
    header = delimiter.join(["TIMESTAMP", "Load", "Noise"])
    assert_equals_clean_file(inspect_lines(rows, header=header))


@pytest.mark.parametrize(
    ("header", "rows", "separator", "expected"),
    [
        ("timestamp;load", ["0;1.234", "60;987"], ",", 1234),
        ("timestamp;load", ["0;1,234", "60;2,500"], ",", 1.234),
        ("timestamp,load", ['0,"1,234"', '60,"2,345"'], ",", 1.234),
        ("timestamp\tload", ["0\t1,234", "60\t2,345"], ".", 1234),
    ],
)
def test_ambiguous_number_needs_the_option(inspect_lines, header, rows, separator, expected):
    with pytest.raises(InputError, match=r"line 2: in load '1.234'.*set decimal_separator"):
        inspect_lines(rows, header=header)
    file = inspect_lines(rows, header=header, decimal_separator=separator)
    assert file.telemetry.values[0, 0] == pytest.approx(expected)


def test_title_unit_and_total_rows(inspect_lines):
    rows = [",Mbit/s,dBm", *format_rows(), "", "Total,100237.5,-8755", '"Note:\nchecked"']
    header = "Access point 7\nDate,2026-02-04\n\ntimestamp,load,noise"
    assert_equals_clean_file(inspect_lines(rows, header=header))


def test_unsorted_and_repeated_rows(inspect_lines):
    rows = format_rows() + format_rows()[:10]
    random.Random(0).shuffle(rows)
    file = inspect_lines(rows)
    assert_equals_clean_file(file)
    assert (len(file.rows), file.repeated_row_count) == (100, 10)


@pytest.mark.parametrize("bounds", [(-3, 3), (0, 20), (-45, 45)])
@pytest.mark.parametrize("seed", range(5))
def test_jitter_is_removed(inspect_lines, bounds, seed):
    generator = random.Random(seed)
    rows = format_rows(lambda moment: f"{moment.timestamp() + generator.uniform(*bounds):.1f}")
    assert_equals_clean_file(inspect_lines(rows))


def test_exact_timestamps_keep_their_phase_and_interval(inspect_lines):
    rows = [f"{1_770_000_007 + 299 * row},1,1" for row in (0, 1, 2, 5, 9, 20, 21)]
    telemetry = inspect_lines(rows).telemetry
    assert (telemetry.start_time, telemetry.interval_seconds) == (1_770_000_007, 299)
    assert np.flatnonzero(telemetry.values[:, 0] == 1).tolist() == [0, 1, 2, 5, 9, 20, 21]


def test_irregular_timestamps_need_an_interval(inspect_lines):
    times = np.random.default_rng(0).exponential(60, 500).cumsum() + START.timestamp()
    rows = [f"{time},4,2" for time in times]
    with pytest.raises(InputError, match=r"no regular interval.*interval_seconds"):
        inspect_lines(rows)
    assert np.nanmean(inspect_lines(rows, interval_seconds=600).telemetry.values[:, 0]) == 4


def test_missing_values_become_nan(inspect_lines):
    telemetry = inspect_lines(["0,1,", "60,N/A,2", "120,3", "240,null,-"]).telemetry
    expected = [[1, np.nan], [np.nan, 2], [3, np.nan], [np.nan] * 2, [np.nan] * 2]
    np.testing.assert_array_equal(telemetry.values, expected)


def test_text_columns_are_ignored_unless_requested(inspect_lines):
    rows = [f"{row},10.0.0.1" for row in format_rows()]
    file = inspect_lines(rows, header="timestamp,load,noise,address")
    assert_equals_clean_file(file)
    assert "The column address is not numeric and is ignored." in file.notes
    with pytest.raises(InputError, match=r"line 2: address '10\.0\.0\.1' is not a number"):
        inspect_lines(rows, header="timestamp,load,noise,address", columns=["address"])


def test_half_written_last_line_is_ignored(inspect_lines):
    file = inspect_lines([*format_rows(), "2026-02-04T04:2"], end="")
    assert_equals_clean_file(file)
    assert any("incomplete last line" in note for note in file.notes)


@pytest.mark.parametrize("modulus", [2**32, 2**64])
def test_counters_wrap_and_reset(inspect_lines, modulus):
    increases = 2**20 * np.random.default_rng(0).integers(5, 10, 100)
    counter = [(total - 2**28 - 2**19) % modulus for total in increases.cumsum().tolist()]
    counter[70:] = [value - counter[70] for value in counter[70:]]
    rows = [f"{60 * row},{value}" for row, value in enumerate(counter)]
    with pytest.raises(
        InputError, match=r"rx_bytes resembles a cumulative counter.*counter_columns"
    ):
        inspect_lines(rows, header="time,rx_bytes")

    file = inspect_lines(rows, header="time,rx_bytes", counter_columns=("RX bytes",))
    expected = np.where(np.isin(range(100), [0, 70]), np.nan, increases)
    np.testing.assert_array_equal(file.telemetry.values[:, 0], expected)
    file = inspect_lines(rows, header="time,rx_bytes", gauge_columns=("rx_bytes",))
    assert file.telemetry.values[-1, 0] == counter[-1]


@pytest.mark.parametrize(
    ("last_row", "message"),
    [
        ("1970-01-01T00:01:00Z,1,1", r"contradict .* line 102 \(1970"),
        ("2026-02-30T00:00:00Z,1,1", "line 102: timestamp '2026-02-30T00:00:00Z' is invalid"),
        ("2026-02-04 04:20 CET,1,1", "line 102: timestamp .* numeric offset"),
        ("46057.1805,1,1", "line 102: .*spreadsheet"),
        ("2027-02-01T00:00:00Z,1,1", r"longest gap is from line 101 .* to line 102 \(2027"),
        ("2026-02-04 04.20,1,1", "line 102: timestamp .* hours:minutes"),
        (",1,1", "line 102: timestamp '' is invalid"),
        ("2026-02-04T04:20:00Z,12 Mbps,1", "line 102: load '12 Mbps' is not a number"),
        ("2026-02-04T04:20:00Z,1e39,1", "line 102: load '1e39' exceeds"),
        ('2026-02-04T04:20:00Z,"1,5",1', "line 102: load '1,5' does not have the file's decimal"),
        ("2026-02-04T04:20:00Z,1,5,1", "line 102 has 4 cells"),
        ("2026-02-03T20:00:00Z,7,-90.5", "lines 2 and 102 .* load is 0 and 7"),
    ],
)
def test_errors_name_the_line_and_the_value(inspect_lines, last_row, message):
    with pytest.raises(InputError, match=message):
        inspect_lines([*format_rows(), last_row])


def test_missing_column_lists_the_header(inspect_lines):
    with pytest.raises(InputError, match="no column 'clients'; it has timestamp, load, noise"):
        inspect_lines(format_rows(), columns=["clients"])


CELLS = st.one_of(
    st.sampled_from(["", "0", "60", "1e308", "1,5", '"', "2026-02-03", "1/2/3 4:05", "0001-01-01"]),
    st.floats().map(str),
    st.integers(0, 10**12).map(str),
    st.text(max_size=8),
)


@given(st.lists(st.tuples(CELLS, CELLS).map(";".join), max_size=6))
@example(["0;1", "0.0000001;1", "0.0000002;1"])
@example(["0001-01-01T00:00+05:00;1", "0;1", "1;1"])
def test_arbitrary_rows_give_a_grid_or_an_input_error(tmp_path_factory, rows):
    path = tmp_path_factory.getbasetemp() / "arbitrary.csv"
    path.write_text("\n".join(["timestamp;load", *rows]), encoding="utf-8")
    try:
        telemetry = read_telemetry(path)
    except InputError:
        return
    assert telemetry.interval_seconds > 0
    assert not np.isinf(telemetry.values).any()


@pytest.mark.parametrize("quote", ["", '"'])
def test_line_numbers_continue_across_batches(inspect_lines, quote):
    rows = [f"{quote}{START.timestamp() + 60 * row}{quote},{row % 5},0" for row in range(25_000)]
    assert inspect_lines(rows).telemetry.get_column("load").tolist() == [0, 1, 2, 3, 4] * 5000
    rows[24_000] += "x"
    with pytest.raises(InputError, match="line 24002: noise '0x'"):
        inspect_lines(rows)


def test_counter_that_wraps_every_few_rows_is_not_read_as_a_gauge(inspect_lines):
    increases = 2**20 * np.random.default_rng(0).integers(800, 1200, 200)
    rows = [f"{60 * row},{value}" for row, value in enumerate(increases.cumsum() % 2**32)]
    with pytest.raises(InputError, match="ifinoctets resembles a cumulative counter"):
        inspect_lines(rows, header="time,ifInOctets")
    file = inspect_lines(rows, header="time,ifInOctets", counter_columns=("ifInOctets",))
    np.testing.assert_array_equal(file.telemetry.values[1:, 0], increases[1:])


@pytest.mark.parametrize(
    "times",
    [
        300 * np.flatnonzero(np.random.default_rng(0).random(2000) < 0.1),
        [*range(0, 30_000, 300), 150],
        [*range(0, 30_000, 300), 1],
    ],
    ids=["sparse", "stray_row_halfway", "stray_row_one_second_later"],
)
def test_interval_of_sparse_files_and_of_files_with_a_stray_row(inspect_lines, times):
    rows = [f"{START.timestamp() + time},1,1" for time in times]
    assert inspect_lines(rows).telemetry.interval_seconds == 300


def test_two_stray_quotes_do_not_hide_the_rows_between_them(inspect_lines):
    rows = [row + (',"' if index in (5, 50) else ",") for index, row in enumerate(format_rows())]
    with pytest.raises(InputError, match="line 7: a quoted cell contains the following rows"):
        inspect_lines(rows, header="timestamp,load,noise,remark")
