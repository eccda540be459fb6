"""`revoke --erase`: revokes devices, and removes their names and reports."""

from collections.abc import Sequence

from sparsefed.coordinator.devices.erasure import LAST_ERASURE_KEY, compute_pseudonym, erase_record
from sparsefed.coordinator.devices.revocations import create_revocation_puts
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.transactions import Transaction
from sparsefed.errors import InputError

ERASURE_PATH = "/v1/devices/erase"

# An entry can be one page after the last one, and a gateway may still append a write that loses.
_PAGE_MARGIN = 2


async def check_erasable(context: CoordinatorContext, device_ids: Sequence[str]) -> None:
    """Raise InputError unless each of `device_ids` is enrolled, or is already erased."""
    known = await context.devices.find_by_ids([*device_ids, *map(compute_pseudonym, device_ids)])
    for device_id in device_ids:
        if device_id not in known and compute_pseudonym(device_id) not in known:
            raise InputError(f"device {device_id!r} is not enrolled")


async def erase_devices(context: CoordinatorContext, device_ids: Sequence[str]) -> None:
    """Erase every record that has had one of `device_ids`. The caller then redacts the pages."""
    epoch_id = (await context.model.read_epoch()).epoch_id
    while devices := await context.devices.find_all_id_holders(device_ids):
        erased = [device._replace(record=erase_record(device.record)) for device in devices]
        position = await context.log.read(lambda table: table.get_position())
        puts = create_revocation_puts({item.number: item.record for item in erased}, epoch_id)
        puts[LAST_ERASURE_KEY] = b"%d" % ((position.page if position else 0) + _PAGE_MARGIN)
        if await context.devices.write_records(erased, Transaction(puts=puts)):
            return
        if len(device_ids) > 1:  # Gateways keep writing, and a smaller batch conflicts less often.
            await erase_devices(context, device_ids[: len(device_ids) // 2])
            device_ids = device_ids[len(device_ids) // 2 :]
