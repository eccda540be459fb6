"""Runs the load against a cluster while something else injects faults.

1. Training: scripted clients and real agents on two models, with changes by an operator.
2. Scarcity: the budget is lowered, and new devices try to exceed it. Faults may continue.
3. Recovery: once every node is ready, new devices must produce new versions.
"""

import asyncio
import itertools
import random
import ssl
import time
from contextlib import aclosing, closing
from pathlib import Path
from typing import Any, NamedTuple

from sparsefed.budget.recipe import Recipe
from sparsefed.cluster.config.cluster_config import ClusterConfig, create_operator_client
from sparsefed.compression.update import Compression
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest
from sparsefed.operations.erasure import ERASURE_PATH
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.messages import DEFAULT_MODEL_ID
from sparsefed.protocol.privacy import Sharing
from sparsefed.protocol.tiers import TIERS

from . import added_model
from .added_model import ADDED_MODEL
from .gateways import Gateways
from .history import Enrollment, HistoryWriter, Model
from .operator_session import REVOKE_PATH, ROLLBACK_PATH, OperatorSession
from .real_agent import RealAgent
from .scripted_device import ScriptedDevice
from .serving_changes import SITES, change_serving

_SCARCITY_SECONDS = 30.0
_MAXIMUM_SPENDING_SECONDS = 60
_RECOVERY_TIMEOUT_SECONDS = 300.0
_AMPLE_DAILY_BYTES = 10**12
_SCARCE_BYTES_PER_PARAMETER = 4
_ONE_MODEL_DEVICE_COUNT = 20
_TWO_MODEL_DEVICE_COUNT = 10
_BOTH_MODEL_IDS = DEFAULT_MODEL_ID, ADDED_MODEL.model_id
_AGENT_COUNT = 3
_MAXIMUM_REVOKED_COUNT = 4
# The last quorum is more than the fleet, so that rounds abort.
_QUORUMS = (1, 5, 10, 15, 22, 1000)
_ROUND_SECONDS = (1.0, 1.5, 2.0)
# With this recipe the published weights follow from the updates by a formula of one line.
LINEAR_RECIPE = {
    "server_optimizer": "sgd",
    "downlink": "exact",
    "server_rate": 30.0,
    "rate_floor": 1.0,
    "full_rate_update_count": 1.0,
}
# A few such updates outweigh a partial sum, so the leader asks other nodes for one.
_DENSE_RECIPE = {"compression": Compression.EXACT, "uplink_density": 1.0}
_SPARSE_RECIPE = {name: getattr(Recipe(), name) for name in _DENSE_RECIPE}


class Load(NamedTuple):
    seconds: float
    """The duration of training and scarcity."""
    is_linear: bool
    is_dense: bool
    has_flash_errors: bool


async def record_history(config: ClusterConfig, directory: Path, seed: int, load: Load) -> None:
    """Record the three phases on a cluster without devices."""
    directory.mkdir(parents=True)
    with closing(HistoryWriter(directory)) as history:
        async with (
            aclosing(OperatorSession(config, history, seed)) as operator,
            aclosing(OperatorSession(config, history, seed, ADDED_MODEL)) as added_operator,
            asyncio.timeout(load.seconds + _RECOVERY_TIMEOUT_SECONDS),
            asyncio.TaskGroup() as tasks,
        ):
            recorder = _Recorder(config, directory, seed, history, operator, added_operator, tasks)
            await recorder.run(load)


class _Recorder:
    def __init__(
        self,
        config: ClusterConfig,
        directory: Path,
        seed: int,
        history: HistoryWriter,
        operator: OperatorSession,
        added_operator: OperatorSession,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._config = config
        self._directory = directory
        self._seed = seed
        self._history = history
        self._operator = operator
        self._added_operator = added_operator
        self._added_manifest = create_manifest(ForecasterConfig(added_model.PARAMETER_COUNT), seed)
        self._device_count = 0
        self._tasks = tasks
        self._generator = random.Random(seed)
        self._manifest = config.load_manifest()
        self._gateways = Gateways(config, history, seed)
        self._stop = asyncio.Event()
        self._devices: list[ScriptedDevice | RealAgent] = []
        self._device_tasks: list[asyncio.Task[None]] = []
        self._revocable: list[Credential] = []

    async def run(self, load: Load) -> None:
        end_time, operator = time.monotonic() + load.seconds, self._operator
        self._history.write_event(Model(self._manifest.to_json()))
        recipe = LINEAR_RECIPE if load.is_linear else {}
        await operator.change_settings(
            daily_bytes=_AMPLE_DAILY_BYTES,
            quorum=5,
            round_seconds=_ROUND_SECONDS[0],
            paused=False,
            recipe=(recipe | _DENSE_RECIPE if load.is_dense else recipe) or None,
        )
        await self._add_model(recipe)
        observer = self._tasks.create_task(self._observe_versions())
        credentials = await self._start_scripted_devices(_ONE_MODEL_DEVICE_COUNT)
        credentials += await self._start_scripted_devices(_TWO_MODEL_DEVICE_COUNT, _BOTH_MODEL_IDS)
        self._revocable = self._generator.sample(credentials, _MAXIMUM_REVOKED_COUNT)
        await self._start_scripted_devices(1, _BOTH_MODEL_IDS, sharing="none")
        await self._start_agents(1, sharing="none")
        await self._start_agents(_AGENT_COUNT, has_flash_errors=load.has_flash_errors)
        while time.monotonic() < end_time - _SCARCITY_SECONDS:
            for _ in range(self._generator.randint(1, 3)):
                await asyncio.sleep(self._generator.uniform(0.5, 3))
                version = (await operator.read_status())["version"]
                operator.write_event(await change_serving(self._config, self._generator, version))
            await asyncio.sleep(self._generator.uniform(0, 2))
            await self._make_random_change()

        daily_bytes = _SCARCE_BYTES_PER_PARAMETER * self._manifest.parameter_count
        await operator.change_settings(daily_bytes=daily_bytes, quorum=1, recipe=_SPARSE_RECIPE)
        for model_ids in _BOTH_MODEL_IDS[:1], _BOTH_MODEL_IDS[1:], _BOTH_MODEL_IDS:
            await self._start_scripted_devices(2, model_ids, is_greedy=True)
        agents = await self._start_agents(len(TIERS), is_rebooting=True)
        await asyncio.sleep(_SCARCITY_SECONDS)

        await operator.wait_until_ready()
        for _ in range(_MAXIMUM_SPENDING_SECONDS):
            if all(agent.has_spent_budget() for agent in agents):
                break
            await asyncio.sleep(1)
        await self._stop_devices()
        await self._publish_new_versions()
        observer.cancel()
        for session in operator, self._added_operator:
            await session.observe_versions()
            await session.record_final_states()

    async def _add_model(self, recipe: dict[str, Any]) -> None:
        """Its quorum follows from `minimum_update_count` alone."""
        manifest = self._added_manifest
        settings = {"budget_share": added_model.BUDGET_SHARE, "recipe": recipe | _SPARSE_RECIPE}
        with create_operator_client(self._config, _RECOVERY_TIMEOUT_SECONDS) as client:
            await asyncio.to_thread(client.add_model, ADDED_MODEL.name, manifest, None, **settings)
        self._added_operator.write_event(Model(manifest.to_json()))
        await self._added_operator.change_settings(
            quorum=1,
            minimum_update_count=added_model.MINIMUM_UPDATE_COUNT,
            round_seconds=_ROUND_SECONDS[-1],
            paused=False,
        )

    async def _make_random_change(self) -> None:
        operator, generator = self._operator, self._generator
        match generator.choice(["quorum", "round", "pause", "rollback", "rollback", "revoke"]):
            case "quorum":
                await operator.change_settings(quorum=generator.choice(_QUORUMS))
                await asyncio.sleep(4)
                await operator.change_settings(quorum=generator.choice(_QUORUMS[:-2]))
            case "round":
                await operator.change_settings(round_seconds=generator.choice(_ROUND_SECONDS))
            case "pause":
                await operator.change_settings(paused=True)
                await asyncio.sleep(2)
                await operator.change_settings(paused=False)
            case "rollback":
                version = (await operator.read_status())["version"]
                body = {
                    "target_version": generator.randint(0, version),
                    "observed_version": version,
                    "allow_below_quorum": generator.random() < 0.5,
                }
                await operator.apply_change(ROLLBACK_PATH, body)
            case "revoke" if self._revocable:
                path = generator.choice([REVOKE_PATH, ERASURE_PATH])
                await operator.apply_change(path, [self._revocable.pop().device_id])

    async def _publish_new_versions(self) -> None:
        await self._operator.change_settings(daily_bytes=_AMPLE_DAILY_BYTES)
        sessions = self._operator, self._added_operator
        last_versions = [(await session.read_status())["version"] + 3 for session in sessions]
        await self._start_scripted_devices(6, _BOTH_MODEL_IDS)
        for session, last_version in zip(sessions, last_versions, strict=True):
            while (await session.read_status())["version"] < last_version:
                await asyncio.sleep(0.5)
            await session.change_settings(paused=True)
        await self._stop_devices()
        await asyncio.sleep(2)  # A leader may still act on settings that it read before the pause.
        for session in sessions:
            while (await session.read_status())["is_sealed"]:
                await asyncio.sleep(0.5)

    async def _observe_versions(self) -> None:
        while True:
            await self._operator.observe_versions()
            await self._added_operator.observe_versions()
            await asyncio.sleep(0.5)

    async def _stop_devices(self) -> None:
        self._stop.set()
        await asyncio.gather(*self._device_tasks)
        await self._gateways.wait_until_idle()
        await asyncio.gather(*(device.resolve_pending_update() for device in self._devices))
        self._stop, self._devices = asyncio.Event(), []

    async def _start_scripted_devices(
        self,
        count: int,
        model_ids: tuple[int, ...] = (DEFAULT_MODEL_ID,),
        is_greedy: bool = False,
        sharing: Sharing = "updates",
    ) -> list[Credential]:
        """The models of one device send at the same time, so they race for its record."""
        credentials = await self._enroll_devices(count, sharing)
        for credential, model_id in itertools.product(credentials, model_ids):
            manifest = self._added_manifest if model_id else self._manifest
            device = ScriptedDevice(
                credential, manifest, self._gateways, self._seed, is_greedy, model_id
            )
            self._devices.append(device)
            self._device_tasks.append(self._tasks.create_task(device.run(self._stop)))
        return credentials

    async def _start_agents(
        self,
        count: int,
        is_rebooting: bool = False,
        has_flash_errors: bool = False,
        sharing: Sharing = "updates",
    ) -> list[RealAgent]:
        agents = []
        tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        identity_path = self._config.get_identity_path(self._config.nodes[0].name, "device")
        tls_context.load_cert_chain(identity_path)
        tls_context.num_tickets = 0
        for credential in await self._enroll_devices(count, sharing):
            agent = RealAgent(
                credential,
                self._manifest,
                self._directory / "agents" / credential.device_id,
                self._gateways,
                self._history,
                self._seed,
                is_rebooting,
            )
            agents.append(agent)
            coroutine = agent.run(self._stop, tls_context, has_flash_errors)
            self._device_tasks.append(self._tasks.create_task(coroutine))
        self._devices += agents
        return agents

    async def _enroll_devices(self, count: int, sharing: Sharing) -> list[Credential]:
        first_index, self._device_count = self._device_count, self._device_count + count
        rows = [
            (f"device-{index}", SITES[index % len(SITES)], TIERS[index % len(TIERS)])
            for index in range(first_index, first_index + count)
        ]
        with create_operator_client(self._config, _RECOVERY_TIMEOUT_SECONDS) as client:
            credentials = await asyncio.to_thread(client.enroll_devices, rows, sharing=sharing)
        numbers = {credential.device_id: credential.device_number for credential in credentials}
        sites = {numbers[device_id]: site for device_id, site, _ in rows}
        self._history.write_event(Enrollment(numbers, sites, sharing == "none"))
        return credentials
