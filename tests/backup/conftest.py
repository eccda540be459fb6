import pytest

from tests.support.backups import train_rounds
from tests.support.operated_cluster import run_operated_cluster


@pytest.fixture
def cluster(tmp_path, request):
    with run_operated_cluster(tmp_path / "cluster", getattr(request, "param", 1)) as cluster:
        cluster.devices = cluster.enroll([("a", "Oslo", 128), ("b", "Lima", 512)])
        cluster.start_next_round()
        train_rounds(cluster, 3)
        yield cluster


@pytest.fixture
def path(cluster, tmp_path):
    """A backup of version 3 with one staged update."""
    cluster.devices[0].contribute()
    assert "version 3 and 2 devices" in cluster.read_output("backup", "--output", tmp_path / "file")
    return tmp_path / "file"
