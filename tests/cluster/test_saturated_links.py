"""etcd and the blobs share each link's queue. Shaping a link needs root, so a delay stands in."""

from itertools import permutations

import pytest

from tests.support.scripted_fleet import run_fleet

LINK_BITS_PER_SECOND = 5_000_000
DEVICE_COUNT = 300
QUEUED_BYTES_PER_DEVICE = 20_000
QUEUE_SECONDS = DEVICE_COUNT * QUEUED_BYTES_PER_DEVICE * 8 / LINK_BITS_PER_SECOND


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="etcd's messages have no priority, so a full queue looks like a lost quorum",
)
def test_upload_is_acknowledged_while_all_links_have_full_queues(tmp_path):
    with run_fleet(tmp_path, 3, 3, node_count=3, partitionable=True) as fleet:
        device, cluster = fleet.devices[0], fleet.cluster
        device.train()

        cluster.set_delays(dict.fromkeys(permutations(cluster.nodes, 2), QUEUE_SECONDS))

        if not device.try_upload():
            pytest.fail("the upload got no verdict")
