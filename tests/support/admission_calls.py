"""Awaits the answers that `Admission` passes to a callback."""

import asyncio

from sparsefed.coordinator.clock.request_time import DEFAULT_REQUEST_CLOCK


async def submit_message(admission, sender, message, payload=b""):
    """Return the reply and the bytes of its parts, or raise the request's error."""
    future = asyncio.get_running_loop().create_future()
    request = admission.submit_request(
        sender, message, payload, DEFAULT_REQUEST_CLOCK, future.set_result
    )
    try:
        result = await asyncio.shield(future)
    finally:
        admission.cancel_request(request)
    if isinstance(result, Exception):
        raise result
    return result
