"""Summarize a run from the files of all hosts, whose clocks must agree.

    python -m tools.time_profile.summarize DIRECTORY

DIRECTORY has, at any depth, the `shard-*.jsonl` of `tools.time_profile.shard`, and each node's
`node.log` beside the `machine.jsonl` of `tools/observe_node.py`.
"""

import json
import sys
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

import numpy as np

COMPLETION_PERCENTILES = (50, 90, 100)
MERGE_ROOFLINE_SECONDS = 0.1


def read_records(path):
    lines = path.read_text().splitlines()
    return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]


def read_steps(directory):
    """Return the shards' records of each step, in the order of the steps."""
    steps = defaultdict(list)
    for path in directory.rglob("shard-*.jsonl"):
        for record in read_records(path):
            if record["phase"] in ("prepare", "window", "output"):
                steps[record["phase"], record["simulated_start"]].append(record | {"path": path})
    return sorted(steps.values(), key=lambda step: min(record["start"] for record in step))


def classify_step(step):
    if step[0]["phase"] != "window":
        return step[0]["phase"]
    if any("evaluation" in record["seconds"] for record in step):
        return "window with an evaluation"
    is_training = sum(record["call_counts"].get("training", 0) for record in step) >= len(step)
    return "first half of a round" if is_training else "second half of a round"


def split_seconds(record):
    other_seconds = record["end"] - record["start"] - sum(record["seconds"].values())
    return Counter(record["seconds"] | {"other computation": other_seconds})


def format_shares(seconds):
    total = sum(seconds.values())
    return ", ".join(f"{name} {value / total:.1%}" for name, value in seconds.most_common())


def print_phase(name, steps, next_starts):
    completion, gap_seconds = np.zeros(len(COMPLETION_PERCENTILES)), 0.0
    early, slowest, work_ratios = Counter(), Counter(), []
    for step, next_start in zip(steps, next_starts, strict=True):
        start = min(record["start"] for record in step)
        ends = np.percentile([record["end"] for record in step], COMPLETION_PERCENTILES)
        completion += ends - start
        gap_seconds += max(next_start - ends[-1], 0)
        for record in step:
            duration = record["end"] - record["start"]
            share = np.clip((ends[1] - record["start"]) / duration, 0, 1)
            early.update({key: value * share for key, value in split_seconds(record).items()})
            early["waiting for the clock's reply"] += min(record["start"], ends[1]) - start
            early["waiting for other shards"] += max(ends[1] - record["end"], 0)
        last = max(step, key=lambda record: record["end"])
        slowest.update(split_seconds(last) | Counter({"late start": last["start"] - start}))
        if mean_count := np.mean([record["call_counts"].get("training", 0) for record in step]):
            work_ratios.append(last["call_counts"].get("training", 0) / mean_count)
    cpu_seconds = sum(record["cpu_seconds"] for step in steps for record in step) / len(steps[0])
    print(f"\n{name}, {len(steps)} times: 50%, 90%, last after {completion.round(1)} s")
    print(f"  then {gap_seconds:.1f} s until the next step; mean CPU {cpu_seconds:.1f} s")
    print(f"  up to the 90%: {format_shares(early)}\n  the last shard: {format_shares(slowest)}")
    if work_ratios:
        print(f"  it trained {np.median(work_ratios):.1f} times the mean number of devices")


def print_requests(steps):
    seconds, activity_seconds, call_counts = defaultdict(list), Counter(), Counter()
    for record in (record for step in steps for record in step):
        activity_seconds.update(record["seconds"])
        call_counts.update(record["call_counts"])
        for kind, duration in record["requests"]:
            seconds[kind].append(duration)
    for kind, values in seconds.items():
        print(f"{len(values)} {kind}: median, p99 {np.percentile(values, (50, 99)).round(3)} s")
    for name, count in call_counts.items():
        print(f"{count} {name}: {activity_seconds[name]:.0f} s on all shards")


def print_node(log_path, start, end):
    """Return the seconds from a seal to its publication, for each version of this node."""
    samples = read_records(log_path.with_name("machine.jsonl"))
    samples = [sample for sample in samples if start <= sample["time"] <= end]
    first, last = samples[0], samples[-1]

    def subtract(key):
        return Counter({name: value - first[key].get(name, 0) for name, value in last[key].items()})

    sent_bytes = np.array([max(sample["sent_bytes"].values()) for sample in samples])
    rates = np.diff(sent_bytes) / np.diff([sample["time"] for sample in samples]) / 1e6
    print(f"\n{log_path.parent}: {format_shares(+subtract('machine_cpu_seconds'))}")
    print(f"  CPU seconds: { {k: round(v) for k, v in subtract('cpu_seconds').items()} }")
    print(f"  sent {(sent_bytes[-1] - sent_bytes[0]) / 1e9:.1f} GB, at most {rates.max():.0f} MB/s")
    print(f"  disk busy for {last['disk_busy_seconds'] - first['disk_busy_seconds']:.0f} s")
    events = defaultdict(list)
    for record in read_records(log_path):
        events[record["event"]].append(datetime.fromisoformat(record["timestamp"]).timestamp())
    print(f"  events: { {name: len(times) for name, times in events.items()} }")
    delays = []
    if (seals := np.array(events["round_sealed"])).size:
        delays = [t - seals[seals <= t][-1] for t in events["version_published"] if t >= seals[0]]
        print(f"  seal to publication: median {np.median(delays):.2f} s, sum {sum(delays):.1f} s")
    return delays


def print_limits(records, shard_count, merge_delays):
    """Both assume that the work is spread perfectly, and that no request takes any time."""
    cpu_seconds = sum(x["cpu_seconds"] for x in records if x["phase"] not in ("enroll", "join"))
    training_seconds = sum(
        x.get("training_cpu_seconds", x["seconds"].get("training", 0)) for x in records
    )
    for name, shard_seconds, merge_seconds in (
        ("limit", cpu_seconds, sum(merge_delays)),
        ("training and roofline", training_seconds, MERGE_ROOFLINE_SECONDS * len(merge_delays)),
    ):
        print(f"{name}: {shard_seconds / shard_count:.1f} s a shard + {merge_seconds:.1f} s merges")


def summarize_run(directory):
    steps = read_steps(directory)
    starts = [min(record["start"] for record in step) for step in steps]
    end = max(record["end"] for record in steps[-1])
    print(f"{len(steps[0])} shards, {end - starts[0]:.1f} s")
    phases = defaultdict(list)
    for step, next_start in zip(steps, [*starts[1:], end], strict=True):
        phases[classify_step(step)].append((step, next_start))
    for name, items in phases.items():
        print_phase(name, *zip(*items, strict=True))
    print_requests(steps)
    records = [record for path in directory.rglob("shard-*.jsonl") for record in read_records(path)]
    seconds = sum(record["cpu_seconds"] for record in records if record["phase"] == "prefetch")
    print(f"prefetches between the steps: mean CPU {seconds / len(steps[0]):.1f} s")
    log_paths = sorted(directory.rglob("node.log"))
    delays = [delay for path in log_paths for delay in print_node(path, starts[0], end)]
    print_limits(records, len(steps[0]), delays)


if __name__ == "__main__":
    summarize_run(Path(sys.argv[1]))
