"""The hashes by which the table finds a record. A hash only names candidates."""

import xxhash

NAME_HASHES = slice(4, 12)
"""Where a value has the hashes of its ID and its factory key: little-endian uint32, 0 if absent."""


def hash_device_id(device_id: str) -> int:
    return xxhash.xxh32_intdigest(device_id.encode(errors="surrogatepass")) or 1


def hash_key_selector(selector: bytes) -> int:
    return xxhash.xxh32_intdigest(selector, 1) or 1
