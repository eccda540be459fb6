"""Shards share both the devices of a round and the evaluated ones."""

import random
from itertools import pairwise

import pytest

from sparsefed.operations.enrollment import InventoryRow
from sparsefed.simulation.run.shard_layout import _assign_devices


@pytest.mark.parametrize(("shard_count", "evaluated_count"), [(1, 9), (32, 256), (100, 30)])
def test_consecutive_and_evaluated_devices_are_spread(shard_count, evaluated_count):
    rows = {index: InventoryRow(f"ap{index}", "site", 128) for index in range(600)}
    evaluated = set(random.Random(3).sample(range(600), evaluated_count))
    shards = _assign_devices(rows, evaluated, shard_count)
    assert sorted(index for shard in shards for index in shard) == list(rows)
    for shard in shards:
        assert min(b - a for a, b in pairwise(shard)) >= 0.75 * shard_count
        assert len(evaluated.intersection(shard)) <= evaluated_count / shard_count + 2
