"""A call in a daemon thread, which, unlike an executor's, delays no interrupt."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

Result = TypeVar("Result")


def start_daemon_call(function: Callable[[], Result]) -> Future[Result]:
    future = Future[Result]()

    def run_call() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_call, daemon=True).start()
    return future
