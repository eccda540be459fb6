"""A checksummed record of a transaction's deleted ranges, because etcd's tombstones have none."""

from collections.abc import Sequence

import msgspec

from sparsefed.storage.checksummed_store import add_checksum
from sparsefed.storage.metadata import KeyRange

# Below the public keys, so no range read returns it.
DELETED_RANGES_KEY = b"\x01deleted"


def encode_deleted_ranges(delete_ranges: Sequence[KeyRange]) -> bytes:
    """Return the stored value of DELETED_RANGES_KEY, with its checksum."""
    ranges = [(start.encode(), end.encode()) for start, end in delete_ranges]
    # JSON has the keys in Base64, so a search of the file for a key does not match this value.
    return add_checksum(DELETED_RANGES_KEY, msgspec.json.encode(ranges))


def decode_deleted_ranges(content: bytes) -> list[tuple[bytes, bytes]]:
    """`content` is the stored value without its checksum."""
    return msgspec.json.decode(content, type=list[tuple[bytes, bytes]])
