"""Runs the steps of one schedule, and checks the training and the credentials after each."""

import time
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor

from sparsefed.campaign.operations.actions import (
    ACTION_TYPES,
    MODEL_ACTION_TYPES,
    Action,
    RunState,
    get_token_name,
    list_unrestored_backups,
)
from sparsefed.campaign.operations.credentials import RetiredCredentials
from sparsefed.campaign.operations.greedy_device import SHARED_DAILY_BYTES, GreedyDevice
from sparsefed.campaign.operations.old_machines import MachineFaultInjector
from sparsefed.campaign.operations.schedule import ActionPlan, Schedule, Step, is_voter
from sparsefed.campaign.recording.added_model import AddedModelRecorder
from sparsefed.campaign.recording.deployment import SMALL_CLUSTER_OPTIONS, Deployment
from sparsefed.campaign.recording.probes import TIMEOUT_SECONDS, wait_until_resolved
from sparsefed.cluster.config.cluster_config import load_config

_AGENT_COUNT = 3
# An action may need another one first: a removal, for example, needs the added replacement.
_REPETITION_COUNT = 3
# A rotation of certificates restarts each of up to 7 nodes 3 times.
_COMMAND_TIMEOUT_SECONDS = 3 * TIMEOUT_SECONDS
# A gateway caches the secrets briefly, and a loaded node can miss a request.
_CREDENTIAL_TIMEOUT_SECONDS = 20.0


class ScheduleRun:
    def __init__(self, deployment: Deployment, schedule: Schedule, problems: list[str]) -> None:
        self._deployment = deployment
        self._steps = schedule.steps
        has_models = "add-model" in deployment.run_command("--help")  # Earlier releases have one.
        self._model_steps = schedule.model_steps if has_models else []
        has_partition = any(
            "partition" in (step.fault or "") for step in self._steps + self._model_steps
        )
        options = [*SMALL_CLUSTER_OPTIONS, f"--gateway-count={schedule.gateway_count}"]
        self._nodes = deployment.start_nodes(
            schedule.node_count, options, has_partition, schedule.non_voter_count
        )
        self._injector = MachineFaultInjector(self._nodes, schedule.seed)
        deployment.start_agents(_AGENT_COUNT)
        self._greedy_device = GreedyDevice(deployment)
        self._retired = RetiredCredentials(deployment)
        self._added = AddedModelRecorder(deployment)
        self._state = RunState(
            deployment, self._nodes, self._retired, self._added, problems=problems
        )
        self._executor = deployment.enter_context(ThreadPoolExecutor(len(ACTION_TYPES)))
        deployment.callback(self._end_commands)
        deployment.callback(lambda: problems.extend(sorted(self._retired.violations)))
        deployment.repeat_in_background(self._retired.probe_random_token)

    def run_steps(self) -> dict[str, int]:
        """Return how often the run has reached each mechanism."""
        self._deployment.run_command("configure", "--cohort-size", _AGENT_COUNT + 2)
        for plan in (plan for step in self._steps for plan in step.actions):
            if plan.kind == "revoke_token":
                name = get_token_name(plan)
                options = [f"--name={name}", "--role=operator"]
                token = self._deployment.run_command("token", "create", *options)
                self._state.named_tokens[name] = token.strip()
        self._check_cluster()
        counts: Counter[str] = Counter()
        for step in self._generate_steps():
            self._state.write_log(f"step: {step.describe()}")
            try:
                self._run_step(step)
            except Exception as error:
                error.add_note(f"[in the step {step.describe()}]")
                raise
            counts.update(filter(None, [step.fault, *(plan.kind for plan in step.actions)]))
        self._deployment.save_records()
        return dict(
            counts,
            interrupted_command=self._state.interruption_count,
            copied_configuration=self._nodes.remedy_count,
            added_model_update=self._state.added_update_count,
            budget_refusal=self._greedy_device.refusal_count,
        )

    def _generate_steps(self) -> Iterable[Step]:
        yield from self._steps
        while list_unrestored_backups(self._state):
            yield Step([ActionPlan("restore")])
        if self._model_steps:
            self._greedy_device.set_budget(SHARED_DAILY_BYTES)
            yield from self._model_steps

    def _run_step(self, step: Step) -> None:
        nodes, injector = self._nodes, self._injector
        nodes.config = load_config(self._deployment.config_directory)
        injector.take_snapshots(list(nodes.nodes.values()))
        # The voters that stay for the whole step decide how many failures it tolerates.
        staying_names = nodes.nodes.keys() - {plan.node_name for plan in step.actions}
        leader_name = self._deployment.get_status()["leader"]
        victims = injector.choose_victims(leader_name, max(sum(map(is_voter, staying_names)), 3))
        self._state.write_log(f"victims: {[node.name for node in victims]}")
        if any(plan.kind == "restore" for plan in step.actions):
            self._deployment.recorder.suspend_recording()
            self._added.suspend_recording()
            nodes.stop()
            injector.inject_fault("wipe", list(nodes.nodes.values()))
            if step.has_old_configuration:
                injector.inject_fault("restore_old_configuration", victims)
            nodes.start()
            wait_until_resolved(nodes.repair_nodes)

        action_types = ACTION_TYPES | MODEL_ACTION_TYPES
        actions = [action_types[plan.kind](self._state, plan) for plan in step.actions]
        attempts = [self._executor.submit(action.run_plan) for action in actions]
        if step.fault:
            triggers = {action.plan.kind: action.trigger for action in actions}
            if step.trigger_kind:
                triggers[step.trigger_kind].wait(TIMEOUT_SECONDS)
            else:
                time.sleep(step.fault_delay_seconds)
            self._state.write_log(f"start of the fault {step.fault}")
            self._deployment.restart_some_agents()
            injector.inject_fault(step.fault, victims)
            nodes.start()
            self._state.write_log("end of the fault")
        self._wait_for_attempts(attempts)
        self._complete_actions(actions)
        self._check_cluster()

    def _wait_for_attempts(self, attempts: list[Future[None]]) -> None:
        """Return once `attempts` have ended and the nodes are ready."""

        def find_problem() -> str | None:
            reasons, is_done = self._nodes.repair_nodes(), all(map(Future.done, attempts))
            return None if is_done else f"a command still runs; unready nodes: {reasons}"

        wait_until_resolved(find_problem, _COMMAND_TIMEOUT_SECONDS)
        for attempt in attempts:
            attempt.result()
        # After an interrupted restore, the nodes stay unready until it is repeated.
        if not self._deployment.recorder.is_restoring:
            wait_until_resolved(self._nodes.repair_nodes)

    def _complete_actions(self, actions: list[Action]) -> None:
        for action in actions * _REPETITION_COUNT:
            if not action.is_done:
                self._wait_for_attempts([self._executor.submit(action.run_attempt)])
        for action in actions:
            if not action.is_done:
                raise ChildProcessError(f"{action.plan.kind} keeps failing: {action.output[-500:]}")
        self._deployment.recorder.read_all_versions()
        for action in actions:
            self._state.problems += action.finish_action()

    def _check_cluster(self) -> None:
        self._deployment.wait_for_training()
        if self._added.is_recording:
            self._deployment.wait_for_training(self._added)
        self._state.problems += self._greedy_device.spend_budget()
        wait_until_resolved(self._retired.list_problems, _CREDENTIAL_TIMEOUT_SECONDS)
        names = {node["name"] for node in self._deployment.get_status()["nodes"]}
        if names != self._nodes.nodes.keys():
            self._state.problems.append(f"the members are {names}, not {list(self._nodes.nodes)}")

    def _end_commands(self) -> None:
        self._state.is_ended = True
        for process in self._state.processes:
            process.kill()
