"""Starts an epoch: one history of versions of one model."""

import secrets

from sparsefed.coordinator.models.records import Epoch

_MAXIMUM_EPOCH_ID = 2**63 - 1


def create_epoch(
    model_digest: bytes, first_version: int, earlier_model_digests: tuple[bytes, ...] = ()
) -> Epoch:
    """Return a new epoch. Store it in the transaction that sets the head to `first_version`."""
    # A counter would repeat when one backup is restored twice.
    return Epoch(
        1 + secrets.randbelow(_MAXIMUM_EPOCH_ID), model_digest, first_version, earlier_model_digests
    )
