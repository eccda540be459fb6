import json
import subprocess
import sys

import pytest

pytestmark = pytest.mark.integration

CONTENT = """\
Time;Downlink (Mbps);Site
01/02/2026 08:00;1,5;a
01/02/2026 08:05;2,5;a
01/02/2026 08:15;;a
"""


def run_check(tmp_path, *options):
    path = tmp_path / "telemetry.csv"
    path.write_text(CONTENT)
    command = [sys.executable, "-m", "sparsefed", "check-telemetry", str(path), *options]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def test_json_describes_the_file(tmp_path):
    result = run_check(tmp_path, "--json", "--date-order=day_first", "--time-zone=Europe/Prague")
    summary = json.loads(result.stdout)
    assert summary["row_count"] == 3
    assert summary["interval_seconds"] == 300
    assert summary["first_timestamp"] == "2026-02-01T07:00:00Z"
    assert summary["column_means"] == {"downlink_mbps": 2.0}
    assert summary["missing_value_counts"] == {"downlink_mbps": 2}


def test_text_lists_every_assumption(tmp_path):
    output = run_check(tmp_path, "--date-order=month_first").stdout
    assert "2026-01-02T08:00:00Z to 2026-01-02T08:15:00Z" in output
    assert "site is not numeric" in output
    assert "without an offset are in UTC" in output


def test_ambiguous_file_fails_with_one_line(tmp_path):
    result = run_check(tmp_path)
    assert result.returncode == 1
    (line,) = result.stderr.splitlines()
    assert "line 2" in line
    assert "date_order" in line
