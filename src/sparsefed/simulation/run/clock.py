"""A participant in the cluster's simulated clock."""

import contextlib
import math
import threading
from typing import Self

from sparsefed.cluster.config.cluster_config import ClusterConfig, create_operator_client
from sparsefed.coordinator.clock.simulated_clock import WindowOptions
from sparsefed.coordinator.fleet.records import Window
from sparsefed.operations.connection import ClusterUnavailableError
from sparsefed.simulation.scenario.definition import Scenario

_JOINING_WINDOW_INDEX = -1
_HEARTBEAT_SECONDS = 3.0
_NEGLIGIBLE_PROBABILITY = 1e-3


def compute_early_seal_cohort_limit(scenario: Scenario) -> int:
    """Return the size from which a cohort is hardly ever wholly online, and so never completes.

    Such a cohort would pay for a second barrier in each round without any effect.
    """
    fleet = scenario.fleet
    if fleet.availability == 1 or scenario.cluster.faults:  # Faults also start in mid-round.
        return fleet.device_count + 1
    return math.ceil(math.log(_NEGLIGIBLE_PROBABILITY, fleet.availability))


class ClockClient:
    """Finishes windows. As a context manager, it renews its lease while a window takes long."""

    def __init__(
        self,
        config: ClusterConfig,
        scenario: Scenario,
        index: int,
        count: int,
        timeout_seconds: float,
    ) -> None:
        self._early_seal_cohort_limit = compute_early_seal_cohort_limit(scenario)
        self._config = config
        self._identity = index, count
        self._client = create_operator_client(config, timeout_seconds)
        self._finished_index = _JOINING_WINDOW_INDEX - 1
        self._is_waiting = False
        self.has_missed_windows = False
        self._stopped = threading.Event()

    def __enter__(self) -> Self:
        threading.Thread(target=self._send_heartbeats, name="heartbeat", daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopped.set()
        self._client.close()

    def join_run(self) -> Window:
        """Return the first window, once every participant has enrolled its devices."""
        return self._wait_for_window_after(_JOINING_WINDOW_INDEX, (0.0,))

    def finish_window(
        self, window: Window, wall_clock_errors: tuple[float, ...] = (0.0,)
    ) -> Window:
        """Return the next window, once all participants and the leader have finished this one."""
        return self._wait_for_window_after(window.index, wall_clock_errors)

    def _wait_for_window_after(self, index: int, wall_clock_errors: tuple[float, ...]) -> Window:
        options = WindowOptions(self._early_seal_cohort_limit, wall_clock_errors)
        self._is_waiting = True
        while (
            window := self._client.finish_window(*self._identity, index, options)
        ).index <= index:
            pass
        self.has_missed_windows |= window.index > index + 1
        self._finished_index, self._is_waiting = index, False
        return window

    def _send_heartbeats(self) -> None:
        with create_operator_client(self._config, _HEARTBEAT_SECONDS) as client:
            while not self._stopped.wait(_HEARTBEAT_SECONDS):
                if not self._is_waiting:
                    with contextlib.suppress(ClusterUnavailableError):
                        client.finish_window(*self._identity, self._finished_index)
