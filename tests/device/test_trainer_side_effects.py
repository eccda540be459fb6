"""A trainer shares the agent's process, and may fork it or change its working directory."""

import contextlib
import fcntl
import multiprocessing
import os
import signal
import socket
import sys
import warnings
from pathlib import Path

import pytest

import sparsefed
from sparsefed.device import service
from sparsefed.device.meter import WireMeter, write_first_meter
from sparsefed.device.metered_socket import MeteredSocket, Timeouts
from sparsefed.device.observer import LoggingObserver
from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.errors import InputError
from sparsefed.operations.enrollment_directory import write_enrollment_directory
from sparsefed.protocol.credentials import Credential
from tests.support.operated_cluster import MANIFEST
from tests.support.polling import TIMEOUT_SECONDS

pytestmark = pytest.mark.integration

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


def test_worker_of_a_killed_agent_does_not_keep_the_directory_locked(tmp_path):
    write_enrollment_directory(directory := tmp_path / "ap", CREDENTIAL, MANIFEST)
    test_socket, worker_socket = socket.socketpair()

    def fork_worker_and_exit():
        test_socket.close()
        with sparsefed.open_agent(directory):
            if os.fork() == 0:
                worker_socket.send(b"S")
                worker_socket.recv(1)  # Returns when `test_socket` is closed.
            os._exit(0)

    process = multiprocessing.get_context("fork").Process(target=fork_worker_and_exit)
    with test_socket, worker_socket, warnings.catch_warnings(action="ignore"):
        process.start()
        process.join()
        test_socket.settimeout(TIMEOUT_SECONDS)
        test_socket.recv(1)
        with sparsefed.open_agent(directory) as agent:
            assert agent.credential == CREDENTIAL


@contextlib.contextmanager
def fork_runner(agent):
    """Yield a function that calls `run_agent` in a process forked now, and returns the outcome."""
    context = multiprocessing.get_context("fork")
    test_connection, child_connection = context.Pipe()

    def run_on_request():
        service.create_ssl_context = lambda _: None  # CREDENTIAL has no certificate.
        host = sparsefed.Host()
        host.poll = lambda: (child_connection.send("running"), signal.pause())
        child_connection.recv()
        try:
            sparsefed.run_agent(agent, None, host)
        except InputError:
            child_connection.send("refused")

    def start_runner():
        test_connection.send(None)
        assert test_connection.poll(TIMEOUT_SECONDS)
        return test_connection.recv()

    process = context.Process(target=run_on_request)
    with test_connection, child_connection, warnings.catch_warnings(action="ignore"):
        process.start()
        try:
            yield start_runner
        finally:
            process.kill()
            process.join()


def assert_agent_is_refused(directory):
    with pytest.raises(InputError, match="another agent"), sparsefed.open_agent(directory):
        pass


@pytest.mark.parametrize("is_parent_closed", [False, True])
def test_forked_process_that_runs_the_agent_locks_the_directory(tmp_path, is_parent_closed):
    write_enrollment_directory(directory := tmp_path / "ap", CREDENTIAL, MANIFEST)
    with contextlib.ExitStack() as parent_stack:
        agent = parent_stack.enter_context(sparsefed.open_agent(directory))
        with fork_runner(agent) as start_runner:
            if is_parent_closed:
                parent_stack.close()
            assert start_runner() == "running"
            parent_stack.close()
            assert_agent_is_refused(directory)


def test_forked_process_does_not_run_beside_another_agent(tmp_path):
    write_enrollment_directory(directory := tmp_path / "ap", CREDENTIAL, MANIFEST)
    with contextlib.ExitStack() as parent_stack:
        agent = parent_stack.enter_context(sparsefed.open_agent(directory))
        with fork_runner(agent) as start_runner:
            parent_stack.close()
            with sparsefed.open_agent(directory):
                assert start_runner() == "refused"
                assert_agent_is_refused(directory)


@pytest.mark.parametrize("has_other_agent_run", [False, True])
def test_forked_process_does_not_run_with_outdated_state(tmp_path, has_other_agent_run):
    write_enrollment_directory(directory := tmp_path / "ap", CREDENTIAL, MANIFEST)
    with contextlib.ExitStack() as parent_stack:
        agent = parent_stack.enter_context(sparsefed.open_agent(directory))
        with fork_runner(agent) as start_runner:
            agent.storage.replace("rows", [b"data"])
            parent_stack.close()
            with sparsefed.open_agent(directory) as other:
                if has_other_agent_run:
                    WireMeter(other.storage, CREDENTIAL, lambda: 0.0, other.observer).reserve(2_000)
            assert start_runner() == ("refused" if has_other_agent_run else "running")


def test_process_that_is_forked_after_a_contact_of_another_one_does_not_run(tmp_path):
    write_enrollment_directory(directory := tmp_path / "ap", CREDENTIAL, MANIFEST)
    with sparsefed.open_agent(directory) as agent:
        WireMeter(agent.storage, CREDENTIAL, lambda: 0.0, agent.observer).reserve(2_000)
        with fork_runner(agent) as start_runner:
            assert start_runner() == "refused"


def test_process_that_is_forked_after_a_run_of_its_parent_runs(tmp_path, monkeypatch):
    write_enrollment_directory(directory := tmp_path / "ap", CREDENTIAL, MANIFEST)
    monkeypatch.setattr(service, "create_ssl_context", lambda _: None)
    with sparsefed.open_agent(directory) as agent:
        meter = WireMeter(agent.storage, CREDENTIAL, lambda: 0.0, agent.observer)
        host = sparsefed.Host()
        host.poll = lambda: sys.exit(meter.reserve(2_000))
        with pytest.raises(SystemExit):
            sparsefed.run_agent(agent, None, host)
        with fork_runner(agent) as start_runner:
            assert start_runner() == "running"


@pytest.mark.parametrize("has_child_run", [False, True])
def test_parent_does_not_run_after_a_contact_of_its_child(tmp_path, monkeypatch, has_child_run):
    write_enrollment_directory(directory := tmp_path / "ap", CREDENTIAL, MANIFEST)
    monkeypatch.setattr(service, "create_ssl_context", lambda _: None)
    with sparsefed.open_agent(directory) as agent:
        with fork_runner(agent):
            if has_child_run:
                WireMeter(agent.storage, CREDENTIAL, lambda: 0.0, agent.observer).reserve(2_000)
        host = sparsefed.Host()
        host.poll = sys.exit
        for _ in range(2):
            with pytest.raises(InputError if has_child_run else SystemExit):
                sparsefed.run_agent(agent, None, host)


@pytest.mark.parametrize("name", ["", "credential.json"])
def test_agent_and_the_lock_of_an_earlier_release_exclude_each_other(tmp_path, name):
    write_enrollment_directory(directory := tmp_path / "ap", CREDENTIAL, MANIFEST)
    descriptor = os.open(directory / name, os.O_RDONLY)
    try:
        with sparsefed.open_agent(directory), pytest.raises(BlockingIOError):
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        assert_agent_is_refused(directory)
    finally:
        os.close(descriptor)
