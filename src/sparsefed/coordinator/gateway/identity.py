"""Checks that a device has the cluster's model and epoch, and versions that it has published."""

from sparsefed.coordinator.downloads.differences import DifferenceStore
from sparsefed.coordinator.gateway.decision import RequestContext
from sparsefed.coordinator.state.records import Epoch
from sparsefed.protocol.messages import CheckIn, Identity, UpdateHeader, compute_fingerprint


async def find_identity_mismatch(
    context: RequestContext,
    epoch: Epoch,
    message: CheckIn | UpdateHeader,
    differences: DifferenceStore,
) -> Identity | None:
    """Return the coordinator's identity if `message` has the fingerprint of another.

    The checksums also detect old data directories that were copied back without a new epoch.
    """
    if message.fingerprint is None:
        return None
    versions = [shell.version for shell in message.shells] if isinstance(message, CheckIn) else []
    head = context.view.head
    checksums = [
        await differences.read_checksum(shell, version) if version <= head.version else None
        for shell, version in enumerate(versions[: context.manifest.shell_count])
    ]
    identity = Identity(epoch.model_digest, epoch.epoch_id, tuple(checksums))
    return None if compute_fingerprint(identity) == message.fingerprint else identity
