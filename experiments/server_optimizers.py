"""Runs `tools.learning.sweep` with a rejected variant of the server optimizer.

    echo 'device_count=1000 days=0.05' | python -m experiments.server_optimizers head_block

journal/server-optimizer.md has the results.
"""

import sys

import numpy as np

from sparsefed.aggregation import curvature, optimizer, publication
from tools.learning import sweep


def add_head_block() -> None:
    """Precondition the heads too, as one row."""
    generate_kernel_indices = curvature._generate_block_indices

    def generate_block_indices(manifest):
        yield from generate_kernel_indices(manifest)
        heads = [span for span in manifest.spans if span.shell == 0 and len(span.tensor.shape) == 1]
        yield np.concatenate([np.arange(span.start, span.stop) for span in heads])[None]

    curvature._generate_block_indices = generate_block_indices


def strengthen_metric() -> None:
    """Choose the moves in the metric of the step itself."""
    publication.METRIC_POWER = 0.5


def normalize_each_kernel() -> None:
    """Damp each block by its own mean, so that all blocks take steps of the same size."""
    optimizer.GROUP_DAMPING_POWER = 1.0


VARIANTS = {
    "head_block": add_head_block,
    "strong_metric": strengthen_metric,
    "kernel_normalization": normalize_each_kernel,
}

if __name__ == "__main__":
    VARIANTS[sys.argv.pop(1)]()
    sweep.main()
