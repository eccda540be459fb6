"""Blocking requests to the operator API, with failover between nodes."""

import http.client
import random
import socket
import ssl
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from http import HTTPStatus

from sparsefed.errors import InputError
from sparsefed.version import VERSION

LAST_CHANGE_HEADER = "Sparsefed-Last-Change"
LAST_CHANGE_PATH = "/v1/last-change"
RELEASE_HEADER = "Sparsefed-Release"
"""The client's `VERSION`. Releases up to 0.4.0 do not send it."""

_CONNECT_TIMEOUT_SECONDS = 2.0
_RETRY_DELAY_SECONDS = 0.1
# With megabytes in the kernel's buffer, a slow link would look like a silent node.
_MAXIMUM_UNSENT_BYTES = 2**16
# conda's Python lacks the name. The default is from linux/tcp.h.
_TCP_NOTSENT_LOWAT: int = getattr(socket, "TCP_NOTSENT_LOWAT", 25)
# Longer than a leader failover, so that waiting for one causes no extra requests.
_DISCOVERY_INTERVAL_SECONDS = 5.0
# A rotation saves the new token just after it takes effect.
_TOKEN_SAVE_SECONDS = 2.0

TokenSource = str | Callable[[], str]
"""A function is called again once the cluster rejects its result."""


class ClusterUnavailableError(ConnectionError):
    """No node completed the request in time. A change may or may not have been applied."""


class UnknownRouteError(InputError):
    """The node that answered has an earlier release, without the requested route."""


class ChangeConflictError(InputError):
    """A later command has changed what the request would change."""


class OutdatedRequestError(InputError):
    """The request has changed nothing, because its `LAST_CHANGE_HEADER` is out of date."""

    def __init__(self, last_change_id: str) -> None:
        super().__init__(f"the cluster's last change is now {last_change_id}")
        self.last_change_id = last_change_id


class FailoverConnection:
    """A persistent connection to the node that answered last. Not thread-safe.

    A request is repeated on other nodes after any unknown outcome, so it must be idempotent.
    """

    def __init__(
        self,
        addresses: Sequence[str],
        authority_certificate: str,
        token: TokenSource,
        retry_seconds: float,
    ) -> None:
        if isinstance(addresses, str) or not addresses:
            raise InputError(f"addresses must be a list of HOST:PORT, not {addresses!r}")
        self._tls_context = _create_tls_context(authority_certificate)
        self._connections: list[http.client.HTTPSConnection] = []
        self._add_addresses(addresses)
        self._load_token = token if callable(token) else None
        self._token = token() if callable(token) else _parse_token(token)
        self._retry_seconds = retry_seconds

    def send(
        self,
        method: str,
        path: str,
        body: bytes | None,
        timeout_seconds: float,
        list_addresses: Callable[[], Iterable[str]] = tuple,
        jitter_seconds: float = 0.0,
        headers: Mapping[str, str] | None = None,
    ) -> bytes:
        """Return the body of the first successful response.

        `timeout_seconds` bounds one node's silence. Raises InputError if a node rejects the
        request, and ClusterUnavailableError if no node answers within `retry_seconds`.
        While the known nodes keep failing, `list_addresses` is asked for further ones.
        After each failure, the next attempt waits for a random time of up to `jitter_seconds`.
        """
        deadline = time.monotonic() + self._retry_seconds
        discovery_seconds = _DISCOVERY_INTERVAL_SECONDS * max(
            jitter_seconds / _RETRY_DELAY_SECONDS, 1
        )
        discovery_time = time.monotonic() + discovery_seconds
        while True:
            failures = []
            for _ in range(len(self._connections)):
                connection = self._connections[0]
                try:
                    return self._exchange(
                        connection, method, path, body, timeout_seconds, headers or {}
                    )
                except (OSError, http.client.HTTPException) as error:
                    connection.close()
                    reason = getattr(error, "strerror", None) or error
                    failures.append(f"{connection.host}:{connection.port}: {reason}")
                    self._connections.append(self._connections.pop(0))
                    time.sleep(random.uniform(0, jitter_seconds))
            if time.monotonic() >= deadline:
                raise ClusterUnavailableError(
                    f"no node answered; check that the cluster is running ({'; '.join(failures)})"
                )
            if time.monotonic() >= discovery_time:
                self._add_addresses(list_addresses())
                discovery_time = time.monotonic() + discovery_seconds
            time.sleep(_RETRY_DELAY_SECONDS)

    def close(self) -> None:
        for connection in self._connections:
            connection.close()

    def _reload_token(self) -> bool:
        """Return whether the token has changed."""
        deadline = time.monotonic() + _TOKEN_SAVE_SECONDS
        while self._load_token is not None and time.monotonic() < deadline:
            if (token := self._load_token()) != self._token:
                self._token = token
                return True
            time.sleep(_RETRY_DELAY_SECONDS)
        return False

    def _add_addresses(self, addresses: Iterable[str]) -> None:
        known = {(connection.host, connection.port) for connection in self._connections}
        for address in (url.removeprefix("https://").removesuffix("/") for url in addresses):
            try:
                connection = http.client.HTTPSConnection(
                    address, timeout=_CONNECT_TIMEOUT_SECONDS, context=self._tls_context
                )
            except http.client.InvalidURL as error:
                raise InputError(f"the address {address!r} is not HOST:PORT") from error
            if (connection.host, connection.port) not in known:
                self._connections.append(connection)

    def _exchange(
        self,
        connection: http.client.HTTPSConnection,
        method: str,
        path: str,
        body: bytes | None,
        timeout_seconds: float,
        headers: Mapping[str, str],
    ) -> bytes:
        if connection.sock is None:
            connection.connect()
        connection.sock.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _MAXIMUM_UNSENT_BYTES)
        connection.sock.settimeout(timeout_seconds)
        common = {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json"}
        common[RELEASE_HEADER] = VERSION
        if body and len(body) > _MAXIMUM_UNSENT_BYTES:  # The timeout applies to each whole write.
            view, common["Content-Length"] = memoryview(body), str(len(body))
            starts = range(0, len(body), _MAXIMUM_UNSENT_BYTES)
            chunks = (view[start : start + _MAXIMUM_UNSENT_BYTES] for start in starts)
            connection.request(method, path, chunks, {**common, **headers})
        else:
            connection.request(method, path, body, {**common, **headers})
        response = connection.getresponse()
        content = response.read()
        if response.status == HTTPStatus.OK:
            return content
        if response.status == HTTPStatus.UNAUTHORIZED and self._reload_token():
            return self._exchange(connection, method, path, body, timeout_seconds, headers)
        if response.status == HTTPStatus.CONFLICT:
            raise ChangeConflictError(content.decode())
        if response.status == HTTPStatus.PRECONDITION_FAILED:
            raise OutdatedRequestError(response.headers[LAST_CHANGE_HEADER])
        if response.status == HTTPStatus.NOT_FOUND:
            raise UnknownRouteError(content.decode())
        if response.status < HTTPStatus.INTERNAL_SERVER_ERROR:
            raise InputError(content.decode())
        raise ConnectionError(content.decode())


def _create_tls_context(authority_certificate: str) -> ssl.SSLContext:
    # With an empty `cadata`, `ssl.create_default_context` would trust the system's authorities.
    if authority_certificate:
        with suppress(TypeError, ssl.SSLError):
            context = ssl.create_default_context(cadata=authority_certificate)
            context.minimum_version = ssl.TLSVersion.TLSv1_3
            return context
    raise InputError("authority_certificate must be the text of the file operator_authority.pem")


def _parse_token(token: object) -> str:
    """The error of `http.client` for a line break would quote the token."""
    if isinstance(token, str) and token.isascii() and token.strip().isprintable():
        return token.strip()
    raise InputError("token must be one line of ASCII text, such as that of operator.token")
