"""The base of a `MetadataStore` that changes another one's transactions."""

from collections.abc import Sequence

from sparsefed.storage.metadata import ChangeHandler, Entry, KeyRange, MetadataStore


class StoreWrapper(MetadataStore):
    """Forwards every call except `transact`, which a subclass defines, to `metadata`."""

    def __init__(self, metadata: MetadataStore) -> None:
        self._metadata = metadata

    async def read(self, keys: Sequence[str]) -> list[Entry | None]:
        return await self._metadata.read(keys)

    async def read_range(self, start: str, end: str, limit: int = 0) -> list[Entry]:
        return await self._metadata.read_range(start, end, limit)

    async def report_changes(
        self, key_ranges: Sequence[KeyRange], on_change: ChangeHandler
    ) -> None:
        await self._metadata.report_changes(key_ranges, on_change)

    async def close(self) -> None:
        await self._metadata.close()
