"""Real training on unusual but healthy telemetry never leads to quarantine."""

from dataclasses import replace

import numpy as np
import pytest

from sparsefed.budget.settings import Settings
from sparsefed.compression.codec import add_payload
from sparsefed.compression.update import compress_update
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.model.fixed_point import to_fixed_point
from sparsefed.model.weights import compute_weights
from sparsefed.protocol.messages import UpdateHeader, compute_digest
from sparsefed.simulation.scenario.traffic import generate_telemetry
from tests.support.coordinator_harness import ROUND_SECONDS, CoordinatorHarness

DEVICE_COUNT = 16
# Enrolled devices that never run. They give the plan the rates of a large fleet.
ABSENT_TIERS = (128,) * 800


def create_bursts(burst_row_count):
    """Return the telemetry of a quiet device with a burst every 70 minutes."""
    telemetry = generate_telemetry(1, 0, 0, 7)
    is_burst = np.arange(telemetry.row_count) % 14 < burst_row_count
    noise = np.random.default_rng(1).lognormal(0, 0.1, telemetry.row_count)
    columns = [(1 + 100 * is_burst) * noise, 3 + 20 * np.roll(is_burst, -3)]
    return replace(telemetry, values=np.stack(columns, axis=1, dtype=np.float32))


async def contribute_update(device, forecaster, residual):
    manifest, reply = device.harness.manifest, await device.check_in()
    task, base = reply.assignment, compute_weights(manifest, device.lattice)
    weights = base.copy()
    device.sequence += 1
    seed = device.number << 32 | device.sequence
    forecaster.train(
        weights, task.shell_count, task.step_count, task.learning_rate, seed, lambda: True
    )
    residual += to_fixed_point(weights - base)
    payload = compress_update(
        residual, manifest, task.compression, task.nonzero_count, task.norm_bound
    )
    add_payload(residual, payload, -1)
    digest = compute_digest(payload)
    header = UpdateHeader(
        device.sequence, reply.head_version, task.shell_count, len(payload), digest
    )
    await device.upload(header, payload)


async def find_highest_score(directory, parameter_count, tier, fleet_telemetry):
    """Train for 12 rounds, or until a quarantine. Return the highest screening score."""
    manifest = create_manifest(ForecasterConfig(parameter_count))
    settings = Settings(daily_bytes=10_000_000, round_seconds=ROUND_SECONDS, quorum=2)
    tiers = (tier,) * DEVICE_COUNT + ABSENT_TIERS
    harness = await CoordinatorHarness.create(directory, tiers, settings, manifest)
    devices = harness.devices[:DEVICE_COUNT]
    forecasters = [Forecaster(manifest, lambda rows=rows: rows) for rows in fleet_telemetry]
    residuals = np.zeros((DEVICE_COUNT, len(devices[0].lattice)), np.int32)
    records = []
    while len(records) < 12 * DEVICE_COUNT and not any(
        record.progress.quarantine for record in records
    ):
        for device, forecaster, residual in zip(devices, forecasters, residuals, strict=True):
            await contribute_update(device, forecaster, residual)
            records.append(await harness.read_record(device))
        await harness.advance_time()
    await harness.context.metadata.close()
    return max(record.progress.screening.score for record in records if record.progress.screening)


@pytest.mark.parametrize("tier", [128, 512])
async def test_growing_updates_of_equal_devices_are_no_anomaly(tmp_path, tier):
    fleet_telemetry = [generate_telemetry(1, 0, 0, 7)] * DEVICE_COUNT
    assert await find_highest_score(tmp_path, 15_000, tier, fleet_telemetry) == 0


@pytest.mark.parametrize("burst_row_count", [3, 6])
async def test_only_device_with_periodic_bursts_is_no_anomaly(tmp_path, burst_row_count):
    fleet_telemetry = [generate_telemetry(1, index, index, 7) for index in range(1, DEVICE_COUNT)]
    fleet_telemetry.append(create_bursts(burst_row_count))
    assert await find_highest_score(tmp_path, 162_500, 512, fleet_telemetry) == 0
