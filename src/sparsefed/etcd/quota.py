"""Recovery from etcd's NOSPACE alarm, which refuses every write and outlasts restarts."""

from contextlib import AbstractContextManager, suppress
from typing import Any

import structlog
from aetcd.rpc import rpc_pb2

from sparsefed.etcd.members import MemberStatus, fetch_member_status
from sparsefed.storage.etcd_client import WRITE_TIMEOUT_SECONDS, EtcdClient
from sparsefed.storage.metadata import MetadataUnavailableError

MAINTENANCE_TIMEOUT_SECONDS = 600.0
# With less free space than the rest, the alarm would return at once.
MAXIMUM_USED_SHARE = 0.9
# A defragmentation stops the member for about a second at this size of its data.
_SMALL_DATABASE_BYTES = 64 * 2**20
_SPARSE_USED_SHARE = 0.25

logger = structlog.get_logger()


def is_database_sparse(status: MemberStatus) -> bool:
    """A migration leaves such a file. A rejoining voter would copy all its free pages."""
    maximum_used_bytes = min(_SPARSE_USED_SHARE * status.file_bytes, _SMALL_DATABASE_BYTES)
    return status.used_bytes < maximum_used_bytes and status.file_bytes > _SMALL_DATABASE_BYTES


class QuotaAlarm:
    """The alarm as one member sees it. `local_client` is connected only to that member."""

    def __init__(self, local_client: EtcdClient, quota_bytes: int) -> None:
        self.unready_reason = (
            f"etcd has reached its quota of {quota_bytes} bytes and refuses writes. The node "
            "frees unused space. If this persists, an operator must raise metadata_quota_bytes "
            "in cluster.toml and restart the voters"
        )
        self._client = local_client
        self._maximum_bytes = MAXIMUM_USED_SHARE * quota_bytes
        self._defragmented_revision = 0

    async def list_member_ids(self) -> list[int]:
        """Return the members that have raised the alarm. They may have left the cluster since."""
        request = rpc_pb2.AlarmRequest(action=rpc_pb2.AlarmRequest.GET, alarm=rpc_pb2.NOSPACE)
        response = await self._call_member("Alarm", request, WRITE_TIMEOUT_SECONDS)
        return [alarm.memberID for alarm in response.alarms]

    async def shrink_database(self, replacement_context: AbstractContextManager[None]) -> bool:
        """Drop the history and the member's free pages. Return whether its file fits the quota.

        etcd replaces the file within `replacement_context`.
        """
        status = await fetch_member_status(self._client)
        # etcd updates its count of used bytes only on a write, so that cannot predict the result.
        is_untried = status.revision != self._defragmented_revision
        if status.file_bytes > self._maximum_bytes and is_untried:
            request = rpc_pb2.CompactionRequest(revision=status.revision, physical=True)
            with suppress(MetadataUnavailableError):  # Another member may have requested it.
                await self._call_member("Compact", request, MAINTENANCE_TIMEOUT_SECONDS)
            await self.defragment_database(replacement_context)
            self._defragmented_revision = status.revision
            status = await fetch_member_status(self._client)
        return status.file_bytes <= self._maximum_bytes

    async def defragment_database(self, replacement_context: AbstractContextManager[None]) -> None:
        request = rpc_pb2.DefragmentRequest()
        with replacement_context:
            await self._call_member("Defragment", request, MAINTENANCE_TIMEOUT_SECONDS)

    async def clear_member_alarm(self, member_id: int) -> None:
        """A member whose file is still too large raises the alarm again, and then shrinks it."""
        request = rpc_pb2.AlarmRequest(
            action=rpc_pb2.AlarmRequest.DEACTIVATE, memberID=member_id, alarm=rpc_pb2.NOSPACE
        )
        await self._call_member("Alarm", request, WRITE_TIMEOUT_SECONDS)
        logger.info("etcd_quota_alarm_disarmed", member_id=f"{member_id:x}")

    async def _call_member(self, method: str, request: Any, timeout_seconds: float) -> Any:
        endpoint = await self._client.probe_quorum()
        return await endpoint.call(method, request, timeout_seconds)
