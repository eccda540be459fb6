"""Which columns a source accepts for a new model, and the rows that it then makes again."""

import json
import math

import pytest

from sparsefed.access_point.row_feed import open_row_source
from sparsefed.device.host import Host
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.errors import InputError
from sparsefed.samples.json_lines import SampleFile
from sparsefed.samples.sample import Sample, SampleSource
from sparsefed.telemetry.measurements import format_timestamp
from sparsefed.telemetry.read_options import ReadOptions
from tests.support.access_point import START_TIME

OPTIONS = ReadOptions(interval_seconds=60)


class QueuedSamples(SampleSource):
    def __init__(self, rows=(), offset=START_TIME, **values):
        super().__init__("queue")
        self.samples = [Sample("a", 60 * row, offset + 60 * row, values) for row in rows]

    def read_samples(self):
        samples, self.samples = self.samples, []
        return samples


def format_samples(rows, offset=START_TIME, boot_id="a"):
    values = {"load": 1, "clients": 2}
    times = ({"uptime_seconds": 60 * row, "timestamp": offset + 60 * row} for row in rows)
    return "".join(json.dumps({"boot_id": boot_id, **x, "values": values}) + "\n" for x in times)


def read_source(telemetry, storage, *columns):
    """Return the source at the end of its input, and the dates of the rows to forecast."""
    source = open_row_source(telemetry, OPTIONS, columns, storage, Host())
    while source.read_rows():
        pass
    dates = source.log.list_rows()[0].tolist()
    pending_dates, source.log.pending_count = dates[len(dates) - source.log.pending_count :], 0
    source.log.commit(60, is_final=True)
    return source, pending_dates


def test_column_without_a_finite_value_is_refused():
    samples = QueuedSamples(range(5), load=1.0, uplink=2.0, clients=math.nan)
    source, _ = read_source(samples, MemoryStorage(), "load")
    source.check_columns(("uplink", "clients"))
    with pytest.raises(InputError, match="'clients', only in load, uplink"):
        source.check_columns(("clients",))


def test_new_target_waits_for_the_first_sample_after_a_restart():
    read_source(QueuedSamples(range(5), load=1.0), storage := MemoryStorage(), "load")
    source, _ = read_source(QueuedSamples(), storage, "load")
    source.check_columns(("load", "clients"))
    with pytest.raises(InputError, match="'clients'"):
        source.check_columns(("clients",))


def test_end_of_the_file_decides_after_a_restart(tmp_path):
    (path := tmp_path / "samples").write_text(format_samples(range(1_000)))
    read_source(SampleFile(path), storage := MemoryStorage(), "load")
    source, _ = read_source(SampleFile(path), storage, "load")
    source.check_columns(("clients",))
    with pytest.raises(InputError, match="'uplink'"):
        source.check_columns(("uplink",))


def test_csv_column_that_has_been_empty_for_a_day_is_refused(tmp_path):
    lines = (
        f"{format_timestamp(START_TIME + 3_600 * row)},1,2,{3 if row < 10 else ''}\n"
        for row in range(50)
    )
    (path := tmp_path / "rows.csv").write_text("timestamp,load,uplink,clients\n" + "".join(lines))
    source, _ = read_source(path, MemoryStorage(), "load")
    source.check_columns(("uplink",))
    with pytest.raises(InputError, match="'clients'"):
        source.check_columns(("clients",))


@pytest.mark.parametrize("columns", [("load", "clients"), ("clients",)])
@pytest.mark.parametrize("is_rotated", [False, True])
@pytest.mark.parametrize(
    ("earlier_lines", "offset"),
    [
        pytest.param(format_samples(range(20), 0), START_TIME, id="clock set later"),
        pytest.param(format_samples(range(20), 0, "b"), START_TIME, id="earlier boot unset"),
        pytest.param(format_samples(range(20), 0, "b"), 0, id="never set"),
        pytest.param(format_samples(range(20), START_TIME + 9e4), START_TIME, id="set back"),
    ],
)
def test_no_old_sample_becomes_a_new_row(tmp_path, earlier_lines, offset, is_rotated, columns):
    text = earlier_lines + format_samples(range(20, 60), offset)
    (path := tmp_path / "samples").write_text(text)
    _, dates = read_source(SampleFile(path), storage := MemoryStorage(), "load")
    lines = text.splitlines(keepends=True)[10 * is_rotated :]
    path.write_text("".join(lines) + format_samples([60], offset))
    source, pending_dates = read_source(SampleFile(path), storage, *columns)
    assert pending_dates == [dates[-1] + 60]
    assert (source.log.create_telemetry(pending_dates[0], 60, 0).values[-41:] > 0).all()


def test_stream_without_a_clock_continues_its_dates():
    _, dates = read_source(
        QueuedSamples(range(50), 0, load=1.0), storage := MemoryStorage(), "load"
    )
    samples = QueuedSamples(range(50, 52), 0, load=1.0)
    assert read_source(samples, storage, "load", "clients")[1] == [dates[-1] + 60, dates[-1] + 120]


@pytest.mark.parametrize("step", [1, 0.25], ids=["one sample for each row", "open row"])
def test_row_from_before_a_backward_step_is_not_forecast_again(tmp_path, step):
    rows = [step * index for index in range(round(40.5 / step))]
    text = format_samples(x for x in rows if x < 30)
    text += format_samples((x for x in rows if x >= 30), offset := START_TIME - 1_200)
    (path := tmp_path / "samples").write_text(text)
    _, dates = read_source(SampleFile(path), storage := MemoryStorage(), "load")
    assert read_source(SampleFile(path), storage, "load", "clients")[1] == []
    path.write_text(text + format_samples((rows[-1] + x for x in rows[1:] if x <= 1), offset))
    assert read_source(SampleFile(path), storage, "load", "clients")[1] == [dates[-1] + 60]
