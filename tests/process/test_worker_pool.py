"""A worker reports what fails between its requests."""

import pytest

from sparsefed.errors import InputError
from sparsefed.process.worker_pool import WorkerPool


class FailingServer:
    def __call__(self, request):
        return request

    def use_idle_time(self, has_request):
        raise InputError("the idle work failed")


def test_error_of_the_idle_time_answers_the_next_request():
    with WorkerPool(1, "worker", FailingServer()) as pool:
        assert pool.call_workers({0: "first"}) == {0: "first"}
        with pytest.raises(InputError, match="the idle work failed"):
            pool.call_workers({0: "second"})
