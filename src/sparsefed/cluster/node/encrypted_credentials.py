"""Keeps the operator token and the cluster secrets out of the data directory's files.

The key derives from the first cluster secret, which every node's cluster.secret has after any
rotation. Releases before 0.3.1 stored plain values.
"""

import hmac
import os
from collections.abc import Mapping, Sequence

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from sparsefed.coordinator.state.records import OPERATOR_TOKEN_KEY, SECRETS_KEY
from sparsefed.storage.metadata import Entry, KeyRange, MetadataStore, MetadataUnavailableError
from sparsefed.storage.store_wrapper import StoreWrapper

_KEYS = (OPERATOR_TOKEN_KEY, SECRETS_KEY)
_MARKER = b"\xc1"  # Neither UTF-8 nor MessagePack uses this byte.
_NONCE_BYTES = 12


class ForeignSecretError(MetadataUnavailableError):
    """The credentials were encrypted with another cluster.secret than this node's."""


class EncryptedCredentials(StoreWrapper):
    """A `MetadataStore` that encrypts the values of `_KEYS`."""

    def __init__(self, metadata: MetadataStore, first_secret: bytes) -> None:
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
        if keys := [key for key in _KEYS if key in puts]:
            puts = {**puts, **{key: self._encrypt_value(key, puts[key]) for key in keys}}
        return await self._metadata.transact(comparisons, puts, delete_ranges)

    async def encrypt_plain_values(self) -> None:
        """Replace those of an earlier release. Call it only after cluster.secret was checked."""
        for entry in filter(None, await self._metadata.read(_KEYS)):
            if not entry.value.startswith(_MARKER):
                await self.transact({entry.key: entry.revision}, {entry.key: entry.value})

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
