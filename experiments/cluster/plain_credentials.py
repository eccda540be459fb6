"""Tries to purge a value that etcd once stored in plain text, as an upgrade would have to.

Run as root, in a private mount namespace: the first node's data is on an ext4 image, whose blocks
show what a discarded disk has. See journal/bugs/discarded-disk-holds-credentials.md.
"""

import asyncio
import secrets
import subprocess
import tempfile
import time
from contextlib import aclosing
from pathlib import Path

from aetcd.rpc import rpc_pb2

from sparsefed.cluster.config.cluster_config import PeerService
from sparsefed.cluster.node.runtime import Node
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.storage.etcd_store import EtcdStore

# A leader sends its log instead of a snapshot for 5,000 entries before its last snapshot, which it
# takes every 1,000 entries.
PADDING_ENTRY_COUNT = 6_100


async def purge_value(cluster: LocalCluster, image_path: Path) -> None:
    value, start_time = secrets.token_hex(32).encode(), time.monotonic()
    node = Node(cluster.config, "node0", image_path.parent)

    def print_copies(step: str) -> None:
        paths = (cluster.config.directory / "data").rglob("*")
        names = [path.name[-6:] for path in paths if path.is_file() and value in path.read_bytes()]
        subprocess.run(["sync", "--file-system", cluster.nodes["node0"].data_directory], check=True)
        count = image_path.read_bytes().count(value)
        seconds = time.monotonic() - start_time
        print(f"{seconds:3.0f} s, {step}: files {names}, {count} copies in the image", flush=True)

    def rejoin_voters() -> None:
        for voter in cluster.nodes.values():
            voter.kill()  # Without a stop record, it replaces its data with a copy.
            voter.start()
            cluster.wait_until_ready()

    async with aclosing(node.create_etcd_client()) as client:
        store = EtcdStore(client)
        await store.transact({}, {"credential": value})
        await asyncio.sleep(11)  # etcd commits its database every 10 s.
        revision = await store.transact({}, {"credential": b"encrypted"})
        print_copies("overwritten")
        await client.write("Compact", rpc_pb2.CompactionRequest(revision=revision, physical=True))
        for voter in cluster.config.nodes:
            address = voter.get_peer_address(PeerService.ETCD_CLIENT)
            async with aclosing(node.create_etcd_client([address])) as member:
                await member.write("Defragment", rpc_pb2.DefragmentRequest())
            await asyncio.sleep(5)
            cluster.wait_until_ready()
        print_copies("compacted and defragmented")
        rejoin_voters()
        print_copies("every voter has rejoined")
        for _ in range(PADDING_ENTRY_COUNT // 100):
            await asyncio.gather(*(store.transact({}, {f"pad/{i}": b""}) for i in range(100)))
        rejoin_voters()
        print_copies("log padded, and every voter has rejoined again")


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        image_path, manifest = Path(name, "image"), create_manifest(ForecasterConfig(15_000))
        cluster = LocalCluster.create(Path(name, "cluster"), 3, manifest)
        (mount_point := cluster.nodes["node0"].data_directory).mkdir(parents=True)
        subprocess.run(["mkfs.ext4", "-q", image_path, "1G"], check=True)
        subprocess.run(["mount", "-o", "loop", image_path, mount_point], check=True)
        try:
            with cluster:
                asyncio.run(purge_value(cluster, image_path))
        finally:
            subprocess.run(["umount", "--lazy", mount_point], check=True)


if __name__ == "__main__":
    main()
