"""Compares what `status` shows with what the simulated devices have really done."""

import math
from collections import Counter

import pytest

from sparsefed.budget.costs import CONTACT_OVERHEAD_BYTES
from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.protocol.messages import CheckIn
from sparsefed.simulation.devices import federated_device
from sparsefed.simulation.devices.recorder import DeviceRecorder
from sparsefed.simulation.run.clock import ClockClient
from sparsefed.simulation.run.shard import Shard
from sparsefed.simulation.run.shard_layout import ShardLayout
from sparsefed.simulation.scenario.definition import load_scenario
from sparsefed.simulation.scenario.setup import create_setup
from sparsefed.units import SECONDS_PER_DAY
from tests.support.operated_cluster import OperatedCluster
from tests.support.simulations import write_scenario

pytestmark = pytest.mark.integration

TIMEOUT_SECONDS = 120
OUTAGE = {"at_day": 0.35, "kind": "outage", "site_share": 0.5, "duration_days": 0.4}
FLEET = {
    "device_count": 36,
    "site_count": 6,
    "site_size_skew": 0.5,
    "availability": 1,
    "response_loss": 0.1,
    "events": [OUTAGE, {"at_day": 0.3, "kind": "wipe", "site_share": 0.4}],
}
OPERATOR_DAY = 0.4
RESERVATION_BYTES = 210_000
"""Bounds what a power loss adds to a meter with a budget of 10 MB, for this model's payloads."""
STRAY_BYTES = 61_100
"""Bounds what can follow a timeout: the first window of 32 KiB, and 16 retransmissions."""


class DeviceTruth(DeviceRecorder):
    """One device's own view of its contacts, its wipe and its wire bytes."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.wire_bytes = Counter()
        self.reply = self.wipe_day = None
        self.has_request = self.has_unanswered_request = self.has_reported_wipe = False
        self.reported_bytes = Counter()
        self.timeout_count = 0
        self._answered_bytes = Counter()

    def record_request(self, message, payload):
        super().record_request(message, payload)
        self.has_request = self.has_unanswered_request = True

    def record_reply(self, message, reply):
        super().record_reply(message, reply)
        self.reply, self.has_unanswered_request = reply, False
        self.has_reported_wipe = self.wipe_day is not None
        if isinstance(message, CheckIn) and reply.assignment:
            self.reported_bytes = self._answered_bytes
        self._answered_bytes = self.wire_bytes.copy()

    def record_failure(self, message, error):
        super().record_failure(message, error)
        self.timeout_count += isinstance(error, TimeoutError)

    def record_wire_bytes(self, bytes_by_day):
        super().record_wire_bytes(bytes_by_day)
        self.wire_bytes.update(bytes_by_day)

    def record_wipe(self, day):
        super().record_wipe(day)
        self.wipe_day = day

    @property
    def failure_count(self):
        return self._totals.failure_count

    @property
    def reboot_count(self):
        return self._totals.reboot_count

    def has_complete_count(self):
        """The simulator records a connection's wire bytes when it closes."""
        return not self._link.is_connected

    def is_overdue(self, time):
        return time > self.reply.next_check_in + 2 * math.ceil(self.reply.round_seconds)


def check_device(device, truth, quarantined_ids, counts):
    day = int(device.time // SECONDS_PER_DAY)
    assert (device.state == "quarantined") == (device.device_id in quarantined_ids)
    if not truth.has_request:
        assert device.state in ("never_seen", "quarantined")
    elif not truth.has_unanswered_request and truth.wipe_day is None:
        is_shown_overdue = "missed its check-in" in device.diagnosis
        assert is_shown_overdue == truth.is_overdue(device.time), device
        assert device.state in ("silent" if is_shown_overdue else "active", "quarantined"), device
    counts[device.state] += 1

    if "state directory is lost" in device.diagnosis:
        assert truth.wipe_day == day, device
        counts["wiped"] += 1
    else:
        assert not (truth.has_reported_wipe and truth.wipe_day == day), device

    if truth.wipe_day is None and truth.has_complete_count():
        # The meter assumes retransmissions after a failure, and its count arrives a contact late.
        wire_bytes = truth.wire_bytes[day]
        maximum_bytes = 1.1 * wire_bytes + truth.failure_count * CONTACT_OVERHEAD_BYTES
        maximum_bytes += truth.reboot_count * RESERVATION_BYTES + truth.timeout_count * STRAY_BYTES
        assert truth.reported_bytes[day] <= device.metered_bytes <= maximum_bytes, device
        assert not device.is_over_budget or wire_bytes > device.daily_bytes, device


def check_site(site, devices, truths, has_had_outage, time, counts):
    seen = [truths[device.device_number] for device in devices if device.last_contact]
    if any(truth.has_unanswered_request or truth.has_reported_wipe for truth in seen):
        assert not site.has_outage or has_had_outage, devices
    else:
        is_silent = bool(seen) and all(truth.is_overdue(time) for truth in seen)
        assert site.has_outage == (is_silent and has_had_outage), devices
    counts["outage"] += site.has_outage


@pytest.mark.parametrize("reboots_per_day", [0, 12])
def test_no_shown_state_is_false(tmp_path, monkeypatch, reboots_per_day):
    truths = {}
    monkeypatch.setattr(
        federated_device,
        "DeviceRecorder",
        lambda number, *arguments: truths.setdefault(number, DeviceTruth(number, *arguments)),
    )
    recipe = {"maximum_daily_contacts": 24, "shortest_round_seconds": 900, "step_count": 1}
    training = {"daily_bytes": 10_000_000, "recipe": recipe}
    fleet_table = FLEET | {"reboots_per_day": reboots_per_day}
    path = write_scenario(tmp_path, seed=1, days=1.0, fleet=fleet_table, training=training)
    setup = create_setup(load_scenario(path))
    cluster = LocalCluster.create(
        tmp_path / "cluster",
        1,
        setup.manifest,
        setup.settings,
        simulated_start_time=setup.start_time,
    )
    quarantined_ids, counts = set(), Counter()
    with cluster, cluster.create_operator_client() as client:
        operator = OperatedCluster(cluster, client)
        layout = ShardLayout(setup, 1, tmp_path, False, TIMEOUT_SECONDS)
        [assignment] = layout.enroll_shards(cluster.config, [0])
        outage_sites = {
            profile.site
            for profile in assignment.profiles
            if any(event.kind == "outage" for event in profile.events)
        }
        shard = Shard(assignment)
        with ClockClient(cluster.config, setup.scenario, 0, 1, TIMEOUT_SECONDS) as clock:
            window = clock.join_run()
            while window.start < setup.end_time:
                shard.run_window(window.start, window.end)
                window = clock.finish_window(window)
                devices, fleet = list(client.list_devices()), client.get_fleet()
                for device in devices:
                    check_device(device, truths[device.device_number], quarantined_ids, counts)
                day = setup.get_day(window.start)
                for name, site in fleet.sites.items():
                    has_had_outage = name in outage_sites and day > OUTAGE["at_day"]
                    site_devices = [device for device in devices if device.site == name]
                    check_site(site, site_devices, truths, has_had_outage, fleet.time, counts)
                if day >= OPERATOR_DAY and not quarantined_ids:
                    for name, device in {device.site: device for device in devices}.items():
                        operator.read_output("configure", "--site", name, "--daily-bytes", 200_000)
                        operator.read_output("quarantine", "--device", device.device_id)
                        quarantined_ids.add(device.device_id)
            shard.write_output(observes_cluster=False)

    assert {"active", "silent", "quarantined", "wiped", "outage"} <= set(+counts)
    assert not any(site.has_outage for site in fleet.sites.values())
