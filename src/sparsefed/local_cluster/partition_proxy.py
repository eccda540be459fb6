"""Network partitions and delays between local nodes, without privileges.

Nodes reach each other through this proxy, which holds a connection's bytes while the connection
crosses the partition. As in a real partition, neither end sees an error.
"""

import asyncio
import re
import threading
import time
from collections.abc import Callable, Collection, Coroutine, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import uvloop

from sparsefed.cluster.config.cluster_config import NodeConfig, PeerService

CHUNK_BYTES = 2**18
MAXIMUM_DELAYED_CHUNK_COUNT = 256
POLL_SECONDS = 0.05
# A row of /proc/net/tcp: the local port, the remote port and the inode.
SOCKET_ROW = re.compile(r": \w+:(\w+) \w+:(\w+)(?: +\S+){6} +([1-9]\d*)")

ProcessLister = Callable[[], dict[str, list[int]]]


@dataclass(eq=False)
class ProxiedConnection:
    target_name: str
    source_port: int
    target_port: int
    source_name: str | None = None


class PartitionProxy:
    """Forwards each node's `peer_port` to its `peer_listen_port`, on a background thread."""

    def __init__(self, get_process_ids: ProcessLister) -> None:
        self._isolated_names: frozenset[str] = frozenset()
        self._delay_seconds: Mapping[tuple[str, str], float] = {}
        self._connections: set[ProxiedConnection] = set()
        self._identification_lock = asyncio.Lock()
        self._get_process_ids = get_process_ids
        self._servers: list[asyncio.Server] = []
        self._loop = uvloop.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def add_node(self, node: NodeConfig) -> None:
        self._run(self._listen(node))

    def isolate(self, names: Collection[str]) -> None:
        """Put the nodes `names` on one side of the partition and all others on the other."""
        if names:  # First, so that connections within one side are not delayed by it.
            self._run(self._identify_sources(list(self._connections)))
        self._isolated_names = frozenset(names)

    def set_delays(self, delay_seconds: Mapping[tuple[str, str], float]) -> None:
        """Delay the bytes between each pair of a sender's and a receiver's name."""
        self._run(self._identify_sources(list(self._connections)))
        self._delay_seconds = delay_seconds

    def close(self) -> None:
        self._run(self._cancel_tasks())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def _run(self, coroutine: Coroutine[Any, Any, None]) -> None:
        asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _listen(self, node: NodeConfig) -> None:
        for service in PeerService:
            handler = partial(self._forward, node, service)
            port = node.peer_port + service
            self._servers.append(await asyncio.start_server(handler, node.host, port))

    async def _cancel_tasks(self) -> None:
        for server in self._servers:
            server.close()
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _forward(
        self,
        node: NodeConfig,
        service: PeerService,
        source_reader: asyncio.StreamReader,
        source_writer: asyncio.StreamWriter,
    ) -> None:
        source_port = source_writer.get_extra_info("peername")[1]
        connection = ProxiedConnection(node.name, source_port, node.peer_port + service)
        self._connections.add(connection)
        try:
            with suppress(OSError, asyncio.CancelledError):
                await self._wait_until_connected(connection)
                target_reader, target_writer = await asyncio.open_connection(
                    node.host, node.get_peer_listen_port(service)
                )
                await asyncio.gather(
                    self._copy(connection, source_reader, target_writer, is_response=False),
                    self._copy(connection, target_reader, source_writer, is_response=True),
                )
        finally:
            self._connections.remove(connection)
            source_writer.close()

    async def _copy(
        self,
        connection: ProxiedConnection,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        is_response: bool,
    ) -> None:
        chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(MAXIMUM_DELAYED_CHUNK_COUNT)

        async def read_chunks() -> None:
            with suppress(OSError):
                while chunk := await reader.read(CHUNK_BYTES):
                    names = (connection.source_name or "", connection.target_name)
                    seconds = self._delay_seconds.get(names[::-1] if is_response else names, 0.0)
                    await chunks.put((time.monotonic() + seconds, chunk))
            await chunks.put((0.0, b""))

        reading = asyncio.create_task(read_chunks())
        try:
            with suppress(OSError):
                while True:
                    arrival_time, chunk = await chunks.get()
                    if (seconds := arrival_time - time.monotonic()) > 0:
                        await asyncio.sleep(seconds)
                    await self._wait_until_connected(connection)
                    if not chunk or writer.is_closing():
                        break
                    writer.write(chunk)
                    await writer.drain()
            await self._wait_until_connected(connection)
        finally:
            reading.cancel()
            writer.close()

    async def _wait_until_connected(self, connection: ProxiedConnection) -> None:
        if (self._isolated_names or self._delay_seconds) and connection.source_name is None:
            await self._identify_sources([connection])
        while (connection.source_name in self._isolated_names) != (
            connection.target_name in self._isolated_names
        ):
            await asyncio.sleep(POLL_SECONDS)

    async def _identify_sources(self, connections: list[ProxiedConnection]) -> None:
        """The search is slow, so it also covers every other connection that is open by now."""
        async with self._identification_lock:
            if any(item.source_name is None and item in self._connections for item in connections):
                unidentified = [item for item in self._connections if item.source_name is None]
                owners = await asyncio.to_thread(_find_socket_owners, self._get_process_ids)
                for connection in unidentified:
                    ports = (connection.source_port, connection.target_port)
                    connection.source_name = owners.get(ports, "")


def _find_socket_owners(get_process_ids: ProcessLister) -> dict[tuple[int, int], str]:
    """Return the node that owns each TCP socket, by its local and remote port.

    All nodes have the same IP address, so only the owner identifies a connection's source.
    """
    owners = {
        file: name for name, ids in get_process_ids().items() for file in _list_open_files(ids)
    }
    # gRPC connects to IPv4 addresses from IPv6 sockets.
    rows = "".join(path.read_text("ascii") for path in Path("/proc/net").glob("tcp*"))
    return {
        (int(local_port, 16), int(remote_port, 16)): owners[file]
        for local_port, remote_port, inode in SOCKET_ROW.findall(rows)
        if (file := f"socket:[{inode}]") in owners
    }


def _list_open_files(process_ids: Iterable[int]) -> set[str]:
    files = set()
    for process_id in process_ids:
        with suppress(OSError):
            for link in Path(f"/proc/{process_id}/fd").iterdir():
                with suppress(OSError):
                    files.add(str(link.readlink()))
    return files
