"""A silent name server must not stop the host's forecasts."""

import socket
import ssl
import threading
from unittest.mock import Mock

import pytest

from sparsefed.device.host import Host
from sparsefed.device.transport import Transport


def test_host_is_polled_until_a_lookup_fails(monkeypatch):
    host, poll_event = Host(), threading.Event()

    def fail_after_a_poll(*_arguments, **_options):
        raise socket.gaierror("polled" if poll_event.wait(60) else "not polled")

    host.poll = poll_event.set
    monkeypatch.setattr(socket, "getaddrinfo", fail_after_a_poll)
    transport = Transport(["gateway.test:1"], ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    with pytest.raises(socket.gaierror, match=r"^polled"):
        transport.connect(Mock(), 0, host)
