import pytest

from sparsefed.cluster.node.checksummed_json import (
    CorruptFileError,
    read_checksummed_json,
    write_checksummed_json,
)
from sparsefed.cluster.node.disk_identity import DiskIdentity


def test_every_flipped_bit_is_detected_also_in_the_name_of_the_checksum(tmp_path):
    path = tmp_path / "identity.json"
    write_checksummed_json(path, DiskIdentity(cluster_id="678f84a61b8d3472", node_name="node1"))
    content = path.read_bytes()
    for bit_index in range(8 * len(content)):
        path.write_bytes((int.from_bytes(content) ^ 1 << bit_index).to_bytes(len(content)))
        with pytest.raises(CorruptFileError):
            read_checksummed_json(path, DiskIdentity)
