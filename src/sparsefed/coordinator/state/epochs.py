"""The cluster's epoch, and the model that it belongs to."""

import secrets

from sparsefed.coordinator.state.records import (
    EPOCH_KEY,
    MODEL_KEY,
    Epoch,
    StoredModel,
    decode_value,
    encode_value,
)
from sparsefed.errors import InputError
from sparsefed.storage.metadata import Entry, MetadataStore, MetadataUnavailableError

_MAXIMUM_EPOCH_ID = 2**63 - 1


def create_epoch(
    model_digest: bytes, first_version: int, earlier_model_digests: tuple[bytes, ...] = ()
) -> Epoch:
    """Return a new epoch. Store it in the transaction that sets the head to `first_version`."""
    # A counter would repeat when one backup is restored twice.
    return Epoch(
        1 + secrets.randbelow(_MAXIMUM_EPOCH_ID), model_digest, first_version, earlier_model_digests
    )


def decode_epoch(entry: Entry | None) -> Epoch:
    if entry is None:
        raise MetadataUnavailableError("the cluster has no epoch yet")
    return decode_value(Epoch, entry.value)


async def read_epoch(metadata: MetadataStore) -> Epoch:
    (entry,) = await metadata.read([EPOCH_KEY])
    return decode_epoch(entry)


async def read_stored_model(metadata: MetadataStore) -> StoredModel | None:
    """Return None unless the cluster's first model has been replaced."""
    (entry,) = await metadata.read([MODEL_KEY])
    return decode_value(StoredModel, entry.value) if entry else None


async def register_model(metadata: MetadataStore, model_digest: bytes) -> None:
    """Start the first epoch, unless there is one. Raise InputError for an unknown model."""
    await metadata.transact({EPOCH_KEY: 0}, {EPOCH_KEY: encode_value(Epoch(0, model_digest))})
    if model_digest not in (epoch := await read_epoch(metadata)).list_model_digests():
        raise InputError(
            f"manifest.json and initial_weights.npy have the model digest {model_digest.hex()}, "
            f"but the cluster trains {epoch.model_digest.hex()}: one of them is changed, damaged "
            "or missing. Copy both from another node or from an enrollment directory"
        )
