"""Run `sparsefed simulate` on a local cluster with timers, and print where its time went.

    python -m tools.time_profile.local simulate SCENARIO --output-directory DIRECTORY ...

Every worker process imports this module, and so has the timers of `tools.time_profile.shard`.
"""

import os
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress
from datetime import datetime
from pathlib import Path

from tools.time_profile import shard
from tools.time_profile.summarize import read_records, split_seconds

_DIRECTORY_VARIABLE = "TIME_PROFILE_DIRECTORY"


def sample_processes(seconds_by_process):
    while True:
        for path in Path("/proc").glob("[0-9]*/stat"):
            with suppress(OSError):
                name, _, fields = path.read_text().partition("(")[2].rpartition(")")
                if os.sched_getaffinity(int(path.parent.name)) == os.sched_getaffinity(0):
                    seconds_by_process[name, path] = sum(map(int, fields.split()[11:13])) / 100
        time.sleep(0.5)


def format_seconds(seconds):
    return " ".join(f"{name}={value:.1f}" for name, value in seconds.most_common(9))


def print_steps(directory, start_time):
    steps = defaultdict(list)
    for path in directory.iterdir():
        for record in read_records(path):
            steps[record["phase"], record["simulated_start"]].append(record)
    windows = [step for (phase, _), step in steps.items() if phase == "window"]
    spans = defaultdict(list)
    for (phase, _), step in steps.items():
        times = [record[key] - start_time for record in step for key in ("start", "end")]
        spans[phase].append((min(times), max(times)))
    print(*(f"{phase} {min(s)[0]:.1f}-{max(s)[1]:.1f}" for phase, s in spans.items()), sep=", ")
    busy_seconds = sum(end - start for start, end in spans["window"])
    prefetch_seconds = sum(record["cpu_seconds"] for record in steps["prefetch", None])
    print(f"{len(windows)} windows took {busy_seconds:.1f} s; prefetch {prefetch_seconds:.0f} s")
    shard_count, mean, last = len(steps["prepare", None]), Counter(), Counter()
    durations = defaultdict(list)
    for step in windows:
        last.update(split_seconds(max(step, key=lambda record: record["end"])))
        for record in step:
            mean.update({k: value / shard_count for k, value in split_seconds(record).items()})
            for kind, seconds in record["requests"]:
                durations[kind].append(seconds)
    print(f"mean of {shard_count}: {format_seconds(mean)}\nlast: {format_seconds(last)}")
    print(*(f"{k}: {len(v)} x {sum(v) / len(v):.3f} s" for k, v in durations.items()), sep=", ")


def print_leader(log_directory):
    seconds, last_time = Counter(), 0.0
    for record in (record for path in log_directory.iterdir() for record in read_records(path)):
        if record["event"] in ("round_sealed", "round_merged", "version_published"):
            now = datetime.fromisoformat(record["timestamp"]).timestamp()
            seconds[record["event"]] += 0 if record["event"] == "round_sealed" else now - last_time
            last_time = now
    print(format_seconds(seconds))


def run_local(arguments):
    seconds_by_process, seconds_by_name, start_time = {}, Counter(), time.time()
    threading.Thread(target=sample_processes, args=[seconds_by_process], daemon=True).start()
    with tempfile.TemporaryDirectory() as directory:
        os.environ[_DIRECTORY_VARIABLE] = directory
        status = shard.main(arguments)
        print(f"{time.time() - start_time:.1f} s in all")
        print_steps(Path(directory), start_time)
    print_leader(Path(arguments[arguments.index("--output-directory") + 1]) / "logs")
    for (name, _), seconds in seconds_by_process.copy().items():
        seconds_by_name[name] += seconds
    print("CPU of the machine's processes:", format_seconds(seconds_by_name))
    return status


if __name__ == "__main__":
    sys.exit(run_local(sys.argv[1:]))
elif _DIRECTORY_VARIABLE in os.environ:
    shard.install_timers((Path(os.environ[_DIRECTORY_VARIABLE]) / str(os.getpid())).open("w"))
