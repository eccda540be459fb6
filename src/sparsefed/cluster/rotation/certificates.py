"""The operator's side of replacing the authorities and every node's certificates.

Nodes trust both authorities, then use the new certificates, then trust only the new authority.
etcd reads its authorities only at its start, so each step restarts the nodes, one at a time.
"""

import time
from collections.abc import Callable, Sequence
from contextlib import suppress

from msgspec.structs import replace

from sparsefed.cluster.config.certificates import check_authority_keys
from sparsefed.cluster.config.cluster_config import (
    ClusterConfig,
    Listener,
    NodeConfig,
    create_operator_client,
)
from sparsefed.cluster.node.membership import MEMBERSHIP_PATH, Membership
from sparsefed.cluster.rotation.certificate_route import CERTIFICATES_PATH, PROGRESS_PATH
from sparsefed.cluster.rotation.certificate_update import (
    CertificateUpdate,
    load_peer_authorities,
    save_update,
)
from sparsefed.cluster.rotation.progress import RotationProgress, RotationStep
from sparsefed.cluster.rotation.staging import StagedRotation
from sparsefed.coordinator.state.view import RestoreInProgressError
from sparsefed.errors import InputError
from sparsefed.operations.client import OperatorClient
from sparsefed.operations.connection import ClusterUnavailableError, UnknownRouteError

_POLL_SECONDS = 0.2
_READINESS_TIMEOUT_SECONDS = 10.0
_UPDATE_TIMEOUT_SECONDS = 25.0
_RESTART_TIMEOUT_SECONDS = 600.0
_KEPT_OPERATOR_KEYS_NOTICE = """\
The nodes' operator certificates are from the interrupted command, because clients trust only their
prepared authority. If a node's files have leaked since, prepare and rotate again afterwards."""
_STEP_RESULTS = {
    RotationStep.WIDENING: "trusts the old and the new authorities",
    RotationStep.REPLACEMENT: "uses its new certificates",
    RotationStep.NARROWING: "trusts only the new authorities",
}


def rotate_certificates(
    config: ClusterConfig,
    report_progress: Callable[[str], None],
    host_listeners: Sequence[Listener] = ("operator", "peer"),
) -> None:
    """Replace the device authority and those of `host_listeners` by new ones."""
    listeners: set[Listener] = {"device", *host_listeners}
    rotation = StagedRotation(config)
    is_prepared = rotation.is_prepared()
    # The clients that have prepared for one operator authority would refuse a second.
    if _end_interrupted_rotation(config, report_progress) and is_prepared:
        listeners.discard("operator")
        report_progress(_KEPT_OPERATOR_KEYS_NOTICE)
    rotation.add_listeners(listeners)
    _run_steps(config, rotation, report_progress)


def prepare_rotation(config: ClusterConfig, report_progress: Callable[[str], None]) -> None:
    """Add the next rotation's operator authority to the directory. No node gets a key yet."""
    _end_interrupted_rotation(config, report_progress)
    StagedRotation(config).prepare_operator_authority()


def register_authorities(config: ClusterConfig) -> RotationProgress:
    """Merge the directory's progress with the cluster's. Raise InputError if either is outdated."""
    if (rotation := StagedRotation(config)).exists:
        return _record_progress(config, rotation.get_progress())
    is_finished = len(load_peer_authorities(config)) == 1
    step = RotationStep.FINISHED if is_finished else RotationStep.REPLACEMENT
    return _record_progress(
        config, RotationProgress.from_authority(config.load_authority("device"), step)
    )


def issue_current_certificates(config: ClusterConfig, node: NodeConfig) -> None:
    """Give a new node certificates that all others accept, also during a rotation."""
    rotation = StagedRotation(config)
    rotation.issue_certificates(node, replaces_existing=True)
    if rotation.exists:
        step = register_authorities(config).step
        save_update(config, node.name, rotation.create_update(node, step))


def _end_interrupted_rotation(
    config: ClusterConfig, report_progress: Callable[[str], None]
) -> bool:
    """Abandon or finish it, once every node is ready. Return whether one was finished.

    It never counts as the requested rotation, because its keys may have leaked since.
    """
    check_authority_keys(config)
    _repeat_widening(config)
    _wait_until_ready(config, _READINESS_TIMEOUT_SECONDS)
    if not (rotation := StagedRotation(config)).exists:
        return False
    if register_authorities(config).step is RotationStep.WIDENING:
        rotation.abandon_keys()
        return False
    _run_steps(config, rotation, report_progress)  # Devices may have the new authority.
    report_progress("The interrupted rotation is finished.")
    return True


def _repeat_widening(config: ClusterConfig) -> None:
    """A node that has returned with an old directory cannot reach those with new certificates."""
    rotation = StagedRotation(config)
    if not rotation.exists:
        return
    if (progress := register_authorities(config)).step is not RotationStep.REPLACEMENT:
        return
    for node in config.nodes:
        update = replace(rotation.create_update(node, RotationStep.WIDENING), progress=progress)
        node_config = replace(config, nodes=(node,))
        # The caller's readiness check names a node that does not accept the update.
        with (
            create_operator_client(node_config, retry_seconds=0) as client,
            suppress(ConnectionError, InputError),
        ):
            if not client.request("PUT", CERTIFICATES_PATH, update, bool):
                _wait_for_restart(config, node, update)


def _run_steps(
    config: ClusterConfig, rotation: StagedRotation, report_progress: Callable[[str], None]
) -> None:
    for step, result in _STEP_RESULTS.items():
        current_step = _record_progress(config, rotation.get_progress(step)).step
        if step < min(current_step, RotationStep.NARROWING):
            continue
        for node in config.nodes:
            rotation.issue_certificates(node)
            update = rotation.create_update(node, current_step)
            save_update(config, node.name, update)
            _install_update(config, node, update)
            report_progress(f"{node.name} {result}.")
    _record_progress(config, rotation.get_progress(RotationStep.FINISHED))
    rotation.adopt_keys()


def _record_progress(config: ClusterConfig, progress: RotationProgress) -> RotationProgress:
    with create_operator_client(config) as client:
        return client.request("PUT", PROGRESS_PATH, progress, RotationProgress)


def _install_update(config: ClusterConfig, node: NodeConfig, update: CertificateUpdate) -> None:
    """Return once `node` runs with `update`, and the cluster can spare the next node."""
    _wait_for_restart(config, node, update)
    _wait_until_ready(config, _RESTART_TIMEOUT_SECONDS)


def _wait_for_restart(config: ClusterConfig, node: NodeConfig, update: CertificateUpdate) -> None:
    with create_operator_client(replace(config, nodes=(node,)), _RESTART_TIMEOUT_SECONDS) as client:
        while not client.request("PUT", CERTIFICATES_PATH, update, bool, _UPDATE_TIMEOUT_SECONDS):
            time.sleep(_POLL_SECONDS)


def _wait_until_ready(config: ClusterConfig, timeout_seconds: float) -> None:
    """A slow node counts as ready: it votes, and it serves devices again when it is needed."""
    deadline = time.monotonic() + timeout_seconds
    with create_operator_client(config, _READINESS_TIMEOUT_SECONDS) as client:
        while True:
            try:
                _check_no_node_is_leaving(client)
                nodes = client.get_status().nodes
            except ClusterUnavailableError as error:
                if (message := RestoreInProgressError.MESSAGE) in str(error):
                    raise InputError(f"{message}. Then repeat this command") from error
                if time.monotonic() > deadline:
                    raise
                continue
            if {node.name for node in nodes} != {node.name for node in config.nodes}:
                raise InputError("a node was added or removed meanwhile; repeat the command")
            if not (names := [node.name for node in nodes if not (node.is_ready or node.is_slow)]):
                return
            if time.monotonic() > deadline:
                raise InputError(
                    f"the rotation of certificates needs every node; once {', '.join(names)} is "
                    "ready or removed, repeat the command"
                )
            time.sleep(_POLL_SECONDS)


def _check_no_node_is_leaving(client: OperatorClient) -> None:
    """Such a node must not get new keys, and does not become ready again after a restart."""
    with suppress(UnknownRouteError):  # A single node has no such route.
        if names := client.request("GET", MEMBERSHIP_PATH, None, Membership).leaving_names:
            raise InputError(
                f"the removal of {min(names)} is unfinished; "
                f"run 'sparsefed cluster remove-node {min(names)}' first"
            )
