import asyncio

import numpy as np
import pytest

from sparsefed.benchmark.contacts import CONTACT_DTYPE
from sparsefed.benchmark.hedging import race_attempts
from sparsefed.benchmark.leader_fault import LeaderFault


def test_only_requests_that_start_in_the_ten_seconds_after_the_fault_count():
    fault, contacts = LeaderFault(None, None, "kill-leader", 0.25), np.zeros(4, CONTACT_DTYPE)
    fault._fault_time = 100.0
    contacts["start_time"], contacts["check_in_seconds"] = [99, 101, 109, 111], [50, 1, 0, 50]
    contacts["contact_seconds"] = [60, 60, 3, 60]  # The third device has given up.
    contacts["upload_time"], contacts["acknowledgement_seconds"] = [100, 110, 0, 0], [2, 50, 0, 0]
    result = fault.summarize_fault(contacts)
    assert (result["fault_request_count"], result["fault_p50_seconds"]) == (3, 2)
    assert result["fault_p99_seconds"] == pytest.approx(2.98)


@pytest.mark.parametrize(("is_second_alive", "expected"), [(True, "second"), (False, "first")])
async def test_hedge_wins_unless_it_fails(is_second_alive, expected):
    has_failed = asyncio.Event()

    async def answer_after_the_failure():
        await has_failed.wait()
        return "first"

    async def answer_or_fail():
        if is_second_alive:
            return "second"
        has_failed.set()
        raise ConnectionRefusedError

    assert await race_attempts(answer_after_the_failure(), answer_or_fail, 0.01) == expected
