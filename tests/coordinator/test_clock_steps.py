"""The overlaps of retired secrets and the first backup's due time, while the wall clocks step."""

from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from sparsefed.cluster.config.credential_files import encode_secrets, read_secrets
from sparsefed.coordinator.clock.wall_clock import WallClockDriver
from sparsefed.coordinator.fleet.keys import CLOCK_KEY
from sparsefed.coordinator.fleet.records import Clock
from sparsefed.coordinator.state import cluster_secrets, cluster_time
from sparsefed.coordinator.state.cluster_time import ClockReading
from sparsefed.coordinator.state.records import SECRETS_KEY, ConfigurationState, encode_value
from sparsefed.operations.backup.freshness import read_backup_state, record_first_configuration

DAY = 86_400.0
START_TIME = 20_000.75 * DAY


class Machine:
    """One node, whose wall clock has an error, and its leader."""

    def __init__(self, context):
        self.context, self.time, self.error_seconds, self.boot_time = context, START_TIME, 0, 0

    def read_clocks(self):
        uptime = self.time - self.boot_time
        return ClockReading(str(self.boot_time), uptime, self.time + self.error_seconds)

    async def synchronize_clock(self, error_seconds=0, elapsed_seconds=0):
        self.time, self.error_seconds = self.time + elapsed_seconds, error_seconds
        read_clocks = AsyncMock(return_value={self.context.node_name: self.read_clocks()})
        await WallClockDriver(self.context, read_clocks)._update_record()

    async def get_remaining_seconds(self):
        [item] = (await cluster_secrets.read_secrets(self.context)).retired
        return max(item.expiry_time - self.read_clocks().wall_time, 0)


@pytest.fixture
async def machine(harness, monkeypatch):
    machine = Machine(harness.context)
    monkeypatch.setattr(cluster_time, "read_local_clocks", machine.read_clocks)
    clock = Clock(int(START_TIME // DAY))
    await harness.context.metadata.transact({}, {CLOCK_KEY: encode_value(clock)})
    return machine


@pytest.mark.parametrize("overlap_seconds", [0, 30, 30 * DAY])
@pytest.mark.parametrize("errors", [(7200, 0), (0, -60), (600 - START_TIME, 0), (0, 365 * DAY, 0)])
async def test_step_changes_no_remaining_overlap(machine, overlap_seconds, errors):
    await machine.synchronize_clock()
    await machine.synchronize_clock(errors[0])
    await cluster_secrets.rotate_secret(machine.context, b"next", overlap_seconds)
    await machine.synchronize_clock(errors[0], elapsed_seconds=40)

    for error_seconds in errors[1:]:
        await machine.synchronize_clock(error_seconds)
        assert await machine.get_remaining_seconds() == max(overlap_seconds - 40, 0)


async def test_downtime_without_a_clock_battery_counts_toward_the_overlap(machine):
    await machine.synchronize_clock()
    await cluster_secrets.rotate_secret(machine.context, b"next", 30 * DAY)

    machine.boot_time = machine.time = START_TIME + 10 * DAY
    await machine.synchronize_clock(600 - machine.time)
    await machine.synchronize_clock()

    assert await machine.get_remaining_seconds() == 20 * DAY


@pytest.mark.parametrize("remaining_seconds", [-DAY, DAY])
async def test_overlap_from_a_file_keeps_its_time_in_utc(machine, tmp_path, remaining_seconds):
    await machine.synchronize_clock()
    secrets = await cluster_secrets.rotate_secret(machine.context, b"next", DAY)
    retired = replace(secrets.retired[0], expiry_time=START_TIME + remaining_seconds)
    (path := tmp_path / "secret").write_bytes(encode_secrets(replace(secrets, retired=(retired,))))
    await machine.synchronize_clock(600 - START_TIME)
    await machine.context.metadata.transact({}, {SECRETS_KEY: encode_value(read_secrets(path))})

    await machine.synchronize_clock()

    assert await machine.get_remaining_seconds() == max(remaining_seconds, 0)


@pytest.mark.xfail(strict=True, reason="a wrong step past its end looks like a correction")
async def test_carried_overlap_outlasts_a_corrected_step(machine):
    """A restore and the upgrade from 0.4.0 leave an overlap without `follows_clock`."""
    await machine.synchronize_clock()
    secrets = await cluster_secrets.rotate_secret(machine.context, b"next", 30 * DAY)
    value = encode_value(cluster_secrets.detach_overlaps(secrets))
    await machine.context.metadata.transact({}, {SECRETS_KEY: value})

    await machine.synchronize_clock(365 * DAY, elapsed_seconds=40)
    await machine.synchronize_clock()

    assert await machine.get_remaining_seconds() == 30 * DAY - 40


async def test_first_backup_is_due_a_day_after_the_first_exact_time(machine):
    state = ConfigurationState(0, (), 0, b"", {})
    node = Mock(read_configuration_state=AsyncMock(return_value=state))
    assert not await record_first_configuration(machine.context, node)

    await machine.synchronize_clock()
    assert await record_first_configuration(machine.context, node)
    await machine.synchronize_clock(elapsed_seconds=40)
    assert await record_first_configuration(machine.context, node)

    assert (await read_backup_state(machine.context.metadata, node)).due_time == START_TIME + DAY
