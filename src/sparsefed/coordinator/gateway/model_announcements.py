"""What the default model's replies tell a device about the added models."""

from typing import Any

from sparsefed.coordinator.fleet.registry import ModelRegistry
from sparsefed.protocol.messages import CheckIn
from sparsefed.protocol.models import FIRST_AGENT_VERSION_CODE, compute_model_checksum

# A device asks about an earlier removal at its next contact.
_LATEST_REMOVAL_COUNT = 8


def describe_models(registry: ModelRegistry, tier: int, check_in: CheckIn) -> dict[str, Any]:
    """Return `Reply.models` and `Reply.removed_models` by name, unless they have their defaults."""
    fields = dict[str, Any]()
    if check_in.agent_version < FIRST_AGENT_VERSION_CODE:
        return fields
    if registry.added or check_in.model_checksum:
        models = registry.list_announcements(tier)
        if check_in.model_checksum != compute_model_checksum(models):
            fields["models"] = models
    is_list_replaced = bool(fields and check_in.model_checksum)
    if is_list_replaced or check_in.inactive_model_ids:
        removals = registry.list_removals()
        latest = removals[-_LATEST_REMOVAL_COUNT:] if is_list_replaced else []
        fields["removed_models"] = tuple(
            removal
            for removal in removals
            if removal in latest or removal.model_id in check_in.inactive_model_ids
        )
    return fields
