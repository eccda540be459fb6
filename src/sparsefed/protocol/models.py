"""How a device learns about the models that train beside the default one."""

import zlib
from collections.abc import Sequence
from dataclasses import dataclass

from sparsefed.protocol.binary import encode_record

DEFAULT_MODEL_NAME = "default"
MODEL_NAME_PATTERN = r"[a-z][a-z0-9_-]{0,31}"
SHARE_RESOLUTION = 10_000
FIRST_AGENT_VERSION_CODE = 400
"""Earlier agents run only the default model, so they get no announcement."""


@dataclass(frozen=True, slots=True)
class AnnouncedModel:
    model_id: int
    name: str
    share_units: int
    """Its guaranteed share of the budget, in units of 1 / `SHARE_RESOLUTION`."""


@dataclass(frozen=True, slots=True)
class RemovedModel:
    """A model that `remove-model` has deleted. A restore can give its ID to another one."""

    model_id: int
    name_checksum: int = 0
    """From `compute_name_checksum`. 0 matches every name: release 0.4.0 did not record it."""

    def matches_checksum(self, model_id: int, name_checksum: int) -> bool:
        return model_id == self.model_id and self.name_checksum in (0, name_checksum)

    def matches_model(self, model: AnnouncedModel) -> bool:
        return self.matches_checksum(model.model_id, compute_name_checksum(model.name))


def compute_name_checksum(name: str) -> int:
    """Return `CheckIn.model_checksum` for the added model `name`."""
    return zlib.crc32(name.encode())


def compute_model_checksum(models: Sequence[AnnouncedModel]) -> int:
    """Return 0 for no models, so that a check-in of a fleet with one model omits the field."""
    return zlib.crc32(b"".join(map(encode_record, models))) or int(bool(models))
