"""Keeps several requests in progress, so that disks, nodes and the network work at once."""

import queue
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from typing import TypeVar

from sparsefed.operations.client import OperatorClient

ItemT = TypeVar("ItemT")
ResponseT = TypeVar("ResponseT")

_CONNECTION_COUNT = 6


def post_in_parallel(
    client: OperatorClient, path: str, bodies: Iterable[object], response_type: type[ResponseT]
) -> Iterator[ResponseT]:
    """Send MessagePack `bodies` to all nodes."""

    def post_body(own_client: OperatorClient, body: object) -> ResponseT:
        return own_client.request_binary("POST", path, body, response_type)

    return send_in_parallel(client, post_body, bodies, range(_CONNECTION_COUNT))


def send_in_parallel(
    client: OperatorClient,
    send_item: Callable[[OperatorClient, ItemT], ResponseT],
    items: Iterable[ItemT],
    node_indices: Sequence[int],
) -> Iterator[ResponseT]:
    """Yield the response to each of `items`, in order. Only a few are in memory at a time."""
    idle_clients: queue.SimpleQueue[OperatorClient] = queue.SimpleQueue()

    def use_client(item: ItemT) -> ResponseT:
        own_client = idle_clients.get()
        try:
            return send_item(own_client, item)
        finally:
            idle_clients.put(own_client)

    with ExitStack() as stack, ThreadPoolExecutor(len(node_indices)) as executor:
        for index in node_indices:
            idle_clients.put(stack.enter_context(client.create_copy(index)))
        futures: deque[Future[ResponseT]] = deque()
        for item in items:
            futures.append(executor.submit(use_client, item))
            if len(futures) > len(node_indices):
                yield futures.popleft().result()
        while futures:
            yield futures.popleft().result()
