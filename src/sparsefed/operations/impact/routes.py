"""Answers `status --impact` and the dashboard."""

import asyncio
import math
import time

import numpy as np
from aiohttp import web

from sparsefed.coordinator.impact.estimates import Impact, estimate_impact
from sparsefed.coordinator.impact.history import (
    RETAINED_DAY_COUNT,
    SUMS_SHAPE,
    Sums,
    read_recorded_days,
    read_stored_days,
)
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.view import read_view
from sparsefed.errors import InputError
from sparsefed.operations.json_bodies import create_json_response
from sparsefed.protocol.models import DEFAULT_MODEL_NAME

DEFAULT_DAY_COUNT = 30

_SMALL_DEVICE_COUNT = 2_000  # Such a fleet is read for every request.
_REUSE_SECONDS = 300.0  # A device reports once a day.


class ImpactReader:
    def __init__(self, context: CoordinatorContext) -> None:
        self._context, self._lock = context, asyncio.Lock()
        self._recorded_days: dict[int, Sums] = {}
        self._read_time = -math.inf

    def list_routes(self) -> list[web.RouteDef]:
        return [web.get(r"/v1/impact/{day_count:\d{1,10}}", self._get_impact)]

    async def read_impact(self, day_count: int = DEFAULT_DAY_COUNT) -> Impact:
        """Return the figures from the counts that have arrived in the last `day_count` days."""
        if not 1 <= day_count <= RETAINED_DAY_COUNT:
            raise InputError(f"the days must be from 1 to {RETAINED_DAY_COUNT}, not {day_count}")
        view = await read_view(self._context)
        async with self._lock:
            is_small = sum(view.control.device_counts.values()) <= _SMALL_DEVICE_COUNT
            if is_small or time.monotonic() > self._read_time + _REUSE_SECONDS:
                self._recorded_days = await read_recorded_days(self._context, view)
                self._read_time = time.monotonic()
        # After the records, so that a day which has left them meanwhile is found here.
        first_day = view.clock.day - day_count + 1
        days = self._recorded_days | await read_stored_days(
            self._context, first_day, view.clock.day
        )
        sums = sum((x for day, x in days.items() if day >= first_day), np.zeros(SUMS_SHAPE))
        return estimate_impact(sums, view.control.settings.control_share, day_count)

    async def _get_impact(self, request: web.Request) -> web.Response:
        if request.query.get("model", DEFAULT_MODEL_NAME) != DEFAULT_MODEL_NAME:
            raise InputError("only the default model has control groups")
        return create_json_response(await self.read_impact(int(request.match_info["day_count"])))
