import pytest

from tests.support.operated_cluster import run_operated_cluster


@pytest.mark.xfail(strict=True, reason="journal/bug-repeated-enroll-keeps-model-digest.md")
def test_repeated_enrollment_records_the_current_model_digest(tmp_path):
    def enroll_device(name):
        options = "--device=a", "--site=Oslo", "--tier=128"
        cluster.read_output("enroll", *options, "--output-directory", tmp_path / name)
        return (tmp_path / name / "state" / "epoch").read_bytes()

    with run_operated_cluster(tmp_path / "cluster") as cluster:
        enroll_device("repeated")
        cluster.read_output("replace-model", "--parameter-count=15000", "--seed=3")

        assert enroll_device("repeated") == enroll_device("new")
