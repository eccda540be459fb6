"""The findings of a node that cannot read the metadata, on which the health table depends."""

from collections.abc import Sequence

from sparsefed.coordinator.state.view import ModelChangedError, RestoreInProgressError
from sparsefed.operations.health.activities import Severity
from sparsefed.operations.health.findings import Finding
from sparsefed.operations.node import NodeStatus
from sparsefed.storage.metadata import MetadataUnavailableError

_OPERATOR_MARKER = "An operator must"


def explain_unready_reason(unready_reason: str | None) -> list[Finding]:
    """Return the findings for a token that cannot be verified, from what `/readyz` tells anyone."""
    reason, marker, action = (unready_reason or "").partition(_OPERATOR_MARKER)
    report = f"It reports: {reason.rstrip('. ')}. " if reason else ""
    advice = f"{report}Each node's /readyz has its state. Devices keep forecasting."
    texts = [(f"{marker}{action}.", "")] if marker else []
    texts.append(("This node cannot read the metadata.", advice))
    return [Finding("unavailable", Severity.CRITICAL, *text) for text in texts]


def explain_unavailability(
    error: MetadataUnavailableError, nodes: Sequence[NodeStatus]
) -> list[Finding]:
    """Return what only an operator can resolve first. The text of a store's error is for logs."""
    texts = []
    for node in nodes:
        reason, marker, action = (node.unready_reason or "").partition(_OPERATOR_MARKER)
        if marker:
            texts.append((f"{marker}{action}.", f"{node.name} reports: {reason.strip()}"))
    voters = [node for node in nodes if node.is_voter]
    lost_names = [node.name for node in voters if not node.is_reachable]
    if isinstance(error, RestoreInProgressError | ModelChangedError):
        cause, advice = f"This node serves nothing: {error}.", ""
    elif lost_names:
        names = " and ".join(lost_names)
        cause = f"This node has no metadata quorum without {names}."
        # A node that needs an operator may well be running.
        advice = "" if texts else f"Start {names}, or repair the network."
    else:
        cause = "This node cannot read the metadata."
        advice = "If this lasts, read its log, and open the dashboard of another node."
    texts.append((cause, f"{advice} Devices keep forecasting.".lstrip()))
    return [Finding("unavailable", Severity.CRITICAL, *text) for text in dict(texts).items()]
