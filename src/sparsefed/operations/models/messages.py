"""The paths and bodies of `sparsefed add-model` and `sparsefed remove-model`."""

from typing import Any

import msgspec

MODELS_PATH = "/v1/models"
MODEL_PARAMETER = "model"
"""The query parameter that selects a model by its name."""


class AdditionRequest(msgspec.Struct, frozen=True):
    manifest: str
    initial_weights: bytes | None
    """Little-endian float32."""
    setting_changes: dict[str, Any]
    """They must include `budget_share`."""


class ModelStatus(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    model_id: int
    budget_share: float
    minimum_tier: int
    parameter_count: int
    version: int
    paused: bool
