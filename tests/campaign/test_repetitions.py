"""How the campaign repeats a command that a fault has interrupted."""

from unittest.mock import MagicMock

import pytest

from sparsefed.campaign.operations.run import ScheduleRun


class RefusedRollback:
    """The cluster refuses it, correctly, until the open version has reached its quorum."""

    def __init__(self, refusal_count):
        self._refusal_count, self.is_done = refusal_count, False
        self.plan, self.output = MagicMock(kind="rollback"), "1 update is below the quorum of 2"

    def run_attempt(self):
        self._refusal_count -= 1
        self.is_done = self._refusal_count < 0

    def finish_action(self):
        return []


GIVES_UP = pytest.mark.xfail(
    strict=True, raises=ChildProcessError, reason="the campaign does not wait for the quorum"
)


@pytest.mark.parametrize("refusal_count", [1, pytest.param(5, marks=GIVES_UP)])
def test_rollback_is_repeated_until_the_version_has_its_quorum(refusal_count):
    run, rollback = MagicMock(), RefusedRollback(refusal_count)
    run._executor.submit = lambda run_attempt: run_attempt()
    ScheduleRun._complete_actions(run, [rollback])
    assert rollback.is_done
