"""Keeps several requests in progress, so that disks, nodes and the network work at once."""

import queue
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from typing import TypeVar

from sparsefed.operations.client import OperatorClient

ResponseT = TypeVar("ResponseT")

_CONNECTION_COUNT = 6


def post_in_parallel(
    client: OperatorClient, path: str, bodies: Iterable[object], response_type: type[ResponseT]
) -> Iterator[ResponseT]:
    """Yield the response to each of `bodies`, in order. Only a few are in memory at a time."""
    idle_clients: queue.SimpleQueue[OperatorClient] = queue.SimpleQueue()

    def post_body(body: object) -> ResponseT:
        own_client = idle_clients.get()
        try:
            return own_client.request_binary("POST", path, body, response_type)
        finally:
            idle_clients.put(own_client)

    with ExitStack() as stack, ThreadPoolExecutor(_CONNECTION_COUNT) as executor:
        for index in range(_CONNECTION_COUNT):
            idle_clients.put(stack.enter_context(client.create_copy(index)))
        futures: deque[Future[ResponseT]] = deque()
        for body in bodies:
            futures.append(executor.submit(post_body, body))
            if len(futures) > _CONNECTION_COUNT:
                yield futures.popleft().result()
        while futures:
            yield futures.popleft().result()
