"""A release becomes active once every member has registered with it, and then stays active."""

import asyncio
from types import SimpleNamespace

import msgspec

from sparsefed.cluster.node.membership import Membership, MembershipCache
from sparsefed.cluster.node.registration import _apply_membership
from sparsefed.coordinator.state.records import MEMBERSHIP_KEY
from sparsefed.coordinator.state.releases import RELEASE_0_3, is_release_active
from sparsefed.local_cluster.ports import create_node_config
from sparsefed.storage.blobs import get_incarnation_key
from sparsefed.storage.sqlite_store import SqliteStore
from sparsefed.version import VERSION_CODE

MEMBERS = tuple(create_node_config(f"node{i}", "127.0.0.1", 1000 + 10 * i) for i in range(3))


def test_release_is_active_only_after_the_last_member_has_registered(tmp_path):
    async def register_node(name, metadata):
        cache = MembershipCache(tmp_path / f"{name}.json", MEMBERS)
        [config] = [member for member in MEMBERS if member.name == name]
        state = SimpleNamespace(incarnation=0)
        node = SimpleNamespace(name=name, config=config, membership=cache, state=state)
        await _apply_membership(node, metadata, asyncio.Event())
        return await is_release_active(metadata, RELEASE_0_3)

    async def run_upgrade(metadata):
        released_values = {get_incarnation_key(member.name): b"" for member in MEMBERS}
        membership = msgspec.json.encode(Membership(nodes=MEMBERS))
        await metadata.transact({}, released_values | {MEMBERSHIP_KEY: membership})

        assert not await register_node("node0", metadata)
        assert not await register_node("node1", metadata)
        await metadata.transact({}, {get_incarnation_key("node0"): b""})  # A downgrade.
        assert not await register_node("node2", metadata)
        assert await register_node("node0", metadata)

        assert not await is_release_active(metadata, VERSION_CODE + 1)
        await metadata.transact({}, released_values)
        assert await is_release_active(metadata, RELEASE_0_3)
        (entry,) = await metadata.read([MEMBERSHIP_KEY])
        assert msgspec.json.decode(entry.value)["format_version"] > 2, "0.3.0 must refuse it"
        await metadata.close()

    asyncio.run(run_upgrade(SqliteStore(tmp_path / "metadata.sqlite")))
