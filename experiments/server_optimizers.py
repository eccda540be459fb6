"""Runs `tools.learning.sweep` with a rejected variant of the server optimizer.

    echo 'device_count=1000 days=0.05' | python -m experiments.server_optimizers head_block

journal/server-optimizer.md and journal/first-day.md have the results.
"""

import itertools
import sys

import numpy as np

from sparsefed.aggregation import curvature, metric, optimizer
from sparsefed.aggregation.regions import Region, list_regions
from tools.learning import sweep


def add_head_block() -> None:
    """Precondition the heads too, as one row."""

    def list_all_regions(manifest):
        heads = [span for span in manifest.spans if span.shell == 0 and len(span.tensor.shape) == 1]
        columns = range(sum(span.stop - span.start for span in heads))
        return [*list_regions(manifest), Region(heads, 1, range(1), columns, 1)]

    curvature.list_regions = list_all_regions


def strengthen_metric() -> None:
    """Choose the moves in the metric of the step itself."""
    metric.METRIC_POWER = 0.5


def normalize_each_kernel() -> None:
    """Damp each block by its own mean, so that all blocks take steps of the same size."""
    optimizer.GROUP_DAMPING_POWER = 1.0


def normalize_versions() -> None:
    """Give each version's mean update the same norm."""
    apply_step = optimizer._apply_kronecker_step

    def apply_normalized_step(state, manifest, recipe, means, rate):
        apply_step(state, manifest, recipe, means / np.linalg.norm(means), rate)

    optimizer._apply_kronecker_step = apply_normalized_step


def discard_residuals() -> None:
    """Measure what the delay of error feedback costs, in trials with `cache`. It breaks P3."""
    send_update = sweep.CompiledFederation._send_update

    def send_fresh_update(self, tier, rank, residual, published):
        residual.fill(0)
        return send_update(self, tier, rank, residual, published)

    sweep.CompiledFederation._send_update = send_fresh_update


def reuse_spectra() -> None:
    """Use each block's decomposition for up to four versions. It shows the gain, not the time."""
    previous_blocks, steps = [], itertools.count(1)

    def update_factors(*arguments):
        step, blocks = next(steps), curvature.update_factors(*arguments)
        interval = min(1 + step // 4, 4)
        previous_blocks[:] = [
            previous_blocks[index] if (index + step) % interval else block
            for index, block in enumerate(blocks)
        ]
        return previous_blocks

    optimizer.update_factors = update_factors


VARIANTS = {
    "stale_spectra": reuse_spectra,
    "version_normalization": normalize_versions,
    "no_residual": discard_residuals,
    "head_block": add_head_block,
    "strong_metric": strengthen_metric,
    "kernel_normalization": normalize_each_kernel,
}

if __name__ == "__main__":
    VARIANTS[sys.argv.pop(1)]()
    sweep.main()
