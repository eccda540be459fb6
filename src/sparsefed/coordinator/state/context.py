"""What a coordinator process gets from its node."""

from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path

from sparsefed.coordinator.devices.log import RecordLog, Witness
from sparsefed.coordinator.devices.store import DeviceStore
from sparsefed.coordinator.fleet.store import FleetStore
from sparsefed.coordinator.models.live_blobs import MODEL_KINDS
from sparsefed.coordinator.models.store import ModelStore
from sparsefed.coordinator.state.partial_sums import MergePeers
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.messages import DEFAULT_MODEL_ID
from sparsefed.storage.blobs import BlobData, BlobPointer, BlobStore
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
    model_id: int = DEFAULT_MODEL_ID
    """Of the model that `manifest` and the stores belong to."""
    has_saturated_links: Callable[[], bool] = bool
    """Whether a write can stall for seconds in the network's queues."""
    is_failing_over: Callable[[], bool] = bool
    """Whether another voter has just become silent."""
    witness: Witness | None = None
    report_stale_table: Callable[[], object] = bool
    """Makes the node refuse devices until its table is current."""

    @cached_property
    def log(self) -> RecordLog:
        table_directory = get_table_directory(self.cache_directory)
        return RecordLog(
            self.metadata, self.blobs, table_directory, self.witness, self.report_stale_table
        )

    @cached_property
    def fleet(self) -> FleetStore:
        return FleetStore(self.metadata)

    @cached_property
    def devices(self) -> DeviceStore:
        return DeviceStore(self.metadata, self.log, self.model_id)

    @cached_property
    def model(self) -> ModelStore:
        return ModelStore(self.metadata, self.model_id, self.log)

    async def write_blob(self, kind: str, version: int, data: BlobData) -> BlobPointer:
        """Write a blob of this model, which no other model's garbage collection deletes."""
        if kind not in MODEL_KINDS:
            raise ValueError(
                f"BLOB_KINDS has no kind {kind!r} of a model, so it would never expire"
            )
        return await self.blobs.write(self.model.get_blob_kind(kind), version, data)

    default_context: "CoordinatorContext | None" = None
    """Set in the context of an added model."""
    added_contexts: dict[int, "CoordinatorContext"] = field(default_factory=dict, init=False)
    """The cache of `model_contexts.load_context`, by model ID."""

    def select_model(
        self, model_id: int, manifest: Manifest, model_version: int
    ) -> "CoordinatorContext":
        """Return the context of an added model, whose leader computes every sum by itself."""
        context = replace(
            self,
            model_id=model_id,
            manifest=manifest,
            model_version=model_version,
            cache_directory=self.cache_directory / "models" / str(model_id),
            merge_peers=None,
            default_context=self,
        )
        vars(context)["log"] = self.log
        return context

    def replace_metadata(self, metadata: MetadataStore) -> "CoordinatorContext":
        """Return a copy that uses `metadata`, a wrapper of the same store, and the same caches."""
        context = replace(self, metadata=metadata)
        vars(context)["log"] = self.log
        return context


def get_table_directory(cache_directory: Path) -> Path:
    """Return a sibling of `cache_directory`, which every start of the node empties."""
    return cache_directory.with_name("table")
