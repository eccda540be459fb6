"""Requests to the operator API of random nodes. Changes and observations are recorded."""

import asyncio
import hashlib
import io
import random
import ssl
import time
from contextlib import suppress
from http import HTTPStatus
from typing import Any

import aiohttp
import msgspec
import numpy as np

from sparsefed.cluster.config.cluster_config import ClusterConfig, NodeConfig
from sparsefed.protocol.messages import DEFAULT_MODEL_ID
from sparsefed.protocol.models import AnnouncedModel

from .history import AnyEvent, FinalState, HistoryWriter, Observation, Operation

SETTINGS_PATH = "/v1/settings"
ROLLBACK_PATH = "/v1/rollback"
REVOKE_PATH = "/v1/devices/revoke"
_RETRY_SECONDS = 0.2
_TIMEOUT = aiohttp.ClientTimeout(total=25, connect=2)


def compute_record_digest(record: dict[str, Any]) -> str:
    return hashlib.sha256(msgspec.json.encode(record)).hexdigest()


class OperatorSession:
    def __init__(
        self,
        config: ClusterConfig,
        history: HistoryWriter,
        seed: int,
        added_model: AnnouncedModel | None = None,
    ) -> None:
        self._model_id = added_model.model_id if added_model else DEFAULT_MODEL_ID
        self._query = {"model": added_model.name} if added_model else {}
        self._nodes = config.nodes
        self._history = history
        self._generator = random.Random(seed)
        self._observed_version = 0
        tls_context = ssl.create_default_context(cafile=config.get_authority_path("operator"))
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=tls_context, force_close=True),
            headers={"Authorization": f"Bearer {config.load_operator_token()}"},
            timeout=_TIMEOUT,
        )

    async def aclose(self) -> None:
        await self._session.close()

    async def read_status(self) -> Any:
        return msgspec.json.decode(await self._read("/v1/status"))

    async def change_settings(self, **changes: object) -> None:
        """Like the product's client, name the revision, so that a delayed attempt has no effect."""
        start, result = time.monotonic(), None
        while result is None:
            revision = int(await self._read(f"{SETTINGS_PATH}/revision"))
            path = f"{SETTINGS_PATH}?revision={revision}"
            status, content = await self._request("PATCH", path, changes)
            if status != HTTPStatus.OK:
                raise ValueError(f"the cluster rejected the settings {changes}: {content.decode()}")
            result = msgspec.json.decode(content)
        self.write_event(Operation(start, time.monotonic(), SETTINGS_PATH, changes, True, result))

    async def apply_change(self, path: str, body: object) -> None:
        """Repeat a request until a node accepts or rejects it."""
        start = time.monotonic()
        status, content = await self._request("POST", path, body)
        is_accepted = status == HTTPStatus.OK
        result = msgspec.json.decode(content) if is_accepted else content.decode()
        self.write_event(Operation(start, time.monotonic(), path, body, is_accepted, result))

    async def observe_versions(self) -> None:
        """Record the versions that are new since the last call."""
        records = await self._list_records(self._observed_version + 1)
        end = time.monotonic()
        lattices = {item["version"]: await self._read_lattice(item["version"]) for item in records}
        self._observed_version += len(records)
        self.write_event(Observation(end, records, lattices))

    async def wait_until_ready(self) -> None:
        for node in self._nodes:
            await self._read("/readyz", node)

    async def record_final_states(self) -> None:
        """Read every version from every node."""
        for node in self._nodes:
            records = await self._list_records(1, node)
            page = msgspec.json.decode(await self._read("/v1/devices/search/0", node))
            state = FinalState(
                node=node.name,
                record_digests={item["version"]: compute_record_digest(item) for item in records},
                lattice_digests={
                    version: hashlib.sha256(await self._read_lattice(version, node)).hexdigest()
                    for version in range(1, len(records) + 1)
                },
                staged_updates=msgspec.json.decode(await self._read("/v1/staged-updates", node)),
                device_ids=[item["device_id"] for item in page["devices"]],
            )
            self.write_event(state)

    def write_event(self, event: AnyEvent) -> None:
        """Record `event` for this session's model."""
        self._history.write_event(msgspec.structs.replace(event, model_id=self._model_id))

    async def _list_records(
        self, first_version: int, node: NodeConfig | None = None
    ) -> list[dict[str, Any]]:
        """A record is a JSON array, of which the checks need these leading fields."""
        names = ("version", "time", "update_counts", "sum_digests", "checksums", "moves", "recipe")
        rows = msgspec.json.decode(await self._read(f"/v1/versions/{first_version}", node))
        return [dict(zip((*names, "quorum", "rollback_target"), row, strict=False)) for row in rows]

    async def _read_lattice(self, version: int, node: NodeConfig | None = None) -> bytes:
        content = await self._read(f"/v1/lattice/{version}", node)
        return bytes(np.load(io.BytesIO(content)).astype(np.int8, casting="equiv"))

    async def _read(self, path: str, node: NodeConfig | None = None) -> bytes:
        status, content = await self._request("GET", path, None, node)
        if status != HTTPStatus.OK:
            raise ValueError(f"GET {path} returned status {status}: {content.decode()}")
        return content

    async def _request(
        self, method: str, path: str, body: object, node: NodeConfig | None = None
    ) -> tuple[int, bytes]:
        while True:
            url = f"https://{(node or self._generator.choice(self._nodes)).operator_address}{path}"
            with suppress(aiohttp.ClientError, OSError):
                request = self._session.request(method, url, params=self._query, json=body)
                async with request as response:
                    if response.status != HTTPStatus.SERVICE_UNAVAILABLE:
                        return response.status, await response.read()
            await asyncio.sleep(_RETRY_SECONDS)
