"""The `local` baseline: a device that learns only from its own telemetry."""

import numpy as np
from numpy.typing import NDArray

from sparsefed.model.weights import compute_weights
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.tiers import get_shell_count
from sparsefed.simulation.devices.device import ShardContext, SimulatedDevice
from sparsefed.simulation.scenario.fleet import DeviceProfile


class LocalDevice(SimulatedDevice):
    """Trains its own weights as often as the plan would select it, and sends nothing."""

    def __init__(
        self, context: ShardContext, profile: DeviceProfile, credential: Credential
    ) -> None:
        super().__init__(context, profile, credential)
        plan = context.plan
        self._period_seconds = plan.tiers[profile.tier].period_slots * plan.round_seconds
        self._shell_count = min(
            get_shell_count(profile.tier, context.setup.manifest), plan.maximum_shell_count
        )
        self._weights: NDArray[np.float32] | None = None
        self.due_time += self._generator.uniform(0, self._period_seconds)

    def run_steps(self, end_time: float, window_start: float) -> bool:
        while self.due_time < end_time:
            self._train_weights()
            self._release_fits()
            self.due_time += self._period_seconds
        return False

    def get_held_model(self) -> tuple[int, int]:
        return 0, self._shell_count

    def reboot(self, time: float) -> None:
        self.totals.reboot_count += 1

    def wipe(self, time: float) -> None:
        self._weights = None

    def shut_down(self) -> None:
        """There is no connection to close and no mass to reconcile."""

    def _get_trained_weights(self) -> NDArray[np.float32] | None:
        return None if self._weights is None else self._weights.copy()

    def _train_weights(self) -> None:
        manifest, recipe = self._context.setup.manifest, self._context.plan.recipe
        if self._weights is None:
            lattice = np.zeros(manifest.shell_bounds[self._shell_count], manifest.index_dtype)
            self._weights = compute_weights(manifest, lattice)
        self._create_forecaster(lambda: self.due_time).train(
            self._weights,
            self._shell_count,
            recipe.step_count,
            recipe.learning_rate,
            int(self._generator.integers(2**63)),
            should_continue=lambda: True,
        )
