"""The congested minutes that remain if a policy may widen bandwidth for a fixed share of time.

A row is congested if its target exceeds the device's capacity. A policy scores each origin row, and
widens at the horizon of the rows with the fleet's highest scores. Each policy's threshold, and the
best reactive rule, are chosen on the test rows.
"""

from collections.abc import Iterator, Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.rolling import compute_rolling_minima
from sparsefed.forecasting.surge.onsets import Mask, Values
from sparsefed.units import MINUTES_PER_DAY

WIDE_SHARE = 0.1
POLICIES = ("fleet", "alone")

_MAXIMUM_ROW_COUNTS = (1, 2, 3, 6)
_MEAN_RATES = np.array([[0.7], [0.5], [0.3], [0.15], [0.05], [0.02]], np.float32)
_MEAN_LIMITS = (np.inf, 1.5)  # In capacities.
_WARM_UP_ROW_COUNT = 400  # The slowest mean keeps 0.03% of an older row.
_MAXIMUM_LOAD = 1e30


class CongestionRows(msgspec.Struct, frozen=True):
    """One device's arrays."""

    loads: bytes
    """The target in capacities, as float32, from shortly before the first origin. 0 if missing."""
    origin_rows: bytes
    """Indices of `loads`, as int32."""
    is_congested: bytes
    """At each origin's horizon."""
    scores: dict[str, bytes]
    """By policy, as float32."""


def compute_capacity(history: Values, quantile: float) -> float | None:
    """Return the `quantile` of the positive rows of `history`, or None if it has none."""
    loads = history[history > 0]
    return float(np.quantile(loads, quantile)) if len(loads) else None


def encode_loads(values: Values, capacity: float) -> bytes:
    loads = np.nan_to_num(values.astype(np.float64) / capacity)
    return loads.clip(-_MAXIMUM_LOAD, _MAXIMUM_LOAD).astype("<f4").tobytes()


def create_congestion_rows(
    target: Values, capacity: float, origin_rows: Rows, horizon_steps: int, scores: dict[str, bytes]
) -> CongestionRows:
    start = max(int(origin_rows[0]) - _WARM_UP_ROW_COUNT, 0)
    return CongestionRows(
        encode_loads(target[start : origin_rows[-1] + 1], capacity),
        (origin_rows - start).astype("<i4").tobytes(),
        (target[origin_rows + horizon_steps] > capacity).tobytes(),
        scores,
    )


def summarize_congestion(
    devices: Sequence[CongestionRows], wide_share: float = WIDE_SHARE
) -> dict[str, Any]:
    """Return the `congestion` object of `report.json`, in minutes per device-day."""
    if not devices:
        return dict.fromkeys([*POLICIES, "reactive", "never", "reactive_rule"])
    is_congested = np.frombuffer(b"".join(device.is_congested for device in devices), np.bool_)
    minutes = {
        policy: _measure_remaining_minutes(
            np.frombuffer(b"".join(device.scores[policy] for device in devices), "<f4"),
            is_congested,
            wide_share,
        )
        for policy in POLICIES
    }
    reactive_minutes, rule = min(
        (_measure_remaining_minutes(scores, is_congested, wide_share), name)
        for name, scores in _generate_reactive_scores(devices)
    )
    never = MINUTES_PER_DAY * float(is_congested.mean())
    return minutes | {"reactive": reactive_minutes, "never": never, "reactive_rule": rule}


def _measure_remaining_minutes(scores: Floats, is_congested: Mask, wide_share: float) -> float:
    """Rows with the score of the threshold share the wide time that is left, in any order."""
    wide_count = wide_share * len(scores)
    index = len(scores) - 1 - int(wide_count)
    threshold = np.partition(scores, index)[index]
    is_above, is_equal = scores > threshold, scores == threshold
    equal_share = (wide_count - is_above.sum()) / is_equal.sum()
    covered_count = is_congested[is_above].sum() + equal_share * is_congested[is_equal].sum()
    return MINUTES_PER_DAY * float(is_congested.sum() - covered_count) / len(scores)


def _generate_reactive_scores(devices: Sequence[CongestionRows]) -> Iterator[tuple[str, Floats]]:
    """Yield the rules that read only recent loads: maxima and exponential means."""
    device_loads = [np.frombuffer(device.loads, "<f4") for device in devices]
    loads = np.zeros((len(devices), max(map(len, device_loads))), np.float32)
    is_origin: NDArray[np.bool_] = np.zeros(loads.shape, np.bool_)
    for index, (device, values) in enumerate(zip(devices, device_loads, strict=True)):
        loads[index, : len(values)] = values
        is_origin[index, np.frombuffer(device.origin_rows, "<i4")] = True
    for row_count in _MAXIMUM_ROW_COUNTS:
        yield f"maximum of {row_count}", -compute_rolling_minima(-loads, row_count)[is_origin]
    for limit in _MEAN_LIMITS:
        means = np.repeat(loads.clip(max=limit).T[:, None], len(_MEAN_RATES), axis=1)
        for row in range(1, len(means)):
            means[row] = _MEAN_RATES * means[row] + (1 - _MEAN_RATES) * means[row - 1]
        suffix = f", of loads up to {limit:g} capacities" if np.isfinite(limit) else ""
        for index, [rate] in enumerate(_MEAN_RATES):
            yield f"exponential mean at rate {rate:g}{suffix}", means[:, index].T[is_origin]
