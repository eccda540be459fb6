"""The fleet's row interval is the median of those that devices report."""

from sparsefed.protocol.faults import DeviceFault
from sparsefed.telemetry.measurements import format_timestamp
from tests.access_point.test_forecast_host import HEADER, INTERVAL_SECONDS, Firmware


def test_ambiguous_file_reports_no_interval(tmp_path):
    firmware = Firmware(tmp_path, row_count=0)
    start_time = firmware.time - 100 * INTERVAL_SECONDS
    lines = [
        f"{format_timestamp(start_time + row * INTERVAL_SECONDS + offset)},{9 + row % 7},{count}\n"
        for row in range(100)
        for count, offset in zip(range(row % 5, 9), [0, 0, 150, 150], strict=False)
    ]
    firmware.path.write_text("".join([HEADER, *lines]))
    firmware.add_rows(1)
    assert firmware.host.forecaster.has_training_data()
    assert not firmware.host.has_training_data()
    assert firmware.host.get_interval_seconds() == 0


def test_file_with_an_invalid_row_reports_its_interval(tmp_path):
    firmware = Firmware(tmp_path)
    firmware.add_rows(1, "text", 3)
    assert firmware.host.get_faults() & DeviceFault.INVALID_FILE
    assert firmware.host.get_interval_seconds() == INTERVAL_SECONDS
