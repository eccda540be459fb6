"""A budget that a command accepts gives a device an assignment."""

import pytest

from sparsefed.budget.settings import Settings
from sparsefed.cluster.config.creation import create_cluster
from sparsefed.coordinator.state.control import apply_settings
from sparsefed.errors import InputError
from sparsefed.local_cluster.launcher import create_local_node
from sparsefed.model.manifest import Manifest, TensorSpec
from tests.support.devices.device_coordinator import ThreadedCoordinator
from tests.support.devices.device_doubles import VirtualDevice, count_acknowledgements, run_devices

MANIFEST = Manifest((TensorSpec("weight", (450, 1_000), initial_scale=0.1),), widths=(1.0,))
SMALLEST_DAILY_BYTES = 9_074
REFUSAL = r"daily_bytes 9,073 does not pay for one contact"


def test_smallest_accepted_budget_trains(tmp_path):
    too_small = Settings(daily_bytes=SMALLEST_DAILY_BYTES - 1)
    with pytest.raises(InputError, match=REFUSAL):
        create_cluster(
            tmp_path / "refused", [create_local_node("node")], MANIFEST, settings=too_small
        )
    settings = Settings(daily_bytes=SMALLEST_DAILY_BYTES)
    with ThreadedCoordinator(tmp_path / "accepted", MANIFEST, settings, [512]) as coordinator:
        device = VirtualDevice(coordinator, coordinator.credentials[0])
        run_devices([device], coordinator.time + 60)
        device.close()
        assert count_acknowledgements(device) == 1
        with pytest.raises(InputError, match=REFUSAL):
            apply_settings(MANIFEST, coordinator.view, too_small)
