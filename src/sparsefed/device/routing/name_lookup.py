"""Resolves a host name on a thread, because `getaddrinfo` has no timeout and ignores signals."""

import socket
import threading
from collections.abc import Callable, Sequence
from typing import Any

from sparsefed.protocol.addresses import Endpoint

_POLL_SECONDS = 0.1


def look_up_addresses(endpoint: Endpoint, poll: Callable[[], None]) -> Sequence[Any]:
    """Return the result of `getaddrinfo`. Call `poll` until the name servers have answered."""
    results: list[Sequence[Any] | Exception] = []

    def store_result() -> None:
        try:
            results.append(
                socket.getaddrinfo(endpoint.host, endpoint.port, type=socket.SOCK_STREAM)
            )
        except Exception as error:
            results.append(error)

    if endpoint.is_name:
        thread = threading.Thread(target=store_result, name="name lookup", daemon=True)
        thread.start()
        thread.join(_POLL_SECONDS)
        while thread.is_alive():
            poll()
            thread.join(_POLL_SECONDS)
    else:
        store_result()
    if isinstance(result := results.pop(), Exception):
        raise result
    return result
