"""Federated training for devices with a hard daily byte budget.

The names below are the public Python API. They are imported on first use, so that the command can
limit BLAS to one thread before NumPy loads.
"""

import importlib
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from sparsefed.cluster.config.cluster_config import connect_operator as connect_operator
    from sparsefed.device.agent import Agent as Agent
    from sparsefed.device.host import Host as Host
    from sparsefed.device.observer import Observer as Observer
    from sparsefed.device.routing.proxy import Proxy as Proxy
    from sparsefed.device.service import open_agent as open_agent
    from sparsefed.device.service import run_agent as run_agent
    from sparsefed.device.trainer import Trainer as Trainer
    from sparsefed.errors import InputError as InputError
    from sparsefed.model.layout import flatten_slice as flatten_slice
    from sparsefed.model.layout import unflatten_slice as unflatten_slice
    from sparsefed.model.manifest import Manifest as Manifest
    from sparsefed.model.manifest import TensorSpec as TensorSpec
    from sparsefed.operations.client import OperatorClient as OperatorClient
    from sparsefed.operations.connection import ClusterUnavailableError as ClusterUnavailableError
    from sparsefed.telemetry.measurements import Telemetry as Telemetry

_MODULES = {
    "Agent": "device.agent",
    "ClusterUnavailableError": "operations.connection",
    "Host": "device.host",
    "InputError": "errors",
    "Manifest": "model.manifest",
    "Observer": "device.observer",
    "OperatorClient": "operations.client",
    "Proxy": "device.routing.proxy",
    "Telemetry": "telemetry.measurements",
    "TensorSpec": "model.manifest",
    "Trainer": "device.trainer",
    "connect_operator": "cluster.config.cluster_config",
    "flatten_slice": "model.layout",
    "open_agent": "device.service",
    "run_agent": "device.service",
    "unflatten_slice": "model.layout",
}

__all__ = list(_MODULES)


def __getattr__(name: str) -> Any:
    if name not in _MODULES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(f"{__name__}.{_MODULES[name]}"), name)
