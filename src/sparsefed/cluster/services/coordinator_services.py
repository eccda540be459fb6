"""The processes that run the coordinator: the gateways and the controller."""

import asyncio
import socket
from contextlib import AsyncExitStack, suppress
from functools import cache, partial

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from sparsefed.cluster.config.credential_files import read_certificate
from sparsefed.cluster.config.initial_weights import read_initial_weights
from sparsefed.cluster.config.lattice import check_lattice
from sparsefed.cluster.config.tls import create_gateway_context
from sparsefed.cluster.node.current_model import (
    load_current_model,
    reload_if_replaced,
    watch_model,
)
from sparsefed.cluster.node.encrypted_credentials import EncryptedCredentials
from sparsefed.cluster.node.life_cycle import INITIALIZED_PHASES, RECOVERED_PHASES, Event, Phase
from sparsefed.cluster.node.merge_peers import RingMergePeers
from sparsefed.cluster.node.outcome_witness import ask_witness
from sparsefed.cluster.node.runtime import FatalNodeError, Node
from sparsefed.cluster.node.status import NodeClockReader, list_nodes
from sparsefed.cluster.node.stores import ReplicatedStores, Stores, open_stores, read_membership
from sparsefed.cluster.rotation.certificate_route import NodeCertificates
from sparsefed.cluster.rotation.configuration_state import (
    maintain_configuration,
    read_certificate_stage,
    read_configuration_state,
)
from sparsefed.cluster.rotation.revocation_sync import (
    PageSaver,
    maintain_revocation_files,
    record_earlier_settings,
    store_saved_revocations,
)
from sparsefed.cluster.services.membership_changes import MembershipChanges
from sparsefed.cluster.services.shared_secret import check_secret
from sparsefed.coordinator.clock.driver import ClockDriver
from sparsefed.coordinator.clock.request_time import wait_for_cluster_time
from sparsefed.coordinator.clock.simulated_clock import SimulatedClockDriver
from sparsefed.coordinator.clock.wall_clock import WallClockDriver
from sparsefed.coordinator.gateway.device_listener import serve_devices
from sparsefed.coordinator.gateway.handler import Gateway
from sparsefed.coordinator.gateway.steering import Steering
from sparsefed.coordinator.leader.loop import Leader
from sparsefed.coordinator.migration.metadata import migrate_metadata
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.control import initialize_cluster
from sparsefed.coordinator.state.view import RestoreInProgressError, read_view
from sparsefed.errors import InputError
from sparsefed.model.digest import compute_model_digest
from sparsefed.network.listening import stop_listening
from sparsefed.operations.api import create_operator_application
from sparsefed.operations.backup.freshness import record_first_configuration, record_start_time
from sparsefed.operations.node import NodeInterface
from sparsefed.operations.simulation_api import list_simulation_routes
from sparsefed.process.cores import count_usable_cores
from sparsefed.process.threads import set_thread_count
from sparsefed.storage.blobs import BlobUnavailableError
from sparsefed.storage.metadata import MetadataStore, MetadataUnavailableError

_RETRY_SECONDS = 0.05
_OPTIMIZER_THREAD_COUNT = 4  # With more, contention for the GIL makes a step slower.


async def run_gateway(server_socket: socket.socket, steering: Steering, node: Node) -> None:
    """Serve devices. While the node recovers or is slow the port is closed, so they try another."""
    async with open_stores(node) as stores, AsyncExitStack() as stack:
        context = _create_context(node, stores)
        gateway = Gateway(context, node.cluster_config.load_authority("device"))
        # The bytes of a simulated device must not depend on the speed of the host.
        if node.cluster_config.simulated_start_time is None:
            stack.callback(asyncio.create_task(_forward_isolation(node, gateway)).cancel)
        tls_context = create_gateway_context(node.cluster_config, node.name)
        await node.life_cycle.wait_for_phase(*RECOVERED_PHASES)
        await wait_for_cluster_time(context)
        if isinstance(stores, ReplicatedStores):  # A single node's read takes no round trip.
            stack.callback(asyncio.create_task(gateway.follow_view()).cancel)
        while True:
            await node.life_cycle.wait_for_phase(Phase.STARTING_GATEWAYS, Phase.SERVING)
            server_socket.listen(socket.SOMAXCONN)
            async with serve_devices(
                gateway, server_socket.dup(), tls_context, node.record_device_activity, steering
            ) as listener:
                node.life_cycle.apply_event(Event.GATEWAY_STARTED)
                try:
                    await node.life_cycle.wait_for_phase(Phase.SLOW, Phase.LOADING_TABLE)
                finally:
                    if node.life_cycle.phase is not Phase.SERVING:
                        stop_listening(server_socket)
                listener.reset_connections()


async def _forward_isolation(node: Node, gateway: Gateway) -> None:
    while True:
        await node.life_cycle.wait_until(node.is_cut_off)
        gateway.set_isolated(True)
        await node.life_cycle.wait_until(lambda: not node.is_cut_off())
        gateway.set_isolated(False)


async def run_controller(node: Node) -> None:
    """Serve the operator API and compete for the leadership."""
    set_thread_count(min(count_usable_cores(), _OPTIMIZER_THREAD_COUNT))
    async with open_stores(node) as stores:
        context = _create_context(node, stores)
        clock, clock_routes = _create_clock_driver(node, stores, context)
        leader = Leader(context, clock)
        interface = _create_interface(node, stores, context)
        application = create_operator_application(context, leader, interface)
        credentials = _encrypt_credentials(node, stores.metadata)
        certificates, initialized = NodeCertificates(node, stores.metadata), asyncio.Event()
        application.middlewares.append(_create_startup_middleware(node, initialized))
        page_saver = PageSaver(node.cluster_config, context.metadata)
        application.middlewares.append(page_saver.save_before_response)
        application.add_routes([*clock_routes, *certificates.list_routes()])
        if isinstance(stores, ReplicatedStores):
            application.add_routes(MembershipChanges(node, stores).list_routes())
        async with node.serve(application, "operator", node.config.operator_port):
            await _initialize_cluster(node, context, interface, certificates, credentials)
            initialized.set()
            await node.life_cycle.wait_for_phase(*RECOVERED_PHASES)
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(maintain_configuration(node, context.metadata))
                tasks.create_task(
                    maintain_revocation_files(node.cluster_config, context, page_saver)
                )
                tasks.create_task(watch_model(node, context))
                tasks.create_task(record_start_time(context, interface))
                tasks.create_task(certificates.watch_rotation())
                await leader.run()


async def _initialize_cluster(
    node: Node,
    context: CoordinatorContext,
    interface: NodeInterface,
    certificates: NodeCertificates,
    credentials: EncryptedCredentials,
) -> None:
    config = node.cluster_config

    @cache
    def compute_digest() -> bytes:
        manifest, path = config.load_manifest(), config.find_initial_weights()
        weights = read_initial_weights(path, manifest) if path else None
        return compute_model_digest(manifest, weights)

    while node.life_cycle.phase not in INITIALIZED_PHASES:
        try:
            await migrate_metadata(
                context.metadata, context.blobs, config.uses_etcd, node.set_migration_reason
            )
            await certificates.drop_revoked_authorities()
            await check_secret(node, credentials)
            await credentials.encrypt_plain_values()
            await store_saved_revocations(config, context.metadata)
            if not await context.model.read_head():
                check_lattice(context.manifest, config.settings)
            await context.model.register_model(compute_digest())
            await initialize_cluster(context, config.settings, config.simulated_start_time)
            with suppress(RestoreInProgressError):
                await reload_if_replaced(node, context)
                await record_first_configuration(context, interface)
                await record_earlier_settings(context)
            node.life_cycle.apply_event(Event.CONFIGURATION_CHECKED)
            return
        except (MetadataUnavailableError, BlobUnavailableError):
            await asyncio.sleep(_RETRY_SECONDS)
        except InputError as error:
            raise FatalNodeError(f"{config.directory}: {error}") from error


def _create_startup_middleware(node: Node, initialized: asyncio.Event) -> Middleware:
    """Until its files are checked, a node could enroll a device with a wrong secret or model."""

    @web.middleware
    async def check_initialization(request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.path.startswith("/v1/") and not initialized.is_set():
            raise web.HTTPServiceUnavailable(text=node.get_unready_reason())
        return await handler(request)

    return check_initialization


def _create_clock_driver(
    node: Node, stores: Stores, context: CoordinatorContext
) -> tuple[ClockDriver, list[web.RouteDef]]:
    """Return the driver, and the operator routes that it needs."""
    if node.cluster_config.simulated_start_time is None:
        return WallClockDriver(context, NodeClockReader(node, stores).read_clocks), []
    driver = SimulatedClockDriver(context)
    return driver, list_simulation_routes(driver.barrier)


def _encrypt_credentials(node: Node, metadata: MetadataStore) -> EncryptedCredentials:
    return EncryptedCredentials(metadata, node.first_secret, node.storage_keys)


def _create_context(node: Node, stores: Stores) -> CoordinatorContext:
    manifest, model_version = load_current_model(node)
    replicated = stores if isinstance(stores, ReplicatedStores) else None
    return CoordinatorContext(
        node_name=node.name,
        manifest=manifest,
        model_version=model_version,
        metadata=_encrypt_credentials(node, stores.metadata),
        blobs=stores.blobs,
        cache_directory=node.cache_directory,
        is_node_slow=lambda: node.is_slow() or bool(node.state.is_blob_quorum_missing),
        is_quorum_slow=node.is_quorum_slow,
        is_failing_over=node.is_failing_over,
        has_saturated_links=node.has_saturated_links,
        merge_peers=RingMergePeers(node, replicated) if replicated else None,
        witness=partial(ask_witness, node, replicated) if replicated else None,
        report_stale_table=node.report_stale_table,
    )


def _create_interface(node: Node, stores: Stores, context: CoordinatorContext) -> NodeInterface:
    config = node.cluster_config

    async def list_device_addresses() -> tuple[str, ...]:
        members = (await read_membership(node, stores)).remaining_nodes
        addresses = config.device_addresses or [member.device_address for member in members]
        announced = (await read_view(context)).control.settings.device_addresses or ()
        return tuple(dict.fromkeys([*announced, *addresses]))

    return NodeInterface(
        name=node.name,
        read_configuration_state=partial(
            read_configuration_state, context.metadata, read_certificate_stage(config)
        ),
        list_device_addresses=list_device_addresses,
        device_authority_certificate=config.get_authority_path("device").read_text("utf-8"),
        list_nodes=partial(list_nodes, node, stores),
        get_unready_reason=node.get_unready_reason,
        lacks_quorum=lambda: node.is_waiting_for_quorum() or bool(node.state.is_isolated),
        initial_weights_path=config.find_initial_weights(),
        rotated_device_authorities=tuple(
            read_certificate(config.get_device_authority_path(generation))
            for generation in config.list_device_generations()
        ),
    )
