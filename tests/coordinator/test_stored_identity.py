"""Enrollments that the metadata has lost, and the model digest."""

import dataclasses

import pytest

from sparsefed.coordinator.gateway.admission import Admission, RetryLaterError
from sparsefed.errors import InputError
from sparsefed.model.digest import compute_model_digest
from sparsefed.protocol.framing import AuthenticationError
from tests.support.coordinator_harness import CoordinatorHarness


@pytest.fixture
async def create_harness(tmp_path):
    harnesses = []

    async def create(**options):
        (directory := tmp_path / str(len(harnesses))).mkdir()
        harnesses.append(await CoordinatorHarness.create(directory, **options))
        return harnesses[-1]

    yield create
    for harness in harnesses:
        await harness.context.metadata.close()


async def test_number_that_is_issued_again_has_another_secret(create_harness):
    lost, current = await create_harness(), await create_harness()
    assert set(lost.secrets).isdisjoint(current.secrets)
    lost.admission = Admission(current.context)
    with pytest.raises(AuthenticationError, match="lost the enrollment of device 0"):
        await lost.devices[0].check_in()


async def test_cluster_on_empty_disks_tells_its_devices_to_retry(create_harness):
    lost, empty = await create_harness(), await create_harness(tiers=())
    lost.admission = Admission(empty.context)
    with pytest.raises(RetryLaterError, match="sparsefed restore"):
        await lost.devices[0].check_in()


async def test_node_with_another_model_is_refused(create_harness):
    harness = await create_harness()
    digest = compute_model_digest(dataclasses.replace(harness.manifest, seed=2))
    with pytest.raises(InputError, match="model digest"):
        await harness.context.model.register_model(digest)
