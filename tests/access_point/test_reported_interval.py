"""The fleet's row interval is the median of those that devices report."""

from sparsefed.protocol.faults import DeviceFault
from tests.access_point.test_forecast_host import INTERVAL_SECONDS, Firmware


def test_ambiguous_file_reports_no_interval(tmp_path):
    firmware = Firmware(tmp_path)
    for _ in range(3):
        firmware.add_rows(1)
        firmware.time -= INTERVAL_SECONDS - 10
        firmware.add_rows(1)
    assert firmware.host.forecaster.has_training_data()
    assert not firmware.host.has_training_data()
    assert firmware.host.get_interval_seconds() == 0


def test_file_with_an_invalid_row_reports_its_interval(tmp_path):
    firmware = Firmware(tmp_path)
    firmware.add_rows(1, "text", 3)
    assert firmware.host.get_faults() & DeviceFault.INVALID_FILE
    assert firmware.host.get_interval_seconds() == INTERVAL_SECONDS
