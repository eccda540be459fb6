import subprocess
import time
from contextlib import ExitStack

import numpy as np
import pytest

from sparsefed.coordinator.devices.totals.scanner import FleetScanner
from sparsefed.coordinator.leader.fleet_values import update_fleet_values
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.protocol.messages import Action
from tests.support.coordinator_harness import CoordinatorHarness
from tests.support.devices.device_processes import (
    EVERY_SECOND,
    SPARSEFED,
    enroll_device,
    start_process,
)
from tests.support.polling import wait_until

pytestmark = pytest.mark.integration


async def test_only_devices_with_the_interval_of_the_majority_train(tmp_path):
    harness = await CoordinatorHarness.create(tmp_path, (128,) * 4)

    async def list_trainers(intervals):
        for _ in range(3):
            pairs = zip(harness.devices, intervals, strict=True)
            replies = [await device.check_in(interval_seconds=value) for device, value in pairs]
            context, view = harness.context, await harness.read_view()
            await update_fleet_values(context, view, FleetScanner(context))
            await harness.advance_time()
        return [reply.action == Action.TRAIN for reply in replies]

    # An agent of 0.2.0 reports no interval.
    assert await list_trainers([300, 310, 3600, 0]) == [True, True, False, True]
    assert await list_trainers([300, 3600, 3600, 0]) == [False, True, True, True]
    await harness.context.metadata.close()


def test_agent_with_hourly_rows_among_others_has_a_fault(tmp_path):
    manifest = create_manifest(ForecasterConfig(15_000, "load", ("load",)))
    with ExitStack() as stack:
        cluster = LocalCluster.create(tmp_path / "cluster", 1, manifest, EVERY_SECOND)
        client = stack.enter_context(stack.enter_context(cluster).create_operator_client())
        for name, seconds in {"first": 60, "second": 60, "hourly": 3600}.items():
            times, path = (
                time.time() // 1 - seconds * np.arange(200)[::-1],
                tmp_path / f"{name}.csv",
            )
            rows = np.column_stack([times, np.random.default_rng(0).uniform(1, 9, 200)])
            np.savetxt(path, rows, "%.10g", ",", header="timestamp,load", comments="")
            directory = enroll_device(cluster, tmp_path / name, 128)
            command = [*SPARSEFED, "device", directory, "--telemetry", path]
            stack.enter_context(start_process(*command, stdout=subprocess.DEVNULL))
        wait_until(lambda: client.get_device("hourly").last_reason == "cannot_train")
        device = client.get_device("hourly")
        assert (device.faults, "every 60 s" in device.diagnosis) == (["other_interval"], True)
        assert (device.activity, "too few" in device.diagnosis) == ("other_interval", False)
        wait_until(lambda: client.get_device("first").faults == [])
