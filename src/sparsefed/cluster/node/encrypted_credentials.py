"""Keeps the operator token and the cluster secrets out of the data directory's files.

A write uses the storage key of the newest certificate rotation, and names its generation. That key
reaches the nodes with their certificates, never through the metadata, and all have it before the
first uses it. Until such a rotation, the key derives from the first cluster secret, which every
cluster.secret keeps. Releases before 0.3.1 stored plain values, and with them that secret.
"""

import hmac
import os
import struct
from collections.abc import Mapping, Sequence
from typing import NamedTuple, Self

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from sparsefed.cluster.config.cluster_config import ClusterConfig
from sparsefed.cluster.config.credential_files import read_storage_key
from sparsefed.coordinator.state.records import OPERATOR_TOKEN_KEY, SECRETS_KEY
from sparsefed.protocol.credentials import get_authority_generation
from sparsefed.storage.metadata import (
    Entry,
    KeyRange,
    MetadataStore,
    MetadataUnavailableError,
    RangeRequest,
)
from sparsefed.storage.store_wrapper import StoreWrapper

_KEYS = (OPERATOR_TOKEN_KEY, SECRETS_KEY)
# Neither UTF-8 text nor a record in MessagePack starts with one of these bytes.
_FIRST_SECRET_MARKER, _STORAGE_KEY_MARKER = b"\xc1", b"\xf5"
_STORAGE_KEY_HEADER = struct.Struct("<cI")  # The marker and the key's generation.
_NONCE_BYTES = 12


class ForeignSecretError(MetadataUnavailableError):
    """The credentials were encrypted with another cluster.secret than this node's."""


class StorageKeyError(MetadataUnavailableError):
    def __init__(self, generation: int) -> None:
        super().__init__(f"this node lacks the storage key of generation {generation}")
        self.generation = generation


class StorageKeys(NamedTuple):
    by_generation: Mapping[int, bytes] = {}
    write_generation: int | None = None

    @classmethod
    def from_config(cls, config: ClusterConfig) -> Self:
        keys = {
            generation: read_storage_key(config.get_storage_key_path(generation))
            for generation in config.list_storage_key_generations()
        }
        # Other nodes may lack a later key, and its rotation can still be abandoned.
        current_generation = get_authority_generation(config.load_authority("device"))
        return cls(keys, max((item for item in keys if item <= current_generation), default=None))


_NO_STORAGE_KEYS = StorageKeys()


class EncryptedCredentials(StoreWrapper):
    """A `MetadataStore` that encrypts the values of `_KEYS`."""

    def __init__(
        self,
        metadata: MetadataStore,
        first_secret: bytes,
        storage_keys: StorageKeys = _NO_STORAGE_KEYS,
    ) -> None:
        super().__init__(metadata)
        self._first_secret_key = hmac.digest(first_secret, b"stored credentials", "sha256")
        self._storage_keys = storage_keys

    async def read(self, keys: Sequence[str]) -> list[Entry | None]:
        return [entry and self._decrypt_entry(entry) for entry in await self._metadata.read(keys)]

    async def read_range(self, start: str, end: str, limit: int = 0) -> list[Entry]:
        entries = await self._metadata.read_range(start, end, limit)
        return list(map(self._decrypt_entry, entries)) if _has_credentials(start, end) else entries

    async def transact(
        self,
        comparisons: Mapping[str, int],
        puts: Mapping[str, bytes],
        delete_ranges: Sequence[KeyRange] = (),
    ) -> int | None:
        if keys := [key for key in _KEYS if key in puts]:
            puts = {**puts, **{key: self._encrypt_value(key, puts[key]) for key in keys}}
        return await self._metadata.transact(comparisons, puts, delete_ranges)

    async def read_with_range(
        self, keys: Sequence[str], request: RangeRequest
    ) -> tuple[list[Entry | None], list[Entry] | None]:
        if _has_credentials(request.start, request.end):
            return await super().read_with_range(keys, request)
        entries, in_range = await self._metadata.read_with_range(keys, request)
        return [entry and self._decrypt_entry(entry) for entry in entries], in_range

    async def transact_with_range(
        self, comparisons: Mapping[str, int], puts: Mapping[str, bytes], request: RangeRequest
    ) -> tuple[int | None, list[Entry] | None]:
        if _has_credentials(request.start, request.end) or any(key in puts for key in _KEYS):
            return await super().transact_with_range(comparisons, puts, request)
        return await self._metadata.transact_with_range(comparisons, puts, request)

    async def encrypt_plain_values(self) -> None:
        """Replace those of an earlier release. Call it only after cluster.secret was checked."""
        for entry in filter(None, await self._metadata.read(_KEYS)):
            if not _is_encrypted(entry):
                await self.transact({entry.key: entry.revision}, {entry.key: entry.value})

    def _encrypt_value(self, key: str, value: bytes) -> bytes:
        header, cipher_key = _FIRST_SECRET_MARKER, self._first_secret_key
        if (generation := self._storage_keys.write_generation) is not None:
            header = _STORAGE_KEY_HEADER.pack(_STORAGE_KEY_MARKER, generation)
            cipher_key = self._storage_keys.by_generation[generation]
        nonce = os.urandom(_NONCE_BYTES)
        return header + nonce + AESGCM(cipher_key).encrypt(nonce, value, key.encode())

    def _decrypt_entry(self, entry: Entry) -> Entry:
        if entry.key not in _KEYS or not _is_encrypted(entry):
            return entry
        if entry.value.startswith(_FIRST_SECRET_MARKER):
            try:
                return _decrypt_value(entry, len(_FIRST_SECRET_MARKER), self._first_secret_key)
            except InvalidTag as error:
                raise ForeignSecretError(f"cluster.secret cannot decrypt {entry.key}") from error
        _, generation = _STORAGE_KEY_HEADER.unpack_from(entry.value)
        try:
            cipher_key = self._storage_keys.by_generation[generation]
            return _decrypt_value(entry, _STORAGE_KEY_HEADER.size, cipher_key)
        except (KeyError, InvalidTag) as error:
            raise StorageKeyError(generation) from error


def _has_credentials(start: str, end: str) -> bool:
    return any(start <= key < end for key in _KEYS)


def _is_encrypted(entry: Entry) -> bool:
    return entry.value.startswith((_FIRST_SECRET_MARKER, _STORAGE_KEY_MARKER))


def _decrypt_value(entry: Entry, header_bytes: int, cipher_key: bytes) -> Entry:
    data = entry.value[header_bytes:]
    nonce, ciphertext = data[:_NONCE_BYTES], data[_NONCE_BYTES:]
    return entry._replace(value=AESGCM(cipher_key).decrypt(nonce, ciphertext, entry.key.encode()))
