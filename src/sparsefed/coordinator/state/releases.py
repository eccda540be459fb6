"""The gate for formats and rules that an earlier release must not meet during a rolling upgrade."""

import msgspec

from sparsefed.coordinator.state.records import MEMBERSHIP_KEY
from sparsefed.storage.blobs import get_incarnation_key
from sparsefed.storage.metadata import MetadataStore

RELEASE_0_3 = 300
"""The `VERSION_CODE` of 0.3.0."""
RELEASE_0_3_1 = 301


async def is_release_active(metadata: MetadataStore, release: int) -> bool:
    """Return whether every member, running or not, has registered with `release` or a later one.

    True is final and may be cached: from then on, a node of an earlier release cannot start.
    """
    (entry,) = await metadata.read([MEMBERSHIP_KEY])
    # A single node has no membership record.
    return entry is None or msgspec.json.decode(entry.value).get("release", 0) >= release


async def read_member_releases(metadata: MetadataStore) -> dict[str, int | None]:
    """Return the release with which each member has registered, or None before its first start."""
    (entry,) = await metadata.read([MEMBERSHIP_KEY])
    names = [node["name"] for node in msgspec.json.decode(entry.value)["nodes"]] if entry else []
    entries = await metadata.read(list(map(get_incarnation_key, names)))
    return {
        name: int(item.value or 0) if item else None
        for name, item in zip(names, entries, strict=True)
    }
