"""A real agent with a synthetic trainer, which records its side and stops at a chosen event."""

import contextlib

import numpy as np

import sparsefed
from sparsefed.compression.codec import add_payload
from sparsefed.protocol.messages import Action, CheckIn, Verdict


class PowerLoss(BaseException):
    pass


class RecordingAgent(sparsefed.Observer):
    def __init__(self, directory):
        self.directory = directory
        self.acknowledged_payloads = {}
        self.active_versions = []
        self.check_ins = []
        self.verdicts = []
        self._changes = []
        self.wait_replies = []

    def run_until(self, stop_event):
        """Run until a new update is about to be "sent", is "answered", or its verdict is "saved".

        `check_ins` and `verdicts` then have the events of this run.
        """
        self._stop_event, self._new_sequence = stop_event, None
        self.check_ins, self.verdicts, self.wait_replies = [], [], []
        self.contacts_without_training, self._is_assigned = 0, False
        with sparsefed.open_agent(self.directory, self) as agent, contextlib.suppress(PowerLoss):
            self._agent = agent
            sparsefed.run_agent(agent, self)

    def check_mass(self, *predecessors):
        """Assert produced = residual + acknowledged, for an agent without a pending update.

        The `predecessors` have recorded earlier runs in the same directory.
        """
        with sparsefed.open_agent(self.directory) as agent:
            assert agent.updates.pending is None
            mass = agent.updates.read_residual()
        for recorder in (*predecessors, self):
            for payload in recorder.acknowledged_payloads.values():
                add_payload(mass, payload)
            for change in recorder._changes:
                mass[: len(change)] -= change
        assert not mass.any()

    def train(self, weights, shell_count, step_count, learning_rate, seed, should_continue):
        weights += np.random.default_rng(seed).normal(0.002, 0.002, len(weights))
        return True

    def measure_error_ratio(self, weights, shell_count):
        return None

    def record_change(self, sequence, change):
        self._new_sequence = sequence
        self._changes.append(change.copy())

    def record_request(self, message, payload):
        self.active_versions.append(self._agent.model.version)
        if not isinstance(message, CheckIn):
            self._stop_at("sent", message.sequence)
        else:
            if message.sequence in self.acknowledged_payloads:
                self._stop_at("saved", message.sequence)
            self.check_ins.append(message)

    def record_failure(self, message, error):
        self.contacts_without_training += not self._is_assigned

    def record_reply(self, message, reply):
        self._is_assigned |= reply.action in (Action.TRAIN, Action.UPLOAD)
        if reply.action is Action.WAIT and not self._is_assigned:
            self.contacts_without_training += 1
            self.wait_replies.append(reply)
        if reply.verdict is not None:
            self.verdicts.append(reply.verdict)
        if reply.verdict is Verdict.ACKNOWLEDGED:
            self._stop_at("answered", reply.sequence)
            self.acknowledged_payloads[reply.sequence] = self._agent.updates.read_payload()

    def _stop_at(self, event, sequence):
        if (event, sequence) == (self._stop_event, self._new_sequence):
            raise PowerLoss
