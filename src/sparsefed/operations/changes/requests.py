"""The client's side of a model replacement and of a change to a site."""

import time
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from sparsefed.budget.settings import apply_changes
from sparsefed.budget.sites import SiteSettings
from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest
from sparsefed.operations.changes.messages import (
    MODEL_PATH,
    SITES_PATH,
    UNDO_PATH,
    ModelRequest,
    SiteRequest,
    UndoRequest,
)
from sparsefed.operations.client import OperatorClient
from sparsefed.operations.cluster_status import ClusterStatus

_POLL_SECONDS = 0.25
# After this many rounds without a quorum, waiting for the next one is unlikely to help.
_MAXIMUM_ABORTED_COUNT = 2


def update_site(client: OperatorClient, site: str, **changes: object) -> SiteSettings:
    """Change fields of the `SiteSettings` of `site`, and return those now in force."""
    with client.order_changes():
        while True:
            revision = client.request("GET", "/v1/settings/revision", None, int)
            request = SiteRequest(site, changes, revision)
            if (fields := client.request("PATCH", SITES_PATH, request, object)) is not None:
                return msgspec.convert(fields, SiteSettings)


def replace_model(
    client: OperatorClient,
    manifest: Manifest,
    initial_weights: NDArray[np.float32] | None,
    setting_changes: dict[str, Any],
    allow_below_quorum: bool,
    observed_status: ClusterStatus | None = None,
) -> bool:
    """Return once the cluster trains `manifest`: True, or False if it already did.

    `setting_changes` are in force in both cases. Pass `observed_status` if `manifest` derives from
    the model of that status.
    """
    first_status = observed_status or client.get_status()
    weights = None if initial_weights is None else initial_weights.astype("<f4").tobytes()
    request = ModelRequest(
        manifest.to_json(), weights, setting_changes, allow_below_quorum, first_status.model_version
    )
    with client.order_changes():
        while client.request_binary("PUT", MODEL_PATH, request, bool):
            _wait_for_open_head(client, first_status, allow_below_quorum)
        status = _complete_settings(client, setting_changes)
    return status.model_version != first_status.model_version


def undo_replacement(
    client: OperatorClient, setting_changes: dict[str, Any], allow_below_quorum: bool
) -> int:
    """Return once the cluster trains its previous model: the version whose weights it has."""
    status = client.get_status()
    if (version := status.previous_model_version) is None:
        raise InputError(
            "the cluster has no previous model: "
            + (
                "release 0.2.0 replaced it, and only a backup from before that has it"
                if status.model_version
                else "its model has never been replaced"
            )
        )
    request = UndoRequest(version, setting_changes, allow_below_quorum, status.model_version)
    with client.order_changes():
        while client.request("PUT", UNDO_PATH, request, bool):
            _wait_for_open_head(client, status, allow_below_quorum)
        _complete_settings(client, setting_changes)
    return version


def _complete_settings(client: OperatorClient, changes: dict[str, Any]) -> ClusterStatus:
    """Apply `changes` if the model was published without them. Return the status before that."""
    status = client.get_status()
    if apply_changes(status.settings, changes) != status.settings:
        client.update_settings(**changes)
    return status


def _wait_for_open_head(
    client: OperatorClient, first_status: ClusterStatus, allow_below_quorum: bool
) -> None:
    time.sleep(_POLL_SECONDS)
    while _must_wait(client.get_status(), first_status, allow_below_quorum):
        time.sleep(_POLL_SECONDS)


def _must_wait(
    status: ClusterStatus, first_status: ClusterStatus, allow_below_quorum: bool
) -> bool:
    if status.model_version != first_status.model_version:
        return False
    if status.is_sealed:
        return True
    if allow_below_quorum or not 0 < status.staged_update_count < status.plan.quorum:
        return False
    aborted_count = status.aborted_count - first_status.aborted_count
    # A simulated clock can stand still.
    if status.settings.paused or status.is_simulated or aborted_count >= _MAXIMUM_ABORTED_COUNT:
        raise InputError(
            f"version {status.version} has {status.staged_update_count:,} acknowledged updates, "
            f"fewer than the quorum of {status.plan.quorum:,}. They must be applied before the "
            "model is replaced: wait for the next version, or pass --allow-below-quorum"
        )
    return True
