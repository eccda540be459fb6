"""Stops the leader inside a phase of a round, so that a fault is certain to fall into it."""

import os
import re
import signal
import time
from collections.abc import Callable

from sparsefed.coordinator.leader.round_events import RoundEvent
from sparsefed.local_cluster.local_node import LocalNode

_EVENT_PATTERN = re.compile(f'"({"|".join(RoundEvent)})"'.encode())
_STARTING_EVENTS = {"merge": RoundEvent.SEALED.encode(), "publish": RoundEvent.MERGED.encode()}
_POLL_SECONDS = 0.0002
_PUBLICATION_POLL_SECONDS = 0.02
_SIGNAL_DELIVERY_SECONDS = 0.005


def stop_in_phase(leader: LocalNode, phase: str, should_continue: Callable[[], bool]) -> bool:
    """Return True with the leader's controller stopped in `phase`; `leader.resume` continues it.

    A merge of a small model takes milliseconds, so the log is read again after the stop.
    """
    process_id = leader.get_process_id("controller")
    if phase == "collect":
        return process_id is not None and _stop_in_open_round(leader, process_id, should_continue)
    with leader.log_path.open("rb", buffering=0) as log:
        log.seek(0, os.SEEK_END)
        while process_id is not None and should_continue():
            if _EVENT_PATTERN.findall(log.read())[-1:] == [_STARTING_EVENTS[phase]]:
                os.kill(process_id, signal.SIGSTOP)
                time.sleep(_SIGNAL_DELIVERY_SECONDS)
                if not _EVENT_PATTERN.search(log.read()):
                    return True
                os.kill(process_id, signal.SIGCONT)
            time.sleep(_POLL_SECONDS)
    return False


def _stop_in_open_round(
    leader: LocalNode, process_id: int, should_continue: Callable[[], bool]
) -> bool:
    """Holding the clock does not keep a round open, because a complete cohort seals it early."""
    while True:
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(_SIGNAL_DELIVERY_SECONDS)
        events = _EVENT_PATTERN.findall(leader.log_path.read_bytes())
        if not events or events[-1] not in _STARTING_EVENTS.values():
            return True
        os.kill(process_id, signal.SIGCONT)
        time.sleep(_PUBLICATION_POLL_SECONDS)
        if not should_continue():
            return False
