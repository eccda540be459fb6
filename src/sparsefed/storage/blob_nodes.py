"""Access to one node's blobs: directly on that node, and over the network from the others."""

import asyncio
from collections.abc import Callable
from typing import Protocol

from sparsefed.storage.blob_directory import KEY_PATTERN, BlobDirectory
from sparsefed.storage.blob_transport import Address, BlobClient, Frame, FrameType
from sparsefed.storage.blobs import BlobData, BlobUnavailableError, is_intact

BASE_TIMEOUT_SECONDS = 5.0
MINIMUM_BYTES_PER_SECOND = 2_000_000
# A failed write is sent again, which only adds to the load of a full link.
SATURATED_EXTRA_SECONDS = 20.0


class BlobNode(Protocol):
    """One node's disk. Both methods raise BlobUnavailableError on any failure."""

    async def write(self, key: str, data: BlobData) -> int:
        """Store the blob durably and return the incarnation of the node that did."""

    async def read(self, key: str, size: int) -> bytes:
        """Return the verified blob."""


class LocalBlobNode:
    """This node's disk. `get_incarnation` returns 0 while the node may not accept writes.

    `on_write` gets each blob's size before it is written, and `on_write_failure` if that fails.
    """

    def __init__(
        self,
        directory: BlobDirectory,
        get_incarnation: Callable[[], int],
        on_write: Callable[[int], None] = lambda _: None,
        on_write_failure: Callable[[int], None] = lambda _: None,
    ) -> None:
        self._on_write = on_write
        self._on_write_failure = on_write_failure
        self.directory = directory
        self._get_incarnation = get_incarnation

    async def write(self, key: str, data: BlobData) -> int:
        incarnation = self._get_incarnation()
        if incarnation == 0:
            raise BlobUnavailableError("the node is starting or leaving")
        self._on_write(size := memoryview(data).nbytes)
        try:
            await asyncio.to_thread(self.directory.write, key, data)
        except BlobUnavailableError:
            self._on_write_failure(size)
            raise
        return incarnation

    async def read(self, key: str, size: int = 0) -> bytes:
        return await asyncio.to_thread(self.directory.read, key)

    async def handle_request(self, request: Frame) -> BlobData:
        """Answer a `RemoteBlobNode`."""
        if not KEY_PATTERN.fullmatch(request.key):
            raise BlobUnavailableError(f"{request.key!r} is not a blob key")
        if request.type == FrameType.READ:
            return await self.read(request.key)
        if not is_intact(request.key, request.body):
            raise BlobUnavailableError(f"the body does not match the digest of {request.key}")
        return b"%d" % await self.write(request.key, request.body)


class RemoteBlobNode:
    """The disk of the node at `address`."""

    def __init__(
        self, client: BlobClient, address: Address, has_saturated_links: Callable[[], bool] = bool
    ) -> None:
        self._has_saturated_links = has_saturated_links
        self._client = client
        self._address = address

    async def write(self, key: str, data: BlobData) -> int:
        return int(await self._request(Frame(FrameType.WRITE, key, data), memoryview(data).nbytes))

    async def read(self, key: str, size: int) -> bytes:
        data = await self._request(Frame(FrameType.READ, key), size)
        if not is_intact(key, data):
            raise BlobUnavailableError(f"blob {key} from {self._address[0]} arrived corrupt")
        return bytes(data)

    async def _request(self, frame: Frame, size: int) -> BlobData:
        timeout_seconds = BASE_TIMEOUT_SECONDS + size / MINIMUM_BYTES_PER_SECOND
        timeout_seconds += SATURATED_EXTRA_SECONDS if self._has_saturated_links() else 0
        # Several transfers can share a link, so one that advances may be below the minimum rate.
        return await self._client.request(
            self._address, frame, timeout_seconds, extends_timeout=True
        )
