"""Notifications from the agent, for logs and for the audit."""

import logging
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sparsefed.protocol.messages import CheckIn, Reply, UpdateHeader

_logger = logging.getLogger(__name__)


class Observer:
    """Ignores every event. Arrays are valid only during the call and must not be modified."""

    def record_request(self, message: CheckIn | UpdateHeader, payload: bytes) -> None:
        """The device is about to send `message`."""

    def record_reply(self, message: CheckIn | UpdateHeader, reply: Reply) -> None:
        """The device received `reply` to `message` and has not yet acted on it."""

    def record_failure(self, message: CheckIn | UpdateHeader | None, error: Exception) -> None:
        """An exchange failed. `message` is None if the device did not start a request."""

    def record_budget_wait(self, seconds: float) -> None:
        """A contact is due, but the wire meter allows none for `seconds`."""

    def record_insufficient_budget(
        self, daily_bytes: int, required_bytes: int, is_gateway: bool
    ) -> None:
        """A contact is due, but its worst case of `required_bytes` exceeds a whole day's budget.

        `is_gateway` is False if the TCP peer is a proxy or a load balancer.
        """

    def record_change(self, sequence: int, change: NDArray[np.int32]) -> None:
        """`change` becomes produced mass if the update `sequence` is saved, which happens next."""

    def record_sample(self, epsilon: float) -> None:
        """The device has counted a randomized sample. It trains and draws it next."""

    def record_dropped_change(self, cause: str) -> None:
        """A local change was dropped before it became produced mass."""

    def record_update(self, header: UpdateHeader, payload: bytes) -> None:
        """The device is about to save this pending update together with its residual."""

    def record_late_acknowledgement(self, sequence: int) -> None:
        """A restored backup holds the refused update `sequence`, which leaves the residual next."""

    def record_activation(
        self, version: int, shell_count: int, lattice: NDArray[np.signedinteger]
    ) -> None:
        """The device now trains the first `shell_count` shells of `version`.

        Unless `record_serving` has named other weights, it also forecasts with them.
        """

    def record_serving(
        self, number: int, version: int, shell_count: int, lattice: NDArray[np.signedinteger]
    ) -> None:
        """An assignment, or its end, lets `version` forecast as the `model_version` `number`."""

    def record_epoch(self, epoch_id: int) -> None:
        """Later events belong to `epoch_id`. Before the first call, they belong to epoch 0."""

    def record_retirement(
        self, residual: NDArray[np.int32], acknowledged_update: UpdateHeader | None
    ) -> None:
        """The model is about to be replaced, and `residual` is never sent.

        It includes the pending update, unless that is `acknowledged_update`. After a power loss,
        the call can be repeated with the same residual.
        """

    def record_state_loss(self, name: str, cause: str) -> None:
        """The device discarded the content of the state file `name`."""


class _ModelLogger(logging.LoggerAdapter[logging.Logger]):
    def process(self, msg: Any, kwargs: Any) -> tuple[str, Any]:
        return f"model {(self.extra or {})['model']}: {msg}", kwargs


class LoggingObserver(Observer):
    """Writes to the standard `logging` module what explains a device's behavior."""

    _logger: logging.Logger | _ModelLogger = _logger

    def __init__(self, model_name: str | None = None) -> None:
        """`model_name` starts each message of an added model."""
        if model_name:
            self._logger = _ModelLogger(_logger, {"model": model_name})

    def record_reply(self, message: CheckIn | UpdateHeader, reply: Reply) -> None:
        if reply.verdict is not None:
            verdict, reason = reply.verdict.name.lower(), reply.verdict_reason.name.lower()
            self._logger.info("update %d is %s (reason: %s)", reply.sequence, verdict, reason)
        if isinstance(message, CheckIn):
            self._logger.info(
                "checked in at version %d: action %s (reason: %s), %d bytes to download, "
                "next check-in in %.0f s",
                reply.head_version,
                reply.action.name.lower(),
                reply.reason.name.lower(),
                sum(part.length for part in reply.parts),
                reply.next_check_in - reply.time,
            )

    def record_failure(self, message: CheckIn | UpdateHeader | None, error: Exception) -> None:
        self._logger.warning("the contact failed: %s", error)

    def record_budget_wait(self, seconds: float) -> None:
        self._logger.info("the daily budget is spent; it renews within %.0f s", seconds)

    def record_insufficient_budget(
        self, daily_bytes: int, required_bytes: int, is_gateway: bool
    ) -> None:
        self._logger.error(
            "the device makes no contact: with the retransmissions after a link failure, one%s can "
            "take %d bytes, and the daily budget is %d; raise daily_bytes, enroll the device "
            "again, and delete its files 'budget' and 'state/meter'",
            "" if is_gateway else " through a proxy or a load balancer",
            required_bytes,
            daily_bytes,
        )

    def record_sample(self, epsilon: float) -> None:
        _logger.info("spent the privacy allowance on an update with epsilon %g", epsilon)

    def record_dropped_change(self, cause: str) -> None:
        self._logger.warning("dropped a local change: %s", cause)

    def record_update(self, header: UpdateHeader, payload: bytes) -> None:
        if not payload:  # The codec omits zeros.
            self._logger.warning(
                "update %d is zero, so the model learns nothing from it: 'train' must change "
                "'weights' in place, and the initial weights need nonzero gradients",
                header.sequence,
            )

    def record_late_acknowledgement(self, sequence: int) -> None:
        self._log_acknowledgement(sequence)

    def record_activation(
        self, version: int, shell_count: int, lattice: NDArray[np.signedinteger]
    ) -> None:
        self._logger.info("activated version %d with %d shells", version, shell_count)

    def record_serving(
        self, number: int, version: int, shell_count: int, lattice: NDArray[np.signedinteger]
    ) -> None:
        _logger.info(
            "serving version %d with %d shells, as number %d", version, shell_count, number
        )

    def record_epoch(self, epoch_id: int) -> None:
        self._logger.info("the cluster is in epoch %d", epoch_id)

    def record_retirement(
        self, residual: NDArray[np.int32], acknowledged_update: UpdateHeader | None
    ) -> None:
        if acknowledged_update is not None:
            self._log_acknowledgement(acknowledged_update.sequence)
        self._logger.info(
            "the model is replaced; retired its residual of %d nonzero values with the sum %d",
            np.count_nonzero(residual),
            residual.sum(dtype=np.int64),
        )

    def record_state_loss(self, name: str, cause: str) -> None:
        self._logger.warning("lost the state file %r: %s", name, cause)

    def _log_acknowledgement(self, sequence: int) -> None:
        self._logger.info("update %d is acknowledged (reason: none)", sequence)
