import socket
import threading
from selectors import EVENT_READ

import pytest

from sparsefed.simulation.devices.power import PowerLoss
from sparsefed.simulation.devices.task_loop import SuspendableCall, TaskLoop


@pytest.fixture
def sockets():
    first, second = socket.socketpair()
    with first, second:
        yield first, second


def test_tasks_run_while_another_waits_and_idle_waiters_come_last(sockets):
    loop, events = TaskLoop(), []
    receiver, sender = sockets

    def wait_until_idle():
        loop.wait_until_idle()
        events.append("idle")

    def receive():
        assert loop.wait_for_socket(receiver, EVENT_READ, 600)
        events.append(receiver.recv(10))

    def time_out_and_send():
        events.append(loop.wait_for_socket(sender, EVENT_READ, 0.01))
        sender.send(b"data")

    loop.run_tasks([wait_until_idle, receive, time_out_and_send])
    assert events == [False, b"data", "idle"]


def test_data_that_arrived_while_the_thread_was_busy_is_no_timeout(sockets):
    loop, results = TaskLoop(), []
    receiver, sender = sockets
    loop.run_tasks(
        [
            lambda: results.append(loop.wait_for_socket(receiver, EVENT_READ, 0)),
            lambda: sender.send(b"data"),
        ]
    )
    assert results == [True]


def test_exception_of_a_task_reaches_the_caller():
    loop = TaskLoop()

    def fail_after_waiting():
        loop.wait_until_idle()
        raise KeyError("cause")

    with pytest.raises(KeyError, match="cause"):
        loop.run_tasks([fail_after_waiting])


def test_deferred_task_runs_after_ready_sockets_and_before_waiting_ones(sockets):
    loop, events = TaskLoop(), []
    receiver, sender = sockets

    def compute():
        loop.wait_for_ready_tasks()
        events.append("computed")
        sender.send(b"second")

    def receive():
        for _ in range(2):
            assert loop.wait_for_socket(receiver, EVENT_READ, 600)
            events.append(receiver.recv(10))

    sender.send(b"first")
    loop.run_tasks([compute, receive])
    assert events == [b"first", "computed", b"second"]


def test_suspended_call_continues_inside_a_task():
    loop, call, events = TaskLoop(), SuspendableCall(), []

    def run_step():
        events.append(("early", call.can_suspend))
        call.suspend()
        loop.wait_for_ready_tasks()
        events.append(("resumed", call.can_suspend))
        raise LookupError

    def resume_call():
        with pytest.raises(LookupError):
            call.resume()
        events.append("returned")

    call.start(run_step)
    assert call.is_suspended
    loop.run_tasks([resume_call, lambda: events.append("other")])
    assert events == [("early", True), "other", ("resumed", False), "returned"]
    assert not call.is_suspended


def test_cancelled_call_unwinds():
    call, events = SuspendableCall(), []

    def run_step():
        try:
            call.suspend()
            events.append("resumed")
        finally:
            events.append("unwound")

    call.start(run_step)
    call.cancel()
    call.cancel()
    assert events == ["unwound"]


def test_computations_run_at_once_while_sockets_are_served(sockets):
    loop, barrier, events = TaskLoop(thread_count=2), threading.Barrier(3), []
    receiver, sender = sockets

    def compute():
        sender.send(b"x")
        barrier.wait(600)
        raise PowerLoss

    def run_computation():
        with pytest.raises(PowerLoss):
            loop.run_computation(compute)
        events.append("raised")

    def receive():
        assert loop.wait_for_socket(receiver, EVENT_READ, 600)
        events.append("received")
        barrier.wait(600)

    loop.run_tasks([run_computation, run_computation, receive])
    assert events == ["received", "raised", "raised"]
