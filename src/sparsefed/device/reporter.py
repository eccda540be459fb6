"""What a check-in reports about the device's host and the quality of its model."""

import dataclasses
import functools
import math
from typing import NamedTuple

from sparsefed.device.agent import Agent
from sparsefed.device.host import Host
from sparsefed.device.serving.comparison import (
    CandidateComparison,
    Scorer,
    TrainerScorer,
    WeightsLoader,
)
from sparsefed.device.trainer import Trainer
from sparsefed.protocol.faults import DeviceFault
from sparsefed.protocol.messages import Action, CheckIn, Reply, round_error_percent
from sparsefed.protocol.serving import Comparison
from sparsefed.protocol.surges import SurgeCounts, decode_threshold
from sparsefed.protocol.widening import decode_widening
from sparsefed.units import SECONDS_PER_HOUR

_ERROR_RATIO_SECONDS = 6.0 * SECONDS_PER_HOUR
_VERSION_FACTOR = 1.5
_MAXIMUM_LOSS = 1e30


class _Errors(NamedTuple):
    """The fields of `CheckIn`."""

    error_percent: int | None = None
    regression_percent: int | None = None
    loss: float | None = None


class Reporter:
    """Sends the model's error (a few times a day) and surge counts until a gateway has them."""

    def __init__(self, agent: Agent, trainer: Trainer, host: Host) -> None:
        self._model, self._served_model = agent.head, agent.model
        self._comparison = CandidateComparison(agent.head, self._create_scorer)
        self._trainer = trainer
        self._host = host
        self._next_error_uptime = -math.inf
        self._held_version: int | None = None
        self._held_version_count = self._measured_version_count = 0
        self._unsent_errors = _Errors()
        self._sent_surge_counts: SurgeCounts | None = None

    def add_reports(self, check_in: CheckIn) -> CheckIn:
        error_percent, regression_percent, loss = self._measure_errors()
        is_busy, surge_counts = self._host.is_busy(), self._host.get_surge_counts()
        self._comparison.follow_assignment(self._served_model.assignment)
        # A host may return NumPy scalars, which the wire format does not encode.
        return dataclasses.replace(
            check_in,
            can_train=bool(self._host.has_training_data()) and not is_busy,
            faults=int(self._host.get_faults()) | (DeviceFault.BUSY.value if is_busy else 0),
            interval_seconds=round(float(self._host.get_interval_seconds())),
            error_percent=error_percent,
            regression_percent=regression_percent,
            loss=loss,
            surge_counts=None if surge_counts == self._sent_surge_counts else surge_counts,
            impact_counts=self._host.list_impact_counts(),
            comparison=None if is_busy else self._comparison.compare_versions(),
            cannot_compare=error_percent is not None and self._create_scorer() is None,
        )

    @property
    def has_unscored_candidate(self) -> bool:
        return self._comparison.is_unscored

    def compare_versions(self) -> Comparison | None:
        return None if self._host.is_busy() else self._comparison.compare_versions()

    def receive_reply(self, check_in: CheckIn, reply: Reply) -> None:
        self._sent_surge_counts = check_in.surge_counts or self._sent_surge_counts
        self._comparison.receive_assignment(self._served_model.assignment)
        self._host.record_impact_group(reply.impact_group, check_in.impact_counts)
        # A gateway may store no errors from a verdict query, or from a check-in to be repeated.
        has_errors = (
            check_in.error_percent,
            check_in.regression_percent,
            check_in.loss,
        ) != _Errors()
        if has_errors and check_in.pending is None and reply.action is not Action.CHECK_IN:
            self._unsent_errors = _Errors()

    def receive_threshold(self, reply: Reply) -> None:
        self._host.record_surge_threshold(decode_threshold(reply.surge_threshold))
        self._host.record_widening(decode_widening(reply.widening))

    def receive_emergency_stop(self, reply: Reply) -> None:
        """Any reply can turn widening off, but only that to a check-in turns it on again."""
        if decode_widening(reply.widening) == "off":
            self._host.record_widening("off")

    def _create_scorer(self) -> Scorer | None:
        if measure_errors := getattr(self._trainer, "measure_squared_errors", None):
            return TrainerScorer(measure_errors, self._host.get_wall_time())
        return self._host.create_scorer()

    def _measure_errors(self) -> _Errors:
        """Return the errors, if they are due."""
        now = self._host.get_uptime()
        if not self._model.is_usable or self._host.is_busy():
            return _Errors()
        is_new_version = self._model.version != self._held_version
        self._held_version_count += is_new_version
        self._held_version = self._model.version
        # A new model improves with each version, so its first reports are soon out of date.
        is_outdated = self._held_version_count >= _VERSION_FACTOR * self._measured_version_count
        # The gateway attributes a report to the version of its check-in.
        is_outdated |= is_new_version and self._unsent_errors != _Errors()
        if now < self._next_error_uptime and not is_outdated:
            return self._unsent_errors
        self._next_error_uptime = now + _ERROR_RATIO_SECONDS
        self._measured_version_count = self._held_version_count
        shell_count = self._model.shell_count
        if getattr(self._trainer, "ignores_seeded_shells", False):
            shell_count = self._model.count_unseeded_shells()
        get_weights: WeightsLoader = functools.partial(self._model.get_weights, None, shell_count)
        if prepare_ratio := getattr(self._trainer, "prepare_error_ratio", None):
            prepare_ratio()
            get_weights = functools.cache(get_weights)  # Any other trainer may change its array.
        percent = _convert_to_percent(self._trainer.measure_error_ratio(get_weights(), shell_count))
        regression_percent = None
        if measure_ratio := getattr(self._trainer, "measure_regression_ratio", None):
            regression_percent = _convert_to_percent(measure_ratio(get_weights(), shell_count))
        # A gateway stores no report without the first ratio, and the regression is a baseline too.
        percent = regression_percent if percent is None else percent
        loss = None
        if measure_loss := getattr(self._trainer, "measure_loss", None):
            loss = _round_loss(measure_loss(get_weights(), shell_count))
        self._unsent_errors = _Errors(percent, regression_percent, loss)
        return self._unsent_errors


def _round_loss(loss: float | None) -> float | None:
    return float(f"{loss:.2g}") if loss is not None and abs(loss) < _MAXIMUM_LOSS else None


def _convert_to_percent(ratio: float | None) -> int | None:
    return round_error_percent(ratio) if ratio is not None and ratio >= 0 else None
