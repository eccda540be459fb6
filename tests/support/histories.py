"""Builds small histories without a cluster, so that a test can make either side misbehave."""

from dataclasses import dataclass, field, replace
from itertools import pairwise

import numpy as np
import xxhash

from sparsefed.audit import events
from sparsefed.audit.checker import audit_histories
from sparsefed.audit.history import HistoryWriter, compute_lattice_checksums
from sparsefed.audit.parts import audit_part, merge_parts, split_histories
from sparsefed.compression.codec import encode_dense
from sparsefed.compression.update import Compression
from sparsefed.protocol.messages import (
    Action,
    Assignment,
    CheckIn,
    Part,
    Reply,
    ShellProgress,
    UpdateHeader,
    Verdict,
    compute_digest,
)

BOUNDS = (0, 8, 20, 40)
DAILY_BYTES = 10_000
UPLOAD_BYTES = 100
UPLOAD_LIMITS = (20, 45, UPLOAD_BYTES)
PART_BYTES = 50


@dataclass
class SentUpdate:
    device_number: int
    header: UpdateHeader
    payload: bytes
    values: np.ndarray


@dataclass
class DeviceState:
    residual: np.ndarray = field(default_factory=lambda: np.zeros(BOUNDS[-1], np.int64))
    pending: SentUpdate | None = None
    sequence: int = 0
    version: int = 0
    transfer_number: int = 1
    charged_bytes: int = 0


def create_lattice(version):
    return np.full(BOUNDS[-1], version, np.int8)


def compute_checksums(version):
    return compute_lattice_checksums(create_lattice(version), BOUNDS)


class ScriptedRun:
    """Each method records one step of a correct device or coordinator."""

    def __init__(self, directory, **description):
        self.directory = directory
        self.writer = HistoryWriter(
            directory,
            events.RunDescription(BOUNDS, DAILY_BYTES, upload_limits=UPLOAD_LIMITS, **description),
        )
        self.devices = {}
        self.claims = []
        self.epoch = 0, 0
        """The ID and the first version."""
        self.generator = np.random.default_rng(1)

    def get_device(self, number):
        return self.devices.setdefault(number, DeviceState())

    def send_check_in(self, number, spent_bytes=0, **fields):
        device = self.get_device(number)
        pending = device.pending and device.pending.header
        shells = (ShellProgress(device.version),) * 3
        check_in = CheckIn(
            device.sequence, pending, device.transfer_number, 0, spent_bytes, 0, shells, **fields
        )
        self.writer.record_request(number, check_in)

    def receive_reply(self, number, **fields):
        device = self.get_device(number)
        defaults = {
            "time": 0.0,
            "day": 0,
            "daily_bytes": DAILY_BYTES,
            "charged_bytes": device.charged_bytes,
            "head_version": len(self.claims),
            "sequence": device.sequence,
            "transfer_number": device.transfer_number,
            "next_check_in": 0.0,
            "round_seconds": 1.0,
        }
        self.writer.record_reply(number, Reply(**defaults | fields))

    def receive_assignment(self, number, shell_count=3):
        """Record a reply with a catch-up and an assignment, at the charge that the device has."""
        parts = self.list_parts(number)
        upload_bytes = UPLOAD_LIMITS[shell_count - 1]
        assignment = Assignment(shell_count, 1.0, 1, 0.1, Compression.EXACT, 4, 999, upload_bytes)
        self.receive_reply(number, action=Action.TRAIN, parts=parts, assignment=assignment)

    def list_parts(self, number):
        version, head = self.get_device(number).version, len(self.claims)
        return tuple(
            Part(shell, version, head, 0, PART_BYTES, PART_BYTES, checksum)
            for shell, checksum in enumerate(compute_checksums(head))
            if version < head
        )

    def charge_transfer(self, number, shell_count=3):
        download_bytes = PART_BYTES * len(self.list_parts(number))
        self.get_device(number).charged_bytes += download_bytes + UPLOAD_LIMITS[shell_count - 1]

    def activate_version(self, number, version):
        self.get_device(number).version = version
        self.writer.record_activation(number, version, create_lattice(version))

    def upload_update(self, number, shell_count=3):
        """Check in, catch up, train and send an update. Its verdict is left to the caller."""
        device = self.get_device(number)
        self.send_check_in(number)
        self.charge_transfer(number, shell_count)
        self.receive_assignment(number, shell_count)
        self.activate_version(number, len(self.claims))
        device.transfer_number += 1
        return self.send_update(number, shell_count)

    def send_update(self, number, shell_count=3):
        device, size = self.get_device(number), BOUNDS[shell_count]
        change = self.generator.integers(-99, 100, size)
        self.writer.record_production(number, change)
        device.residual[:size] += change
        values = np.zeros(BOUNDS[-1], np.int64)
        values[:size] = device.residual[:size] * (self.generator.random(size) < 0.5)
        device.residual -= values
        device.sequence += 1
        payload = encode_dense(values)
        header = UpdateHeader(
            device.sequence, device.version, shell_count, len(payload), compute_digest(payload)
        )
        device.pending = SentUpdate(number, header, payload, values)
        self.writer.record_request(number, header, payload)
        return device.pending

    def receive_verdict(self, update, verdict, **fields):
        device = self.get_device(update.device_number)
        self.receive_reply(update.device_number, verdict=verdict, **fields)
        if verdict is Verdict.REFUSED:
            device.residual += update.values
        device.pending = None

    def contribute_update(self, number, shell_count=3, verdict=Verdict.ACKNOWLEDGED):
        update = self.upload_update(number, shell_count)
        self.receive_verdict(update, verdict)
        return update

    def wipe_device(self, number):
        self.record_mass(number)
        self.writer.record_wipe(number, day=0)
        self.devices[number] = DeviceState(charged_bytes=self.devices[number].charged_bytes)

    def record_mass(self, number):
        device = self.devices[number]
        pending = (device.pending.header, device.pending.payload) if device.pending else (None, b"")
        self.writer.record_mass(number, device.residual, *pending)

    def publish_version(self, updates, quorum=1, counted_updates=None):
        """Record the sum of `updates`, with the counts of `counted_updates` if they differ."""
        sums = sum((update.values for update in updates), np.zeros(BOUNDS[-1], "<i8"))
        widths = [update.header.shell_count for update in counted_updates or updates]
        counts = tuple(sum(width > shell for width in widths) for shell in range(3))
        digests = tuple(xxhash.xxh3_128_digest(sums[a:b].tobytes()) for a, b in pairwise(BOUNDS))
        version = len(self.claims) + 1
        self.claims.append(
            events.VersionClaim(version, counts, digests, compute_checksums(version), quorum)
        )

    def finish_history(self, staged=(), downloads=()):
        for number in self.devices:
            self.record_mass(number)
        staged = tuple((update.device_number, update.header.digest) for update in staged)
        self.writer.record_claim(
            events.ClusterObserved(tuple(self.claims), downloads, staged, *self.epoch)
        )
        self.writer.close()

    def run_audit(self, **cluster_state):
        """Return the audit's result, which must be the same when it runs in parts."""
        self.finish_history(**cluster_state)
        result = audit_histories([self.directory])
        assert sort_findings(audit_in_parts([self.directory])) == sort_findings(result)
        return result


def audit_in_parts(directories, part_count=3):
    split_histories(directories, part_count)
    for part_index in range(part_count):
        audit_part(directories, part_index)
    return merge_parts(directories[:1])


def sort_findings(result):
    return replace(result, violations=sorted(result.violations), gaps=sorted(result.gaps))


def assert_only_violation(result, promise, *evidence):
    assert [violation.promise for violation in result.violations] == [promise], result.violations
    for text in evidence:
        assert text in result.violations[0].message
