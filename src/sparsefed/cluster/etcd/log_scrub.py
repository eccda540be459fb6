"""Checks a running member's log and database structure, which etcd reads only at its start.

Otherwise damage could accumulate on several voters, and a power loss would find too few logs.
"""

import asyncio
import time
from typing import NoReturn

from sparsefed.cluster.etcd.database_file import (
    CorruptDatabaseError,
    check_database_file,
    read_applied_index,
)
from sparsefed.cluster.etcd.history import read_history_times
from sparsefed.cluster.etcd.log import CorruptLogError, summarize_log
from sparsefed.cluster.node.checksummed_json import CorruptFileError
from sparsefed.cluster.node.runtime import Node
from sparsefed.storage.etcd_verification import CorruptMemberError
from sparsefed.storage.scrubbing import MINIMUM_INTERVAL_SECONDS

RECHECK_SECONDS = 2.0
CORE_SHARE = 0.003


async def scrub_log(node: Node) -> NoReturn:
    """Raise CorruptMemberError if a problem persists, unlike one from a concurrent write."""
    previous_problem, seconds = None, RECHECK_SECONDS
    while True:
        await asyncio.sleep(seconds)
        problem, cpu_seconds = await asyncio.to_thread(_check_log, node)
        if problem and problem == previous_problem:
            raise CorruptMemberError(problem)
        previous_problem = problem
        regular_seconds = max(cpu_seconds / CORE_SHARE, MINIMUM_INTERVAL_SECONDS)
        seconds = RECHECK_SECONDS if problem else regular_seconds


def _check_log(node: Node) -> tuple[str | None, float]:
    """Return the problem, if there is one, and the CPU time of the check."""
    start_time, commit_index = time.thread_time(), node.state.etcd_commit_index
    problem = None
    try:
        applied_index = read_applied_index(node.etcd_directory) if not commit_index else 0
        log = summarize_log(node.etcd_directory)
        if log and log.position[1] < commit_index:  # A damaged length looks like the log's end.
            problem = f"the log ends at entry {log.position[1]}, before a committed one"
        # etcd 3.6 then never answers, so no comparison with the other members can find this.
        if log and log.position[1] < applied_index:
            problem = f"the database claims entry {applied_index}, after the log's end"
        check_database_file(node.etcd_directory)
        read_history_times(node.etcd_directory)
    except (CorruptLogError, CorruptDatabaseError, CorruptFileError) as error:
        problem = str(error)
    except OSError:
        pass  # etcd has just deleted an old file.
    return problem, time.thread_time() - start_time
