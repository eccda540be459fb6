"""Typed JSON bodies of aiohttp requests and responses."""

import asyncio
from collections.abc import Callable
from typing import TypeVar

import msgspec
from aiohttp import web

from sparsefed.errors import InputError

BODY_TIMEOUT_SECONDS = 60.0
# Extends the timeout of a large body.
_MINIMUM_BYTES_PER_SECOND = 100_000

BodyT = TypeVar("BodyT")


def create_json_response(body: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(body), content_type="application/json")


async def read_json_body(request: web.Request, body_type: type[BodyT]) -> BodyT:
    return await read_body(request, lambda data: msgspec.json.decode(data, type=body_type))


async def read_body(
    request: web.Request,
    decode: Callable[[bytes], BodyT],
    minimum_bytes_per_second: int = _MINIMUM_BYTES_PER_SECOND,
) -> BodyT:
    size = min(request.content_length or 0, request.client_max_size)
    try:
        async with asyncio.timeout(BODY_TIMEOUT_SECONDS + size / minimum_bytes_per_second):
            return decode(await request.read())
    except (TimeoutError, ConnectionError, web.RequestPayloadError) as error:
        raise web.HTTPRequestTimeout(text="the request's body did not arrive") from error
    except RecursionError as error:
        raise InputError("the request's body is nested too deeply") from error
    except UnicodeDecodeError as error:
        raise InputError(f"the request's text is not UTF-8: {error}") from error
