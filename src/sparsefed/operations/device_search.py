"""Lists devices by site and state. Only the records whose summary row can match are decoded."""

from collections.abc import Collection
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sparsefed.coordinator.devices import summary_row
from sparsefed.coordinator.devices.totals.activity import DeviceState
from sparsefed.coordinator.devices.totals.classification import DeviceClassifier
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.view import read_view
from sparsefed.operations.device_status import DevicePage, describe_device
from sparsefed.operations.registry import DEVICE_PAGE_SIZE, omit_replaced_devices


async def search_devices(
    context: CoordinatorContext, numbers: range, site: str | None, states: Collection[DeviceState]
) -> DevicePage:
    """Search the first of `numbers`, up to `DEVICE_PAGE_SIZE` candidates. No `states` means all."""
    classifier = DeviceClassifier(view := await read_view(context))
    rows = await context.devices.read_summaries(numbers)
    is_candidate = np.full(len(rows), not states)
    for state in states:
        is_candidate |= _find_candidates(rows, state, view.time)
    if site is not None:
        is_candidate &= rows["site_hash"] == summary_row.hash_site(site)
    candidates = (numbers.start + np.flatnonzero(is_candidate)[: DEVICE_PAGE_SIZE + 1]).tolist()
    next_number = numbers.stop if len(rows) == len(numbers) else None
    if len(candidates) > DEVICE_PAGE_SIZE:
        next_number = candidates.pop()
    devices = await omit_replaced_devices(context, await context.devices.read_devices(candidates))
    statuses = [
        status
        for status in (describe_device(device, classifier) for device in devices)
        if site in (None, status.site) and (not states or status.state in states)
    ]
    return DevicePage(statuses, next_number)


def _find_candidates(rows: NDArray[Any], state: DeviceState, time: float) -> Any:
    """Return a mask that includes all rows with `state`."""
    match state:
        case DeviceState.REVOKED:
            return rows["flags"] & summary_row.REVOKED != 0
        case DeviceState.QUARANTINED:
            return rows["flags"] & summary_row.QUARANTINED != 0
        case DeviceState.SILENT | DeviceState.NEVER_SEEN:
            return rows["next_check_in"] <= max(time, 0)
    return rows["flags"] & summary_row.HAS_CONTACT != 0
