"""Decides how a voter's stopped etcd member starts. It does no I/O and reads no clock.

A member that starts from an old or empty disk can vote away an acknowledged write, and such a disk
looks valid locally. So every start needs one of three proofs:

- The disk matches its stop record, so the member behaves as if it had been paused: `RESTART`.
- The others have a quorum, and so every committed entry. The member gives up its vote, and returns
  as an empty learner: `REJOIN`.
- All voters have agreed on each other's logs, and start so that only the highest can win:
  `TRY_COLD_START`, or `START_LATE` once that election is over.

The wait for a proof is a state machine. `MemberService` runs one `Step`, records its outcome in
`Facts`, and asks `select_step` for the next. The facts are current at each choice, because a quorum
can appear during any step. A step without a row in `TRANSITIONS` ends the wait, as does a cold
start that succeeds. Each wait begins with a new report of the disk, which cancels every agreement.
"""

from collections.abc import Callable, Mapping, Sequence
from enum import Enum, auto
from typing import NamedTuple

from sparsefed.etcd.start.cold_start import Logs, needs_promotion_commit, plan_cold_start

# Some damage shows only when etcd exits with an error, although its disk can be written.
MAXIMUM_FAILED_START_COUNT = 2


class Step(Enum):
    BEGIN = auto()
    AWAIT_QUORUM = auto()
    """After an exit with an error, a new copy is better than files that may be corrupt."""
    CHECK_EARLY_REJOIN = auto()
    POLL_VOTERS = auto()
    TRY_COLD_START = auto()
    REMOVE_VOTE = auto()
    """For a corrupt voter that waits until this one, which has no usable log, has lost its vote.

    The damage can make the membership unreadable, and so prevent a rejoin. If both members stopped
    with their votes, they would be a quorum without logs, which no cold start accepts.
    """
    CHECK_VOTE = auto()
    CHECK_REJOIN = auto()
    DEFER_REJOIN = auto()
    SLEEP = auto()

    RESTART = auto()
    START_LATE = auto()
    """The quorum has committed the highest log, so this one can no longer win.

    As a voter, the member keeps its database, which may have to outvote another.
    """
    REJOIN = auto()
    COMMIT_PROMOTION = auto()
    REPORT_AGAIN = auto()
    RETRY_OWN_DATA = auto()
    """No other start is in sight, and etcd may have failed for a temporary reason."""


class Facts(NamedTuple):
    node_name: str
    failed_start_count: int = 0
    """Consecutive starts from the node's own data that ended with an error status."""
    has_log: bool = False
    """Whether the node's report has one."""
    has_stop_record: bool = False
    is_disk_current: bool = False
    """Whether the reported log matches that record."""
    has_quorum: bool = False
    """Whether the others have had one, with this node in its membership."""
    logs: Logs | None = None
    """Those on which all voters have agreed in the last poll."""
    is_in_cold_start: bool = False
    """Whether the last agreement had this node's log, and excluded no voter."""
    is_other_voter_corrupt: bool = False
    is_still_voter: bool = False
    """The outcome of the last `CHECK_VOTE`."""
    can_rejoin: bool = False
    """The outcome of the last `CHECK_REJOIN` or `CHECK_EARLY_REJOIN`."""
    is_rejoin_due: bool = False
    is_retry_due: bool = False

    @property
    def is_data_unusable(self) -> bool:
        return self.failed_start_count >= MAXIMUM_FAILED_START_COUNT


Rules = Sequence[tuple[Callable[[Facts], object], Step]]


def is_start_impossible(logs: Logs | None) -> bool:
    """Return whether all voters have agreed on `logs`, and no safe choice of them can start."""
    return logs is not None and not plan_cold_start(logs).starter_names


def _is_any(_facts: Facts) -> bool:
    return True


def _needs_promotion_commit(facts: Facts) -> bool:
    return facts.logs is not None and needs_promotion_commit(facts.logs, facts.node_name)


def _must_remove_vote(facts: Facts) -> bool:
    return facts.is_other_voter_corrupt and not (facts.has_quorum or facts.has_log)


def _can_retry_own_data(facts: Facts) -> bool:
    is_due = facts.is_data_unusable and facts.is_retry_due
    return is_due and (facts.has_stop_record or is_start_impossible(facts.logs))


# Each group falls through to the one above it.
_RETRY_RULES: Rules = [(_can_retry_own_data, Step.RETRY_OWN_DATA), (_is_any, Step.SLEEP)]
_REJOIN_RULES: Rules = [
    (lambda facts: facts.has_quorum and facts.is_rejoin_due, Step.CHECK_REJOIN),
    *_RETRY_RULES,
]
_LATE_START_RULES: Rules = [
    (lambda facts: facts.has_quorum and facts.is_in_cold_start, Step.CHECK_VOTE),
    *_REJOIN_RULES,
]
_QUORUM_RULES: Rules = [(_must_remove_vote, Step.REMOVE_VOTE), *_LATE_START_RULES]

TRANSITIONS: Mapping[Step, Rules] = {
    Step.BEGIN: [
        (lambda facts: facts.failed_start_count and facts.is_disk_current, Step.AWAIT_QUORUM),
        (_is_any, Step.POLL_VOTERS),
    ],
    Step.AWAIT_QUORUM: [
        (lambda facts: facts.has_quorum, Step.CHECK_EARLY_REJOIN),
        (_is_any, Step.POLL_VOTERS),
    ],
    Step.CHECK_EARLY_REJOIN: [
        (lambda facts: facts.can_rejoin, Step.REJOIN),
        (_is_any, Step.POLL_VOTERS),
    ],
    Step.POLL_VOTERS: [
        (lambda facts: facts.is_disk_current, Step.RESTART),
        (_needs_promotion_commit, Step.COMMIT_PROMOTION),
        (lambda facts: facts.logs is not None, Step.TRY_COLD_START),
        *_QUORUM_RULES,
    ],
    Step.TRY_COLD_START: [
        (lambda facts: facts.has_log and facts.is_data_unusable, Step.REPORT_AGAIN),
        *_QUORUM_RULES,
    ],
    Step.REMOVE_VOTE: _LATE_START_RULES,
    Step.CHECK_VOTE: [(lambda facts: facts.is_still_voter, Step.START_LATE), *_REJOIN_RULES],
    Step.CHECK_REJOIN: [
        (lambda facts: facts.can_rejoin, Step.REJOIN),
        (_is_any, Step.DEFER_REJOIN),
    ],
    Step.DEFER_REJOIN: _RETRY_RULES,
    Step.SLEEP: [(_is_any, Step.POLL_VOTERS)],
}
"""After each step, the first rule that holds names the next."""


def select_step(last_step: Step, facts: Facts) -> Step:
    return next(step for condition, step in TRANSITIONS[last_step] if condition(facts))
