"""Single requests to one node of any release, and the wait for a condition."""

import http.client
import ssl
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

TIMEOUT_SECONDS = 120.0
NO_RESPONSE = 0

_REQUEST_TIMEOUT_SECONDS = 3.0
_POLL_SECONDS = 0.6


def send_request(
    address: str,
    path: str,
    token: str = "",
    body: bytes | None = None,
    identity_path: Path | None = None,
) -> tuple[int, bytes]:
    """Return the status and the body, or NO_RESPONSE and the error."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # A node with certificates from before a rotation must be heard too.
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if identity_path:
        context.load_cert_chain(identity_path)
    connection = http.client.HTTPSConnection(
        address, timeout=_REQUEST_TIMEOUT_SECONDS, context=context
    )
    try:
        with closing(connection):
            headers = {"Authorization": f"Bearer {token}"} if token else {}
            connection.request("POST" if body else "GET", path, body, headers)
            response = connection.getresponse()
            return response.status, response.read()
    except (OSError, http.client.HTTPException) as error:
        return NO_RESPONSE, str(error).encode()


def wait_until_resolved(
    find_problem: Callable[[], object], timeout_seconds: float = TIMEOUT_SECONDS
) -> None:
    """Raise TimeoutError with the last result of `find_problem`, unless it becomes false."""
    deadline = time.monotonic() + timeout_seconds
    while problem := find_problem():
        if time.monotonic() > deadline:
            raise TimeoutError(f"after {timeout_seconds:.0f} s: {problem}")
        time.sleep(_POLL_SECONDS)
