"""Divides a fleet into shards, and enrolls their devices."""

import math
from collections import deque
from collections.abc import Iterable
from itertools import islice
from pathlib import Path

from sparsefed.cluster.config.cluster_config import ClusterConfig, create_operator_client
from sparsefed.errors import InputError
from sparsefed.operations.enrollment import InventoryRow, interleave_sites
from sparsefed.simulation.evaluation.quality import select_evaluated_devices
from sparsefed.simulation.run.shard import ShardAssignment
from sparsefed.simulation.scenario.fleet import Fleet, RandomStream, create_generator
from sparsefed.simulation.scenario.setup import RunSetup

SHARD_DIRECTORY_PREFIX = "shard-"

# The contacts of a group overlap their waits for a gateway's commit.
_MAXIMUM_GROUP_SIZE = 64
# One of many shards has fewer devices in a round, which then wait for their replies together.
_MINIMUM_GROUP_SIZE = 8
# A window's contacts are spread over simulated minutes but start at once in real time. Without a
# limit, many shards would overload gateways that the simulated fleet does not.
_MAXIMUM_CONTACT_COUNT = 2048
_CANDIDATE_SHARD_SHARE = 0.25


class ShardLayout:
    """Raises InputError if no plan fits the fleet."""

    def __init__(
        self,
        setup: RunSetup,
        shard_count: int,
        output_directory: Path,
        writes_forecasts: bool,
        timeout_seconds: float,
    ) -> None:
        self._setup = setup
        self._shard_count = shard_count
        self._output_directory = output_directory
        self._writes_forecasts = writes_forecasts
        self._timeout_seconds = timeout_seconds
        self._fleet = Fleet(setup.scenario)
        self._plan = setup.create_fleet_plan()
        self._rows = self._list_enrollment_order()
        evaluated = set(select_evaluated_devices(setup.scenario))
        self._device_indices = _assign_devices(self._rows, evaluated, shard_count)

    def enroll_shards(self, config: ClusterConfig, indices: Iterable[int]) -> list[ShardAssignment]:
        """Enroll the devices of the shards `indices` in one call, which fixes their order."""
        device_ids = self._setup.telemetry.device_ids
        shards = {index: self._device_indices[index] for index in indices}
        selected = {index for shard in shards.values() for index in shard}
        rows = [row for index, row in self._rows.items() if index in selected]
        with create_operator_client(config, self._timeout_seconds) as client:
            issued = client.read_credentials(rows) or client.enroll_devices(rows)
        credentials = {credential.device_id: credential for credential in issued}
        if len(credentials) != len(rows):
            raise InputError(
                f"{len(rows) - len(credentials)} of the scenario's devices are revoked"
            )
        group_size = max(_MAXIMUM_CONTACT_COUNT // self._shard_count, _MINIMUM_GROUP_SIZE)
        return [
            ShardAssignment(
                setup=self._setup,
                config=config,
                plan=self._plan,
                shard_index=shard_index,
                shard_count=self._shard_count,
                profiles=list(map(self._fleet.get_profile, device_indices)),
                credentials=[credentials[device_ids[index]] for index in device_indices],
                output_directory=self._output_directory
                / f"{SHARD_DIRECTORY_PREFIX}{shard_index:04}",
                writes_forecasts=self._writes_forecasts,
                group_size=min(group_size, _MAXIMUM_GROUP_SIZE),
                timeout_seconds=self._timeout_seconds,
            )
            for shard_index, device_indices in shards.items()
        ]

    def _list_enrollment_order(self) -> dict[int, InventoryRow]:
        """Return the rows by device index, in an order that is independent of the shard count."""
        device_ids = self._setup.telemetry.device_ids
        profiles = map(self._fleet.get_profile, range(len(device_ids)))
        rows = [InventoryRow(device_ids[p.index], p.site, p.tier) for p in profiles]
        indices = {row: index for index, row in enumerate(rows)}
        create_generator(self._setup.scenario.seed, RandomStream.ENROLLMENT).shuffle(rows)
        return {indices[row]: row for row in interleave_sites(rows)}


def _assign_devices(
    rows: dict[int, InventoryRow], evaluated: set[int], shard_count: int
) -> list[list[int]]:
    """Return each shard's device indices. `rows` are in the order of enrollment.

    A round selects consecutively enrolled devices of each tier, and lasts as long as its busiest
    shard. So each device goes to the least recently used shard. An `evaluated` one may take a
    slightly more recent shard that has fewer of those.
    """
    shards: list[list[int]] = [[] for _ in range(shard_count)]
    evaluated_counts = [0] * shard_count
    queue = deque(range(shard_count))
    for index in sorted(rows, key=lambda index: -rows[index].tier):
        shard_index = queue[0]
        if index in evaluated:
            candidates = islice(queue, math.ceil(_CANDIDATE_SHARD_SHARE * shard_count))
            shard_index = min(candidates, key=evaluated_counts.__getitem__)
            evaluated_counts[shard_index] += 1
        shards[shard_index].append(index)
        queue.remove(shard_index)
        queue.append(shard_index)
    return [sorted(shard) for shard in shards]
