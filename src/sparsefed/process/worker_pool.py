"""Worker processes that never outlive their parent, nor delay its exit.

After an interrupt, `ProcessPoolExecutor` waits for its running tasks, and forever for the rest of
a result whose worker was killed. If its own process is killed, the workers stay.
"""

import multiprocessing
import operator
import os
import signal
import traceback
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import partial
from multiprocessing import resource_tracker
from multiprocessing.connection import Connection, wait
from multiprocessing.process import BaseProcess
from typing import Any, Self

from sparsefed.errors import InputError
from sparsefed.process.cores import count_usable_cores
from sparsefed.process.parent_death import exit_with_parent
from sparsefed.process.processes import set_process_name

MapFunction = Callable[..., Iterable[Any]]


class WorkerPool:
    """Each worker answers requests with its own copy of `handle_request`.

    If that has a method `use_idle_time`, it is called after each response, with a function that
    returns whether the next request has arrived. Its error is the response to that request.

    As a context manager, it kills the workers on exit. They also die with the creating thread.
    """

    def __init__(self, worker_count: int, role: str, handle_request: Callable[[Any], Any]) -> None:
        self._role = role
        self._connections: list[Connection] = []
        self._processes: list[BaseProcess] = []
        # Ctrl-C reaches the whole process group. The workers inherit the signal mask, so that they
        # ignore it even during their imports. Starting the resource tracker would reset the mask.
        resource_tracker.ensure_running()
        previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGINT})
        try:
            for _ in range(worker_count):
                self._start_worker(handle_request)
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes:
            process.kill()
        for connection, process in zip(self._connections, self._processes, strict=True):
            process.join()
            connection.close()

    def call_workers(self, requests: Mapping[int, Any]) -> dict[int, Any]:
        """Send requests by worker index, and return the responses by worker index."""
        for worker, request in requests.items():
            self._send_request(worker, request)
        responses: dict[int, Any] = {}
        while busy_workers := requests.keys() - responses.keys():
            responses |= self._receive_responses(busy_workers)
        return responses

    def distribute_requests(self, requests: Iterable[Any]) -> list[Any]:
        """Send each request to the next idle worker, and return the responses in the same order."""
        unsent = list(enumerate(requests))[::-1]
        responses: list[Any] = [None] * len(unsent)
        request_indices: dict[int, int] = {}
        while unsent or request_indices:
            for worker in range(len(self._processes)):
                if unsent and worker not in request_indices:
                    request_indices[worker], request = unsent.pop()
                    self._send_request(worker, request)
            for worker, response in self._receive_responses(request_indices).items():
                responses[request_indices.pop(worker)] = response
        return responses

    def map_calls(self, function: Callable[..., Any], *iterables: Iterable[Any]) -> list[Any]:
        """A `MapFunction`. Each request is a `partial`, which the worker must call."""
        return self.distribute_requests(
            partial(function, *arguments) for arguments in zip(*iterables, strict=True)
        )

    def _start_worker(self, handle_request: Callable[[Any], Any]) -> None:
        context = multiprocessing.get_context("spawn")
        connection, child_connection = context.Pipe()
        arguments = (child_connection, os.getpid(), self._role, handle_request)
        process = context.Process(target=_serve_requests, args=arguments, daemon=True)
        with child_connection:
            process.start()
        self._connections.append(connection)
        self._processes.append(process)

    def _send_request(self, worker: int, request: Any) -> None:
        with self._report_exit(worker):
            self._connections[worker].send(request)

    def _receive_responses(self, workers: Iterable[int]) -> dict[int, Any]:
        """Return the responses that have arrived, once there is one. Raise a worker's error."""
        connections = {worker: self._connections[worker] for worker in workers}
        ready = wait(connections.values())
        responses = {}
        for worker, connection in connections.items():
            if connection in ready:
                with self._report_exit(worker):
                    responses[worker] = connection.recv()
                if isinstance(responses[worker], Exception):
                    raise responses[worker]
        return responses

    @contextmanager
    def _report_exit(self, worker: int) -> Iterator[None]:
        try:
            yield
        except (EOFError, OSError):
            process = self._processes[worker]
            process.join()
            message = f"one {self._role} process exited with status {process.exitcode}"
            raise ChildProcessError(message) from None


@contextmanager
def open_parallel_map(useful_worker_count: int) -> Iterator[MapFunction]:
    """Yield a `map` that runs on up to `useful_worker_count` cores."""
    worker_count = min(useful_worker_count, count_usable_cores())
    if worker_count < 2:
        yield map
        return
    with WorkerPool(worker_count, "worker", operator.call) as pool:
        yield pool.map_calls


def _serve_requests(
    connection: Connection, parent_id: int, role: str, handle_request: Callable[[Any], Any]
) -> None:
    exit_with_parent(parent_id)
    set_process_name(role)
    multiprocessing.current_process().daemon = False  # It may have workers, which die with it.
    use_idle_time = getattr(handle_request, "use_idle_time", None)
    idle_error = None
    # A dying parent closes the pipe before the kernel kills this process.
    with suppress(EOFError, OSError):
        while True:
            request = connection.recv()
            response = idle_error or _catch_error(handle_request, request, role)
            connection.send(response)
            if use_idle_time and not isinstance(response, Exception):
                idle_error = _catch_error(use_idle_time, connection.poll, role)


def _catch_error(function: Callable[[Any], Any], argument: Any, role: str) -> Any:
    """Return the result of the call, or an error that can be pickled."""
    try:
        return function(argument)
    except (InputError, OSError) as error:
        return error
    except Exception:
        return RuntimeError(f"one {role} process failed:\n{traceback.format_exc()}")
