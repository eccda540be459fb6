"""The interface of the blob store: immutable byte strings that are named by their checksum."""

from collections.abc import Awaitable, Callable, Iterable, Mapping
from typing import Protocol

import msgspec
import xxhash

MAXIMUM_BLOB_BYTES = 2**32 - 1
"""The longest byte string of MessagePack, in which a backup holds a blob."""

MEMBERSHIP_KEY = "cluster/membership"
"""Holds the JSON of `cluster.node.membership.Membership`."""

BlobData = bytes | bytearray | memoryview


class BlobUnavailableError(Exception):
    """A write did not reach its quorum, or no reachable node has an intact copy to read."""


class CorruptBlobError(BlobUnavailableError):
    """A blob's file is missing, or differs from the digest in its name."""


class Replica(msgspec.Struct, frozen=True, array_like=True):
    """A durable copy. `incarnation` is the revision at which the node registered its start."""

    node_name: str
    incarnation: int


class BlobPointer(msgspec.Struct, frozen=True, array_like=True):
    """A reference to a written blob. `key` is `<kind>/<version>/<digest>`."""

    key: str
    size: int
    replicas: tuple[Replica, ...] = ()
    writer_name: str = ""
    """Determines the nodes that keep the blob."""
    membership_revision: int = 0
    """Of the membership in which `replicas` are a quorum. 0 if the writer has read it itself."""

    def get_comparisons(self) -> dict[str, int]:
        """Return the comparisons that the transaction which stores this pointer must include.

        They fail once a replica's node has restarted, because its disk may have been replaced,
        or once the membership has changed. The blob must then be written again.
        """
        comparisons = {MEMBERSHIP_KEY: self.membership_revision} if self.membership_revision else {}
        for replica in self.replicas:
            comparisons[get_incarnation_key(replica.node_name)] = replica.incarnation
        return comparisons


class BlobStore(Protocol):
    """Durable storage for segments, checkpoints and deltas."""

    async def write(self, kind: str, version: int, data: BlobData) -> BlobPointer:
        """Return once `data` is durable on a write quorum. `kind` matches `[a-z0-9_]{1,40}`.

        The caller must not modify `data` afterwards: slower replicas may still be reading it.
        """

    async def read(self, pointer: BlobPointer) -> bytes:
        """Return the verified content, from the local disk if it has an intact copy."""


# Returns each kind's watermark, below which its blobs may be deleted, and all committed pointers.
LiveBlobLister = Callable[[], Awaitable[tuple[Mapping[str, int], Iterable[BlobPointer]]]]


def get_incarnation_key(node_name: str) -> str:
    """Return the metadata key that the node rewrites at every start."""
    return f"incarnations/{node_name}"


def create_blob_key(kind: str, version: int, data: BlobData) -> str:
    """Return the key under which `data` is stored."""
    return f"{kind}/{version}/{xxhash.xxh3_128_hexdigest(data)}"


def is_intact(key: str, data: BlobData) -> bool:
    """Return whether `data` has the digest that `key` names."""
    return key.rpartition("/")[2] == xxhash.xxh3_128_hexdigest(data)


def get_blob_version(key: str) -> int:
    return int(key.split("/")[1])


def is_garbage(key: str, watermarks: Mapping[str, int]) -> bool:
    return get_blob_version(key) < watermarks.get(key.partition("/")[0], 0)
