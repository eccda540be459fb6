"""Scripted devices that follow serving assignments, and the leader's loop with its rollouts."""

import dataclasses

import numpy as np

from sparsefed.compression.codec import add_payload
from sparsefed.coordinator.leader.rounds import advance_round
from sparsefed.coordinator.rollouts.leader import advance_rollouts
from sparsefed.model.weights import compute_shell_checksum
from sparsefed.protocol.messages import ShellProgress
from sparsefed.protocol.serving import USUAL_ERROR_LEVEL, Comparison
from sparsefed.version import VERSION_CODE
from tests.support.coordinator_harness import ROUND_SECONDS, ScriptedDevice


class ServingDevice(ScriptedDevice):
    def __init__(self, harness, number, tier):
        super().__init__(harness, number, tier)
        self.copies = [{} for _ in self.shells]
        self.assignment = None
        self.error_level = USUAL_ERROR_LEVEL
        self.error_percent = 100
        """What it reports for any candidate. None: it sends no comparison."""
        self.day_error_percent = None
        self.fields = {"agent_version": VERSION_CODE, "error_percent": 90}

    @property
    def serving_version(self):
        if (assignment := self.assignment) is None:
            return None
        return assignment.candidate_version if assignment.uses_candidate else assignment.version

    def get_lattice(self, version):
        shells = zip(self.shells, self.progress, self.copies, strict=True)
        return np.concatenate(
            [own if state.version == version else copies[version] for own, state, copies in shells]
        )

    async def request(self, **changes):
        assignment, fields = self.assignment, dict(self.fields)
        fields["serving_version"] = self.serving_version
        fields["shells"] = tuple(
            dataclasses.replace(progress, copy_versions=tuple(copies))
            for progress, copies in zip(self.progress, self.copies, strict=True)
        )
        if assignment and assignment.scores_candidate and self.error_percent:
            versions = assignment.version, assignment.candidate_version
            fields["comparison"] = Comparison(
                *versions,
                12,
                self.error_percent,
                error_level=self.error_level,
                day_error_percent=self.day_error_percent,
            )
        answer = await super().request(**fields | changes)
        self.assignment = answer.reply.serving
        for copies in self.copies:
            for version in copies.keys() - self._get_assigned_versions():
                del copies[version]
        return answer

    def receive_part(self, part, data):
        shell, version = self.shells[part.shell], self.progress[part.shell].version
        if part.offset + len(data) < part.size:
            super().receive_part(part, data)
        elif part.to_version < part.from_version:
            assert part.from_version == version
            copy = self.copies[part.shell][part.to_version] = shell.copy()
            add_payload(copy, self.buffers[part.shell][: part.offset] + data)
            assert compute_shell_checksum(copy) == part.checksum
            self.progress[part.shell], self.buffers[part.shell] = ShellProgress(version), b""
        else:
            if version in self._get_assigned_versions():
                self.copies[part.shell][version] = shell.copy()
            super().receive_part(part, data)

    def _get_assigned_versions(self):
        assignment = self.assignment
        return {assignment.version, assignment.candidate_version} if assignment else set()


def replace_devices(harness, tiers):
    harness.devices = [ServingDevice(harness, number, tier) for number, tier in enumerate(tiers)]


async def run_leader(harness, context=None, seconds=ROUND_SECONDS):
    """Move the clock, do all that is due, and return the record of the rollouts."""
    context, time = context or harness.context, (await harness.read_view()).time + seconds
    await harness.set_time(time)
    while await advance_round(
        harness.context, harness.publisher, view := await harness.read_view(), time
    ) or await advance_rollouts(context, view, time):
        pass
    return view.rollouts
