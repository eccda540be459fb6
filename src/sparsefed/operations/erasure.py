"""`revoke --erase`: revokes devices, and removes their names and reports."""

import asyncio
from collections.abc import Sequence

from sparsefed.coordinator.devices.erasure import LAST_ERASURE_KEY, compute_pseudonym, erase_record
from sparsefed.coordinator.devices.restrictions import (
    Placement,
    PlacementIndex,
    create_serial,
    encode_placement_pages,
)
from sparsefed.coordinator.devices.revocations import (
    Revocation,
    create_list_puts,
    create_page_puts,
    create_revocation_puts,
    decode_pages,
    list_pseudonyms,
    read_pages,
)
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.transactions import Transaction
from sparsefed.errors import InputError

ERASURE_PATH = "/v1/devices/erase"

# An entry can be one page after the last one, and a gateway may still append a write that loses.
_PAGE_MARGIN = 2


async def check_erasable(context: CoordinatorContext, device_ids: Sequence[str]) -> None:
    """Raise InputError unless each of `device_ids` has a record, a revocation or a placement."""
    if unknown_ids := await _list_ids_without_record(context, device_ids):
        known_ids = {item.device_id for item in await _read_revocations(context)}
        known_ids.update(
            item.device_id for item in (await _read_placements(context)).list_placements()
        )
        for device_id in unknown_ids:
            if known_ids.isdisjoint([device_id, compute_pseudonym(device_id)]):
                raise InputError(f"device {device_id!r} is not enrolled")


async def erase_devices(context: CoordinatorContext, device_ids: Sequence[str]) -> None:
    """Record the pseudonym of each of `device_ids`. The caller then redacts the pages."""
    await _erase_records(context, device_ids)
    # A restore can lose a device's record, and keep its revocation or its placement.
    if lost_ids := await _list_ids_without_record(context, device_ids):
        revocations, pseudonyms = (
            await _read_revocations(context),
            {*map(compute_pseudonym, lost_ids)},
        )
        redacted = {item.redact(pseudonyms) for item in revocations}
        # A newer backup can have the unrevoked record of an ID that has only a placement.
        redacted |= {*map(Revocation.from_device_id, pseudonyms - list_pseudonyms(redacted))}
        if new_revocations := redacted - revocations:
            await context.metadata.transact({}, create_list_puts(list(new_revocations)))
    # It follows the records, so that no placement ends while its device is valid.
    serial = create_serial((await _read_placements(context)).last_serial)
    if erasures := [Placement(compute_pseudonym(name), serial) for name in device_ids]:
        await context.metadata.transact({}, create_page_puts(*encode_placement_pages(erasures)))


async def _list_ids_without_record(
    context: CoordinatorContext, device_ids: Sequence[str]
) -> list[str]:
    known = await context.devices.find_by_ids([*device_ids, *map(compute_pseudonym, device_ids)])
    return [name for name in device_ids if not (name in known or compute_pseudonym(name) in known)]


async def _read_revocations(context: CoordinatorContext) -> set[Revocation]:
    return await asyncio.to_thread(decode_pages, await read_pages(context.metadata))


async def _read_placements(context: CoordinatorContext) -> PlacementIndex:
    return await asyncio.to_thread(PlacementIndex, await read_pages(context.metadata))


async def _erase_records(context: CoordinatorContext, device_ids: Sequence[str]) -> None:
    """Erase every record that has had one of `device_ids`."""
    epoch_id = (await context.model.read_epoch()).epoch_id
    while devices := await context.devices.find_all_id_holders(device_ids):
        erased = [device._replace(record=erase_record(device.record)) for device in devices]
        position = await context.log.read(lambda table: table.get_position())
        puts = create_revocation_puts({item.number: item.record for item in erased}, epoch_id)
        puts[LAST_ERASURE_KEY] = b"%d" % ((position.page if position else 0) + _PAGE_MARGIN)
        if await context.devices.write_records(erased, Transaction(puts=puts)):
            return
        if len(device_ids) > 1:  # Gateways keep writing, and a smaller batch conflicts less often.
            await _erase_records(context, device_ids[: len(device_ids) // 2])
            device_ids = device_ids[len(device_ids) // 2 :]
