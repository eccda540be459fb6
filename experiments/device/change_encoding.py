"""Compares the encodings of one chunk of a logged change. See journal/update-cost.md.

python -m experiments.device.change_encoding [--agent-heap]

`bitmaps` was not adopted. It writes a block of `compression.codec` whose Rice parameters for the
gaps are 0, so each of those sequences is a bitmap, and needs no int64 array.
"""

import statistics
import sys
import time

import numpy as np

from experiments.device.levels import decode_levels, encode_levels
from sparsefed.access_point.heap import limit_heap_growth
from sparsefed.compression.blocks import FORMAT_VERSION
from sparsefed.compression.change import _encode_planes, add_change
from sparsefed.compression.codec import encode_dense
from sparsefed.compression.rice import PARAMETER_LIMIT, encode_rice, pack_bits
from sparsefed.compression.varint import encode_varint
from sparsefed.device.state.residual_frames import CHUNK_SIZE


def encode_bitmap(mask):
    unary = pack_bits(mask).rstrip(b"\0")
    return encode_varint(len(unary) * PARAMETER_LIMIT) + unary


def encode_bitmaps(change):
    """The magnitudes must be below 128, and include 1 and a larger one."""
    values = np.concatenate([part.compress(part != 0) for part in np.split(change.astype("i1"), 4)])
    is_larger = np.abs(values) > 1
    excess = np.abs(values).compress(is_larger).astype(np.int64) - 2
    header = map(encode_varint, (FORMAT_VERSION, 0, len(values), 1, len(excess)))
    fields = encode_bitmap(change != 0), pack_bits(values < 0), encode_bitmap(is_larger)
    return b"".join([b"\0", *header, *fields, encode_rice(excess)])


def encode_zigzag_levels(change):
    """The magnitudes must be below 128."""
    values = change.astype(np.int8)
    return encode_levels((2 * values ^ values >> 7).view(np.uint8))


def add_zigzag_levels(target, data, size):
    codes = decode_levels(np.frombuffer(data, np.uint8), size, np.uint8)
    target += (codes >> 1 ^ -(codes & 1)).view(np.int8)


def measure_microseconds(function, *arguments):
    times = []
    for _ in range(15):
        start = time.thread_time()
        function(*arguments)
        times.append(time.thread_time() - start)
    return round(1e6 * statistics.median(times))


def main():
    if "--agent-heap" in sys.argv:
        limit_heap_growth(128)
    np.ones(1 << 20)  # Otherwise, this raises glibc's threshold for mmap, as a simulator has.
    encoders = {
        "zlib": (_encode_planes, add_change),
        "rice": (lambda change: b"\0" + encode_dense(change), add_change),
        "bitmaps": (encode_bitmaps, add_change),
        "levels": (encode_zigzag_levels, add_zigzag_levels),
    }
    for scale in (0.35, 0.5, 0.8, 1.5):
        change = np.rint(np.random.default_rng(0).laplace(0, scale, CHUNK_SIZE)).astype(np.int32)
        for name, (encode, add) in encoders.items():
            add(decoded := np.zeros_like(change), data := encode(change), CHUNK_SIZE)
            np.testing.assert_array_equal(decoded, change)
            print(
                f"density {np.mean(change != 0):.2f}, {name}: {len(data)} bytes,",
                f"encoded in {measure_microseconds(encode, change)} us,",
                f"added in {measure_microseconds(add, decoded, data, CHUNK_SIZE)} us",
            )


if __name__ == "__main__":
    main()
