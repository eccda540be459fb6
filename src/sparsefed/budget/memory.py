"""Which memory tiers can hold several built-in forecasters. See journal/several-models.md."""

from collections.abc import Sequence

from sparsefed.model.manifest import Manifest
from sparsefed.protocol.tiers import TIERS, get_shell_count

_TIER_SHARE = 0.5
# The peak of an agent with one small model, and what each further one keeps in memory.
_BASE_BYTES, _MODEL_BYTES = 56e6, 2e6
# A forecaster's fits on 28 days of rows, for each column beyond the first two.
_COLUMN_BYTES, _BASE_COLUMN_COUNT = 0.55e6, 2
# An agent holds the lattice of every model, but trains only one at a time.
_LATTICE_BYTES_PER_PARAMETER, _TRAINING_BYTES_PER_PARAMETER = 2, 6


def estimate_agent_bytes(tier: int, manifests: Sequence[Manifest]) -> float:
    sizes = [manifest.shell_bounds[get_shell_count(tier, manifest)] for manifest in manifests]
    column_count = max(map(_count_columns, manifests))
    return (
        _BASE_BYTES
        + _MODEL_BYTES * (len(sizes) - 1)
        + _COLUMN_BYTES * max(column_count - _BASE_COLUMN_COUNT, 0)
        + _LATTICE_BYTES_PER_PARAMETER * sum(sizes)
        + _TRAINING_BYTES_PER_PARAMETER * max(sizes)
    )


def _count_columns(manifest: Manifest) -> int:
    config = manifest.attributes.get("forecaster")
    if "forecaster_format" not in manifest.attributes or not isinstance(config, dict):
        return 0
    return len({config.get("target_column"), *config.get("feature_columns", ())})


def fits_tier(tier: int, manifests: Sequence[Manifest]) -> bool:
    return estimate_agent_bytes(tier, manifests) <= _TIER_SHARE * tier * 1e6


def find_minimum_tier(manifest: Manifest, others: Sequence[tuple[Manifest, int]]) -> int | None:
    """Return the tier from which on `manifest` fits beside `others`, each with its minimum tier."""
    minimum_tier = None
    for tier in reversed(TIERS):
        if not fits_tier(tier, [manifest, *(item for item, first in others if tier >= first)]):
            break
        minimum_tier = tier
    return minimum_tier
