"""After a rollback, a device gets its version at the next contact, and none that it has undone."""

import numpy as np
import pytest

from sparsefed.coordinator.downloads.differences import DifferenceStore
from sparsefed.coordinator.gateway.admission import Admission
from sparsefed.protocol.messages import Action, Reason, Verdict
from tests.coordinator.test_concurrent_settings import pause_fleet
from tests.coordinator.test_rounds import run_rollback

GOOD_VERSION = 5


@pytest.fixture
async def device(harness):
    """Holds `GOOD_VERSION`, and takes no part in later rounds."""
    for _ in range(GOOD_VERSION):
        await harness.run_round(harness.devices[1:])
    await harness.devices[0].check_in(can_train=False)
    return harness.devices[0]


async def run_rounds(harness, round_count):
    for _ in range(round_count):
        await harness.run_round(harness.devices[1:])


async def run_contact(device):
    """Return the versions to which the parts of one contact lead."""
    versions = []
    for _ in range(3):
        reply = await device.check_in()
        versions += [part.to_version for part in reply.parts]
        if reply.action != Action.CHECK_IN:
            return versions
    raise AssertionError("the contact does not end")


@pytest.mark.parametrize("is_gateway_new", [False, True])
async def test_route_skips_the_anchors_that_a_rollback_has_undone(harness, device, is_gateway_new):
    await run_rounds(harness, 65)
    assert await run_rollback(harness, GOOD_VERSION) == 71
    await run_rounds(harness, 27)
    if is_gateway_new:
        harness.admission = Admission(harness.context)
    assert await run_contact(device) == [96, 98]


@pytest.mark.parametrize("is_repeat", [False, True])
async def test_cut_download_of_an_undone_version_is_not_resumed(harness, device, is_repeat):
    await run_rounds(harness, 10)
    reply, chunks = await device.request()
    device.receive_part(reply.parts[0], bytes(chunks[0][:1]))
    assert device.progress[0].partial.to_version == 15
    device.transfer_number += not is_repeat
    await pause_fleet(harness)
    version = await run_rollback(harness, GOOD_VERSION)

    if is_repeat:  # The audit needs the reason for the charged bytes that are never sent.
        assert (await device.request())[0].reason == Reason.VERSION_CLOSED
    assert await run_contact(device) == [version]
    expected = await DifferenceStore(harness.context).read_lattice(GOOD_VERSION)
    assert np.array_equal(device.lattice, expected[: len(device.lattice)])


async def test_device_that_asks_for_a_verdict_gets_the_rollback_too(harness, device):
    await run_rounds(harness, 1)
    header, _ = await device.train()
    await pause_fleet(harness)
    version = await run_rollback(harness, GOOD_VERSION)
    reply = await device.check_in(pending=header)
    assert (reply.verdict, device.progress[0].version) == (Verdict.REFUSED, version)


async def test_route_skips_the_versions_of_every_rollback(harness, device):
    await run_rounds(harness, 30)
    await run_rollback(harness, 20)
    await run_rounds(harness, 30)
    version = await run_rollback(harness, 60)
    assert await run_contact(device) == [version]
