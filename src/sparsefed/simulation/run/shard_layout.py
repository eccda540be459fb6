"""Divides a fleet into shards, and enrolls their devices."""

from collections.abc import Iterable
from pathlib import Path

from sparsefed.cluster.config.cluster_config import ClusterConfig, create_operator_client
from sparsefed.errors import InputError
from sparsefed.simulation.run.shard import ShardAssignment
from sparsefed.simulation.scenario.fleet import DeviceProfile, Fleet, RandomStream, create_generator
from sparsefed.simulation.scenario.setup import RunSetup

SHARD_DIRECTORY_PREFIX = "shard-"

# The contacts of a group overlap their waits for a gateway's commit.
_MAXIMUM_GROUP_SIZE = 64
# A window's contacts are spread over simulated minutes but start at once in real time. Without a
# limit, many shards would overload gateways that the simulated fleet does not.
_MAXIMUM_CONTACT_COUNT = 2048


class ShardLayout:
    """Each shard has a contiguous range of devices. Raises InputError if no plan fits the fleet."""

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

    def enroll_shards(self, config: ClusterConfig, indices: Iterable[int]) -> list[ShardAssignment]:
        """Enroll the devices of the shards `indices` in one call, which fixes their order."""
        device_ids = self._setup.telemetry.device_ids
        shards = {index: self._list_profiles(index) for index in indices}
        rows = [(device_ids[p.index], p.site, p.tier) for shard in shards.values() for p in shard]
        # Devices that enroll one after the other share a round, which must not load only one shard.
        create_generator(self._setup.scenario.seed, RandomStream.ENROLLMENT).shuffle(rows)
        with create_operator_client(config, self._timeout_seconds) as client:
            credentials = {issued.device_id: issued for issued in client.enroll_devices(rows)}
        if len(credentials) != len(rows):
            raise InputError(
                f"{len(rows) - len(credentials)} of the scenario's devices are revoked"
            )
        group_size = max(_MAXIMUM_CONTACT_COUNT // self._shard_count, 1)
        return [
            ShardAssignment(
                setup=self._setup,
                config=config,
                plan=self._plan,
                shard_index=index,
                shard_count=self._shard_count,
                profiles=profiles,
                credentials=[credentials[device_ids[profile.index]] for profile in profiles],
                output_directory=self._output_directory / f"{SHARD_DIRECTORY_PREFIX}{index:04}",
                writes_forecasts=self._writes_forecasts,
                group_size=min(group_size, _MAXIMUM_GROUP_SIZE),
                timeout_seconds=self._timeout_seconds,
            )
            for index, profiles in shards.items()
        ]

    def _list_profiles(self, shard_index: int) -> list[DeviceProfile]:
        device_count = self._setup.scenario.fleet.device_count
        start = device_count * shard_index // self._shard_count
        stop = device_count * (shard_index + 1) // self._shard_count
        return [self._fleet.get_profile(index) for index in range(start, stop)]
