"""A trainer shares the agent's process, and may fork it or change its working directory."""

import multiprocessing
import os
import signal
import socket
import warnings
from pathlib import Path

import pytest

import sparsefed
from sparsefed.device.meter import WireMeter, write_first_meter
from sparsefed.device.metered_socket import MeteredSocket, Timeouts
from sparsefed.device.observer import LoggingObserver
from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.errors import InputError
from sparsefed.operations.enrollment_directory import write_enrollment_directory
from sparsefed.protocol.credentials import Credential
from tests.support.operated_cluster import MANIFEST
from tests.support.polling import TIMEOUT_SECONDS

CREDENTIAL = Credential("ap", 0, 512, b"secret", ("127.0.0.1:1",), "", 1, 10**7)


def test_forked_worker_does_not_keep_a_closed_connection_open(tmp_path):
    storage, host = DirectoryStorage(tmp_path), sparsefed.Host()
    write_first_meter(storage, CREDENTIAL)
    meter = WireMeter(storage, CREDENTIAL, host.get_uptime, LoggingObserver())
    connection = MeteredSocket(socket.socket(), meter, Timeouts(5, 5), host, is_gateway=True)
    context = multiprocessing.get_context("fork")
    has_started = context.Event()
    worker = context.Process(target=lambda: (has_started.set(), signal.pause()))
    with socket.create_server(("127.0.0.1", 0)) as server, warnings.catch_warnings(action="ignore"):
        connection.connect(server.getsockname(), 1_000)
        worker.start()
        try:
            assert has_started.wait(TIMEOUT_SECONDS)
            with server.accept()[0] as peer:
                peer.settimeout(TIMEOUT_SECONDS)
                connection.close(TimeoutError())
                with pytest.raises(ConnectionResetError):
                    peer.recv(1)
        finally:
            worker.kill()
            worker.join()


def test_relative_directory_survives_a_change_of_the_working_directory(tmp_path, monkeypatch):
    write_enrollment_directory(tmp_path / "ap", CREDENTIAL, MANIFEST)
    monkeypatch.chdir(tmp_path)
    with sparsefed.open_agent(Path("ap")) as agent:
        monkeypatch.chdir(tmp_path / "ap")
        agent.storage.replace("rows", [b"data"])
    assert list(tmp_path.rglob("rows")) == [tmp_path / "ap" / "state" / "rows"]


@pytest.mark.xfail(strict=True, raises=InputError, reason="a forked worker shares the lock")
def test_worker_of_a_killed_agent_does_not_keep_the_directory_locked(tmp_path):
    write_enrollment_directory(directory := tmp_path / "ap", CREDENTIAL, MANIFEST)
    test_socket, worker_socket = socket.socketpair()

    def fork_worker_and_exit():
        test_socket.close()
        with sparsefed.open_agent(directory):
            if os.fork() == 0:
                worker_socket.recv(1)  # Returns when `test_socket` is closed.
            os._exit(0)

    process = multiprocessing.get_context("fork").Process(target=fork_worker_and_exit)
    with test_socket, worker_socket, warnings.catch_warnings(action="ignore"):
        process.start()
        process.join()
        with sparsefed.open_agent(directory) as agent:
            assert agent.credential == CREDENTIAL
