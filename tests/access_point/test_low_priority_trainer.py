"""Training steps run at nice 19, and everything between them at the caller's priority."""

import os
import threading
from types import SimpleNamespace

import pytest

from sparsefed.access_point.low_priority_trainer import LowPriorityTrainer


def get_priority():
    return os.getpriority(os.PRIO_PROCESS, 0)


def run_training(train, should_continue):
    trainer = LowPriorityTrainer(SimpleNamespace(train=lambda *arguments: train(arguments[-1])))
    return trainer.train(None, 1, 1, 0.1, 0, should_continue)


def test_only_the_steps_have_the_lowest_priority():
    own_priority, priorities = get_priority(), []

    def train(should_continue):
        while should_continue():
            priorities.append(get_priority())
        return True

    def should_continue():
        priorities.append(get_priority())
        return len(priorities) < 4

    assert run_training(train, should_continue) is True
    assert priorities == [own_priority, 19, own_priority, 19, own_priority]


def test_error_of_a_step_reaches_the_caller():
    with pytest.raises(ZeroDivisionError):
        run_training(lambda _: 1 / 0, lambda: True)


@pytest.mark.parametrize("error_type", [OSError, SystemExit])
def test_error_between_the_steps_ends_the_training(error_type):
    answers, threads = [], []

    def train(should_continue):
        threads.append(threading.current_thread())
        answers.extend([should_continue(), should_continue()])

    def raise_error():
        raise error_type

    with pytest.raises(error_type):
        run_training(train, raise_error)
    threads[0].join()
    assert answers == [False, False]
