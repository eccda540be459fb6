"""What /readyz says while etcd has no quorum, and what an operator must do about it."""

from collections.abc import Iterable, Sequence

from sparsefed.etcd.start.cold_start import Logs, plan_cold_start
from sparsefed.etcd.start.report_exchange import ReportExchange
from sparsefed.etcd.start.reports import HistoryConflictError, Reports

_LOST_DISKS_REMEDY = (
    "An operator must bring back the other disks. If that is impossible, keep the current data "
    "directories, start all nodes with new ones and run 'sparsefed restore'"
)


def describe_disk_errors(reports: Reports) -> str | None:
    """Name the voters that cannot write. No other remedy applies while their logs are unknown."""
    errors = {name: report.disk_error for name, report in reports.items() if report.disk_error}
    return describe_write_failure(errors, next(iter(errors.values()))) if errors else None


def describe_write_failure(names: Iterable[str], error: str) -> str:
    return (
        f"etcd cannot write to the disk of {', '.join(sorted(names))} ({error}). An operator "
        "must free space there or repair the disk, and keep the data directory"
    )


def describe_missing_quorum(exchange: ReportExchange) -> str:
    """Name the unreachable voters, and say whether only an operator can replace their logs."""
    reports = exchange.voter_reports
    if not exchange.missing_names:
        disk_errors = describe_disk_errors(reports)
        return f"etcd has no quorum: {disk_errors}" if disk_errors else "etcd has no quorum"
    names = ", ".join(exchange.missing_names)
    if not exchange.membership.revision and not any(item.history for item in reports.values()):
        return (
            f"etcd has no quorum: waiting for {names}. A new cluster needs every voter: start "
            "them, or copy the current cluster.toml to every node if they were removed"
        )
    stopped_names = [name for name, report in reports.items() if not report.is_etcd_running]
    if not stopped_names:
        return f"etcd has no quorum: waiting for {names}. Start these voters, or repair the network"
    reason = (
        f"etcd has no quorum: waiting for {names}. The disk of {', '.join(stopped_names)} cannot "
        "be proved current, so a cold start needs every voter. An operator must start the "
        "missing voters, if necessary with empty disks, but keep their old data directories"
    )
    if len(reports) <= len(exchange.missing_names):
        return reason
    return _append_recovery(reason, exchange.missing_names)


def describe_unverified_copy(missing_names: Sequence[str]) -> str:
    """`missing_names` are the unreachable voters, if no result is confirmed without them."""
    reason = "a copy of the etcd database is not yet verified"
    if not missing_names:
        return reason
    reason += f": waiting for {', '.join(missing_names)}. Start these voters, or repair the network"
    return _append_recovery(reason, missing_names)


def _append_recovery(reason: str, missing_names: Iterable[str]) -> str:
    options = " ".join(f"--missing-node {name}" for name in missing_names)
    return f"{reason}. If that is impossible, run 'sparsefed cluster recover {options}'"


def describe_removal(name: str) -> str:
    return (
        f"{name} is being removed, and does not rejoin etcd. If that was interrupted, repeat "
        f"'sparsefed cluster remove-node {name}'"
    )


def describe_history_conflict(error: HistoryConflictError) -> str:
    return f"too many disks are lost, old or corrupt: {error}. {_LOST_DISKS_REMEDY}"


def describe_unsafe_logs(logs: Logs) -> str:
    """Describe agreed `logs` of which no choice can start safely."""
    names = ", ".join(sorted(logs)) or "no node"
    highest_name = max(logs, key=lambda name: logs[name].position, default="")
    # A member that the highest log has replaced is an old disk, which must not start without it.
    other_logs = {
        name: log
        for name, log in logs.items()
        if name != highest_name and log.member_id in logs[highest_name].latest_voter_ids
    }
    if len(plan_cold_start(other_logs).starter_names) > 1:
        return (
            f"{highest_name} has the newest etcd log but cannot be elected. An operator must stop "
            f"{highest_name} and run 'sparsefed cluster recover --missing-node {highest_name}'"
        )
    return (
        "too many disks are lost, old or corrupt to start etcd safely; there is a usable log on "
        f"{names}. {_LOST_DISKS_REMEDY}"
    )
