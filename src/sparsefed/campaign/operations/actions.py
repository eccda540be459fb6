"""What each kind of operator action runs, and what must hold once it has succeeded."""

import json
import random
import re
import signal
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from sparsefed.campaign.operations.credentials import RetiredCredentials
from sparsefed.campaign.operations.greedy_device import METERED_SITE, SHARED_DAILY_BYTES
from sparsefed.campaign.operations.schedule import ActionPlan, Disturbance, is_voter
from sparsefed.campaign.recording.added_model import MODEL_NAME, AddedModelRecorder
from sparsefed.campaign.recording.deployment import SITE, Deployment, parse_version
from sparsefed.campaign.recording.nodes import SeparateNodes
from sparsefed.campaign.recording.record import Backup
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.local_cluster.ports import reserve_port_block
from sparsefed.process.parent_death import wrap_with_parent_death_signal

_SCRIPT_PATH = Path(__file__).with_name("interrupted_command.py")

Commands = list[Sequence[object]]


@dataclass
class RunState:
    """What the actions of one seed share."""

    deployment: Deployment
    nodes: SeparateNodes
    retired: RetiredCredentials
    added: AddedModelRecorder
    backups: list[Backup] = field(default_factory=list)
    problems: list[str] = field(default_factory=list)
    named_tokens: dict[str, str] = field(default_factory=dict)
    processes: list[subprocess.Popen[str]] = field(default_factory=list)
    is_ended: bool = False
    added_update_count: int = 0

    @property
    def interruption_count(self) -> int:
        return sum(process.returncode == -signal.SIGKILL for process in self.processes)

    def write_log(self, text: str) -> None:
        with (self.deployment.directory / "operator.log").open("a") as file:
            file.write(f"{time.strftime('%T', time.gmtime())} {time.monotonic():.2f} {text}\n")


class Action:
    """It is created on a healthy cluster, and attempted until it has succeeded."""

    final_refusal = r"(?!)"
    """The pattern of an error which says that nothing is left to do."""

    def __init__(self, state: RunState, plan: ActionPlan) -> None:
        self.plan = plan
        self.is_done = False
        self.output = ""
        self.trigger = threading.Event()
        self._state = state
        self._deployment = state.deployment
        self._recorder = state.deployment.recorder
        self._generator = random.Random(plan.seed)
        config = load_config(self._deployment.config_directory)
        self._old_token = config.load_operator_token()
        self._old_identity = config.get_identity_path(config.nodes[0].name, "peer").read_bytes()
        self._overlap_days = self._generator.choice([0, 30])
        self._quorum_options = self._generator.choice([[], ["--allow-below-quorum"]])
        self.prepare_action()

    def run_plan(self) -> None:
        """Make the attempts that overlap the step's fault."""
        time.sleep(self.plan.delay_seconds)
        self.run_attempt(self.plan.disturbance)
        if self.plan.is_repeated and not self._state.is_ended:
            self.run_attempt()

    def run_attempt(self, disturbance: Disturbance = "none") -> None:
        commands = [list(map(str, arguments)) for arguments in self.list_commands()]
        command = [self._deployment.python, str(_SCRIPT_PATH), disturbance]
        command += [str(self.plan.point_index), json.dumps(commands)]
        self._state.write_log(f"start {' '.join(commands[-1])} ({disturbance})")
        process = subprocess.Popen(
            wrap_with_parent_death_signal(command),
            env=self._deployment.environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        self._state.processes.append(process)
        self._read_output(process)
        self._state.write_log(
            f"exit {process.returncode} of {self.plan.kind}: {self.output[-999:]!r}"
        )
        if "Traceback" in self.output:
            self._state.problems.append(f"{self.plan.kind} crashed: {self.output[-300:]}")
        self.is_done = process.returncode == 0 or bool(re.search(self.final_refusal, self.output))
        if self.is_done:
            self.record_success()

    def _read_output(self, process: subprocess.Popen[str]) -> None:
        self.output = ""
        with process:
            for line in process.stdout or ():
                self.output += line
                if line == "stalled\n":
                    self.trigger.set()
        self.trigger.set()

    def prepare_action(self) -> None:
        """Run before the step's fault and its first command."""

    def list_commands(self) -> Commands:
        raise NotImplementedError

    def record_success(self) -> None:
        """Run after each successful attempt, beside the fault and the other actions."""

    def finish_action(self) -> Iterator[str]:
        """Run once all actions of the step have succeeded. Yield each violation."""
        yield from ()


class _Backup(Action):
    def run_attempt(self, disturbance: Disturbance = "none") -> None:
        start_time = time.monotonic()
        self._path = self._deployment.directory / f"{start_time:.2f}.backup"
        super().run_attempt(disturbance)
        if self.is_done or self._path.exists():  # An interrupted command may have completed it.
            self._state.backups.append(self._deployment.verify_backup(self._path, start_time))

    def list_commands(self) -> Commands:
        return [["backup", "--output", self._path]]


class _Restore(Action):
    """The nodes already run on empty disks."""

    def prepare_action(self) -> None:
        backups = list_unrestored_backups(self._state) or self._state.backups
        self._backup = self._generator.choice(backups)
        self._recorder.start_branch(self._backup)
        if self._state.added.is_recording:
            self._state.added.start_restored_branch(self._backup)

    def list_commands(self) -> Commands:
        # An old machine may have recorded the site's earlier budget, which two models do not fit.
        options = ["--site-setting", METERED_SITE, "daily-bytes", SHARED_DAILY_BYTES]
        return [
            ["restore", self._backup.path, *(options if self._state.added.is_recording else [])]
        ]

    def record_success(self) -> None:
        self._recorder.is_restoring = self._state.added.is_restoring = False


class _ConfigureSite(Action):
    """A series of changes, because a single one hardly ever falls between two reads of a backup."""

    def prepare_action(self) -> None:
        first_bytes = 10**9 + 100 * self.plan.seed
        self._budgets = range(first_bytes, first_bytes + 100)

    def list_commands(self) -> Commands:
        return [["configure", "--site", SITE, "--daily-bytes", size] for size in self._budgets]

    def finish_action(self) -> Iterator[str]:
        size = self._deployment.get_status()["sites"].get(SITE, {}).get("daily_bytes")
        if size != self._budgets[-1]:
            yield f"the site's budget is {size}, but {self._budgets[-1]} was confirmed"


class _Rollback(Action):
    def list_commands(self) -> Commands:
        self._target = self._recorder.branches[-1].head
        return [["rollback", self._target, *self._quorum_options]]

    def finish_action(self) -> Iterator[str]:
        versions, number = self._recorder.branches[-1].versions, parse_version(self.output)
        if number not in versions or versions[number].checksums != versions[self._target].checksums:
            yield f"version {number} lacks the weights of the rollback's target {self._target}"


class _ReplaceModel(Action):
    def prepare_action(self) -> None:
        self._parameter_count = self._generator.choice([15_000, 20_000])
        self._old_head = self._recorder.branches[-1].head

    def list_commands(self) -> Commands:
        options = [f"--parameter-count={self._parameter_count}", f"--seed={self.plan.seed}"]
        return [["replace-model", *options, *self._quorum_options]]

    def finish_action(self) -> Iterator[str]:
        if self._deployment.get_status()["model_version"] <= self._old_head:
            yield "the model is still the one that was replaced"


class _UndoModel(Action):
    final_refusal = "no previous model|unrecognized arguments: --undo"  # 0.2.0 has no undo.

    def list_commands(self) -> Commands:
        return [["replace-model", "--undo", *self._quorum_options]]

    def finish_action(self) -> Iterator[str]:
        versions = self._recorder.branches[-1].versions
        for target in map(int, re.findall(r"weights of version (\d+)", self.output)):
            later_checksums = [item.checksums for n, item in versions.items() if n > target]
            if versions[target].checksums not in later_checksums:
                yield f"the undo has not published the weights of version {target}"


class _RevokeToken(Action):
    """The token exists since the start of the run, so that earlier backups hold it."""

    final_refusal = "no token"

    def list_commands(self) -> Commands:
        return [["token", "revoke", "--name", get_token_name(self.plan)]]

    def record_success(self) -> None:
        token = self._state.named_tokens[get_token_name(self.plan)]
        self._state.retired.tokens[token] = "a revoked named token"


class _RotateOperatorToken(Action):
    def list_commands(self) -> Commands:
        return [["rotate", "operator-token"]]

    def record_success(self) -> None:
        self._state.retired.tokens[self._old_token] = "a rotated operator token"


class _RotateClusterSecret(Action):
    def list_commands(self) -> Commands:
        return [["rotate", "cluster-secret", "--overlap-days", self._overlap_days]]

    def record_success(self) -> None:
        self._state.retired.retire_device_credential(self._overlap_days > 0)


class _RotateCertificates(Action):
    def prepare_action(self) -> None:
        self._preparations = self._generator.choice([[], [["rotate", "certificates", "--prepare"]]])

    def list_commands(self) -> Commands:
        return [*self._preparations, ["rotate", "certificates"]]

    def record_success(self) -> None:
        self._state.retired.retire_peer_identity(self._old_identity)
        self._state.retired.retire_device_credential(is_renewable=True)


class _AddNode(Action):
    def prepare_action(self) -> None:
        self._address = f"127.0.0.1:{reserve_port_block()}"

    def list_commands(self) -> Commands:
        options = [] if is_voter(self.plan.node_name) else ["--non-voting"]
        return [["cluster", "add-node", f"{self.plan.node_name}={self._address}", *options]]

    def record_success(self) -> None:
        self._state.nodes.start_new_node(self.plan.node_name)


class _RemoveNode(Action):
    def prepare_action(self) -> None:
        self._state.nodes.leaving_names.add(self.plan.node_name)

    def list_commands(self) -> Commands:
        return [
            ["cluster", "remove-node", self.plan.node_name, "--overlap-days", self._overlap_days]
        ]

    def finish_action(self) -> Iterator[str]:
        node = self._state.nodes.nodes.pop(self.plan.node_name)
        node.kill()
        self._state.retired.retire_node_files(node.config_directory)
        self._state.retired.retire_device_credential(self._overlap_days > 0)
        if any(item["name"] == node.name for item in self._deployment.get_status()["nodes"]):
            yield f"the removed {node.name} is still a member"


class _AddModel(Action):
    def prepare_action(self) -> None:
        for agent in self._deployment.agents:
            agent.prepare_added_model(MODEL_NAME)

    def list_commands(self) -> Commands:
        # Every option is given, because a concurrent replacement changes the defaults.
        options = "--parameter-count=15000", f"--seed={self.plan.seed}", "--horizon-steps=1"
        return [["add-model", MODEL_NAME, "--budget-share=0.4", *options]]

    def finish_action(self) -> Iterator[str]:
        self._state.added.start_recording()
        if (shares := [item.budget_share for item in self._state.added.list_models()]) != [
            0.6,
            0.4,
        ]:
            yield f"the models have the shares {shares}"


class _ReplaceAddedModel(Action):
    def list_commands(self) -> Commands:
        options = "--parameter-count=20000", f"--seed={self.plan.seed}", *self._quorum_options
        return [["replace-model", "--model", MODEL_NAME, *options]]

    def finish_action(self) -> Iterator[str]:
        if not self._deployment.get_status(self._state.added)["model_version"]:
            yield "the added model is still the one that was replaced"


class _RemoveModel(Action):
    final_refusal = "has no model"

    def prepare_action(self) -> None:
        violations, self._state.added_update_count = self._state.added.finish_recording()
        self._state.problems += violations

    def list_commands(self) -> Commands:
        return [["remove-model", MODEL_NAME]]

    def finish_action(self) -> Iterator[str]:
        self._state.added.wait_for_removal()
        yield from ()


ACTION_TYPES: dict[str, type[Action]] = {
    "backup": _Backup,
    "restore": _Restore,
    "configure_site": _ConfigureSite,
    "rollback": _Rollback,
    "replace_model": _ReplaceModel,
    "undo_model": _UndoModel,
    "revoke_token": _RevokeToken,
    "rotate_operator_token": _RotateOperatorToken,
    "rotate_cluster_secret": _RotateClusterSecret,
    "rotate_certificates": _RotateCertificates,
    "add_node": _AddNode,
    "remove_node": _RemoveNode,
}
MODEL_ACTION_TYPES: dict[str, type[Action]] = {
    "add_model": _AddModel,
    "replace_added_model": _ReplaceAddedModel,
    "remove_model": _RemoveModel,
}


def get_token_name(plan: ActionPlan) -> str:
    return f"token{plan.seed}"


def list_unrestored_backups(state: RunState) -> list[Backup]:
    restored = {branch.backup for branch in state.deployment.recorder.branches}
    return [backup for backup in state.backups if backup not in restored]
