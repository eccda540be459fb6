import pytest

from tests.support.operated_cluster import run_operated_cluster

pytestmark = pytest.mark.integration


def test_replacement_refuses_an_unaffordable_cohort(tmp_path):
    with run_operated_cluster(tmp_path / "cluster") as cluster:
        # The first replacement resets the recipe, and changed settings are checked anyway.
        cluster.read_output("replace-model", "--parameter-count=15000")
        cluster.client.enroll_devices([(f"ap{index}", "Oslo", 128) for index in range(1000)])
        options = "--daily-bytes=100000", "--cohort-size=50", "--round-seconds=180"
        cluster.read_output("configure", *options)

        error = cluster.read_error("replace-model", "--parameter-count=1625000")

        assert "cohort_size 50 does not fit round_seconds 180" in error
        assert cluster.client.get_status().plan.cohort_size == pytest.approx(50)
