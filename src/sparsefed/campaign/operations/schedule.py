"""Draws the steps of one seed. In a step, several operator actions overlap one node fault."""

import random
from typing import Literal

import msgspec

Disturbance = Literal["none", "kill", "stall"]

_STEP_COUNT = 3
_RESTORE_SHARE = 0.6
_MAXIMUM_DELAY_SECONDS = 1.5
# These restart every node several times, so a fault may start later.
_LONG_KINDS = {"rotate_certificates", "remove_node"}
_MAXIMUM_LONG_DELAY_SECONDS = 15.0
# Each kind's probability in a step, and about how many points its command passes.
ACTION_KINDS = {
    "backup": (0.5, 6),
    "configure_site": (0.4, 100),
    "rollback": (0.25, 1),
    "replace_model": (0.3, 2),
    "undo_model": (0.5, 2),
    "revoke_token": (0.2, 1),
    "rotate_operator_token": (0.25, 3),
    "rotate_cluster_secret": (0.25, 3),
    "rotate_certificates": (0.12, 70),
    "add_node": (0.2, 6),
    "remove_node": (0.2, 70),
    "restore": (0.0, 6),
}
# These act on the training state, which a cluster that waits for its restore does not have.
_TRAINING_KINDS = set(list(ACTION_KINDS)[:6])
_MODEL_POINT_COUNT = 2
FAULT_WEIGHTS = {
    "kill": 2,
    "kill_all": 2,
    "kill_majority": 1,
    "kill_process": 1,
    "kill_during_recovery": 1,
    "pause": 2,
    "partition": 2,
    "wipe": 1,
    "wipe_and_kill_all": 1,
    "corrupt_files": 1,
    "restore_old_disk": 2,
    "restore_old_disk_and_kill_all": 4,
    "restore_old_disk_beside_partition": 1,
    "restore_old_configuration": 2,
    "restore_old_machine": 1,
    "restore_old_machine_and_kill_all": 3,
}
# Each gets a further step, so that a seed's first steps are the same in every release.
FULL_DISK_FAULTS = ("fill_disk", "fill_disk_and_kill_others", "fill_all_disks")
NON_VOTER_FAULT = "wipe_voters_with_stopped_non_voters"
_FULL_DISK_SHARE = 0.5


class ActionPlan(msgspec.Struct, frozen=True):
    kind: str
    seed: int = 0
    delay_seconds: float = 0.0
    disturbance: Disturbance = "none"
    point_index: int = 0
    is_repeated: bool = False
    """Whether a second attempt follows at once, even after a success."""
    node_name: str = ""
    """The node to add or to remove."""


class Step(msgspec.Struct, frozen=True):
    actions: list[ActionPlan]
    fault: str | None = None
    fault_delay_seconds: float = 0.0
    has_old_configuration: bool = False
    """Whether some nodes start the restore with an earlier configuration directory."""
    trigger_kind: str | None = None
    """If set, the fault has no delay, and starts when this action is disturbed or has ended."""

    def describe(self) -> str:
        return f"{', '.join(action.kind for action in self.actions)} with the fault {self.fault}"


class Schedule(msgspec.Struct, frozen=True):
    seed: int
    node_count: int
    steps: list[Step]
    non_voter_count: int = 0
    """In addition to the `node_count` voters."""
    gateway_count: int = 1
    model_steps: list[Step] = []
    """They add a second model, change it, restore a backup of both, and remove it."""


def is_voter(node_name: str) -> bool:
    return node_name.startswith("node")


def draw_schedule(seed: int) -> Schedule:
    """Odd seeds start with 3 voters, and even seeds with 5."""
    generator, node_count = random.Random(seed), 3 if seed % 2 else 5
    names = [f"node{index}" for index in range(node_count)]
    steps: list[Step] = []
    while len(steps) < _STEP_COUNT:
        kinds = _draw_kinds(generator, {action.kind for step in steps for action in step.actions})
        if len(kinds - {"remove_node"}) < 2:
            continue
        node_names = {}
        if "add_node" in kinds:
            can_vote = sum(map(is_voter, names)) < 6 and generator.random() < 0.75
            names.append(f"{'node' if can_vote else 'nonvoter'}{node_count + len(steps)}")
            node_names["add_node"] = names[-1]
        # Devices know only the first nodes' addresses, so one of those stays.
        candidates = [
            name
            for name in names
            if name not in ("node1", node_names.get("add_node"))
            and sum(map(is_voter, names)) - is_voter(name) >= 3
        ]
        if "remove_node" in kinds and candidates:
            node_names["remove_node"] = generator.choice(candidates)
            names.remove(node_names["remove_node"])
        else:
            kinds.discard("remove_node")
        actions = [
            _draw_action(generator, kind, node_names.get(kind, "")) for kind in sorted(kinds)
        ]
        (fault,) = generator.choices(list(FAULT_WEIGHTS), list(FAULT_WEIGHTS.values()))
        is_late = kinds & _LONG_KINDS and generator.random() < 0.5
        limit = _MAXIMUM_LONG_DELAY_SECONDS if is_late else 2 * _MAXIMUM_DELAY_SECONDS
        steps.append(Step(actions, fault, generator.uniform(0.5, limit), generator.random() < 0.75))
    steps = [_draw_trigger(generator, step) for step in steps]
    non_voter_count, gateway_count = generator.choice([0, 0, 1, 2]), generator.randint(1, 3)
    if non_voter_count:
        steps.append(_draw_disk_step(generator, NON_VOTER_FAULT))
    if generator.random() < _FULL_DISK_SHARE:
        steps.append(_draw_disk_step(generator, generator.choice(FULL_DISK_FAULTS)))
    model_steps = _draw_model_steps(generator) if seed % 5 < 2 else []
    return Schedule(seed, node_count, steps, non_voter_count, gateway_count, model_steps)


def _draw_model_steps(generator: random.Random) -> list[Step]:
    default_kinds = ["rollback", "replace_model", "configure_site"]
    steps = []
    for kinds in (
        ["add_model", generator.choice(default_kinds)],
        ["replace_added_model", "backup", generator.choice(default_kinds)],
        ["restore"],
        ["remove_model", generator.choice(default_kinds)],
    ):
        (fault,) = generator.choices(list(FAULT_WEIGHTS), list(FAULT_WEIGHTS.values()))
        actions = [_draw_action(generator, kind, "") for kind in kinds]
        step = Step(actions, fault, generator.uniform(0.5, 2 * _MAXIMUM_DELAY_SECONDS))
        steps.append(_draw_trigger(generator, step))
    return steps


def _draw_disk_step(generator: random.Random, fault: str) -> Step:
    kinds = _draw_kinds(generator, set()) - {"add_node", "remove_node"}
    actions = [_draw_action(generator, kind, "") for kind in sorted(kinds)]
    return Step(actions, fault, generator.uniform(0.5, 2 * _MAXIMUM_DELAY_SECONDS))


def _draw_trigger(generator: random.Random, step: Step) -> Step:
    kind = generator.choice([None, generator.choice(step.actions).kind])
    return msgspec.structs.replace(step, trigger_kind=kind)


def _draw_kinds(generator: random.Random, earlier_kinds: set[str]) -> set[str]:
    kinds = {kind for kind, (share, _) in ACTION_KINDS.items() if generator.random() < share}
    if "replace_model" not in kinds | earlier_kinds:
        kinds.discard("undo_model")
    if "backup" in earlier_kinds and generator.random() < _RESTORE_SHARE:
        return kinds - _TRAINING_KINDS | {"restore"}
    return kinds


def _draw_action(generator: random.Random, kind: str, node_name: str) -> ActionPlan:
    _, point_count = ACTION_KINDS.get(kind, (0, _MODEL_POINT_COUNT))
    # The first points of a long command differ most from each other.
    point_count = generator.choice([point_count, min(point_count, 10)])
    return ActionPlan(
        kind,
        seed=generator.randrange(10**6),
        delay_seconds=generator.uniform(0, _MAXIMUM_DELAY_SECONDS),
        disturbance=generator.choice(["none", "kill", "kill", "stall"]),
        point_index=generator.randrange(point_count),
        is_repeated=generator.random() < 0.3,
        node_name=node_name,
    )
