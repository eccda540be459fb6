"""What a gateway remembers about one epoch, and whether a device is in that epoch."""

import contextlib
from typing import NamedTuple

import structlog

from sparsefed.aggregation.screening import UpdateScreen
from sparsefed.coordinator.downloads.differences import DifferenceSource, DifferenceStore
from sparsefed.coordinator.downloads.prefetch import DifferencePrefetcher
from sparsefed.coordinator.downloads.rollbacks import NONE_REJECTED
from sparsefed.coordinator.models.records import Epoch, Head, VersionRecord
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import decode_value
from sparsefed.coordinator.state.transactions import run_query
from sparsefed.protocol.messages import CheckIn, Identity, UpdateHeader, compute_fingerprint
from sparsefed.storage.metadata import Entry

_MAXIMUM_FINGERPRINT_COUNT = 4_096

_logger = structlog.get_logger()


class VersionEntry(NamedTuple):
    """A version's stored record. It changes if old data directories are copied to the voters."""

    version: int = 0
    entry: Entry | None = None


class EpochCache:
    """It is replaced as a whole if the stored values of `epoch` or `newest` differ."""

    def __init__(self, context: CoordinatorContext, epoch: Epoch) -> None:
        self.epoch = epoch
        self.differences = DifferenceStore(context)
        self.prefetcher = DifferencePrefetcher(self.differences)
        self.screen = UpdateScreen(context.manifest.shell_bounds[1])
        self._shell_count = context.manifest.shell_count
        self._highest_lost_version = 0
        self._model = context.model
        # By the versions of a device's shells, all of which are published.
        self._fingerprints: dict[tuple[int, ...], int] = {}
        self.newest = VersionEntry()
        self.rejected = NONE_REJECTED
        """By the rollbacks up to `newest`."""

    async def record_head(self, head: Head, entry: Entry | None) -> None:
        """Advance `newest` to `head`, before any of its versions is cached.

        `entry` was read with `head`. It saves a round trip if it is the record of that version.
        """
        if head.version <= self.newest.version:
            return
        first_version = max(self.newest.version, head.oldest_version) + 1
        records = await self._model.read_versions(first_version, head.version - 1)
        query = self._model.query_version(head.version)
        if entry is None or entry.key != query.key:
            entry = await run_query(self._model.metadata, query)
        if head.version <= self.newest.version:  # A concurrent call has advanced it.
            return
        if entry is not None:
            records.append(decode_value(VersionRecord, entry.value))
            self.differences.add_record(records[-1])
        self.newest = VersionEntry(head.version, entry)
        # The first version of a model has a `rollback_target` too.
        self.rejected = self.rejected.add_records(
            record for record in records if record.version > head.model_version
        )

    async def find_mismatch(
        self, head: Head, message: CheckIn | UpdateHeader, differences: DifferenceSource
    ) -> Identity | None:
        """Return the coordinator's identity if `message` has the fingerprint of another.

        The checksums also detect old data directories that were copied back without a new epoch.
        """
        if message.fingerprint is None:
            return None
        shells = message.shells[: self._shell_count] if isinstance(message, CheckIn) else ()
        versions = tuple([progress.version for progress in shells])
        if self._fingerprints.get(versions) == message.fingerprint:
            return None
        checksums = [
            await self._find_checksum(head, shell, version, differences)
            for shell, version in enumerate(versions)
        ]
        identity = Identity(self.epoch.model_digest, self.epoch.epoch_id, tuple(checksums))
        fingerprint = compute_fingerprint(identity)
        if all(
            not version or head.model_version <= version <= head.version for version in versions
        ):
            if len(self._fingerprints) >= _MAXIMUM_FINGERPRINT_COUNT:
                self._fingerprints.clear()
            self._fingerprints[versions] = fingerprint
        return None if fingerprint == message.fingerprint else identity

    async def _find_checksum(
        self, head: Head, shell: int, version: int, differences: DifferenceSource
    ) -> int | None:
        if 0 < version < head.model_version:
            # After an undo, a device that never left the model must keep its weights.
            with contextlib.suppress(IndexError):  # The version's model had fewer shells.
                if head.resumed_age:
                    return await differences.read_checksum(shell, version)
            return None
        if version <= head.version:
            return await differences.read_checksum(shell, version)
        if version > self._highest_lost_version:
            self._highest_lost_version = version
            _logger.warning(
                "device_is_ahead_of_restored_data",
                device_version=version,
                head_version=head.version,
                remedy="repeat the enrollments, revocations and settings since the data was saved",
            )
        return None
