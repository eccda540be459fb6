"""Compares an update with the fleet's recent ones, and with the same device's previous one.

Neither a large norm nor a direction that opposes the fleet's marks a fault: a busy device with
unusual data has both. journal/quarantine.md has the measurements behind the thresholds.
"""

import math
from collections import deque
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from sparsefed.aggregation.validation import decode_prefix

# Only this prefix of the narrowest slice is decoded, which bounds the cost for any model.
_MAXIMUM_INDEX_COUNT = 1 << 17
_MINIMUM_VALUE_COUNT = 8
# Half of the default density, for slices so small that no update has that many values.
_MINIMUM_DENSITY = 0.005
# An update with fewer values is often anomalous by chance, so several must agree.
_CONCLUSIVE_VALUE_COUNT = 6
_CONFIRMED_VALUE_COUNT = 12
# Sketches are stored in device records, so these are part of the metadata format.
_SKETCH_INDEX_BITS = 7
_SKETCH_BYTES = 1 << _SKETCH_INDEX_BITS
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)

_HISTORY_LENGTH = 64
_MINIMUM_HISTORY_LENGTH = 12
_REFERENCE_DECAY = 0.985
_CLIPPED_NORM_SHARE = 0.99
_LARGE_NORM_FACTOR = 2.0
# A new model's norms grow severalfold from version to version, but stay below this share.
_MINIMUM_LARGE_NORM_SHARE = 0.38
# An update is saturated if its norm is at the bound and at least this multiple of the median.
_SATURATED_NORM_FACTOR = 3.0
# Small enough that faulty devices cannot shape the reference, unless all updates are large.
_LARGE_UPDATE_WEIGHT = 0.02

_OVERLAP_LIMIT = 0.3
_SATURATED_OVERLAP_LIMIT = 0.6
_RANDOM_OVERLAP_LIMIT = 2.0
_SIMILARITY_LIMIT = 0.52
_SATURATED_SIMILARITY_LIMIT = 0.4
_SIMILARITY_MARGIN = 0.2
_AGREEMENT_LIMIT = 0.35
_OPPOSITION_LIMIT = -0.5
_OPPOSED_SIMILARITY_LIMIT = 0.4

Anomaly = Literal["unrelated", "opposed", "repeated"]


class Assessment(NamedTuple):
    anomaly: Anomaly | None
    sketch: bytes
    """For the assessment of the device's next update. Empty unless this one is large.

    If it has few values, a last byte has the count of `_confirm_anomaly`.
    """


class _Measurement(NamedTuple):
    norm_share: float
    overlap: float
    """The mean frequency of the update's indices in the fleet's recent updates.

    It is relative to that of random indices.
    """
    agreement: float
    """The cosine with the fleet's recent direction."""
    similarity: float
    """The cosine with the signs of the device's previous update, or 0 unless both are large."""


class UpdateScreen:
    """Holds statistics of the updates that it has assessed. Most of them must be healthy."""

    def __init__(self, narrowest_slice_size: int) -> None:
        size = min(narrowest_slice_size, _MAXIMUM_INDEX_COUNT)
        self._minimum_value_count = min(_MINIMUM_VALUE_COUNT, math.ceil(_MINIMUM_DENSITY * size))
        self._direction = np.zeros(size, np.float32)
        self._direction_norm = np.linalg.norm(self._direction)
        self._index_weights = np.zeros(size, np.float32)
        self._mean_weight = 0.0
        self._next_weight = 1.0
        self._update_count = 0
        self._medians = _Measurement(0, 0, 0, 0)
        self._history: deque[_Measurement] = deque(maxlen=_HISTORY_LENGTH)
        self._periods: deque[float] = deque(maxlen=_HISTORY_LENGTH)

    def assess_update(
        self,
        payload: bytes,
        norm_share: float,
        previous_sketch: bytes,
        sampling_interval: int = 1,
        relative_period: float = 1.0,
    ) -> Assessment | None:
        """Assess a valid `payload` whose norm is `norm_share` of the bound.

        One in `sampling_interval` updates joins the statistics. The others are decoded only if they
        are large. Return None until enough updates are known.

        `relative_period` is proportional to the time between the device's updates. It weights the
        medians, so that a minority of devices cannot become typical by sending most updates.
        """
        typical, has_history = self._medians, len(self._history) >= _MINIMUM_HISTORY_LENGTH
        large_share = max(_LARGE_NORM_FACTOR * typical.norm_share, _MINIMUM_LARGE_NORM_SHARE)
        is_large = norm_share >= min(large_share, _CLIPPED_NORM_SHARE)
        self._update_count += 1
        is_sampled = self._update_count % sampling_interval == 0 or not has_history
        if not (is_sampled or is_large):
            return Assessment(None, b"")
        indices, values = decode_prefix(payload, len(self._direction))
        if len(indices) < self._minimum_value_count:
            return Assessment(None, b"")
        values /= np.linalg.norm(values)
        sketch = _create_sketch(indices, values) if is_large else b""
        measurement = _Measurement(
            norm_share,
            float(self._index_weights[indices].mean()) / (self._mean_weight or 1),
            float(values @ self._direction[indices] / (self._direction_norm or 1)),
            _compare_sketches(sketch, previous_sketch[:_SKETCH_BYTES]),
        )
        if is_sampled:
            self._add_to_reference(indices, values, _LARGE_UPDATE_WEIGHT if is_large else 1.0)
            self._history.append(measurement)
            self._periods.append(relative_period)
            self._medians = _compute_medians(np.array(self._history), np.array(self._periods))
        anomaly = _find_anomaly(measurement, typical) if is_large else None
        assessment = Assessment(anomaly, sketch)
        if is_large and len(indices) < _CONCLUSIVE_VALUE_COUNT:
            assessment = _confirm_anomaly(assessment, len(indices), previous_sketch)
        return assessment if has_history else None

    def _add_to_reference(
        self, indices: NDArray[np.int64], values: NDArray[np.float32], weight: float
    ) -> None:
        weight *= self._next_weight
        self._direction[indices] += weight * values
        self._index_weights[indices] += weight
        self._mean_weight += weight * len(indices) / len(self._index_weights)
        # Later updates weigh more, which saves a pass over the arrays for each update.
        self._next_weight /= _REFERENCE_DECAY
        if self._next_weight > _HISTORY_LENGTH:
            for array in (self._direction, self._index_weights):
                array /= self._next_weight
                array[np.abs(array) < 1e-12] = 0  # Subnormal numbers are slow.
            self._mean_weight /= self._next_weight
            self._next_weight = 1.0
        self._direction_norm = np.linalg.norm(self._direction)


def _compute_medians(history: NDArray[np.float64], weights: NDArray[np.float64]) -> _Measurement:
    """Return the weighted median of each column. At a tie, it is the mean of the two values."""
    order, columns = history.argsort(axis=0), np.arange(history.shape[1])
    totals = weights[order].cumsum(axis=0)
    ranks = np.sum([totals < totals[-1] / 2, totals <= totals[-1] / 2], axis=1)
    return _Measurement(*history[order[ranks, columns], columns].mean(axis=0).tolist())


def _find_anomaly(measurement: _Measurement, typical: _Measurement) -> Anomaly | None:
    """Return the anomaly of a large update, given the medians of the fleet's recent ones."""
    # If most updates repeat, most devices may be faulty, and the healthy ones are the outliers.
    is_fleet_repeating = typical.similarity > _SIMILARITY_LIMIT
    if is_fleet_repeating and measurement.similarity < typical.similarity:
        return None
    saturated_share = max(_SATURATED_NORM_FACTOR * typical.norm_share, _CLIPPED_NORM_SHARE)
    is_saturated = measurement.norm_share >= saturated_share
    overlap_share = _SATURATED_OVERLAP_LIMIT if is_saturated else _OVERLAP_LIMIT
    if measurement.overlap < min(overlap_share * typical.overlap, _RANDOM_OVERLAP_LIMIT):
        return "unrelated"
    if is_saturated and measurement.agreement < _OPPOSITION_LIMIT:
        return "opposed"
    # Error feedback makes a healthy device's next update differ from its last one. They are alike
    # if its residual keeps growing in one direction, which is normal only if the fleet's does too.
    if measurement.similarity < typical.similarity + _SIMILARITY_MARGIN:
        return None
    if measurement.agreement < _OPPOSITION_LIMIT:
        return "opposed" if measurement.similarity >= _OPPOSED_SIMILARITY_LIMIT else None
    limit = _SATURATED_SIMILARITY_LIMIT if is_saturated else _SIMILARITY_LIMIT
    if measurement.agreement < _AGREEMENT_LIMIT and measurement.similarity >= limit:
        return "repeated"
    return None


def _confirm_anomaly(
    assessment: Assessment, value_count: int, previous_sketch: bytes
) -> Assessment:
    """Count the values in the device's anomalous updates, minus those in its other large ones."""
    count = int.from_bytes(previous_sketch[_SKETCH_BYTES:], "little")
    count += value_count if assessment.anomaly else -value_count
    count = min(max(count, 0), 2 * _CONFIRMED_VALUE_COUNT)
    anomaly = assessment.anomaly if count >= _CONFIRMED_VALUE_COUNT else None
    return Assessment(anomaly, assessment.sketch + bytes([count]))


def _create_sketch(indices: NDArray[np.int64], values: NDArray[np.float32]) -> bytes:
    """Return a count sketch of the signs of `values`, as int8."""
    hashes = indices.astype(np.uint64) * _HASH_MULTIPLIER
    hashes = (hashes ^ hashes >> 32) * _HASH_MULTIPLIER
    codes = (hashes >> (63 - _SKETCH_INDEX_BITS)).astype(np.intp) ^ (values < 0)
    counts = np.bincount(codes, minlength=2 << _SKETCH_INDEX_BITS)
    sums = counts[::2] - counts[1::2]
    return bytes(np.rint(sums * (127 / max(np.abs(sums).max(), 1))).astype(np.int8).data)


def _compare_sketches(first: bytes, second: bytes) -> float:
    if not first or len(first) != len(second):
        return 0.0
    left, right = (np.frombuffer(sketch, np.int8).astype(np.float64) for sketch in (first, second))
    return float(left @ right) / (math.sqrt((left @ left) * (right @ right)) or 1)
