"""What a coordinator process gets from its node."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cached_property
from pathlib import Path

from sparsefed.coordinator.state.device_lookup import DeviceLookup
from sparsefed.coordinator.state.partial_sums import MergePeers
from sparsefed.model.manifest import Manifest
from sparsefed.storage.blobs import BlobStore
from sparsefed.storage.metadata import MetadataStore


@dataclass(frozen=True)
class CoordinatorContext:
    node_name: str
    manifest: Manifest
    metadata: MetadataStore
    blobs: BlobStore
    cache_directory: Path
    """Shared by the node's processes. Its files can be recomputed and are not synced."""
    merge_peers: MergePeers | None = None
    is_node_slow: Callable[[], bool] = bool
    """True while this node is much slower than a quorum of the others, which then do its work."""
    model_version: int = 0
    """The `Head.model_version` that `manifest` belongs to."""
    is_quorum_slow: Callable[[], bool] = bool
    """Whether each write waits for a slow disk."""

    @cached_property
    def device_lookup(self) -> DeviceLookup:
        return DeviceLookup(self.metadata)

    def replace_metadata(self, metadata: MetadataStore) -> "CoordinatorContext":
        """Return a copy that uses `metadata`, a wrapper of the same store, and the same caches."""
        context = replace(self, metadata=metadata)
        vars(context)["device_lookup"] = self.device_lookup
        return context
