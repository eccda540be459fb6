"""Runs the default model and the added ones on one thread, wire meter and connection.

Theory of operation. Each model has a runner, which yields the uptime of its next step. The group
resumes one at a time, and never another one in the middle of a contact. Before each step, it tells
the meter whose bytes follow, and which models still have a claim to their shares today.

The default model has precedence: it goes first, and an added model's training ends once its contact
is late. An error of an added model stops only that model. Every poll reaches all hosts, so
forecasts continue whichever model is training or waiting for the network.

The default model's replies announce the others. The list is saved, so they forecast after a reboot
without a network. A model that has left the list stops, and `inactive_state` keeps its files.
"""

import dataclasses
import gc
import logging
import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, cast

from sparsefed.device.agent import Agent
from sparsefed.device.enrollment.model_replacement import ModelReplaced
from sparsefed.device.host import Host
from sparsefed.device.meter import proves_state_loss
from sparsefed.device.models.added_model import (
    REOPEN_SECONDS,
    AddedModel,
    IdleProgram,
    ModelProvider,
    get_state_directory,
    list_state_directories,
)
from sparsefed.device.models.inactive_state import InactiveState
from sparsefed.device.models.peers import Peers
from sparsefed.device.runner import Runner, generate_steps
from sparsefed.device.state.state_files import load_record, overwrite_record
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.messages import DEFAULT_MODEL_ID, CheckIn, Reply
from sparsefed.protocol.models import (
    SHARE_RESOLUTION,
    AnnouncedModel,
    RemovedModel,
    compute_model_checksum,
    compute_name_checksum,
)
from sparsefed.protocol.widening import Widening

_FILE_NAME = "added-models"
# Two replies name the same time with an error of up to their round trips.
_SAME_TIME_SECONDS = 0.1
_RETRY_SECONDS = 60.0
# Any value but that of the cluster's list makes the reply repeat the list.
_LOST_LIST_CHECKSUM = 1
_MAXIMUM_REMOVAL_COUNT = 64

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class _ModelList:
    models: tuple[AnnouncedModel, ...] = ()
    new_ids: tuple[int, ...] = ()
    """Not yet in step with the device's record in the cluster. A restore can bring back a model
    whose state the device has deleted."""
    removals: tuple[RemovedModel, ...] = ()
    """The last ones that replies have reported. None applies to an announced model."""
    epoch_id: int = 0
    """The default model's, when the list was saved."""


@dataclass(slots=True)
class _Task:
    """The steps of one model. `model` is None for the default one."""

    model: AddedModel | None
    steps: Iterator[float] = dataclasses.field(init=False)
    runner: Runner | None = None
    resume_uptime: float = -math.inf

    @property
    def model_id(self) -> int:
        return self.model.announcement.model_id if self.model else DEFAULT_MODEL_ID


class ModelGroup(Peers):
    """`create_runner` returns the default model's runner, for the given host and peers."""

    def __init__(
        self,
        agent: Agent,
        host: Host,
        create_runner: Callable[[Host, Peers], Runner],
        enrollment_directory: Path | None,
        provider: ModelProvider | None,
    ) -> None:
        self._agent = agent
        self._host = host
        self._directory = enrollment_directory
        self._provider = provider
        self._list = _ModelList()
        self._is_list_loaded = self._is_list_lost = False
        self._inactive_ids: tuple[int, ...] = ()
        self._resumed_model: AnnouncedModel | None = None
        """Its next opening replaces its new state with that of another ID."""
        self._update_uptime = -math.inf
        """When the open models must next be compared with the announced ones."""
        self._default = self._current = _Task(None)
        self._added: dict[int, _Task] = {}
        self._failed_actions: set[tuple[str, str]] = set()
        self._start_task(self._default, host, create_runner)

    def run(self) -> Iterator[float]:
        """Like `Runner.run`, for all models."""
        while True:
            if not self._is_in_contact():
                if self._host.get_uptime() >= self._update_uptime:
                    self._close_connection()
                    self._update_models()
                    self._agent.configure_cache(has_other_models=bool(self._added))
                self._current = self._choose_task()
                if self._current.resume_uptime > self._host.get_uptime() + _SAME_TIME_SECONDS:
                    self._close_connection()
            yield self._current.resume_uptime
            self._resume_task(self._current)

    def poll(self) -> None:
        self._host.poll()
        for model in self._list_running_models():
            with self._log_errors(model, "poll its host"):
                model.host.poll()

    def sleep(self, seconds: float) -> None:
        """Divide the time, because a host may do its background work in `sleep`."""
        models = [] if self._is_in_contact() else self._list_running_models()
        models = [model for model in models if not isinstance(model.host, IdleProgram)]
        self._host.sleep(seconds := seconds / (len(models) + 1))
        for model in models:
            with self._log_errors(model, "sleep"):
                model.host.sleep(seconds)

    def close(self) -> None:
        for model_id in list(self._added):
            self._close_model(model_id)

    def add_fields(self, check_in: CheckIn) -> CheckIn:
        if model := self._current.model:
            checksum = compute_name_checksum(model.announcement.name)
        elif self._is_list_lost:
            checksum = _LOST_LIST_CHECKSUM
        else:
            checksum = compute_model_checksum(self._list.models)
        if self._inactive_ids and not model:
            check_in = dataclasses.replace(check_in, inactive_model_ids=self._inactive_ids)
        return dataclasses.replace(check_in, model_checksum=checksum) if checksum else check_in

    def receive_reply(self, reply: Reply) -> None:
        models, new_ids = self._list.models, self._list.new_ids
        if (reply.models is not None or reply.removed_models) and not reply.model_id:
            announced = models if reply.models is None else reply.models
            known = {(item.model_id, item.name) for item in models if item.model_id not in new_ids}
            new_ids = tuple(m.model_id for m in announced if (m.model_id, m.name) not in known)
            epoch_id = (reply.identity or self._agent.head.get_identity()).epoch_id
            removals = reply.removed_models + self._list_implied_removals(reply, epoch_id)
            model_list = _ModelList(announced, new_ids, self._merge_removals(removals), epoch_id)
            if reply.models is not None or model_list != self._list:
                with suppress(OSError):  # The next reply then repeats both.
                    self._save_list(model_list)
                    self._update_uptime = -math.inf
        elif reply.model_id in new_ids and reply.identity is None and not proves_state_loss(reply):
            new_ids = tuple(set(new_ids) - {reply.model_id})
            with suppress(OSError):
                self._save_list(dataclasses.replace(self._list, new_ids=new_ids))
        elif (model := self._current.model) and self._can_resume_earlier_state(model, reply):
            self._resumed_model = model.announcement
            raise ModelReplaced

    def has_new_state(self) -> bool:
        return self._current.model_id in self._list.new_ids

    def get_next_versions(self) -> dict[str, int]:
        versions: dict[str, int] = {}
        if (directory := self._directory) is None:
            return versions
        models = (task.model for task in self._added.values() if task.model)
        agents = {get_state_directory(directory, item.announcement): item.agent for item in models}
        inactive = InactiveState(directory, (), ())
        for model in inactive.list_models():
            if (path := get_state_directory(directory, model)) in agents:
                versions[path.name] = agents[path].get_next_version()
            elif version := inactive.read_next_version(model, self._agent.credential):
                versions[path.name] = version
        return versions

    def needs_connection(self) -> bool:
        due_uptime = self._host.get_uptime() + _SAME_TIME_SECONDS
        return any(
            task.runner and task.runner.next_contact <= due_uptime
            for task in (self._default, *self._added.values())
            if task is not self._current
        )

    def must_stop_training(self) -> bool:
        default = self._default
        if self._current is default or default.runner is None:
            return False
        return self._host.get_uptime() > max(default.runner.latest_contact, default.resume_uptime)

    def _can_resume_earlier_state(self, model: AddedModel, reply: Reply) -> bool:
        """A removed ID starts anew, until its record proves to have no update to supersede."""
        if reply.identity is None or reply.sequence or model.agent.updates.sequence:
            return False
        assert self._directory is not None
        inactive = InactiveState(self._directory, self._list.models, self._list.removals)
        return inactive.has_earlier_state(model.announcement, reply.identity.model_digest)

    def _list_implied_removals(self, reply: Reply, epoch_id: int) -> tuple[RemovedModel, ...]:
        """Return the other IDs of each name that was removed, and not lost by a restore."""
        if self._directory is None or epoch_id != self._list.epoch_id:
            return ()
        names = {
            model.name
            for model in self._list.models
            if any(removal.matches_model(model) for removal in reply.removed_models)
        }
        inactive = InactiveState(self._directory, self._list.models, ())
        return tuple(
            RemovedModel(model.model_id, compute_name_checksum(model.name))
            for model in (inactive.list_models() if names else ())
            if model.name in names
        )

    def _merge_removals(self, reported: tuple[RemovedModel, ...]) -> tuple[RemovedModel, ...]:
        """Drop the saved removals that a restore has undone, so that they delete no new state."""
        saved = (
            removal
            for removal in self._list.removals
            if removal not in reported and not any(map(removal.matches_model, self._list.models))
        )
        return (*saved, *reported)[-_MAXIMUM_REMOVAL_COUNT:]

    def _save_list(self, model_list: _ModelList) -> None:
        overwrite_record(self._agent.storage, _FILE_NAME, model_list)
        self._list, self._is_list_loaded, self._is_list_lost = model_list, True, False

    def _list_running_models(self) -> list[AddedModel]:
        return [task.model for task in self._added.values() if task.model and task.model.is_running]

    def _is_in_contact(self) -> bool:
        return self._current.runner is not None and self._current.runner.is_in_contact

    def _close_connection(self) -> None:
        if self._default.runner is not None:
            with suppress(OSError):  # The saved reservation then covers the bytes.
                self._default.runner.close_connection()

    def _choose_task(self) -> _Task:
        default = self._default
        if not self._added or default.runner is None:  # The others need its meter.
            return default
        task = min(self._added.values(), key=lambda item: item.resume_uptime)
        start_uptime = max(task.resume_uptime, self._host.get_uptime())
        return default if default.resume_uptime <= start_uptime + _SAME_TIME_SECONDS else task

    def _resume_task(self, task: _Task) -> None:
        if (runner := self._default.runner) is not None:
            runner.meter.select_model(task.model_id, self._compute_claims(runner))
        if task.model is None:
            task.resume_uptime = next(task.steps)
            return
        task.model.agent.credential = self._agent.credential  # A renewal changes that agent's.
        try:
            task.resume_uptime = next(task.steps)
        except ModelReplaced:
            self._close_model(task.model_id)
            self._update_uptime = -math.inf

    def _compute_claims(self, default_runner: Runner) -> dict[int, float]:
        """Return each model's share, or 0 if it cannot use that before the day ends."""
        if not (models := self._list.models):
            return {}
        day_end = self._host.get_uptime() + default_runner.meter.get_remaining_seconds()
        shares = {item.model_id: item.share_units / SHARE_RESOLUTION for item in models}
        claims = dict.fromkeys(shares, 0.0)
        shares[DEFAULT_MODEL_ID] = 1 - sum(shares.values())
        for task in self._default, *self._added.values():
            has_contact = task.runner is None or task.runner.next_contact < day_end
            if has_contact and (task.model is None or task.model.is_running):
                claims[task.model_id] = shares.get(task.model_id, 0.0)
        return claims

    def _update_models(self) -> None:
        now, self._update_uptime = self._host.get_uptime(), math.inf
        if (directory := self._directory) is None:
            return
        try:
            # This first deletes the state of another enrollment, with its list.
            self._agent.load_state()
            if not self._is_list_loaded:
                observer = self._agent.observer
                stored = load_record(self._agent.storage, _FILE_NAME, _ModelList, observer)
                self._is_list_lost = stored is None and bool(list_state_directories(directory))
                self._list, self._is_list_loaded = stored or _ModelList(), True
        except Exception:  # The default model's runner reports it.
            self._update_uptime = now + _RETRY_SECONDS
            return
        expected = {model.model_id: model for model in self._list.models}
        for model_id, task in list(self._added.items()):
            assert task.model is not None
            is_same = (
                model_id in expected and expected[model_id].name == task.model.announcement.name
            )
            if not is_same or now >= task.model.reopen_uptime:
                self._close_model(model_id)
        inactive = InactiveState(directory, self._list.models, self._list.removals)
        with suppress(OSError):  # The next start repeats it.
            inactive.delete_removed_models()
        for model in expected.values():
            if model.model_id not in self._added:
                self._open_model(directory, model, inactive)
        with suppress(OSError):
            self._inactive_ids = inactive.list_model_ids()
        for task in self._added.values():
            assert task.model is not None
            self._update_uptime = min(self._update_uptime, task.model.reopen_uptime)

    def _open_model(
        self, directory: Path, announcement: AnnouncedModel, inactive: InactiveState
    ) -> None:
        provider, credential = self._provider, self._agent.credential
        if provider is None or not provider.has_model(announcement.name):
            _logger.info("this program has no trainer for the model %s", announcement.name)
            return
        gc.collect()  # A closed model has reference cycles, and large arrays.
        try:
            if announcement == self._resumed_model:
                self._resumed_model = None
                inactive.replace_new_state(announcement, credential)
            inactive.reactivate_model(announcement)
            inactive.continue_version_number(announcement, credential)
            observer = provider.create_observer(announcement)
            model = AddedModel(announcement, directory, credential, provider, observer, self._host)
        except Exception as error:
            _logger.error("cannot open the model %s: %s", announcement.name, error)
            self._update_uptime = min(self._update_uptime, self._host.get_uptime() + REOPEN_SECONDS)
            return
        self._current = task = self._added[announcement.model_id] = _Task(model)
        model.start_program(self)

        def create_runner(host: Host, peers: Peers) -> Runner:
            assert self._default.runner is not None
            return self._default.runner.create_peer(model.agent, model.trainer, host)

        self._start_task(task, model.host, create_runner)

    def _start_task(
        self, task: _Task, host: Host, create_runner: Callable[[Host, Peers], Runner]
    ) -> None:
        group_host = _GroupHost(host, self.poll)
        if task.model is not None:
            group_host.check_model = task.model.check_model
            group_host.record_widening = self._forward_emergency_stop

        def start_steps() -> Iterator[float]:
            host.load_state()
            task.runner = task.runner or create_runner(cast(Host, group_host), self)
            return task.runner.run()

        task.steps = generate_steps(start_steps, host)
        task.resume_uptime = next(task.steps)

    def _forward_emergency_stop(self, widening: Widening) -> None:
        """The default model sets the width. Only its replies know the device's control group."""
        if widening == "off":
            self._host.record_widening(widening)

    def _close_model(self, model_id: int) -> None:
        task, self._current = self._added.pop(model_id), self._default
        assert task.model is not None
        with self._log_errors(task.model, "save its state"):
            task.model.close()

    @contextmanager
    def _log_errors(self, model: AddedModel, action: str) -> Iterator[None]:
        try:
            yield
        except Exception:
            if (key := (model.announcement.name, action)) not in self._failed_actions:
                self._failed_actions.add(key)
                _logger.exception("model %s cannot %s", *key)


class _GroupHost:
    """One model's host, whose `poll` reaches the hosts of all models."""

    check_model: Callable[[Manifest], None]
    record_widening: Callable[[Widening], None]

    def __init__(self, host: Host, poll: Callable[[], None]) -> None:
        self._host = host
        self.poll = poll

    def __getattr__(self, name: str) -> Any:
        return getattr(self._host, name)
