"""Random pins and rollouts. They use the product's client, which orders repeated attempts."""

import asyncio
import random
import time
from collections.abc import Callable
from typing import Any

import msgspec

from sparsefed.cluster.config.cluster_config import ClusterConfig, create_operator_client
from sparsefed.errors import InputError
from sparsefed.operations.client import OperatorClient

from .history import Operation

SITES = "site-0", "site-1", "site-2", "site-3"
SERVING_METHODS = "set_pin", "set_gate", "start_rollout", "finish_rollout"
"""Each is the `Operation.path` of its calls, whose body has the keyword arguments."""
_RETRY_SECONDS = 300.0
# No step ends by itself during a run.
_STEP_SECONDS = 36_000.0


async def call_client(config: ClusterConfig, method: str, **arguments: Any) -> Operation:
    """Call a method of `OperatorClient` until a node accepts or rejects it."""
    start = time.monotonic()
    with create_operator_client(config, _RETRY_SECONDS) as client:
        function: Callable[..., object] = getattr(OperatorClient, method)
        try:
            result = await asyncio.to_thread(function, client, **arguments)
        except InputError as error:
            return Operation(start, time.monotonic(), method, arguments, False, str(error))
    return Operation(start, time.monotonic(), method, arguments, True, msgspec.to_builtins(result))


async def change_serving(
    config: ClusterConfig, generator: random.Random, head_version: int
) -> Operation:
    """Make one change. Its version may be one that a rollback has undone."""
    version = generator.randint(max(head_version - generator.choice([1, 3, 30]), 0), head_version)
    site = generator.choice([*SITES, None])
    steps = [generator.choice([0, 50, 90]), 100]
    changes: list[tuple[str, dict[str, Any]]] = [
        ("set_pin", {"site": site, "version": version}),
        ("set_pin", {"site": site, "version": None}),
        ("set_pin", {"site": None, "version": None}),
        ("start_rollout", {"version": version, "steps": steps, "step_seconds": _STEP_SECONDS}),
        ("finish_rollout", {"is_promoted": generator.random() < 0.5}),
        ("set_gate", {"gate": "off"}),
    ]
    method, arguments = generator.choices(changes, weights=[3, 2, 1, 4, 3, 1])[0]
    return await call_client(config, method, **arguments)
