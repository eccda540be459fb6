"""Run `sparsefed simulate --attach` with timers, and write one JSON line for each phase.

    python -m tools.time_profile.shard TIMINGS_FILE simulate SCENARIO --attach CONFIG ...

The timers wrap the product's functions from outside, so that one tool can measure several commits.
"""

import json
import os
import selectors
import sys
import threading
import time
from collections import Counter, defaultdict
from functools import wraps
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

from sparsefed.audit.history import HistoryWriter
from sparsefed.cli.main import main
from sparsefed.device.agent import Agent
from sparsefed.device.reporter import Reporter
from sparsefed.device.transport import Transport
from sparsefed.simulation.devices.firmware import TimedTrainer
from sparsefed.simulation.run.clock import ClockClient
from sparsefed.simulation.run.shard import Shard
from sparsefed.simulation.run.shard_layout import ShardLayout

PHASES = {
    "enroll": (ShardLayout, "enroll_shards"),
    "join": (ClockClient, "join_run"),
    "prepare": (Shard, "__init__"),
    "window": (Shard, "run_window"),
    "prefetch": (Shard, "prefetch_contacts"),
    "output": (Shard, "write_output"),
}
# None of these switches to another greenlet, so their calls nest.
ACTIVITIES = [
    ("training", TimedTrainer, "train"),
    ("compression", Agent, "train"),
    ("reports", Reporter, "add_reports"),
    ("evaluation", Shard, "_evaluate"),  # Only the shard's part. Another process scores.
    ("history", HistoryWriter, "record_production"),
    ("history", HistoryWriter, "record_activation"),
    ("history", HistoryWriter, "record_request"),
    ("waiting_for_gateway", selectors.DefaultSelector, "select"),
]
REQUESTS = {"connect": (Transport, "connect"), "post": (Transport, "post")}


class PhaseRecorder:
    def __init__(self, file):
        self._file = file
        self._seconds, self._call_counts = Counter(), Counter()
        self._cpu_seconds, self._stacks, self._requests = Counter(), defaultdict(list), []
        self._lock, self._phase_start, self._switch_time = threading.Lock(), 0.0, 0.0

    def _switch_activity(self, name):
        """Enter `name`, or with None leave the innermost. Concurrent activities share the time."""
        with self._lock:
            names = [stack[-1] for stack in self._stacks.values() if stack]
            names = [each for each in names if each != "waiting_for_gateway"] or names
            seconds = (now := time.perf_counter()) - self._switch_time
            for each in names:
                self._seconds[each] += seconds / len(names)
            self._switch_time, stack = now, self._stacks[threading.get_ident()]
            stack.append(name) if name else stack.pop()

    def wrap_phase(self, name, function):
        @wraps(function)
        def run_phase(*arguments, **options):
            self._seconds, self._call_counts, self._requests = Counter(), Counter(), []
            self._cpu_seconds = Counter()
            start, cpu_start = time.time(), time.process_time()
            self._phase_start = time.perf_counter()
            result = function(*arguments, **options)
            record = {
                "phase": name,
                "simulated_start": arguments[1] if name == "window" else None,
                "start": start,
                "end": time.time(),
                "cpu_seconds": time.process_time() - cpu_start,
                "seconds": self._seconds,
                "training_cpu_seconds": self._cpu_seconds["training"],
                "call_counts": self._call_counts,
                "requests": self._requests,
            }
            print(json.dumps(record), file=self._file, flush=True)
            return result

        return run_phase

    def wrap_activity(self, name, function):
        @wraps(function)
        def run_activity(*arguments, **options):
            self._switch_activity(name)
            cpu_start = time.thread_time()
            try:
                return function(*arguments, **options)
            finally:
                self._switch_activity(None)
                self._call_counts[name] += 1
                self._cpu_seconds[name] += time.thread_time() - cpu_start

        return run_activity

    def wrap_request(self, name, function):
        @wraps(function)
        def run_request(*arguments, **options):
            start = time.perf_counter()
            result = function(*arguments, **options)
            has_payload = name == "post" and len(arguments) > 3 and len(arguments[3]) > 0
            kind = {"post": "upload" if has_payload else "check_in"}.get(name, name)
            start = max(start, self._phase_start)  # A prefetched contact has waited for the window.
            self._requests.append((kind, round(time.perf_counter() - start, 4)))
            return result

        return run_request


def install_timers(file):
    recorder = PhaseRecorder(file)
    targets = [(recorder.wrap_phase, name, *target) for name, target in PHASES.items()]
    targets += [(recorder.wrap_activity, *activity) for activity in ACTIVITIES]
    targets += [(recorder.wrap_request, name, *target) for name, target in REQUESTS.items()]
    for wrap, name, owner, attribute in targets:
        setattr(owner, attribute, wrap(name, getattr(owner, attribute)))


def run_shard(timings_path, arguments):
    with Path(timings_path).open("w") as file:
        install_timers(file)
        return main(arguments)


if __name__ == "__main__":
    sys.exit(run_shard(sys.argv[1], sys.argv[2:]))
