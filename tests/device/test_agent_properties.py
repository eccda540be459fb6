"""Real agents against the real admission core, over a network that loses, repeats and reorders.

Every step that writes can lose power at any one of its writes, before or after the write lands.
"""

import contextlib
import dataclasses
import tempfile
from pathlib import Path

import numpy as np
import xxhash
from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, invariant, precondition, rule

from sparsefed.budget.recipe import Recipe
from sparsefed.budget.settings import Settings
from sparsefed.compression.codec import add_payload
from sparsefed.device.agent import Agent
from sparsefed.protocol.messages import Action, CheckIn, Verdict
from tests.support.devices.device_coordinator import ThreadedCoordinator
from tests.support.devices.device_doubles import (
    CrashingStorage,
    MassObserver,
    NoiseTrainer,
    PowerLoss,
    create_square_manifest,
)

MANIFEST = create_square_manifest(32)
ROUND_SECONDS = 4 * 3_600
SETTINGS = Settings(
    daily_bytes=1_000_000, quorum=1, round_seconds=ROUND_SECONDS, recipe=Recipe(server_rate=64.0)
)
TIERS = (128, 512)

device_indices = st.sampled_from(range(len(TIERS)))
deliveries = st.sampled_from(["whole"] * 3 + ["request_lost", "response_lost", "cut"])
crashes = st.none() | st.tuples(st.integers(0, 7), st.booleans())


class Device:
    def __init__(self, credential):
        self.credential = credential
        self.storage = CrashingStorage()
        self.observer = MassObserver(MANIFEST.parameter_count)
        self.reboot()

    def reboot(self):
        self.agent = Agent(self.credential, MANIFEST, self.storage, self.observer)

    @contextlib.contextmanager
    def schedule_crash(self, crash):
        if crash is not None:
            self.storage.crash_countdown, self.storage.is_write_durable = crash
        try:
            yield
        except PowerLoss:
            self.reboot()
        self.storage.crash_countdown = None


class AgentMachine(RuleBasedStateMachine):
    def __init__(self):
        super().__init__()
        self.directory = tempfile.TemporaryDirectory()
        self.coordinator = ThreadedCoordinator(Path(self.directory.name), MANIFEST, SETTINGS, TIERS)
        self.devices = [Device(credential) for credential in self.coordinator.credentials]
        self.sent_requests = []
        self.charges = {}

    @rule(
        index=device_indices,
        check_in=deliveries,
        upload=deliveries,
        crash=crashes,
        scale=st.sampled_from([0.001, 0.01, 0.3, np.nan, 1e9]),
        is_late=st.booleans(),
    )
    def run_contact(self, index, check_in, upload, crash, scale, is_late):
        device = self.devices[index]
        with device.schedule_crash(crash):
            reply = self.check_in(device, check_in)
            if reply and reply.action is Action.CHECK_IN:
                reply = self.check_in(device, check_in)
            if reply is None or reply.action not in (Action.TRAIN, Action.UPLOAD):
                return
            if reply.action is Action.TRAIN:
                assert device.agent.is_ready_for(reply)
                device.agent.train(NoiseTrainer(scale), reply, lambda: True)
            if is_late:
                self.finish_round()
            if header := device.agent.updates.pending:
                self.exchange(device, header, device.agent.updates.read_payload(), upload)

    @rule(index=device_indices)
    def run_faultless_round(self, index):
        self.run_contact(index, "whole", "whole", None, 0.01, False)
        self.finish_round()

    @precondition(lambda self: self.sent_requests)
    @rule(age=st.integers(1, 8))
    def deliver_delayed_request(self, age):
        self.deliver(*self.sent_requests[-min(age, len(self.sent_requests))])

    @rule()
    def finish_round(self):
        self.coordinator.set_time(self.coordinator.time + ROUND_SECONDS)

    @rule(index=device_indices)
    def reboot(self, index):
        self.devices[index].reboot()

    @invariant()
    def mass_reconciles(self):
        for device in self.devices:
            device.observer.assert_mass_reconciles(device.agent.updates)
            assert Verdict.SUPERSEDED not in device.observer.verdicts.values()
            assert device.observer.lost_names == []

    @invariant()
    def active_versions_are_published_and_increase(self):
        for device in self.devices:
            lattice = device.agent.head.get_lattice()
            published = self.coordinator.read_lattice(device.agent.model.version)
            np.testing.assert_array_equal(lattice, published[: len(lattice)])
            assert device.observer.activations == sorted(device.observer.activations)

    def teardown(self):
        with self.directory, self.coordinator:
            for device in self.devices:
                reply = self.check_in(device, "whole")
                if reply.action is Action.UPLOAD:
                    updates = device.agent.updates
                    self.exchange(device, updates.pending, updates.read_payload(), "whole")
                assert device.agent.updates.pending is None
            self.finish_round()
            self.mass_reconciles()
            self.assert_acknowledged_updates_are_applied_once()

    def assert_acknowledged_updates_are_applied_once(self):
        versions = self.coordinator.read_versions()
        sums = np.zeros((len(versions), MANIFEST.parameter_count), "<i8")
        for device in self.devices:
            for header, payload in device.observer.list_acknowledged_updates():
                add_payload(sums[header.base_version], payload)
        for record, total in zip(versions, sums, strict=True):
            shells = np.split(total, MANIFEST.shell_bounds[1:-1])
            assert record.sum_digests == [xxhash.xxh3_128_digest(shell.data) for shell in shells]

    def check_in(self, device, delivery):
        message = device.agent.create_check_in(device.credential.day, 0, 0)
        return self.exchange(device, message, b"", delivery)

    def exchange(self, device, message, payload, delivery):
        """Return the reply if the device received all of the response."""
        agent, request = device.agent, (device.credential.device_number, message, payload)
        self.sent_requests.append(request)
        if delivery == "request_lost":
            return None
        reply, parts = self.deliver(*request)
        if delivery == "response_lost":
            return None
        device.observer.record_reply(message, reply)
        agent.receive_verdict(reply)
        for part, data in zip(reply.parts, parts, strict=True):
            half = len(data) // 2
            agent.head.receive_part(part, data[:half])
            if delivery == "cut":
                break
            agent.head.receive_part(
                dataclasses.replace(part, offset=part.offset + half), data[half:]
            )
        agent.report_activation()
        if delivery == "cut":
            return None
        if isinstance(message, CheckIn):
            agent.finish_transfer(reply)
        return reply

    def deliver(self, device_number, message, payload):
        reply, parts = self.coordinator.handle_message(device_number, message, payload)
        assert reply.charged_bytes <= reply.daily_bytes
        if isinstance(message, CheckIn) and reply.parts:
            # Only the first delivery of a transfer may add its download to the ledger.
            key = device_number, reply.day, reply.transfer_number
            first_parts = self.charges.setdefault(key, reply.parts)
            assert sum(p.length for p in reply.parts) <= sum(p.length for p in first_parts)
        return reply, parts


TestAgentMachine = AgentMachine.TestCase
TestAgentMachine.settings = settings(max_examples=40, stateful_step_count=30)
