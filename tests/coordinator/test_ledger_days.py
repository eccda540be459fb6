"""Check-ins that repeat an earlier one: duplicates, and devices whose state has gone back."""

from sparsefed.budget.costs import CONTACT_OVERHEAD_BYTES
from sparsefed.coordinator.devices.totals.classification import DeviceClassifier
from sparsefed.operations.device_status import describe_device
from sparsefed.protocol.messages import Action
from sparsefed.units import SECONDS_PER_DAY


async def test_duplicate_check_in_after_midnight_is_neither_served_nor_charged(harness):
    device = harness.devices[0]
    await harness.run_round()
    duplicate = {"transfer_number": device.transfer_number, "shells": tuple(device.progress)}
    assert (await device.check_in()).parts
    await harness.advance_time(SECONDS_PER_DAY)
    reply, _ = await device.request(**duplicate)
    assert (reply.parts, reply.assignment, reply.charged_bytes) == ((), None, 0)


async def test_transfer_whose_reply_was_lost_before_midnight_continues_after_it(harness):
    device = harness.devices[0]
    await harness.run_round()
    await device.request()
    await harness.advance_time(SECONDS_PER_DAY)
    assert (await device.check_in()).action == Action.CHECK_IN
    assert (await device.check_in()).action == Action.TRAIN


async def test_status_counts_the_contacts_of_a_meter_that_is_restored_at_every_boot(harness):
    for _ in range(11):
        await harness.devices[0].request(carried_bytes=5_000)
    [device] = await harness.context.devices.read_devices([0])
    status = describe_device(device, DeviceClassifier(await harness.read_view()))
    assert status.metered_bytes == 10 * CONTACT_OVERHEAD_BYTES
    assert "forgotten about 24,000 bytes" in status.diagnosis
