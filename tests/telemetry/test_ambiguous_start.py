from contextlib import closing
from datetime import UTC, datetime

import pytest

from sparsefed.errors import InputError
from sparsefed.telemetry.faults import FileFault
from sparsefed.telemetry.follower import TelemetryFollower

STORED_TIME = datetime(2027, 1, 15, 8, tzinfo=UTC).timestamp()


@pytest.mark.xfail(strict=True, raises=InputError, reason="journal/bug-exit-on-firmware-date.md")
def test_start_waits_on_a_firmware_date_with_a_two_digit_year(tmp_path):
    path = tmp_path / "telemetry.csv"
    rows = "".join(f"09/10/23 08:{minute:02},5\n" for minute in range(0, 20, 5))
    path.write_text(f"timestamp,load\n{rows}")
    with closing(TelemetryFollower(path, ["load"], known_time=STORED_TIME)) as follower:
        assert follower.start().row_count == 0
        assert "set date_order" in follower.faults[FileFault.AMBIGUOUS]
