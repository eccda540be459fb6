"""Typed JSON bodies of aiohttp requests and responses."""

import asyncio
from typing import TypeVar

import msgspec
from aiohttp import web

from sparsefed.errors import InputError

BODY_TIMEOUT_SECONDS = 60.0

BodyT = TypeVar("BodyT")


def create_json_response(body: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(body), content_type="application/json")


async def read_json_body(request: web.Request, body_type: type[BodyT]) -> BodyT:
    try:
        async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
            return msgspec.json.decode(await request.read(), type=body_type)
    except (TimeoutError, ConnectionError, web.RequestPayloadError) as error:
        raise web.HTTPRequestTimeout(text="the request's body did not arrive") from error
    except RecursionError as error:
        raise InputError("the request's JSON is nested too deeply") from error
    except UnicodeDecodeError as error:
        raise InputError(f"the request's JSON is not UTF-8: {error}") from error
