"""The list of a cluster's nodes. cluster.toml gives the first one; after that, etcd has it."""

from pathlib import Path
from typing import Literal, Self

import msgspec
import structlog

from sparsefed.cluster.config.cluster_config import CONFIG_FILE_NAME, NodeConfig
from sparsefed.cluster.node.checksummed_json import (
    CorruptFileError,
    read_checksummed_json,
    write_checksummed_json,
)
from sparsefed.coordinator.state.records import MEMBERSHIP_KEY
from sparsefed.storage.metadata import Entry, MetadataStore, MetadataUnavailableError

MEMBERSHIP_PATH = "/v1/membership"
ADD_NODE_PATH = "/v1/membership/add"
REMOVE_NODE_PATH = "/v1/membership/remove"
# Below the revision of every record, because etcd's first write has revision 2.
UNKNOWN_REVISION = 1

logger = structlog.get_logger()


class Membership(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1, 2, 3, 4] = 1
    """The migration sets it to `MEMBERSHIP_FORMAT`, which no release before 0.4.0 can read."""
    nodes: tuple[NodeConfig, ...]
    leaving_names: frozenset[str] = frozenset()
    """Nodes that are being removed. They serve their blobs but receive no new ones."""
    revision: int = 0
    """That of the record in etcd, or 0 for the list in cluster.toml."""

    @classmethod
    def from_entry(cls, entry: Entry) -> Self:
        membership = msgspec.json.decode(entry.value, type=cls)
        return msgspec.structs.replace(membership, revision=entry.revision)

    @property
    def voters(self) -> list[NodeConfig]:
        return [node for node in self.nodes if node.voter]

    @property
    def remaining_nodes(self) -> list[NodeConfig]:
        return [node for node in self.nodes if node.name not in self.leaving_names]

    @property
    def tolerated_loss_count(self) -> int:
        return (sum(node.voter for node in self.remaining_nodes) - 1) // 2


async def read_stored_membership(metadata: MetadataStore) -> Membership:
    (entry,) = await metadata.read([MEMBERSHIP_KEY])
    if entry is None:
        raise MetadataUnavailableError("the voters have not stored the membership yet")
    return Membership.from_entry(entry)


def describe_refused_edit(node: NodeConfig, membership: Membership) -> str | None:
    """Return why the entry `node` of cluster.toml does not fit `membership`, if it does not."""
    member = next((item for item in membership.nodes if item.name == node.name), node)
    if member.voter != node.voter:
        change = f"whether {node.name} is a voter"
    elif member.blob_address != node.blob_address:
        change = f"the host or peer_port of {node.name} from {member.host} and {member.peer_port}"
    else:
        return None
    return (
        f"{CONFIG_FILE_NAME} changes {change}. Undo the edit, and use "
        "'sparsefed cluster remove-node' and 'add-node' with an empty data directory, but keep the "
        "old one"
    )


class RemovalStatus(msgspec.Struct, frozen=True):
    membership: Membership
    unrepaired_names: list[str]
    """The nodes that do not yet hold their share of the blobs, or whose vote the removal needs.

    Empty once the node is removed.
    """


class MembershipCache:
    """The newest membership that this node has seen, in a file that its processes share."""

    def __init__(self, path: Path, initial_nodes: tuple[NodeConfig, ...]) -> None:
        self.path = path
        self._membership = self._configured = Membership(nodes=initial_nodes)
        self._stored_revision = 0
        self._file_identity = (0, 0)

    def load(self) -> Membership:
        try:
            status = self.path.stat()
        except FileNotFoundError:
            self._stored_revision = 0
            return self._membership
        if (file_identity := (status.st_ino, status.st_mtime_ns)) != self._file_identity:
            self._read_file()
            self._file_identity = file_identity
        return self._membership

    def list_known_voters(self) -> list[NodeConfig]:
        """Return those of the cache and of cluster.toml. Either may be from any earlier time."""
        return list(dict.fromkeys([*self.load().voters, *self._configured.voters]))

    def save(self, membership: Membership) -> None:
        """Store `membership` whatever its revision, because the file may be of another history.

        If the disk cannot be written, only this process has it until a later call succeeds.
        """
        try:
            write_checksummed_json(self.path, membership)
        except OSError:
            self._membership, self._stored_revision = membership, 0

    def check_stored(self) -> None:
        """Raise MetadataUnavailableError if the file lacks the membership of the last `refresh`."""
        if self.load().revision != self._stored_revision:
            raise MetadataUnavailableError(f"cannot write {self.path}")

    def update(self, membership: Membership) -> None:
        """Store `membership` if it is newer than the file's, or if the file is corrupt."""
        is_newest = membership.revision >= self.load().revision
        if is_newest and membership.revision > self._stored_revision:
            self.save(membership)

    async def refresh(self, metadata: MetadataStore) -> Membership:
        """Return the current membership, and store it."""
        cached = self.load()
        membership = await read_stored_membership(metadata)
        # The read is linearizable, so within one history it is at least as new as `cached`.
        if membership != cached and membership.revision <= cached.revision:
            self.save(membership)
        self.update(membership)
        return membership

    def _read_file(self) -> None:
        try:
            if membership := read_checksummed_json(self.path, Membership):
                self._membership, self._stored_revision = membership, membership.revision
        except CorruptFileError as error:
            logger.error("membership_file_corrupt", error=str(error))
            self._stored_revision = 0
            # The file's existence still proves that the cluster has run, so that it is not new.
            revision = max(self._membership.revision, UNKNOWN_REVISION)
            self._membership = msgspec.structs.replace(self._membership, revision=revision)
