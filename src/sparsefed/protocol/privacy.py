"""What both sides know about the privacy settings, and the fields that those let a device send."""

import math
from typing import Literal, get_args

from sparsefed.protocol.messages import CheckIn
from sparsefed.units import SECONDS_PER_DAY

Sharing = Literal["updates", "none"]
SHARINGS: tuple[Sharing, ...] = get_args(Sharing)
MINIMUM_EPSILON, MAXIMUM_EPSILON = 0.01, 32.0
YEAR_DAY_COUNT = 365
YEAR_SECONDS = YEAR_DAY_COUNT * SECONDS_PER_DAY

ALLOWED_FIELDS = (
    "sequence",
    "pending",
    "transfer_number",
    "day",
    "spent_bytes",
    "carried_bytes",
    "shells",
    "fingerprint",
    "address_checksum",
    "agent_version",
    "renewal_key_digest",
    "segment_bytes",
    "is_day_running",
    "is_day_end_unknown",
    "model_id",
    "serving_version",
    "model_checksum",
    "inactive_model_ids",
    "withheld_bytes",
    "carried_withheld_bytes",
    "shares_nothing",
    "epsilon_thousandths",
    "is_allowance_spent",
)
"""The fields of `CheckIn` that do not depend on telemetry, with all that is nested in them."""


def restrict_check_in(check_in: CheckIn, can_train: bool) -> CheckIn:
    """Return `check_in` with the default of every field that `ALLOWED_FIELDS` does not list."""
    fields = {name: getattr(check_in, name) for name in ALLOWED_FIELDS}
    return CheckIn(can_train=can_train, **fields)


def encode_epsilon(epsilon: float | None) -> int:
    """Return `CheckIn.epsilon_thousandths`."""
    return round(1000 * (epsilon or 0))


def compute_sample_magnitude(norm_bound: int, nonzero_count: int) -> int:
    """Return the magnitude of each value of a randomized update, in fixed-point units."""
    return math.isqrt(max(norm_bound - 1, 0) ** 2 // nonzero_count)
