"""Runs the training steps at nice 19, while the rest of the agent keeps its priority.

Linux has a nice value for each thread, and an unprivileged thread cannot lower its own again. So
each `train` gets a new thread. The calling thread waits meanwhile, and executes `should_continue`,
so forecasts run between the steps, at its priority.
"""

import os
import threading
from collections.abc import Callable
from functools import partial
from queue import SimpleQueue
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sparsefed.device.trainer import Trainer

_LOWEST_PRIORITY = 19


class LowPriorityTrainer:
    """It has the optional methods that `trainer` has."""

    def __init__(self, trainer: Trainer) -> None:
        self._trainer = trainer

    def train(
        self,
        weights: NDArray[np.float32],
        shell_count: int,
        step_count: int,
        learning_rate: float,
        seed: int,
        should_continue: Callable[[], bool],
    ) -> bool:
        train = partial(self._trainer.train, weights, shell_count, step_count, learning_rate, seed)
        return _TrainingThread(train).run_training(should_continue)

    def measure_error_ratio(self, weights: NDArray[np.float32], shell_count: int) -> float | None:
        return self._trainer.measure_error_ratio(weights, shell_count)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._trainer, name)


class _TrainingThread(threading.Thread):
    """No daemon, because OpenBLAS frees its buffers at the exit of the process."""

    def __init__(self, train: Callable[[Callable[[], bool]], bool]) -> None:
        super().__init__(name="training", daemon=False)
        self._train = train
        # None requests a call of `should_continue`. Any other message is the result of `train`.
        self._messages: SimpleQueue[bool | BaseException | None] = SimpleQueue()
        self._answers: SimpleQueue[bool] = SimpleQueue()
        self._is_cancelled = False

    def run_training(self, should_continue: Callable[[], bool]) -> bool:
        """After a signal, return without a wait for the step, which can take long at nice 19."""
        try:
            self.start()
            while (message := self._messages.get()) is None:
                self._answers.put(should_continue())
        except BaseException as error:
            self._is_cancelled = True
            self._answers.put(False)
            if isinstance(error, Exception) and self.is_alive():
                self.join()
            raise
        self.join()
        if isinstance(message, BaseException):
            raise message
        return message

    def run(self) -> None:
        try:
            os.setpriority(os.PRIO_PROCESS, 0, _LOWEST_PRIORITY)
            self._messages.put(self._train(self._request_answer))
        except BaseException as error:
            self._messages.put(error)

    def _request_answer(self) -> bool:
        self._messages.put(None)
        return not self._is_cancelled and self._answers.get()
