"""Real agents serve what a model of docs/rollouts.md says, under random operations and faults."""

import collections
import copy
import dataclasses
import random
from dataclasses import dataclass, field

import numpy as np
import pytest
from msgspec.structs import replace

from sparsefed.coordinator.rollouts import changes
from sparsefed.coordinator.rollouts.records import FLEET_PIN, Outcome
from sparsefed.coordinator.state.control import change_settings
from sparsefed.model.weights import compute_weights
from sparsefed.protocol.messages import Action, Reason
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR
from tests.support.coordinator_harness import AMPLE_SETTINGS, ROUND_SECONDS
from tests.support.devices.device_doubles import create_square_manifest
from tests.support.devices.in_process_fleet import Fault, InProcessDevice, OperatedCoordinator

pytestmark = pytest.mark.integration

# Five agents report comparisons. The smallest tier's never does, so no step may pass by itself.
AGENT_TIERS = (512,) * 5 + (128,)
SCRIPTED_NUMBER = len(AGENT_TIERS)
SITES = "site", "other"
STEP_COUNT = 120


@dataclass
class ServingModel:
    """The rules for a fleet that is too small for the gate."""

    first_version: int = 0
    """That of the current model."""
    rollback_version: int = 0
    undone_versions: set[int] = field(default_factory=set)
    pins: dict[str, int] = field(default_factory=dict)
    version: int | None = None
    """None: the head."""
    candidate_version: int | None = None
    percent: float = 0
    hold_end_time: float = 0.0
    is_promoted: bool = False

    def start_rollout(self, version, percent, head_version):
        self.version = head_version if self.version is None else self.version
        self.candidate_version, self.percent = version, percent

    def finish_rollout(self, is_promoted, time):
        if is_promoted:
            self.version, self.is_promoted = self.candidate_version, True
            self.hold_end_time = time + SECONDS_PER_DAY
        self.candidate_version = None

    def turn_gate_off(self):
        self.hold_end_time *= self.is_promoted

    def roll_back(self, target_version, new_version):
        self.undone_versions |= set(range(target_version + 1, new_version))
        self.pins = {site: pin for site, pin in self.pins.items() if pin <= target_version}
        self.version = None if self.version is None else new_version
        self.rollback_version, self.candidate_version, self.is_promoted = new_version, None, False

    def advance_time(self, time):
        if self.candidate_version is None and time >= self.hold_end_time:
            self.version = None

    def list_versions(self, site, reply):
        """Return the version that must forecast, and the baseline that may until it is held."""
        if (pin := self.pins.get(site, self.pins.get(FLEET_PIN))) is not None:
            return [pin]
        if self.candidate_version is not None and self.percent and reply.serving.uses_candidate:
            return [self.candidate_version, self.version]
        return [] if self.version is None else [self.version]


class ServingMachine:
    def __init__(self, coordinator, seed):
        self.coordinator, self.generator = coordinator, random.Random(seed)
        self.model, self.backup, self.change_count = ServingModel(), None, 0
        self.devices = [
            InProcessDevice(coordinator, credential, self.generator)
            for credential in coordinator.credentials[:SCRIPTED_NUMBER]
        ]
        for device in self.devices:
            row_count = 8 * (device.credential.tier == 512)
            device.trainer.measure_squared_errors = lambda *_, count=row_count: [1.0] * count
            # The unit's ID, which is otherwise random, selects the users of a candidate.
            number = device.credential.device_number
            coordinator.change_record(number, site=SITES[number == 0], unit_id=number.to_bytes(8))

    def run_step(self):
        weights = {
            self.train_versions: 6,
            self.run_contacts: 12,
            self.set_pin: 4,
            self.start_or_finish_rollout: 4,
            self.set_gate: 1,
            self.roll_back: 2,
            self.set_pause: 1,
            self.replace_model: 0.3,
            self.back_up_or_restore: 1,
            self.wait_without_contacts: 1,
            self.reboot_device: 1,
        }
        [step] = self.generator.choices(list(weights), list(weights.values()))
        step()
        self.run_leader()

    def run_leader(self, seconds=0.0):
        self.coordinator.run_leader(seconds)
        self.model.advance_time(self.coordinator.time)
        record = self.coordinator.view.rollouts
        running = record.running and (record.running.candidate_version, record.running.percent)
        candidate = self.model.candidate_version, self.model.percent
        assert running == (None if self.model.candidate_version is None else candidate)
        assert (record.serving_version, record.pins) == (self.model.version, self.model.pins)

    def choose_version(self):
        versions = range(self.model.first_version, self.coordinator.view.head.version + 1)
        valid_versions = [item for item in versions if item not in self.model.undone_versions]
        return self.generator.choice(valid_versions[-8:] + valid_versions[:1])

    def train_versions(self):
        """It can end late in a round, where a reply may have no download."""
        for _ in range(self.generator.randint(1, 3)):
            self.coordinator.stage_update(SCRIPTED_NUMBER)
            self.run_leader(ROUND_SECONDS - self.coordinator.time % ROUND_SECONDS)
        if self.generator.random() < 0.25:
            self.run_leader(0.9 * ROUND_SECONDS)

    def set_pin(self):
        if self.model.pins and self.generator.random() < 0.6:
            site, version = self.generator.choice(sorted(self.model.pins)), None
            del self.model.pins[site]
        else:
            site = self.generator.choice([*SITES, FLEET_PIN])
            version = self.model.pins[site] = self.choose_version()
        self.coordinator.apply_change(changes.set_pin, site, version)

    def start_or_finish_rollout(self):
        view = self.coordinator.view
        number = view.rollouts.started_count
        if self.model.candidate_version is None:
            version, percent = self.choose_version(), self.generator.choice([0, 50, 90])
            self.coordinator.apply_change(changes.start_rollout, version, (percent, 100), 1, number)
            self.model.start_rollout(version, percent, view.head.version)
        else:
            outcome = self.generator.choice([Outcome.PROMOTED, Outcome.ABORTED])
            self.coordinator.apply_change(changes.finish_rollout, number, outcome)
            self.model.finish_rollout(outcome is Outcome.PROMOTED, view.time)

    def set_gate(self):
        gate = self.generator.choice(["auto", "off"])
        self.coordinator.apply_change(changes.set_gate, gate)
        if gate == "off":
            self.model.turn_gate_off()

    def roll_back(self):
        version = self.choose_version()
        self.model.roll_back(version, self.coordinator.roll_back(version))

    def set_pause(self):
        is_paused = self.generator.random() < 0.4
        self.coordinator.apply_change(change_settings, lambda old: replace(old, paused=is_paused))

    def replace_model(self):
        seed = self.generator.getrandbits(16)
        self.coordinator.replace_model(dataclasses.replace(self.coordinator.manifest, seed=seed))
        version = self.coordinator.view.head.version
        self.model = ServingModel(version, version, self.model.undone_versions)

    def back_up_or_restore(self):
        if self.backup is None:
            self.backup = self.coordinator.create_backup(), copy.deepcopy(self.model)
        else:
            (backup, self.model), self.backup = self.backup, None
            self.coordinator.restore_backup(backup)

    def wait_without_contacts(self):
        hour_count = self.generator.choice([1, 13, 25])
        for _ in range(4):
            self.run_leader(hour_count * SECONDS_PER_HOUR / 4)

    def reboot_device(self):
        device = self.generator.choice(self.devices)
        served = describe_served(device)
        device.reboot()
        assert describe_served(device) == served

    def run_contacts(self):
        for device in self.generator.sample(self.devices, self.generator.choice([1, 2, 6])):
            self.check_contact(device, self.generator.choice([*Fault, *[None] * 4]))

    def check_contact(self, device, fault):
        earlier, epoch_id = describe_served(device), device.agent.head.get_identity().epoch_id
        was_following = (
            device.agent.model.assignment is None
            and earlier.version == device.agent.head.published_version
        )
        had_pending_update = device.agent.updates.pending is not None
        device.run_contact(fault)
        served, model = describe_served(device), self.model
        assert served.number >= earlier.number + (served.version != earlier.version)
        # A restore or a replacement can take a device's weights away.
        has_new_epoch = device.agent.head.get_identity().epoch_id != epoch_id
        kept_versions = {earlier.version, 0} if has_new_epoch else {earlier.version}
        if not device.replies:
            assert fault is not None
            assert served.version in kept_versions
            return

        reply, site = device.replies[-1], SITES[device is self.devices[0]]
        expected_versions = model.list_versions(site, reply)
        named_versions = expected_versions or {
            reply.head_version,
            *(part.to_version for item in device.replies for part in item.parts),
        }
        if served.version not in kept_versions:
            self.change_count += 1
            assert served.version in named_versions
            assert served.version not in model.undone_versions
        self.check_weights(device)
        if fault is not None:
            return
        if expected_versions:
            assert served.version == expected_versions[0]
        elif was_following and (reply.reason is Reason.ROUND_CLOSING or had_pending_update):
            # The newest rounds' versions may wait for the next contact.
            assert served.version == device.agent.head.published_version >= model.rollback_version
        else:
            assert served.version == reply.head_version

    def check_weights(self, device):
        served_model = device.agent.model
        if served_model.is_usable and served_model.published_version >= self.model.first_version:
            manifest = self.coordinator.manifest
            lattice = self.coordinator.read_lattice(served_model.published_version)
            size = manifest.shell_bounds[served_model.shell_count]
            expected = compute_weights(manifest, lattice[:size])
            np.testing.assert_array_equal(served_model.get_weights(), expected)


Served = collections.namedtuple("Served", "version number")


def describe_served(device):
    return Served(device.agent.model.published_version, device.agent.model.version)


@pytest.fixture
def coordinator(tmp_path):
    settings, tiers = replace(AMPLE_SETTINGS, quorum=1), (*AGENT_TIERS, 512)
    manifest = create_square_manifest(48)
    with OperatedCoordinator(tmp_path / "cluster", manifest, settings, tiers) as coordinator:
        yield coordinator


@pytest.mark.parametrize("seed", range(4))
def test_agents_serve_the_versions_of_the_model(coordinator, seed):
    machine = ServingMachine(coordinator, seed)
    for _ in range(STEP_COUNT):
        machine.run_step()
    assert machine.change_count >= 20


def test_pin_arrives_in_the_contact_that_sends_an_update_again(coordinator):
    machine = ServingMachine(coordinator, 0)
    for _ in range(3):
        coordinator.stage_update(SCRIPTED_NUMBER)
        coordinator.run_leader(ROUND_SECONDS)
    (device := machine.devices[0]).run_contact(Fault.LOST_UPLOAD)
    coordinator.apply_change(changes.set_pin, FLEET_PIN, 1)
    device.run_contact()
    assert device.replies[0].action is Action.UPLOAD
    assert (device.agent.model.published_version, device.agent.updates.pending) == (1, None)
