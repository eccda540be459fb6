"""The models that train beside the default one, and how they divide the budget.

The registry is a part of the stored settings, which every commit of a gateway, every seal and every
publication compares. So nothing takes effect for a model after its removal. An ID is issued once.
"""

import msgspec
from msgspec.structs import replace

from sparsefed.budget.settings import Settings
from sparsefed.errors import InputError
from sparsefed.protocol.messages import DEFAULT_MODEL_ID
from sparsefed.protocol.models import (
    DEFAULT_MODEL_NAME,
    SHARE_RESOLUTION,
    AnnouncedModel,
    RemovedModel,
    compute_name_checksum,
)

MODEL_SETTING_NAMES = (
    "cohort_size",
    "quorum",
    "round_seconds",
    "paused",
    "recipe",
    "minimum_update_count",
    "control_share",
    "budget_share",
    "minimum_tier",
)
"""The fields of `Settings` that each model has for itself. All others are the fleet's."""


class AddedModel(msgspec.Struct, frozen=True, array_like=True):
    model_id: int
    name: str
    settings: Settings
    """Only those of `MODEL_SETTING_NAMES` count."""

    @property
    def budget_share(self) -> float:
        return self.settings.budget_share or 1.0


class ModelRegistry(msgspec.Struct, frozen=True, array_like=True):
    added: tuple[AddedModel, ...] = ()
    last_id: int = DEFAULT_MODEL_ID
    removed_checksums: tuple[tuple[int, int], ...] = ()
    """The ID and `compute_name_checksum` of each model that was removed after release 0.4.0."""

    @property
    def default_share(self) -> float:
        return round(1 - sum(model.budget_share for model in self.added), 9)

    def list_ids(self) -> list[int]:
        return [DEFAULT_MODEL_ID, *(model.model_id for model in self.added)]

    def list_removed_ids(self) -> list[int]:
        return sorted(set(range(self.last_id + 1)).difference(self.list_ids()))

    def list_removals(self) -> list[RemovedModel]:
        """Return them in the order of their removal."""
        unnamed_ids = set(self.list_removed_ids()).difference(dict(self.removed_checksums))
        removals = [RemovedModel(model_id) for model_id in sorted(unnamed_ids)]
        return removals + [RemovedModel(*item) for item in self.removed_checksums]

    def remove_model(self, model: AddedModel) -> "ModelRegistry":
        removal = model.model_id, compute_name_checksum(model.name)
        added = tuple(other for other in self.added if other.model_id != model.model_id)
        return replace(self, added=added, removed_checksums=(*self.removed_checksums, removal))

    def find_by_id(self, model_id: int) -> AddedModel | None:
        return next((model for model in self.added if model.model_id == model_id), None)

    def find_by_name(self, name: str) -> AddedModel | None:
        return next((model for model in self.added if model.name == name), None)

    def get_id(self, name: str) -> int:
        """Raise InputError for an unknown name."""
        if model := self.find_by_name(name):
            return model.model_id
        if name != DEFAULT_MODEL_NAME:
            names = ", ".join([DEFAULT_MODEL_NAME, *(model.name for model in self.added)])
            raise InputError(f"the cluster has no model {name[:100]!r}, only {names}")
        return DEFAULT_MODEL_ID

    def replace_settings(self, model_id: int, settings: Settings) -> "ModelRegistry":
        added = (replace(m, settings=settings) if m.model_id == model_id else m for m in self.added)
        return replace(self, added=tuple(added))

    def list_announcements(self, tier: int) -> tuple[AnnouncedModel, ...]:
        """Return the added models that a device of `tier` runs."""
        return tuple(
            AnnouncedModel(model.model_id, model.name, round(model.budget_share * SHARE_RESOLUTION))
            for model in self.added
            if tier >= (model.settings.minimum_tier or 0)
        )


def combine_settings(fleet_settings: Settings, model_settings: Settings) -> Settings:
    own_values = {name: getattr(model_settings, name) for name in MODEL_SETTING_NAMES}
    return replace(fleet_settings, **own_values)
