"""Runs each own trainer of an added model on a thread, so that one that hangs stops no other model.

The agent's thread waits for each call, and polls the hosts meanwhile. It also executes the
trainer's `should_continue`, so no host or state is ever used by two threads.
"""

import gc
import logging
import math
import queue
import threading
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from typing import Any, cast

from sparsefed.device.agent import Agent
from sparsefed.device.host import Host
from sparsefed.device.models.added_model import REOPEN_SECONDS, IdleProgram, ModelProvider
from sparsefed.device.models.peers import Peers
from sparsefed.device.state.storage import MemoryStorage
from sparsefed.device.trainer import Trainer, pass_manifest
from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest

TrainerFactory = Callable[[Agent], Trainer]

_POLL_SECONDS = 0.25
TIMEOUT_SECONDS = 2.0
"""How much longer a call may take once the default model's contact is late."""

_logger = logging.getLogger(__name__)


class TrainerTimeoutError(Exception):
    """The call may still be running. The trainer gets no other until it has returned."""


class OwnTrainers(ModelProvider):
    """`factories` are by the name of a model. `host` is the default model's."""

    def __init__(self, factories: Mapping[str, TrainerFactory], host: Host) -> None:
        self._factories = dict(factories)
        self._host = host
        self._threads: dict[str, _TrainerThread] = {}
        self._trainers: dict[str, _ThreadedTrainer] = {}

    def has_model(self, name: str) -> bool:
        return name in self._factories

    def open_model(self, name: str, agent: Agent, peers: Peers) -> tuple[Trainer, Host]:
        if name not in self._threads:
            self._threads[name] = _TrainerThread(name, self._host, peers)
        thread = self._threads[name]
        trainer = _ThreadedTrainer(self._factories[name], agent, thread, self._host)
        self._trainers[name] = trainer
        return cast(Trainer, trainer), _TrainerHost(self._host, trainer, thread)

    def close_model(self, name: str) -> None:
        """The transport can still refer to the model's host, and through it to the trainer."""
        self._trainers.pop(name).release_trainer()


class _TrainerThread:
    """A daemon, because an executor's thread that hangs would keep the process from exiting."""

    def __init__(self, name: str, host: Host, peers: Peers) -> None:
        self._name = name
        self._host = host
        self._peers = peers
        self._calls: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()
        self._result: Future[Any] | None = None
        self._callbacks: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()
        self._is_abandoned = False
        threading.Thread(target=self._run_calls, name=f"trainer {name}", daemon=True).start()

    @property
    def is_blocked(self) -> bool:
        return self._result is not None and not self._result.done()

    def call(self, function: Callable[[], Any]) -> Any:
        if self.is_blocked:
            raise TrainerTimeoutError(
                f"an earlier call of the trainer {self._name} has not returned"
            )
        result = self._result = Future()
        callbacks = self._callbacks = queue.SimpleQueue()
        result.add_done_callback(lambda _: callbacks.put(lambda: None))
        self._is_abandoned, deadline = False, None
        self._calls.put(partial(_set_result, result, function))
        try:
            while not result.done():
                try:
                    callback = callbacks.get(timeout=_POLL_SECONDS)
                except queue.Empty:
                    callback = self._peers.poll
                callback()
                if result.done():
                    break
                if deadline is None and self._peers.must_stop_training():
                    deadline = self._host.get_uptime() + TIMEOUT_SECONDS
                if deadline is not None and self._host.get_uptime() > deadline:
                    raise TrainerTimeoutError(
                        f"the trainer {self._name} has not returned, and the default model's "
                        f"contact has been late for {TIMEOUT_SECONDS:g} s"
                    )
        finally:
            self._is_abandoned = True
        return result.result()

    def forward_callback(self, should_continue: Callable[[], bool]) -> bool:
        """Called by the trainer. Return False once the agent's thread has stopped waiting."""
        result: Future[bool] = Future()
        self._callbacks.put(lambda: result.set_result(should_continue()))
        while not self._is_abandoned:
            with suppress(TimeoutError):
                return result.result(_POLL_SECONDS)
        return False

    def _run_calls(self) -> None:
        while True:
            self._calls.get()()


def _set_result(result: Future[Any], function: Callable[[], Any]) -> None:
    try:
        result.set_result(function())
    except BaseException as error:
        result.set_exception(error)


class _ThreadedTrainer:
    """It has the optional methods of the trainer that `factory` returns."""

    def __init__(
        self, factory: TrainerFactory, agent: Agent, thread: _TrainerThread, host: Host
    ) -> None:
        self._factory = factory
        self._agent = agent
        self._thread = thread
        self._idle_trainer = IdleProgram(host)
        self._trainer: Trainer = thread.call(partial(self._create_trainer, agent))

    @property
    def is_released(self) -> bool:
        return self._trainer is self._idle_trainer

    def probe_manifest(self, manifest: Manifest) -> str | None:
        """Return the error with which the program fails to create a trainer for `manifest`."""
        return cast(str | None, self._thread.call(partial(self._create_probe, manifest)))

    def release_trainer(self) -> None:
        self._trainer = self._idle_trainer

    def recreate_trainer(self) -> None:
        self._thread.call(self._recreate_trainer)

    def _create_probe(self, manifest: Manifest) -> str | None:
        """Only one trainer exists at a time, because it may hold a port, a lock or much memory."""
        agent, message = self._agent, None
        self.release_trainer()
        gc.collect()
        try:
            self._create_trainer(
                Agent(agent.credential, manifest, MemoryStorage(), model_id=agent.model_id)
            )
        except Exception as error:
            message = repr(error)  # The traceback would keep the trainer alive.
        self._recreate_trainer()  # The program may use the agent of the factory's last call.
        return message

    def _recreate_trainer(self) -> None:
        """A failure refuses no manifest: the factory may already support only the new one."""
        gc.collect()
        try:
            self._trainer = self._create_trainer(self._agent)
        except Exception as error:
            _logger.warning("cannot recreate the trainer of the old model: %s", repr(error))

    def _create_trainer(self, agent: Agent) -> Trainer:
        trainer = self._factory(agent)
        pass_manifest(trainer, agent.manifest)
        return trainer

    def train(self, *arguments: Any) -> Any:
        callback = partial(self._thread.forward_callback, arguments[-1])
        train: Callable[..., bool] = self._trainer.train
        return self._thread.call(partial(train, *arguments[:-1], callback))

    def __getattr__(self, name: str) -> Any:
        if not callable(method := getattr(self._trainer, name)):
            return method

        def call_method(*arguments: Any, **options: Any) -> Any:
            if self._thread.is_blocked:  # The model still gets its versions.
                return None
            return self._thread.call(partial(method, *arguments, **options))

        return call_method


class _TrainerHost(IdleProgram):
    def __init__(self, host: Host, trainer: _ThreadedTrainer, thread: _TrainerThread) -> None:
        super().__init__(host)
        self._trainer = trainer
        self._thread = thread
        self._refused_manifest: Manifest | None = None
        self._refusal_message, self._next_probe_uptime = "", -math.inf
        self._next_creation_uptime = -math.inf

    def has_training_data(self) -> bool:
        if self._thread.is_blocked:
            return False
        if self._trainer.is_released and self.get_uptime() >= self._next_creation_uptime:
            self._next_creation_uptime = self.get_uptime() + REOPEN_SECONDS
            self._trainer.recreate_trainer()
        return bool(getattr(self._trainer, "has_training_data", lambda: True)())

    def check_model(self, manifest: Manifest) -> None:
        """A refusal is cached, because each probe recreates the running trainer."""
        if manifest != self._refused_manifest or self.get_uptime() >= self._next_probe_uptime:
            try:
                message = self._trainer.probe_manifest(manifest)
            except TrainerTimeoutError as error:
                message = repr(error)
            if message is None:
                return
            self._refused_manifest, self._refusal_message = manifest, message
            self._next_probe_uptime = self.get_uptime() + REOPEN_SECONDS
        raise InputError(f"its trainer cannot start: {self._refusal_message}")
