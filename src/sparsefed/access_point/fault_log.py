"""Logs each fault once, and keeps its kind for the check-ins of the next day."""

import logging
import math
from collections.abc import Callable, Iterable

from sparsefed.forecasting.cleaning.cleaner import ValueFault
from sparsefed.protocol.faults import DeviceFault, list_fault_names
from sparsefed.protocol.models import DEFAULT_MODEL_NAME
from sparsefed.telemetry.measurements import format_timestamp
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR

# A fault that returns within this time is the same fault, and is not logged again.
_REPEAT_SECONDS = SECONDS_PER_HOUR

_logger = logging.getLogger(__name__)


class FaultLog:
    def __init__(self, get_uptime: Callable[[], float], model_name: str) -> None:
        self._get_uptime = get_uptime
        self._prefix = "" if model_name == DEFAULT_MODEL_NAME else f"model {model_name}: "
        self._last_uptimes: dict[tuple[DeviceFault, str], float] = {}
        self._end_times: dict[tuple[DeviceFault, str], float] = {}

    def get_faults(self) -> DeviceFault:
        """Return the kinds that were recorded within the last day."""
        start = self._get_uptime() - SECONDS_PER_DAY
        kinds = {kind for (kind, _), uptime in self._last_uptimes.items() if uptime > start}
        return DeviceFault(sum(kinds))

    def record_fault(self, kind: DeviceFault, cause: str, message: str) -> None:
        """Record a fault that is present now. `cause` distinguishes faults of one kind."""
        now = self._get_uptime()
        if now - self._last_uptimes.get((kind, cause), -math.inf) > _REPEAT_SECONDS:
            self._log_fault(kind, message)
        self._last_uptimes[kind, cause] = now

    def clear_fault(self, kind: DeviceFault) -> None:
        """Stop reporting `kind` at once."""
        self._last_uptimes = {
            key: time for key, time in self._last_uptimes.items() if key[0] != kind
        }

    def record_value_faults(self, name: str, faults: Iterable[ValueFault]) -> None:
        """Record the newest fault of each kind and column, unless it is known and has ended."""
        ordered_faults = sorted(faults, key=lambda fault: fault.end_time)
        newest_faults = {(fault.kind, fault.column): fault for fault in ordered_faults}
        for key, fault in newest_faults.items():
            known_end_time = self._end_times.get(key, -math.inf)
            if fault.start_time > known_end_time:
                start, end = format_timestamp(fault.start_time), format_timestamp(fault.end_time)
                message = f"{name}: column {fault.column!r} from {start} to {end}"
                self._log_fault(fault.kind, message)
            if fault.end_time > known_end_time:
                self._end_times[key], self._last_uptimes[key] = fault.end_time, self._get_uptime()

    def _log_fault(self, kind: DeviceFault, message: str) -> None:
        _logger.warning("%sfault %s: %s", self._prefix, *list_fault_names(kind), message)
