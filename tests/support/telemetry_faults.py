"""Faults that firmware writes into telemetry. Each function changes one span of a column."""

import numpy as np

from sparsefed.protocol.faults import DeviceFault

BYTES_PER_MEGABIT_ROW = 37.5e6


def set_last_rows(value, row_count=1):
    return lambda span: np.concatenate([span[:-row_count], np.full(row_count, value)])


def accumulate_bytes(span):
    return np.nancumsum(span, dtype=np.float64) * BYTES_PER_MEGABIT_ROW


FAULTS = {
    "spike": (DeviceFault.SPIKE, set_last_rows(2.0**32)),
    "wrapped_difference": (None, set_last_rows(114_532)),  # A download can have this ratio.
    "twelve_spikes": (DeviceFault.SPIKE, set_last_rows(2.0**64 - 1, 12)),
    "negative_spike": (DeviceFault.SPIKE, set_last_rows(-(2.0**31))),
    "kilobits": (None, lambda span: span * 1e3),  # A holiday can have this ratio.
    "bits": (DeviceFault.UNIT_CHANGE, lambda span: span * 1e6),
    "gigabits": (None, lambda span: span / 1e3),
    "counter": (DeviceFault.COUNTER, accumulate_bytes),
    "counter_with_resets": (
        DeviceFault.COUNTER,
        lambda span: np.concatenate([*map(accumulate_bytes, np.array_split(span, 8))]),
    ),
    "zeros": (DeviceFault.ZEROS, np.zeros_like),
    "stuck": (DeviceFault.STUCK, lambda span: np.full_like(span, 42)),
    "gap": (DeviceFault.GAP, lambda span: span * np.nan),
}


def inject_fault(values, name, rows, column=0):
    """Change `values[rows, column]` in place, and return the kind that a device should report."""
    kind, change_span = FAULTS[name]
    values[rows, column] = change_span(values[rows, column])
    return kind
