"""Publishes a version 1 whose download has the size that the round benchmark prescribes."""

import asyncio
import itertools
import math

import numpy as np
from numpy.typing import NDArray

from sparsefed.benchmark.client import Arrival, ReplayContact, ReplayDevice
from sparsefed.benchmark.fleet import ReplayFleet
from sparsefed.benchmark.load import LoadOptions
from sparsefed.benchmark.updates import draw_indices
from sparsefed.budget.recipe import Recipe, ServerOptimizer
from sparsefed.budget.settings import MAXIMUM_DAILY_BYTES
from sparsefed.compression.codec import encode_sparse
from sparsefed.model.manifest import Manifest

DOWNLOAD_BYTES_PER_NONZERO = 12

_ROUND_SECONDS = 3600
_CALIBRATION_STEP_COUNT = 5
_TIMEOUT_SECONDS = 60.0
# With this recipe, a single update moves exactly the indices that it names.
_RECIPE = Recipe(
    uplink_density=0.5,
    server_optimizer=ServerOptimizer.SGD,
    server_rate=1e9,
    downlink_shares=(0.1, 0.1, 0.1),
)


def stage_first_version(fleet: ReplayFleet) -> None:
    """Have one wide device upload the update that becomes version 1 when the round ends."""
    fleet.client.update_settings(
        recipe=_RECIPE,
        daily_bytes=MAXIMUM_DAILY_BYTES,
        round_seconds=_ROUND_SECONDS,
        cohort_size=len(fleet.devices),
        quorum=1,
    )
    indices = _draw_moves(fleet.manifest)
    payload = encode_sparse(indices, np.random.default_rng(0).choice([-1, 1], len(indices)))
    device = _select_device(fleet)
    options = LoadOptions(process_count=1, timeout_seconds=_TIMEOUT_SECONDS)
    endpoints = fleet.create_workload(fleet.read_schedule(), 0).create_endpoints(options)
    result = asyncio.run(ReplayContact(Arrival(device), endpoints, lambda _: payload).run())
    if not result.acknowledged_shell_count:
        raise ConnectionError("the cluster did not acknowledge the update for version 1")


def synchronize_first_device(fleet: ReplayFleet) -> None:
    """Adopt the sequence number of the device that staged version 1, which any shard may drive."""
    device = _select_device(fleet)
    [record] = fleet.client.get_device_records([device.number])
    device.sequence = record.receipt.sequence


def _select_device(fleet: ReplayFleet) -> ReplayDevice:
    return max(fleet.devices, key=lambda device: (len(device.shells), device.number))


def _draw_moves(manifest: Manifest) -> NDArray[np.int64]:
    shells = itertools.pairwise(manifest.shell_bounds)
    return np.concatenate([start + _draw_shell_moves(stop - start) for start, stop in shells])


def _draw_shell_moves(size: int) -> NDArray[np.int64]:
    """Return indices whose encoding has DOWNLOAD_BYTES_PER_NONZERO per nonzero of an update."""
    target_bytes = DOWNLOAD_BYTES_PER_NONZERO * Recipe().uplink_density * size
    count = math.ceil(target_bytes)
    for _ in range(_CALIBRATION_STEP_COUNT):
        indices = draw_indices(np.random.default_rng(0), size, count)
        byte_count = len(encode_sparse(indices, np.ones_like(indices)))
        count = min(math.ceil(count * target_bytes / byte_count), size)
    return indices
