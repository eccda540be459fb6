"""Checks a running member's log and database structure, which etcd reads only at its start.

Otherwise damage could accumulate on several voters, and a power loss would find too few logs.
"""

import asyncio
import time
from contextlib import suppress
from typing import NoReturn

from sparsefed.cluster.node.checksummed_json import CorruptFileError
from sparsefed.cluster.node.runtime import Node
from sparsefed.etcd.comparison.verification import CorruptMemberError
from sparsefed.etcd.files.applied_index import check_applied_index
from sparsefed.etcd.files.compaction_revisions import check_compaction_revisions
from sparsefed.etcd.files.database_file import (
    CorruptDatabaseError,
    check_database_file,
    get_database_path,
    read_applied_index,
)
from sparsefed.etcd.files.history import read_history_times
from sparsefed.etcd.files.log import CorruptLogError, summarize_log
from sparsefed.storage.scrubbing import MINIMUM_INTERVAL_SECONDS

RECHECK_SECONDS = 2.0
CORE_SHARE = 0.003
_START_CHECK_FACTOR = 10


async def scrub_log(
    node: Node, check_request: asyncio.Event, start_check_seconds: float
) -> NoReturn:
    """Raise CorruptMemberError if a problem persists, unlike one from a concurrent write.

    A check before the start that took long is not repeated soon, which would slow a migration.
    """
    previous_problem = None
    seconds = max(RECHECK_SECONDS, _START_CHECK_FACTOR * start_check_seconds)
    while True:
        if previous_problem:
            await asyncio.sleep(RECHECK_SECONDS)
        else:
            with suppress(TimeoutError):
                # Python 3.11's `wait_for` can swallow a cancellation.
                async with asyncio.timeout(seconds):
                    await check_request.wait()
        check_request.clear()
        problem, cpu_seconds = await asyncio.to_thread(
            _check_log, node, node.state.etcd_commit_index
        )
        if problem and problem == previous_problem:
            raise CorruptMemberError(problem)
        previous_problem = problem
        seconds = max(cpu_seconds / CORE_SHARE, MINIMUM_INTERVAL_SECONDS)


async def find_damage(node: Node, commit_index: int = 0, is_stopped: bool = False) -> str | None:
    """Check the member's files once. `commit_index` is that of a running member."""
    problem, _ = await asyncio.to_thread(_check_log, node, commit_index, is_stopped)
    return problem


def _check_log(node: Node, commit_index: int, is_stopped: bool = False) -> tuple[str | None, float]:
    """Return the problem, if there is one, and the CPU time of the check."""
    start_time = time.thread_time()
    problem = None
    try:
        applied_index = read_applied_index(node.etcd_directory) if not commit_index else 0
        log = summarize_log(node.etcd_directory)
        if log and log.position[1] < commit_index:  # A damaged length looks like the log's end.
            problem = f"the log ends at entry {log.position[1]}, before a committed one"
        # etcd 3.6 then never answers, so no comparison with the other members can find this.
        if log and log.position[1] < applied_index:
            problem = f"the database claims entry {applied_index}, after the log's end"
        # A running etcd keeps writing to its unlinked files.
        if commit_index and not (log and get_database_path(node.etcd_directory).exists()):
            problem = "the log or the database has been deleted"
        records = check_database_file(node.etcd_directory)
        if is_stopped:
            check_compaction_revisions(node.etcd_directory, records)
            check_applied_index(node.etcd_directory, records)
        read_history_times(node.etcd_directory)
    except (CorruptLogError, CorruptDatabaseError, CorruptFileError) as error:
        problem = str(error)
    except OSError:
        pass  # etcd has just deleted an old file.
    return problem, time.thread_time() - start_time
