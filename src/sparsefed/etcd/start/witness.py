"""A non-voter's record of how far the voters have come, which it shows them in a cold start."""

import asyncio
from contextlib import suppress
from typing import NoReturn

from aiohttp import web

from sparsefed.cluster.config.cluster_config import PeerService
from sparsefed.cluster.node.checksummed_json import (
    CorruptFileError,
    read_checksummed_json,
    write_checksummed_json,
)
from sparsefed.cluster.node.peers import call_peer, create_peer_session
from sparsefed.cluster.node.runtime import Node
from sparsefed.etcd.start.report_exchange import REPORT_PATH, WITNESS_PATH
from sparsefed.etcd.start.reports import Report, WitnessRecord
from sparsefed.operations.json_bodies import create_json_response

_POLL_SECONDS = 5.0


async def serve_witness_record(node: Node) -> NoReturn:
    path = node.data_directory / "witness.json"

    def load_record() -> WitnessRecord | None:
        with suppress(CorruptFileError, OSError):
            return read_checksummed_json(path, WitnessRecord)
        return None

    async def handle_request(_request: web.Request) -> web.Response:
        if (record := load_record()) is None:
            raise web.HTTPNotFound
        return create_json_response(record)

    async with (
        create_peer_session(node.cluster_config, node.name) as session,
        node.serve_reports([web.get(WITNESS_PATH, handle_request)]),
    ):
        while True:
            voters = node.membership.load().voters
            reports = await asyncio.gather(
                *(
                    call_peer(session, voter, PeerService.COLD_START, REPORT_PATH, Report)
                    for voter in voters
                )
            )
            stored = load_record()
            if (record := _select_record(stored, reports)) and record != stored:
                with suppress(OSError):  # A full disk keeps the earlier record.
                    await asyncio.to_thread(write_checksummed_json, path, record)
            await asyncio.sleep(_POLL_SECONDS)


def _select_record(
    stored: WitnessRecord | None, reports: list[Report | None]
) -> WitnessRecord | None:
    """A minority can lag, so only a majority lowers `stored`, as after an accepted loss."""
    records = [
        WitnessRecord(report.running_history, report.commit_index)
        for report in reports
        if report and report.running_history
    ]
    if not records:
        return stored
    newest = max(records, key=lambda record: (record.history.start_time, record.commit_index))
    if (
        stored
        and 2 * len(records) <= len(reports)
        and not newest.history.conflicts_with(stored.history)
    ):
        return max(stored, newest, key=lambda record: record.commit_index)
    return newest
