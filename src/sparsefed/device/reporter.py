"""What a check-in reports about the device's host and the quality of its model."""

import dataclasses
import math
from collections.abc import Callable

from sparsefed.device.host import Host
from sparsefed.device.local_model import LocalModel
from sparsefed.device.trainer import Trainer
from sparsefed.protocol.faults import DeviceFault
from sparsefed.protocol.messages import CheckIn, Reply, round_error_percent
from sparsefed.protocol.surges import SurgeCounts, decode_threshold
from sparsefed.units import SECONDS_PER_HOUR

_ERROR_RATIO_SECONDS = 6.0 * SECONDS_PER_HOUR
_VERSION_FACTOR = 1.5


class Reporter:
    """Sends the model's error a few times a day, and surge counts until a gateway has them."""

    def __init__(self, model: LocalModel, trainer: Trainer, host: Host) -> None:
        self._model = model
        self._trainer = trainer
        self._host = host
        self._next_error_uptime = -math.inf
        self._held_version: int | None = None
        self._held_version_count = self._measured_version_count = 0
        self._sent_surge_counts: SurgeCounts | None = None

    def add_reports(self, check_in: CheckIn) -> CheckIn:
        error_percent, regression_percent = self._measure_errors()
        is_busy, surge_counts = self._host.is_busy(), self._host.get_surge_counts()
        return dataclasses.replace(
            check_in,
            can_train=self._host.has_training_data() and not is_busy,
            faults=self._host.get_faults() | (DeviceFault.BUSY.value if is_busy else 0),
            interval_seconds=self._host.get_interval_seconds(),
            error_percent=error_percent,
            regression_percent=regression_percent,
            surge_counts=None if surge_counts == self._sent_surge_counts else surge_counts,
        )

    def receive_reply(self, check_in: CheckIn, reply: Reply) -> None:
        self._sent_surge_counts = check_in.surge_counts or self._sent_surge_counts
        self._host.record_surge_threshold(decode_threshold(reply.surge_threshold))

    def _measure_errors(self) -> tuple[int | None, int | None]:
        """Return the error in percent of the baseline's and of the regression's, if it is due."""
        now = self._host.get_uptime()
        if not self._model.is_trained or self._host.is_busy():
            return None, None
        self._held_version_count += self._model.version != self._held_version
        self._held_version = self._model.version
        # A new model improves with each version, so its first reports are soon out of date.
        is_outdated = self._held_version_count >= _VERSION_FACTOR * self._measured_version_count
        if now < self._next_error_uptime and not is_outdated:
            return None, None
        self._next_error_uptime = now + _ERROR_RATIO_SECONDS
        self._measured_version_count = self._held_version_count
        percent = self._measure_percent(self._trainer.measure_error_ratio)
        measure_ratio = getattr(self._trainer, "measure_regression_ratio", None)
        if percent is None or measure_ratio is None:
            return percent, None
        return percent, self._measure_percent(measure_ratio)

    def _measure_percent(self, measure_ratio: Callable[..., float | None]) -> int | None:
        ratio = measure_ratio(self._model.get_weights(), self._model.shell_count)
        return round_error_percent(ratio) if ratio is not None and ratio >= 0 else None
