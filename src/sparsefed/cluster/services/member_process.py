"""The process that runs a voter's etcd member, and answers the other voters' queries about it."""

from contextlib import AsyncExitStack

from sparsefed.cluster.node.peers import create_peer_session
from sparsefed.cluster.node.runtime import Node
from sparsefed.cluster.services.shared_secret import create_secret_route
from sparsefed.etcd.comparison.database_witnesses import DatabaseWitnesses
from sparsefed.etcd.member_service import MemberService
from sparsefed.etcd.start.report_exchange import ReportExchange


async def run_member_service(node: Node) -> None:
    async with AsyncExitStack() as stack:
        session = await stack.enter_async_context(
            create_peer_session(node.cluster_config, node.name)
        )
        exchange = ReportExchange(node, session)
        witnesses = DatabaseWitnesses(node, session, exchange.list_possible_voters)
        routes = [*exchange.list_routes(), *witnesses.list_routes(), create_secret_route(node)]
        await stack.enter_async_context(node.serve_reports(routes))
        client = node.create_etcd_client(list_voters=exchange.list_possible_voters)
        client.accepts_sole_voter = True  # Otherwise no second voter could ever join it.
        stack.push_async_callback(client.aclose)
        await MemberService(node, client, session, exchange, witnesses).run()
