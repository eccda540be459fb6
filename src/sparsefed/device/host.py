"""What the agent needs from the machine that runs it."""

import time

from sparsefed.device.serving.comparison import Scorer
from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.impact import ImpactCounts
from sparsefed.protocol.surges import SurgeCounts
from sparsefed.protocol.widening import Widening


class ModelFilesRequiredError(InputError):
    """From a program without its own `check_model`. It runs whichever model files it is given."""


class Host:
    """The real clocks of a machine that is never busy. Firmware and simulators subclass it."""

    def get_uptime(self) -> float:
        """Return seconds on a clock that never jumps. Its origin may change with each boot."""
        return time.clock_gettime(time.CLOCK_BOOTTIME)

    def get_wall_time(self) -> float:
        """Return Unix seconds. They may be wrong: they only shorten the wait after a reboot."""
        return time.time()

    def wait_for_late_packets(self, seconds: float) -> None:
        """Block before a connection that has reordered packets is closed."""
        time.sleep(seconds)

    def is_busy(self) -> bool:
        """Return whether the device needs its processor for its real job."""
        return False

    def has_training_data(self) -> bool:
        """Return whether the trainer has enough data. If not, the device gets no assignment."""
        return True

    def check_model(self, manifest: Manifest) -> None:
        """Raise InputError unless the program can restart with `manifest`, a new model."""
        raise ModelFilesRequiredError(
            "install its manifest.json with a program for it, and restart the agent"
        )

    def get_faults(self) -> int:
        """Return the `DeviceFault` bits for the next check-in."""
        return 0

    def get_interval_seconds(self) -> int:
        """Return the time between two rows, or 0. Only devices with the fleet's interval train."""
        return 0

    def get_surge_counts(self) -> SurgeCounts | None:
        """Return the newest counts. The agent sends them if they have changed."""
        return None

    def create_scorer(self) -> Scorer | None:
        """Return what compares two sets of weights on the rows from now on, if the host can."""
        return None

    def list_impact_counts(self) -> tuple[ImpactCounts, ...]:
        """Return the finished days that no gateway is known to have."""
        return ()

    def record_impact_group(self, group: int, sent_counts: tuple[ImpactCounts, ...]) -> None:
        """Receive the group under which to count, or 0, in the reply to `sent_counts`."""

    def record_surge_threshold(self, threshold: float | None) -> None:
        """Receive the probability above which to flag a surge. None withdraws the last one."""

    def record_widening(self, widening: Widening) -> None:
        """Receive the operator's choice of when to widen the link, with each check-in."""

    def record_coordinator_time(self, unix_time: float) -> None:
        """Receive the time of a reply, which is correct even if the wall clock is not."""

    def poll(self) -> None:
        """Do work that cannot wait for the end of training or of a transfer, such as forecasts."""

    def sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    def handle_interruption(self) -> None:
        """React to a logged error that stops all contacts for a minute. Raising ends the run."""

    def load_state(self) -> None:
        """Read the host's unread state files. The agent sends nothing while this raises OSError."""

    def save_state(self) -> None:
        """Store what the host has buffered. A first boot calls this before it drops its host."""
