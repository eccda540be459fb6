"""The safety rules of a member's start, over every combination of facts."""

import itertools

import pytest

from sparsefed.etcd.start.member_decision import TRANSITIONS, Facts, Step, select_step

FLAG_NAMES = [name for name, value in Facts._field_defaults.items() if value is False]
ALL_FACTS = [
    Facts("node0", count, logs=logs, **dict(zip(FLAG_NAMES, flags, strict=True)))
    for count, logs in itertools.product(range(3), [None, {}])
    for flags in itertools.product([False, True], repeat=len(FLAG_NAMES))
]


@pytest.mark.parametrize(
    ("step", "last_steps", "is_allowed"),
    [
        (Step.RESTART, {Step.POLL_VOTERS}, lambda facts: facts.is_disk_current),
        (Step.TRY_COLD_START, {Step.POLL_VOTERS}, lambda facts: facts.logs is not None),
        (Step.CHECK_VOTE, None, lambda facts: facts.has_quorum and facts.is_in_cold_start),
        (Step.START_LATE, {Step.CHECK_VOTE}, lambda facts: facts.is_still_voter),
        (Step.CHECK_REJOIN, None, lambda facts: facts.has_quorum),
        (Step.CHECK_EARLY_REJOIN, None, lambda facts: facts.has_quorum),
        (Step.REJOIN, {Step.CHECK_REJOIN, Step.CHECK_EARLY_REJOIN}, lambda facts: facts.can_rejoin),
        (Step.REMOVE_VOTE, None, lambda facts: not facts.has_log),
    ],
)
def test_step_is_selected_only_with_its_proof(step, last_steps, is_allowed):
    choices = [
        (last_step, facts)
        for last_step, facts in itertools.product(TRANSITIONS, ALL_FACTS)
        if select_step(last_step, facts) is step
    ]

    assert choices
    assert all(is_allowed(facts) for _, facts in choices)
    assert last_steps in (None, {last_step for last_step, _ in choices})


def test_every_cycle_of_steps_sleeps():
    def visit_successors(step, path):
        assert step not in path
        for _, successor in TRANSITIONS.get(step, []):
            if successor is not Step.SLEEP:
                visit_successors(successor, [*path, step])

    visit_successors(Step.BEGIN, [])
