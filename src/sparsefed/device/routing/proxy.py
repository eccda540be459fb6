"""A tunnel through an HTTP proxy. TLS runs inside it, so the proxy sees only ciphertext."""

import binascii
from http import HTTPStatus

from sparsefed.device.http_response import read_head
from sparsefed.device.metered_socket import MeteredSocket
from sparsefed.errors import InputError
from sparsefed.protocol.addresses import Endpoint, parse_address

TUNNEL_WIRE_BYTES = 600
"""A typical CONNECT request and its response. The meter counts the actual bytes."""

_DEFAULT_PORT = 80


class ProxyError(OSError):
    """The proxy has not opened the tunnel."""


class Proxy:
    """`url` is http://[USER:PASSWORD@]HOST[:PORT]. The constructor raises InputError otherwise."""

    def __init__(self, url: str) -> None:
        # A device without a proxy saves the memory of this module.
        from urllib.parse import unquote_to_bytes, urlsplit

        # The last "@" ends the password, in which urlsplit would misread "#", "?", "/" and "[".
        scheme, _, remainder = url.strip().partition("://")
        user_information, _, address = remainder.rpartition("@")
        try:
            parts = urlsplit(f"{scheme}://{address}")
            if parts.scheme != "http" or not parts.hostname or parts.netloc != address.rstrip("/"):
                raise ValueError
            port = _DEFAULT_PORT if parts.port is None else parts.port
            self.endpoint = parse_address(f"{parts.hostname}:{port}")
        except (ValueError, InputError):  # Their messages could show the password.
            raise InputError("the proxy URL is not http://[USER:PASSWORD@]HOST[:PORT]") from None
        self._authorization = b""
        if user_information:
            user, _, password = user_information.partition(":")
            user_password = unquote_to_bytes(f"{user}:{password}")
            encoded = binascii.b2a_base64(user_password, newline=False)
            self._authorization = b"Proxy-Authorization: Basic %b\r\n" % encoded

    def open_tunnel(self, connection: MeteredSocket, gateway: Endpoint) -> None:
        """`connection` leads to the proxy, which resolves the name of `gateway`."""
        host = b"[%b]" % gateway.host if b":" in gateway.host else gateway.host
        target = b"%b:%d" % (host, gateway.port)
        head = b"CONNECT %b HTTP/1.1\r\nHost: %b\r\n" % (target, target)
        connection.send(head + self._authorization + b"\r\n", None)
        response = read_head(lambda _: connection.receive(), connection.skip_interim_response)
        if not HTTPStatus.OK <= response.status < HTTPStatus.MULTIPLE_CHOICES:
            # The rest of an error page arrives after the close, and must be charged too.
            if response.body_bytes is not None:
                connection.limit_response(response.size + response.body_bytes)
            raise ProxyError(
                f"the proxy answered CONNECT {target.decode()} with HTTP status {response.status}"
            )
