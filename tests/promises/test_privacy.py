"""P6: marker values in telemetry and in normalization statistics never reach the cluster."""

import math
import struct

import numpy as np
import pytest

from sparsefed.forecasting.features import compute_target_scale, fit_scaling
from sparsefed.model.fixed_point import FRACTION_BITS
from sparsefed.telemetry.measurements import Telemetry
from tests.support.injection import inject_patch, run_simulate
from tests.support.patches.node_patches import capture_requests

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

SCENARIO = """
days = 1
model.parameter_count = 30_000
fleet.site_count = 2
evaluation.refit = false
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


def test_no_marker_is_in_a_request_or_on_a_nodes_disk(tmp_path, monkeypatch):
    write_telemetry(tmp_path / "telemetry")
    request_directory, cluster_directory = tmp_path / "requests", tmp_path / "cluster"
    request_directory.mkdir()
    inject_patch(monkeypatch, tmp_path, capture_requests, str(request_directory))

    status, report = run_simulate(tmp_path, SCENARIO, f"--cluster-directory={cluster_directory}")

    requests = b"".join(path.read_bytes() for path in request_directory.iterdir())
    assert status == 0
    assert requests.count(b"POST / HTTP/1.1") >= 2 * report["updates"]["applied"] > DEVICE_COUNT
    assert find_markers(requests) == set()
    paths = [*cluster_directory.rglob("*"), *(tmp_path / "output" / "logs").iterdir()]
    assert any(path.name.startswith("moves.") for path in paths)
    found = {path: find_markers(path.read_bytes()) for path in paths if path.is_file()}
    assert {path: markers for path, markers in found.items() if markers} == {}
