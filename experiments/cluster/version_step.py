"""CPU seconds of each stage of the leader's work for one version, without a cluster.

Usage: version_step.py PARAMETER_COUNT UPDATE_COUNT CACHE_FILE [generated|trained]
The last line is a digest of all results, which must be equal in commits that are compared.
"""

import asyncio
import os
import pickle
import sys
import time
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path
from statistics import median
from unittest.mock import Mock

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import xxhash

from sparsefed.aggregation import optimizer, publication
from sparsefed.benchmark.trained_updates import train_payloads
from sparsefed.benchmark.updates import UpdateSpec, generate_payload
from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import Settings, get_default_daily_bytes
from sparsefed.coordinator.leader import master
from sparsefed.coordinator.leader.merge import Merge, compile_merge
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.process.threads import set_thread_count
from sparsefed.protocol.messages import compute_digest
from sparsefed.protocol.tiers import TIERS

DISTINCT_UPDATE_COUNT = 900
SEGMENT_UPDATE_COUNT = 30
VERSION_COUNT = 4
seconds = defaultdict(list)


@contextmanager
def measure_stage(name):
    start = time.process_time(), time.perf_counter()
    yield
    seconds[name].append((time.process_time() - start[0], time.perf_counter() - start[1]))


def create_payloads(manifest, plan, kind):
    if kind == "trained":
        series = [train_payloads(manifest, plan, count, 0) for count in (1, 2, 3)]
        return [series[i % 3][i // 3 % 4] for i in range(DISTINCT_UPDATE_COUNT)]
    shells = list(zip(manifest.shell_bounds[1:], plan.shells, strict=True))
    specs = (
        UpdateSpec(
            i, 1, shells[i % 3][0], shells[i % 3][1].nonzero_count, shells[i % 3][1].norm_bound
        )
        for i in range(DISTINCT_UPDATE_COUNT)
    )
    return list(map(generate_payload, specs))


def create_segments(payloads, update_count):
    from types import SimpleNamespace as Record

    segments, contents = {}, {}
    for first in range(0, update_count, SEGMENT_UPDATE_COUNT):
        key, updates, offset = first % len(payloads), [], 0
        batch = payloads[key : key + SEGMENT_UPDATE_COUNT]
        for index, payload in enumerate(batch, first):
            digest, size = compute_digest(payload), len(payload)
            updates.append(
                Record(offset=offset, size=size, digest=digest, shell_count=index % 3 + 1)
            )
            offset += size
        contents.setdefault(key, b"".join(batch))
        segments[str(first)] = Record(blob=Record(key=key, size=offset), updates=updates)

    async def read_blob(blob):
        return contents[blob.key]

    return segments, Mock(read=read_blob)


async def main(parameter_count, update_count, cache_file, kind="generated"):
    set_thread_count(min(len(os.sched_getaffinity(0)), 4))
    manifest = create_manifest(ForecasterConfig(int(parameter_count)))
    settings = Settings(daily_bytes=get_default_daily_bytes(int(parameter_count)))
    plan = create_plan(manifest, settings, dict.fromkeys(TIERS, 13_333))
    if not (path := Path(cache_file)).exists():
        path.write_bytes(pickle.dumps(create_payloads(manifest, plan, kind)))
    segments, blobs = create_segments(pickle.loads(path.read_bytes()), int(update_count))
    for module, name in (
        (optimizer, "update_factors"),
        (optimizer, "_apply_kronecker_step"),
        (master, "apply_sums"),
        (publication, "_select_weighted_moves"),
        (master, "select_moves"),
    ):
        setattr(module, name, measure_stage(name)(getattr(module, name)))
    with measure_stage("compile"):
        compile_merge(manifest)
    model, merge, digest = master.MasterModel(manifest), Merge(manifest), xxhash.xxh3_64()
    for _ in range(VERSION_COUNT):
        with measure_stage("clear"):
            await merge.retain_subset({})
        with measure_stage("merge"):
            await merge.add_segments(blobs, segments)
        with measure_stage("digests"):
            digest.update(b"".join(merge.compute_digests()))
        with measure_stage("apply_version"):
            digest.update(b"".join(model.apply_version(merge, plan)))
        with measure_stage("checksums"):
            model.compute_checksums()
        digest.update(model.encode_checkpoint())
    for name, values in seconds.items():
        cpu_seconds, wall_seconds = map(median, zip(*values, strict=True))
        print(f"{name:24} cpu {cpu_seconds:.3f}  wall {wall_seconds:.3f}")
    print(digest.hexdigest())


asyncio.run(main(*sys.argv[1:]))
