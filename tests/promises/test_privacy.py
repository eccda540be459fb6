"""P6: marker values in telemetry and in normalization statistics never reach the cluster."""

import math
import re
import sqlite3
import struct
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from sparsefed.forecasting.features import compute_target_scale, fit_scaling
from sparsefed.model.fixed_point import FRACTION_BITS
from sparsefed.protocol import framing
from sparsefed.protocol.messages import SecretExchange
from sparsefed.storage.checksummed_store import MAGIC, add_checksum
from sparsefed.telemetry.measurements import Telemetry
from tests.support.injection import inject_patch, run_simulate
from tests.support.patches.node_patches import capture_requests_with_fixed_secrets

pytestmark = pytest.mark.integration

DEVICE_COUNT = 12
ROW_COUNT = 1200
CONSTANT_TARGET = 731.94873
CONSTANT_FEATURE = 583.26171
PEAK_TARGET = 946.70291
# The statistics of a constant column are the same for any rows that a device has seen so far.
STATISTIC_MARKERS = (compute_target_scale(np.array([CONSTANT_TARGET])), CONSTANT_FEATURE)
# Forecaster formats 1 and 2 have the logarithm of a constant target as its mean.
TARGET_MARKERS = (CONSTANT_TARGET, PEAK_TARGET)
MARKERS = (*TARGET_MARKERS, *map(math.log1p, TARGET_MARKERS), *STATISTIC_MARKERS)
# Covers the rounding of a float32 mean.
TOLERANCE = 2e-6
# Fields that cannot hold telemetry, but could equal a marker by chance: a stored value's checksum,
# a request's enrollment ID, size and signature, which a node verifies, and the time of a log line.
RANDOM_FIELD_PATTERNS = (
    rb"(?<=%s).{8}" % MAGIC,
    rb"(?<=\r\n\r\n%c[\0-\3].{4}).{18}" % framing.PROTOCOL_VERSION,
    rb'(?<="timestamp": ")[-\d]{10}T[:\d]{8}\.\d{6}Z',
)
WAL_HEADER_BYTES, FRAME_HEADER_BYTES = 32, 24

SCENARIO = """
days = 1
model.parameter_count = 30_000
fleet.site_count = 2
telemetry = { directory = "telemetry", target_column = "load" }
"""


def find_markers(data):
    """Return the markers that `data` has as a float or fixed-point integer, or in decimal."""
    arrays = []
    for dtype in map(np.dtype, ("<f4", ">f4", "<f8", ">f8", "<i4", ">i4")):
        count = max(0, len(data) - dtype.itemsize + 1)
        arrays.append(np.ndarray(count, dtype, data, strides=1))
    found = set()
    for marker in MARKERS:
        fixed_point = round(float(np.float32(marker)) * 2**FRACTION_BITS)
        with np.errstate(all="ignore"):
            is_binary = any(
                np.isclose(array, marker, rtol=TOLERANCE, atol=0).any()
                if array.dtype.kind == "f"
                else (array == fixed_point).any()
                for array in arrays
            )
        if is_binary or str(marker)[:7].encode() in data:
            found.add(marker)
    return found


def clear_random_fields(data):
    pattern = b"|".join(RANDOM_FIELD_PATTERNS)
    return re.sub(pattern, lambda match: bytes(len(match[0])), data, flags=re.DOTALL)


def read_wal_without_checksums(path):
    """Clear SQLite's salts and checksums, and the store's checksum at the end of its page."""
    data = bytearray(path.read_bytes())
    with closing(sqlite3.connect(f"file:{path.with_suffix('.sqlite')}?mode=ro", uri=True)) as store:
        [[counter_page]] = store.execute("SELECT rootpage FROM sqlite_master WHERE name='counter'")
    frame_bytes = FRAME_HEADER_BYTES + int.from_bytes(data[8:12])
    for start in range(WAL_HEADER_BYTES, len(data), frame_bytes):
        data[start + 8 : start + FRAME_HEADER_BYTES] = bytes(16)
        if int.from_bytes(data[start : start + 4]) == counter_page:
            data[start + frame_bytes - 4 : start + frame_bytes] = bytes(4)
    return bytes(data)


def read_without_random_fields(path):
    is_wal = path.suffix == ".sqlite-wal"
    return clear_random_fields(read_wal_without_checksums(path) if is_wal else path.read_bytes())


def write_telemetry(directory):
    directory.mkdir()
    generator = np.random.default_rng(1)
    for index in range(DEVICE_COUNT):
        load = generator.lognormal(3, 1, ROW_COUNT).round(1)
        load[::7] = PEAK_TARGET
        if index % 3 == 0:
            load[:] = CONSTANT_TARGET
        rows = [f"{1_700_000_100 + 300 * i},{x},{CONSTANT_FEATURE}" for i, x in enumerate(load)]
        (directory / f"{index}.csv").write_text("\n".join(["timestamp,load,clients", *rows]))


@pytest.mark.parametrize("row_count", [17, 500, ROW_COUNT])
def test_constant_columns_plant_markers_in_the_statistics(row_count):
    values = np.tile(np.float32([CONSTANT_TARGET, CONSTANT_FEATURE]), (row_count, 1))
    scaling = fit_scaling(Telemetry(0.0, 300.0, ("load", "clients"), values))
    statistics = np.concatenate([scaling.units, scaling.means, scaling.deviations])
    assert find_markers(statistics.tobytes()) == set(STATISTIC_MARKERS)


@pytest.mark.parametrize(
    "encoded",
    [
        struct.pack("<f", PEAK_TARGET),
        struct.pack(">d", PEAK_TARGET),
        struct.pack("<i", round(float(np.float32(PEAK_TARGET)) * 2**FRACTION_BITS)),
        f"{PEAK_TARGET:.4f}".encode(),
    ],
)
def test_search_finds_a_marker_at_any_offset(encoded):
    for offset in range(8):
        assert find_markers(bytes(offset) + encoded) == {PEAK_TARGET}


def test_marker_next_to_a_random_field_is_found():
    marker = struct.pack("<f", PEAK_TARGET)
    request = b"\r\n\r\n" + framing.encode_request(1, b"s" * 32, SecretExchange(b"nonce"))
    for prefix, cleared_bytes in [
        (add_checksum(b"key", b""), 8),
        (request[: 4 + framing.REQUEST_PREFIX_BYTES], 18),
        (b'"timestamp": "2027-01-09T11:09:06.597071Z', 27),
    ]:
        data = clear_random_fields(prefix + marker)
        assert data == prefix[:-cleared_bytes] + bytes(cleared_bytes) + marker
        assert find_markers(data) == {PEAK_TARGET}


def test_no_marker_is_in_a_request_or_on_a_nodes_disk(tmp_path, monkeypatch):
    write_telemetry(tmp_path / "telemetry")
    request_directory, cluster_directory = tmp_path / "requests", tmp_path / "cluster"
    request_directory.mkdir()
    inject_patch(monkeypatch, tmp_path, capture_requests_with_fixed_secrets, str(request_directory))

    status, report = run_simulate(tmp_path, SCENARIO, f"--cluster-directory={cluster_directory}")

    requests = b"".join(path.read_bytes() for path in request_directory.iterdir())
    assert status == 0
    assert requests.count(b"POST / HTTP/1.1") >= 2 * report["updates"]["applied"] > DEVICE_COUNT
    assert find_markers(clear_random_fields(requests)) == set()
    paths = [*cluster_directory.rglob("*"), *(tmp_path / "output" / "logs").iterdir()]
    assert any(path.name.startswith("moves.") for path in paths)
    files = sorted(filter(Path.is_file, paths))  # A connection rewrites the file `-shm`.
    found = {path: find_markers(read_without_random_fields(path)) for path in files}
    assert {path: markers for path, markers in found.items() if markers} == {}
