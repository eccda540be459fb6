"""Compares flash encodings of a real-size residual after repeated real training.

Usage: python experiments/device/residual_encoding.py
"""

import time
import zlib

import numpy as np

from sparsefed.budget.planner import create_plan
from sparsefed.budget.settings import Settings
from sparsefed.compression.codec import add_payload
from sparsefed.compression.update import compress_update
from sparsefed.device.state.residual_frames import encode_frames
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.forecasting.forecaster import Forecaster
from sparsefed.model.fixed_point import to_fixed_point
from sparsefed.model.weights import compute_weights
from sparsefed.simulation.scenario.traffic import generate_telemetry

CHUNK_SIZE = 1 << 16
CONTACT_COUNT = 64


def count_narrowest_bytes(chunk):
    return len(chunk) * np.min_scalar_type(-int(np.abs(chunk).max()) - 1).itemsize


def count_escaped_bytes(chunk):
    """One byte for each value, and 2 more for each value outside int8."""
    return len(chunk) + 2 * np.count_nonzero(np.abs(chunk) > 127)


def count_deflated_bytes(chunk):
    zigzag = ((chunk << 1) ^ (chunk >> 31)).view(np.uint8).reshape(-1, 4)
    compressor = zlib.compressobj(1, strategy=zlib.Z_RLE)
    return len(compressor.compress(zigzag.T.tobytes()) + compressor.flush())


def main():
    manifest = create_manifest(ForecasterConfig(16_250_000))
    plan = create_plan(manifest, Settings(), {512: 10_000})
    recipe, shell = plan.recipe, plan.shells[-1]
    telemetry = generate_telemetry(0, 0, 0)
    forecaster = Forecaster(manifest, lambda: telemetry)
    lattice = np.random.default_rng(0).integers(-1, 2, manifest.parameter_count, np.int8)
    base = compute_weights(manifest, lattice)
    residual = np.zeros(len(base), np.int32)
    for seed in range(CONTACT_COUNT):
        weights = base.copy()
        forecaster.train(weights, 3, recipe.step_count, recipe.learning_rate, seed, lambda: True)
        residual += to_fixed_point(weights - base)
        arguments = recipe.compression, shell.nonzero_count, shell.norm_bound
        add_payload(residual, compress_update(residual, manifest, *arguments), sign=-1)
    print("magnitude quantiles", np.quantile(np.abs(residual), [0.1, 0.5, 0.9, 0.99, 1]))
    chunks = np.split(residual, range(CHUNK_SIZE, len(residual), CHUNK_SIZE))
    for count_bytes in (count_narrowest_bytes, count_escaped_bytes, count_deflated_bytes):
        start = time.process_time()
        size = sum(map(count_bytes, chunks))
        print(f"{count_bytes.__name__}: {size / 1e6:.1f} MB, {time.process_time() - start:.2f} s")
    start = time.process_time()
    size = sum(map(len, encode_frames(residual)))
    print(f"encode_frames: {size / 1e6:.1f} MB, {time.process_time() - start:.2f} s")


if __name__ == "__main__":
    main()
