"""A first download must end before its version leaves the retention window, or it starts again."""

import dataclasses

import numpy as np
import pytest

from sparsefed.budget.costs import PAYLOAD_EXPANSION
from sparsefed.budget.plan import RETAINED_VERSION_COUNT
from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import Settings
from sparsefed.budget.sites import compute_minimum_site_bytes
from sparsefed.compression.codec import encode_dense
from sparsefed.coordinator.downloads.catch_up import plan_download
from sparsefed.coordinator.downloads.differences import Difference
from sparsefed.coordinator.downloads.rollbacks import NONE_REJECTED
from sparsefed.coordinator.leader.retention import find_oldest_version
from sparsefed.coordinator.models.records import Head
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.protocol.messages import PartialDownload, ShellProgress
from sparsefed.protocol.slack import compute_download_slack_bytes, compute_response_limit
from tests.support.coordinator_harness import CoordinatorHarness


@pytest.mark.parametrize("age_days", [30, 365])
@pytest.mark.parametrize(
    ("parameter_count", "daily_bytes"),
    [(162_500, 100_000), (1_625_000, 100_000), (16_250_000, 1_000_000), (16_250_000, 10_000_000)],
)
async def test_smallest_site_budget_finishes_a_first_download(
    parameter_count, daily_bytes, age_days
):
    manifest = create_manifest(ForecasterConfig(parameter_count))
    plan = create_plan(manifest, Settings(daily_bytes=daily_bytes), {128: 3_000})
    site_bytes = compute_minimum_site_bytes(manifest, plan)
    wire_bytes = site_bytes - compute_download_slack_bytes(site_bytes) - plan.contact_overhead_bytes
    # Each version has used its move limit, at random indices and in random directions.
    size = manifest.shell_bounds[1]
    mean_move_count = plan.shells[0].move_limit * plan.rounds_per_day * age_days / size
    rises, falls = np.random.default_rng(0).poisson(mean_move_count / 2, (2, size))
    payload = encode_dense((rises - falls).clip(-manifest.index_limit, manifest.index_limit))

    async def read_difference(_key):
        return Difference(payload, 0)

    progress, limits = ShellProgress(0), [int(wire_bytes / PAYLOAD_EXPANSION)]
    for day in range(age_days, age_days + 20):
        version = int(day * plan.rounds_per_day)
        head = Head(version, oldest_version=version + 1 - RETAINED_VERSION_COUNT)
        parts, _ = await plan_download(head, NONE_REJECTED, [progress], 1, limits, read_difference)
        if (received_bytes := parts[0].offset + parts[0].length) == len(payload):
            break
        progress = ShellProgress(0, PartialDownload(0, parts[0].to_version, received_bytes))
    assert received_bytes == len(payload)


async def test_first_download_of_three_days_does_not_expire_with_the_serving_version():
    async def read_difference(_key):
        return Difference(bytes(2_500), 0)

    progress = ShellProgress(0)
    for version in 5_000, 5_480, 5_960:
        head = Head(version, oldest_version=version + 1 - RETAINED_VERSION_COUNT)
        held_versions = version - 140, version - 60
        [part, *_], _ = await plan_download(
            head, NONE_REJECTED, [progress], 20, [1_000], read_difference, held_versions
        )
        received_bytes = part.offset + part.length
        progress = ShellProgress(0, PartialDownload(0, part.to_version, received_bytes))
    assert received_bytes == 2_500


async def test_retention_covers_a_first_download_after_the_budget_was_lowered(tmp_path):
    manifest = create_manifest(ForecasterConfig(400_000))
    settings = Settings(daily_bytes=10_000, round_seconds=180, quorum=1)
    harness = await CoordinatorHarness.create(tmp_path, settings=settings, manifest=manifest)
    view = dataclasses.replace(await harness.read_view(), head=Head(20_000))
    oldest_version = await find_oldest_version(harness.context, view)
    await harness.context.metadata.close()

    limit = manifest.index_limit
    lattice = np.random.default_rng(0).integers(-limit, limit + 1, manifest.shell_bounds[1])
    day_count = len(encode_dense(lattice)) / compute_response_limit(10_000, 10_000 - 2_400)
    version_count = day_count * view.control.plan.rounds_per_day
    assert RETAINED_VERSION_COUNT < version_count <= 20_000 - oldest_version
