"""Request and response bodies of the operator API. All are JSON; `/v1/` is their format version."""

from typing import Annotated

import msgspec

from sparsefed.operations.enrollment import BATCH_SIZE

DeviceIds = Annotated[list[str], msgspec.Meta(min_length=1, max_length=BATCH_SIZE)]
Index = Annotated[int, msgspec.Meta(ge=0, lt=10**10)]
VersionOrTag = int | str
DeviceNumbers = Annotated[list[int], msgspec.Meta(max_length=BATCH_SIZE)]


class RollbackRequest(msgspec.Struct, frozen=True):
    target_version: VersionOrTag
    observed_version: Index
    """The newest version before the first attempt, so that a retry finds that attempt's result."""
    allow_below_quorum: bool = False


class StagedUpdateStatus(msgspec.Struct, frozen=True):
    """An acknowledged update that no version includes yet."""

    device_number: int
    sequence: int
    base_version: int
    digest: bytes
    """Computed from the stored payload, which shows that it still exists."""
