"""The root process of a node: it forks the services, restarts them and stops them in order.

It imports the services' modules once and has no threads, so that forking stays safe and a node
starts in the time of one import.
"""

import asyncio
import gc
import itertools
import multiprocessing
import os
import resource
import signal
import socket
import sys
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from multiprocessing.process import BaseProcess
from typing import Any, cast

import structlog
import uvloop

from sparsefed.aggregation.validation import compile_validation
from sparsefed.cluster.node.life_cycle import RUNNING_PHASES, Event, Phase
from sparsefed.cluster.node.runtime import FatalNodeError, Node
from sparsefed.cluster.services.coordinator_services import run_controller, run_gateway
from sparsefed.cluster.services.member_process import run_member_service
from sparsefed.cluster.services.storage_service import run_storage_service
from sparsefed.coordinator.devices.log import get_lock_path
from sparsefed.coordinator.downloads.differences import compile_differences
from sparsefed.coordinator.gateway.steering import create_steering
from sparsefed.errors import InputError
from sparsefed.network.listening import bind_socket
from sparsefed.process.allocator import configure_allocator
from sparsefed.process.cores import count_usable_cores
from sparsefed.process.logs import configure_logging
from sparsefed.process.parent_death import exit_with_parent
from sparsefed.process.processes import set_process_name
from sparsefed.process.watchdog import Heartbeat, Watchdog

STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT}
POLL_SECONDS = 0.1
# The last delay exceeds the leader's lease, so that another node replaces a crashing controller.
RESTART_DELAYS_SECONDS = (0.0, 1.0, 5.0)
STABLE_RUN_SECONDS = 60.0
# A service that has reached the last delay counts as working only after it has run this long.
PROBATION_SECONDS = 10.0
STOP_TIMEOUT_SECONDS = 10.0
# A stop record needs a pass over etcd's log, which takes 12 s if it is full of lease renewals.
MEMBER_STOP_TIMEOUT_SECONDS = 50.0
# A gateway costs memory even while the earlier ones leave it no connections.
MAXIMUM_DEFAULT_GATEWAY_COUNT = 4
# With Python's default of 700, the objects of the requests in progress are traversed many times.
GARBAGE_COLLECTION_THRESHOLD = 20_000

logger = structlog.get_logger()


@dataclass
class Service:
    role: str
    run: Callable[[Node], Coroutine[Any, Any, None]]
    process: BaseProcess | None = None
    watchdog: Watchdog | None = None
    start_time: float = 0.0
    crash_count: int = 0

    def is_crashing(self) -> bool:
        is_on_probation = time.monotonic() < self.start_time + PROBATION_SECONDS
        return self.crash_count >= len(RESTART_DELAYS_SECONDS) and is_on_probation


def supervise_node(node: Node) -> None:
    """Run the node until SIGTERM or SIGINT, its removal, a restart request or a fatal error."""
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    configure_allocator()
    device_socket = bind_socket(node.config.get_listen_host(), node.config.device_port)
    stages, life_cycle = _list_stages(node, device_socket), node.life_cycle
    logger.info("node_started", device_address=node.config.device_address)
    try:
        gc.freeze()  # Otherwise each child's first collection would copy the pages of all modules.
        # Only the gateways need the kernels, so the other services recover during the compilation.
        for service in itertools.chain(*stages[:-1]):
            _ensure_running(service, node)
        parameter_count = node.cluster_config.load_manifest().parameter_count
        compile_validation(parameter_count)
        compile_differences(parameter_count)
        gc.freeze()
        while life_cycle.phase in RUNNING_PHASES:
            if life_cycle.phase is Phase.RELOADING:
                _stop_model_services(stages, node)
            for service in itertools.chain(*stages):
                _ensure_running(service, node)
            _reap_orphans(stages)
            node.state.crashing_role = _find_crashing_role(stages).encode()
            # Not sigtimedwait: CPython 3.11 reports a signal if the timeout passes during SIGSTOP.
            time.sleep(POLL_SECONDS)
            _apply_stop_signal(node)
        time.sleep(node.cluster_config.drain_seconds)  # Load balancers see /readyz fail meanwhile.
    finally:
        for stage in reversed(stages):
            _stop_processes(stage)
        device_socket.close()
    logger.info("node_stopped")
    _apply_stop_signal(node)
    if life_cycle.phase is Phase.FAILED:
        raise InputError(life_cycle.detail)


def _apply_stop_signal(node: Node) -> None:
    if signal.sigpending() & STOP_SIGNALS:
        node.life_cycle.apply_event(Event.STOP_REQUESTED)


def _list_stages(node: Node, device_socket: socket.socket) -> list[list[Service]]:
    """Return the services. Each stage depends only on the earlier ones."""
    default_count = min(max(count_usable_cores() // 2, 1), MAXIMUM_DEFAULT_GATEWAY_COUNT)
    gateway_count = node.cluster_config.gateway_count or default_count
    gateways = [
        partial(run_gateway, device_socket, item) for item in create_steering(gateway_count)
    ]
    return [
        [Service("member", run_member_service)] if node.runs_etcd else [],
        [Service("storage", run_storage_service)],
        [Service("controller", run_controller)],
        [Service("gateway", run) for run in gateways],
    ]


def _ensure_running(service: Service, node: Node) -> None:
    if service.process is not None and not service.process.is_alive():
        logger.error("process_exited", role=service.role, exit_status=service.process.exitcode)
        if time.monotonic() - service.start_time > STABLE_RUN_SECONDS:
            service.crash_count = 0
        delay_index = min(service.crash_count, len(RESTART_DELAYS_SECONDS) - 1)
        service.start_time = time.monotonic() + RESTART_DELAYS_SECONDS[delay_index]
        service.crash_count += 1
        if service.run is run_member_service:  # etcd exits with it.
            node.set_etcd_unready_reason("etcd is starting")
        node.life_cycle.wake_waiters()
        service.process = None
    if service.process is None and time.monotonic() >= service.start_time:
        heartbeat = Heartbeat()
        service.process = multiprocessing.get_context("fork").Process(
            target=_run_service, args=(service, node, heartbeat, os.getpid())
        )
        service.start_time = time.monotonic()
        service.process.start()
        service.watchdog = Watchdog(
            service.role, cast(int, service.process.pid), heartbeat.get_count
        )
    elif service.process is not None and service.watchdog is not None:
        service.watchdog.kill_if_hung()
        service.watchdog.kill_if_paused_with(get_lock_path(node.table_directory))


def _reap_orphans(stages: list[list[Service]]) -> None:
    """A container's first process inherits orphans, such as the etcd of a killed member process."""
    service_ids = {item.process.pid for item in itertools.chain(*stages) if item.process}
    with suppress(ChildProcessError):  # No child is running.
        while child := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            if child.si_pid in service_ids:
                return  # `_ensure_running` needs its exit status.
            os.waitpid(child.si_pid, 0)


def _find_crashing_role(stages: list[list[Service]]) -> str:
    """Return a role of which no process works, or "". The member reports its own state."""
    roles = (stage[0].role for stage in stages[1:] if all(map(Service.is_crashing, stage)))
    return next(roles, "")


def _stop_model_services(stages: list[list[Service]], node: Node) -> None:
    """They then start with the new model. etcd keeps running, because all nodes do this at once."""
    for stage in reversed(stages):
        services = [service for service in stage if service.run is not run_member_service]
        _stop_processes(services)
        for service in services:
            service.process, service.crash_count = None, 0
    node.life_cycle.apply_event(Event.MODEL_PROCESSES_STOPPED)


def _stop_processes(services: list[Service]) -> None:
    processes = [service.process for service in services if service.process]
    has_member = any(service.run is run_member_service for service in services)
    timeout_seconds = MEMBER_STOP_TIMEOUT_SECONDS if has_member else STOP_TIMEOUT_SECONDS
    deadline = time.monotonic() + timeout_seconds
    for process in processes:
        process.terminate()
    for process in processes:
        process.join(max(deadline - time.monotonic(), 0))
        process.kill()
        process.join()


def _run_service(service: Service, node: Node, heartbeat: Heartbeat, supervisor_id: int) -> None:
    exit_with_parent(supervisor_id)
    set_process_name(service.role)
    gc.set_threshold(GARBAGE_COLLECTION_THRESHOLD)
    configure_logging(node=node.name, process=service.role)
    # A terminal sends SIGINT to the whole group, but the supervisor chooses the order.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    try:
        uvloop.run(_run_until_terminated(service, node, heartbeat))
    except FatalNodeError as error:
        node.stop_with_error(str(error))
    except Exception:
        logger.exception("process_failed")
        sys.exit(1)


async def _run_until_terminated(service: Service, node: Node, heartbeat: Heartbeat) -> None:
    heartbeat_task = asyncio.create_task(heartbeat.increment_periodically())
    task = asyncio.create_task(service.run(node))
    task.add_done_callback(lambda _: heartbeat_task.cancel())
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
    with suppress(asyncio.CancelledError):
        await task
