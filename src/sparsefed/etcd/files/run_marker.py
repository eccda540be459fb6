"""Telling whether etcd's directory was replaced between etcd's start and its stop record.

A copy of a file gets a new ctime, and an old log lacks entries that the running member reported as
committed. Both values are in the supervisor's memory, which outlasts the member service.
"""

from contextlib import suppress

from sparsefed.cluster.node.runtime import Node
from sparsefed.etcd.files.log import LogSummary

MARKER_FILE_NAME = "run-marker"


def create_run_marker(node: Node) -> None:
    path = node.etcd_directory / MARKER_FILE_NAME
    node.state.etcd_commit_index = 0
    with suppress(OSError):  # etcd reports a full or failed disk.
        node.etcd_directory.mkdir(mode=0o700, exist_ok=True)
        path.touch()
        node.state.etcd_marker_time_ns = path.stat().st_ctime_ns


def clear_run_marker(node: Node) -> None:
    """Prevent any further stop record of the last run."""
    node.state.etcd_marker_time_ns = 0


def is_log_of_last_run(node: Node, log: LogSummary) -> bool:
    try:
        marker_time_ns = (node.etcd_directory / MARKER_FILE_NAME).stat().st_ctime_ns
    except OSError:
        return False
    _, last_index = log.position
    state = node.state
    return bool(
        marker_time_ns == state.etcd_marker_time_ns != 0 and last_index >= state.etcd_commit_index
    )
