"""A cluster needs a backup every day."""

import re

import pytest

from sparsefed.units import SECONDS_PER_HOUR
from tests.support.dashboard import open_dashboard, run_rounds
from tests.support.operated_cluster import START_TIME

pytestmark = pytest.mark.integration


def read_backup_metrics(cluster):
    """Return `backup_needed`, the last backup's time, and the conditions of the backup alert."""
    authorization = f"Bearer {cluster.config.load_operator_token()}"
    text = cluster.send_request("GET", "/metrics", authorization)[2].decode()
    values = [
        float(re.search(rf"^sparsefed_{name} (.*)", text, re.MULTILINE)[1])
        for name in ("backup_needed", "last_backup_timestamp_seconds")
    ]
    return *values, re.findall(r'alert="SparsefedBackupNeeded",condition="(\w+)"', text)


def test_missing_or_old_backup_needs_attention(cluster, devices, tmp_path):
    run_rounds(cluster, devices, 23)
    assert cluster.read_status()["health"] == "Training is healthy"
    cluster.cluster.nodes["node0"].kill()  # A restart does not start the first day again.
    cluster.cluster.nodes["node0"].start()
    cluster.cluster.wait_until_ready()
    run_rounds(cluster, devices, 1)
    assert "WARNING: The cluster has run for over a day without" in cluster.read_output("status")
    assert read_backup_metrics(cluster) == (1, 0, ["backup_missing"])

    cluster.read_output("backup", "--output", tmp_path / "backup")
    backup_time = START_TIME + 24 * SECONDS_PER_HOUR
    run_rounds(cluster, devices, 25)
    assert cluster.read_status()["health"] == "Training is healthy"
    assert read_backup_metrics(cluster) == (0, backup_time, [])

    run_rounds(cluster, devices, 1)
    assert read_backup_metrics(cluster) == (1, backup_time, ["backup_old"])
    with open_dashboard(cluster, 1280) as page:
        assert "it is from 2024-10-05 00:00:00 UTC" in page.locator("#health.warning").inner_text()
        assert "(1 day, 2:00:00 ago)" in page.locator("#rounds").inner_text()
