"""Choosing the etcd members that may start from their own disks when no quorum is running.

Any one disk may be an old copy, which looks valid locally. But the log with the highest
(term, index) among all voters has every committed entry. So members start only if no member with
a lower log can win the election.
"""

from collections.abc import Mapping, Sequence
from itertools import combinations
from typing import NamedTuple

from msgspec.structs import replace

from sparsefed.etcd.files.log import LogSummary

Logs = Mapping[str, LogSummary]
"""By node name. All must be of one history."""


class StartPlan(NamedTuple):
    starter_names: frozenset[str] = frozenset()
    """The nodes that start from their own logs. Empty if no safe choice can elect a leader."""
    empty_log_ids: frozenset[int] = frozenset()
    """Members without a log that the quorum needs. Their nodes start them with empty logs."""


def is_new_cluster(logs: Logs) -> bool:
    """Return whether none of `logs` has ever had a leader, so that all may be discarded."""
    return not any(log.has_had_leader for log in logs.values())


def plan_cold_start(logs: Logs) -> StartPlan:
    plan = _plan_from_highest_log(logs)
    return plan if plan.starter_names else _plan_from_highest_log(_drop_fourth_voter(logs))


def _drop_fourth_voter(logs: Logs) -> Logs:
    """Omit the highest log if its member is being promoted, and all three other voters have logs.

    It needs two more votes, but those two voters could elect each other. A commit by three or four
    voters is on two of the other disks, and at most one of them is old: a cluster that tolerates
    two failures already lacks its fifth voter.
    """
    highest_log = max(logs.values(), key=lambda log: log.position, default=None)
    if highest_log is None or len(voter_ids := _get_voter_ids(highest_log)) != 4:
        return logs
    other_ids = voter_ids - {highest_log.member_id}
    other_logs = {name: log for name, log in logs.items() if log.member_id in other_ids}
    is_promotion_pending = other_ids != voter_ids and any(
        (log.committed_voter_ids, log.latest_voter_ids) == (other_ids, voter_ids)
        for log in other_logs.values()
    )
    is_complete = {log.member_id for log in other_logs.values()} == other_ids
    return other_logs if is_promotion_pending and is_complete else logs


def _plan_from_highest_log(logs: Logs) -> StartPlan:
    logs = {name: log for name, log in logs.items() if _may_have_voted(log, logs)}
    if not logs:
        return StartPlan()
    ranking = sorted(logs.items(), key=lambda item: (item[1].position, item[0]), reverse=True)
    _, highest_log = ranking[0]
    voter_ids = _get_voter_ids(highest_log)
    ranked_logs = {name: log for name, log in ranking if log.member_id in voter_ids}
    if names := _select_starters(ranked_logs, []):
        return StartPlan(names)
    # While a third node rejoins, the quorum is both other voters, even if one has lost its disk.
    empty_log_ids = voter_ids - {log.member_id for log in logs.values()}
    empty_logs = [replace(highest_log, member_id=item, position=(0, 0)) for item in empty_log_ids]
    if names := _select_starters(ranked_logs, empty_logs):
        return StartPlan(names, empty_log_ids)
    return StartPlan()


def needs_promotion_commit(logs: Logs, name: str) -> bool:
    """Return whether a start is possible only if `name` takes its own promotion as committed.

    That is safe if its log is the highest: only such a log can win, and then commits every entry.
    """
    if (log := logs.get(name)) is None or plan_cold_start(logs).starter_names:
        return False
    is_promoted = log.member_id in log.latest_voter_ids - log.committed_voter_ids
    is_highest = log.position == max(other.position for other in logs.values())
    voter_log = replace(log, committed_voter_ids=log.latest_voter_ids)
    return (
        is_promoted
        and is_highest
        and _may_have_voted(log, logs)
        and name in plan_cold_start({**logs, name: voter_log}).starter_names
    )


def _may_have_voted(log: LogSummary, logs: Logs) -> bool:
    """Return False for a learner, on whose acknowledgement no commit can depend.

    A promotion that is in no other log is not committed: a quorum of the other voters would have
    stored it, and not all of their disks can be lost.
    """
    if log.member_id in log.committed_voter_ids:
        return True
    return log.member_id in log.latest_voter_ids and any(
        other is not log and log.member_id in _get_voter_ids(other) for other in logs.values()
    )


def _select_starters(ranked_logs: Logs, empty_logs: Sequence[LogSummary]) -> frozenset[str]:
    """Return the largest set that, with `empty_logs`, can elect only a highest log."""
    highest_position = max(log.position for log in ranked_logs.values())
    for count in range(len(ranked_logs), 0, -1):
        for names in combinations(ranked_logs, count):
            logs = [*(ranked_logs[name] for name in names), *empty_logs]
            member_ids = {log.member_id for log in logs}
            highest_logs = [log for log in logs if log.position == highest_position]
            lower_logs = [log for log in logs if log.position < highest_position]
            can_lead = any(_can_lead(log, member_ids) for log in highest_logs)
            if can_lead and not _can_elect(lower_logs):
                return frozenset(names)
    return frozenset()


def _get_voter_ids(log: LogSummary) -> frozenset[int]:
    return log.committed_voter_ids | log.latest_voter_ids


def _can_elect(logs: Sequence[LogSummary]) -> bool:
    """Return whether these members alone are a quorum in the view of one of them."""
    member_ids = {log.member_id for log in logs}
    return any(
        _is_quorum(member_ids, voter_ids)
        for log in logs
        for voter_ids in (log.committed_voter_ids, log.latest_voter_ids)
    )


def _can_lead(log: LogSummary, member_ids: set[int]) -> bool:
    """Return whether the member can be elected, and commit after a pending membership change."""
    return (
        log.member_id in log.committed_voter_ids
        and _is_quorum(member_ids, log.committed_voter_ids)
        and _is_quorum(member_ids, log.latest_voter_ids)
    )


def _is_quorum(member_ids: set[int], voter_ids: frozenset[int]) -> bool:
    return 2 * len(member_ids & voter_ids) > len(voter_ids)
