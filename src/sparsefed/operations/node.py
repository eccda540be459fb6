"""What the operator API needs from the node that serves it."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path

import msgspec

from sparsefed.coordinator.state.records import ConfigurationState

SLOW_REASON_PREFIX = "the node is slow: "


class NodeStatus(msgspec.Struct, frozen=True, kw_only=True):
    """One member of the cluster, as the answering node sees it."""

    name: str
    operator_address: str
    is_voter: bool
    is_reachable: bool
    unready_reason: str | None = None
    clock_offset_seconds: float | None = None
    """The member's wall clock minus the answering node's."""
    disk_free_bytes: int | None = None
    software_version: str | None = None
    scrub_count: int = 0
    """The complete checks of its metadata since the node started."""
    is_leaving: bool = False
    """Whether `remove-node` has begun to remove it, and is still running or was interrupted."""

    @property
    def is_ready(self) -> bool:
        return self.is_reachable and self.unready_reason is None

    @property
    def is_slow(self) -> bool:
        """Whether only its latency keeps the node from serving devices."""
        return (self.unready_reason or "").startswith(SLOW_REASON_PREFIX)


@dataclass(frozen=True)
class NodeInterface:
    name: str
    read_configuration_state: Callable[[], Awaitable[ConfigurationState]]
    list_device_addresses: Callable[[], Awaitable[tuple[str, ...]]]
    """The gateways or load balancers that go into device credentials, as "host:port"."""
    device_authority_certificate: str
    list_nodes: Callable[[], Awaitable[list[NodeStatus]]]
    get_unready_reason: Callable[[], str | None]
    """Returns None once the node has recovered and until it starts to drain."""
    initial_weights_path: Path | None = None
    """The .npy file of a pretrained version 0."""
    rotated_device_authorities: tuple[str, ...] = ()
    """All authorities whose devices the gateways serve, from the first rotation on."""
    lacks_quorum: Callable[[], bool] = bool
