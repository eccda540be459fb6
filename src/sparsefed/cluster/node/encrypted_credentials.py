"""Keeps the operator token and the cluster secrets out of the data directory's files.

The key derives from the first cluster secret, which every node's cluster.secret has after any
rotation. Nodes of releases before 0.3.1 cannot decrypt, so the values are plain while one may run.
"""

import asyncio
import hmac
import os
from collections.abc import Mapping, Sequence
from contextlib import suppress

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from sparsefed.coordinator.state.records import MEMBERSHIP_KEY, OPERATOR_TOKEN_KEY, SECRETS_KEY
from sparsefed.coordinator.state.releases import (
    RELEASE_0_3_1,
    is_release_active,
    read_member_releases,
)
from sparsefed.storage.metadata import Entry, KeyRange, MetadataStore, MetadataUnavailableError
from sparsefed.storage.store_wrapper import StoreWrapper
from sparsefed.storage.watches import repeat_on_change

_KEYS = (OPERATOR_TOKEN_KEY, SECRETS_KEY)
_MARKER = b"\xc1"  # Neither UTF-8 nor MessagePack uses this byte.
_NONCE_BYTES = 12
_JOIN_SECONDS = 5.0
_POLL_SECONDS = 0.05


class ForeignSecretError(MetadataUnavailableError):
    """The credentials were encrypted with another cluster.secret than this node's."""


class EncryptedCredentials(StoreWrapper):
    """A `MetadataStore` that encrypts the values of `_KEYS`."""

    def __init__(self, metadata: MetadataStore, first_secret: bytes, uses_etcd: bool) -> None:
        self._uses_etcd = uses_etcd
        super().__init__(metadata)
        self._cipher = AESGCM(hmac.digest(first_secret, b"stored credentials", "sha256"))

    async def read(self, keys: Sequence[str]) -> list[Entry | None]:
        return [entry and self._decrypt_entry(entry) for entry in await self._metadata.read(keys)]

    async def read_range(self, start: str, end: str, limit: int = 0) -> list[Entry]:
        entries = await self._metadata.read_range(start, end, limit)
        has_credentials = any(start <= key < end for key in _KEYS)
        return list(map(self._decrypt_entry, entries)) if has_credentials else entries

    async def transact(
        self,
        comparisons: Mapping[str, int],
        puts: Mapping[str, bytes],
        delete_ranges: Sequence[KeyRange] = (),
    ) -> int | None:
        keys = [key for key in _KEYS if key in puts]
        if keys and await self._can_encrypt():
            puts = {**puts, **{key: self._encrypt_value(key, puts[key]) for key in keys}}
        return await self._metadata.transact(comparisons, puts, delete_ranges)

    async def encrypt_after_upgrade(self) -> None:
        """Replace the plain values once every member can decrypt."""

        async def encrypt_plain_values() -> None:
            if await self._can_encrypt():
                for entry in filter(None, await self._metadata.read(_KEYS)):
                    if not entry.value.startswith(_MARKER):
                        await self.transact({entry.key: entry.revision}, {entry.key: entry.value})

        await repeat_on_change(self._metadata, [MEMBERSHIP_KEY, *_KEYS], encrypt_plain_values)

    async def wait_for_members(self) -> None:
        """Let the members of a new cluster register first, because logs keep every plain value."""
        with suppress(TimeoutError):
            async with asyncio.timeout(_JOIN_SECONDS):
                while not await self._can_encrypt():
                    releases = (await read_member_releases(self._metadata)).values()
                    if any(item is not None and item < RELEASE_0_3_1 for item in releases):
                        return
                    await asyncio.sleep(_POLL_SECONDS)

    async def _can_encrypt(self) -> bool:
        # Without a membership record, every release counts as active.
        if self._uses_etcd and not any(await self._metadata.read([MEMBERSHIP_KEY])):
            return False
        return await is_release_active(self._metadata, RELEASE_0_3_1)

    def _encrypt_value(self, key: str, value: bytes) -> bytes:
        nonce = os.urandom(_NONCE_BYTES)
        return _MARKER + nonce + self._cipher.encrypt(nonce, value, key.encode())

    def _decrypt_entry(self, entry: Entry) -> Entry:
        if entry.key not in _KEYS or not entry.value.startswith(_MARKER):
            return entry
        data = entry.value.removeprefix(_MARKER)
        try:
            value = self._cipher.decrypt(
                data[:_NONCE_BYTES], data[_NONCE_BYTES:], entry.key.encode()
            )
        except InvalidTag as error:
            raise ForeignSecretError(f"cluster.secret cannot decrypt {entry.key}") from error
        return entry._replace(value=value)
