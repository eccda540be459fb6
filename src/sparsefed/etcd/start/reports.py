"""What a voter tells the others about its disk, and what follows from all voters' reports."""

from collections.abc import Mapping
from typing import Literal

import msgspec

from sparsefed.cluster.config.cluster_config import VOTER_COUNTS
from sparsefed.cluster.node.membership import Membership
from sparsefed.etcd.files.history import History, select_history_holders
from sparsefed.etcd.files.log import LogSummary
from sparsefed.etcd.start.cold_start import Logs


class Report(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    membership: Membership
    report_id: str | None = None
    """None while the node reads its log, and once it rejoins as a learner."""
    log: LogSummary | None = None
    seen_report_ids: frozenset[str] = frozenset()
    is_etcd_running: bool = False
    stop_record_names: frozenset[str] = frozenset()
    """The nodes whose stop records this node holds."""
    transfer_token: str | None = None
    wall_time: float = 0.0
    history: History | None = None
    """That of `log`, or None if it has never had a leader."""
    running_history: History | None = None
    """That of the running member, from its first vote on."""
    etcd_version: str = ""
    commit_index: int = 0
    """That of the running member."""
    is_corrupt: bool = False
    """Whether the running member has found damage, and is about to stop."""
    disk_error: str = ""
    """Why the disk cannot be written. The node then reports no `log`, even if it has one."""


class WitnessRecord(msgspec.Struct, frozen=True):
    """The newest state that a non-voter has seen."""

    history: History
    commit_index: int

    def is_newer_than(self, report: Report) -> bool:
        if report.is_etcd_running:  # Its log is that of its start. It reports again when it stops.
            return False
        if report.log is None or not report.log.has_had_leader:
            return True
        if report.history and report.history.conflicts_with(self.history):
            return self.history.order >= report.history.order
        return report.history is not None and self.commit_index > report.log.position[1]


Reports = Mapping[str, Report]
"""By node name."""


class HistoryConflictError(Exception):
    """The voters' disks are of different histories, and none of these may start."""


def select_membership(reports: Reports) -> Membership:
    """Return the newest membership of the most common history.

    Before a cluster has run, that is the most common list in cluster.toml, or the first in a tie.
    """
    histories = {name: item.running_history or item.history for name, item in reports.items()}
    foreign_names = _list_foreign_names(reports, histories)
    memberships = [
        report.membership
        for name, report in reports.items()
        # A node without a log may have copied the membership of any history.
        if name not in foreign_names and (histories[name] or not foreign_names)
    ]
    return max(memberships, key=lambda item: (item.revision, memberships.count(item)))


def select_logs(reports: Reports) -> Logs:
    """Return the logs of the one history that may start. The other disks count as empty."""
    foreign_names = _list_foreign_names(
        reports, {name: item.history for name, item in reports.items()}
    )
    logs = {name: log for name, log in _get_logs(reports).items() if name not in foreign_names}
    if not foreign_names:
        return logs
    orders = {name: report.history.order for name, report in reports.items() if report.history}
    own_order = max(order for name, order in orders.items() if name not in foreign_names)
    if later_names := [name for name in foreign_names if orders[name] > own_order]:
        raise HistoryConflictError(
            f"the disk of {', '.join(sorted(logs))} is from before a restore, and only "
            f"{', '.join(later_names)} has the later data"
        )
    if unordered_names := [name for name in foreign_names if orders[name] == own_order]:
        raise HistoryConflictError(
            f"a restore by release 0.2.0 lies between the disk of {', '.join(unordered_names)} and "
            f"that of {', '.join(sorted(logs))}; if the earlier ones are a minority, keep "
            "their data directories and start those nodes with new ones"
        )
    # An added voter counts only once it has joined etcd.
    voter_ids = max(logs.values(), key=lambda log: log.position).committed_voter_ids
    if 2 * len(logs) <= max(len(voter_ids), min(VOTER_COUNTS)):
        raise HistoryConflictError(
            f"a restore lies between the disk of {', '.join(foreign_names)} and that of "
            f"{', '.join(sorted(logs))}, and neither has a majority"
        )
    return logs


def _get_logs(reports: Reports) -> Logs:
    return {name: report.log for name, report in reports.items() if report.log}


def _list_foreign_names(reports: Reports, histories: Mapping[str, History | None]) -> list[str]:
    """Return the nodes that have another history than the most common one.

    Two histories of release 0.2.0 can look alike. But once the cluster has been upgraded, a disk
    with which no later release has voted is either an old copy or of the other history.
    """
    known_histories = {name: history for name, history in histories.items() if history}
    holder_names = select_history_holders(known_histories)
    upgraded_names = {name for name in holder_names if known_histories[name].vote_time}
    if any(
        (membership := reports[name].membership).format_version > 1
        and 2 * len(upgraded_names) > len(membership.voters)
        for name in upgraded_names
    ):
        # A disk with a start time shows that the others have only lost theirs.
        holder_names = frozenset(
            name
            for name in holder_names
            if name in upgraded_names or known_histories[name].start_time
        )
    return sorted(known_histories.keys() - holder_names)
