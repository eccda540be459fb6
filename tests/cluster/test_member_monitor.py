"""The reports of a voter and the record of a non-voter, while members stop or lag."""

import asyncio
from contextlib import suppress

import pytest

from sparsefed.cluster.node.checksummed_json import read_checksummed_json, write_checksummed_json
from sparsefed.cluster.node.runtime import Node
from sparsefed.etcd import monitor
from sparsefed.etcd.comparison.verification import CorruptMemberError
from sparsefed.etcd.files.history import History
from sparsefed.etcd.start import witness
from sparsefed.etcd.start.reports import Report, WitnessRecord
from sparsefed.storage.metadata import MetadataUnavailableError
from tests.support.etcd import SilentWitnesses, create_local_cluster, serve_exchanges
from tests.support.polling import TIMEOUT_SECONDS

pytestmark = pytest.mark.integration


async def test_cancelled_monitor_does_not_withdraw_the_next_report(tmp_path, monkeypatch):
    node = Node(create_local_cluster(tmp_path / "cluster").config, "node0", tmp_path)
    has_started = asyncio.Event()

    async def wait_forever(*_):
        await asyncio.Future()

    async def fail_at_cancellation(*_):
        has_started.set()
        with suppress(asyncio.CancelledError):
            await wait_forever()
        raise CorruptMemberError("the log ends early")

    async def fail_without_quorum(*_):
        raise MetadataUnavailableError

    monkeypatch.setattr(monitor, "scrub_log", fail_at_cancellation)
    monkeypatch.setattr(monitor, "compact_history", wait_forever)
    monkeypatch.setattr(monitor.etcd_members, "list_members", fail_without_quorum)
    for name in ("_scrub_each_database", "_poll_member"):
        monkeypatch.setattr(monitor.MemberMonitor, name, wait_forever)
    async with serve_exchanges(tmp_path / "exchanges", [None] * 3) as (exchange, *_):
        witnesses = SilentWitnesses()
        witnesses.check_request = asyncio.Event()
        member_monitor = monitor.MemberMonitor(node, None, exchange, witnesses, False)
        task = asyncio.create_task(member_monitor.run())
        await asyncio.wait_for(has_started.wait(), TIMEOUT_SECONDS)

        task.cancel()
        exchange.publish_log(None)
        report_id = exchange.report.report_id
        with suppress(asyncio.CancelledError):
            await task

        assert exchange.report.report_id == report_id


@pytest.mark.parametrize(
    ("commit_indices", "expected_index"),
    [([None, None, 400], 600), ([400, 700, None], 700), ([None, 400, 410], 410)],
    ids=["lagging_minority", "lagging_first_voter", "recovered_majority"],
)
async def test_only_a_majority_lowers_the_record_of_a_non_voter(
    tmp_path, monkeypatch, commit_indices, expected_index
):
    node = Node(create_local_cluster(tmp_path / "cluster", 4).config, "node3", tmp_path)
    history, path = History(identifiers={"cluster_id": "1"}), tmp_path / "witness.json"
    write_checksummed_json(path, WitnessRecord(history, 600))
    polls = asyncio.Queue()

    async def send_report(_session, voter, *_):
        if voter.name == "node0":
            polls.put_nowait(None)
        index = commit_indices[int(voter.name[-1])]
        membership = node.membership.load()
        return index and Report(membership=membership, running_history=history, commit_index=index)

    monkeypatch.setattr(witness, "call_peer", send_report)
    monkeypatch.setattr(witness, "_POLL_SECONDS", 0.01)
    async with asyncio.timeout(TIMEOUT_SECONDS), asyncio.TaskGroup() as tasks:
        task = tasks.create_task(witness.serve_witness_record(node))
        for _ in range(2):
            await polls.get()
        task.cancel()

    assert read_checksummed_json(path, WitnessRecord).commit_index == expected_index
