"""The paths and bodies of `sparsefed replace-model` and `sparsefed configure --site`."""

from typing import Annotated, Any

import msgspec

MODEL_PATH = "/v1/model"
UNDO_PATH = "/v1/model/undo"
SITES_PATH = "/v1/sites"


class ModelRequest(msgspec.Struct, frozen=True):
    manifest: str
    initial_weights: bytes | None
    """Little-endian float32."""
    setting_changes: dict[str, Any]
    allow_below_quorum: bool
    observed_model_version: int
    """Keeps a delayed attempt from undoing a later replacement."""


class UndoRequest(msgspec.Struct, frozen=True):
    previous_model_version: int
    setting_changes: dict[str, Any]
    allow_below_quorum: bool
    observed_model_version: int


class SiteRequest(msgspec.Struct, frozen=True):
    site: Annotated[str, msgspec.Meta(min_length=1, max_length=256)]
    changes: dict[str, Any]
    """Fields of `SiteSettings`."""
    observed_revision: int
    """Of the control record. It keeps a delayed attempt from undoing a later change."""
