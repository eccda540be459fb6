"""The log of a large residual is exact, and survives damage."""

import dataclasses
import json
import zlib
from pathlib import Path

import numpy as np
import pytest

from sparsefed.compression.codec import add_payload
from sparsefed.compression.update import Compression
from sparsefed.model.fixed_point import SCALE
from sparsefed.model.manifest import Manifest, TensorSpec
from sparsefed.protocol.messages import Verdict
from tests.device.test_state import ASSIGNMENT, create_agent, create_reply, deliver_verdict, reboot
from tests.support.devices.device_doubles import PowerLoss

SIZE = 400_000
PAGE_BYTES = 4_096


class IntegerTrainer:
    """Adds a fixed-point change in which `density` of the values are from `low` to `high`."""

    def __init__(self, low=-100, high=100, density=0.1):
        self.low, self.high, self.density = low, high, density
        self.changes = {}

    def train(self, weights, shell_count, step_count, learning_rate, seed, should_continue):
        generator = np.random.default_rng(seed)
        change = generator.integers(self.low, self.high, len(weights), np.int16, endpoint=True)
        change *= generator.random(len(weights), np.float32) < self.density
        self.changes[seed + 1] = change  # The seed of device 0 is its last sequence.
        weights += change / np.float32(SCALE)
        return True


def create_flat_agent(size=SIZE):
    return create_agent(manifest=Manifest((TensorSpec("weight", (size,)),), widths=(1.0,)))


def train_update(agent, trainer):
    count = agent.manifest.parameter_count // 100
    assignment = dataclasses.replace(
        ASSIGNMENT, shell_count=1, nonzero_count=count, compression=Compression.EXACT
    )
    agent.train(trainer, create_reply(agent, assignment=assignment), lambda: True)


def create_logged_agent(trainer, verdicts):
    """Return the agent, and the size of its file after each update."""
    agent, file_sizes = create_flat_agent(), []
    for verdict in verdicts:
        train_update(agent, trainer)
        deliver_verdict(agent, verdict)
        file_sizes.append(len(agent.storage.files["update"]))
    return agent, file_sizes


def compute_lost_mass(agent, trainer):
    """Return the trainer's own changes, less residual, pending and acknowledged mass."""
    updates = agent.updates
    lost = np.zeros(agent.manifest.parameter_count, np.int32)
    for sequence in range(1, updates.sequence + 1):
        lost += trainer.changes[sequence]
    residual = updates.read_residual()
    lost[: len(residual)] -= residual
    if updates.pending is not None:
        add_payload(lost, updates.read_payload(), -1)
    for header, payload in agent.observer.list_acknowledged_updates():
        if header != updates.pending:
            add_payload(lost, payload, -1)
    return lost


def invert_bytes(agent, start, stop):
    content = np.frombuffer(agent.storage.files["update"], np.uint8).copy()
    content[start:stop] ^= 0xFF
    agent.storage.files["update"] = content.tobytes()
    return reboot(agent)


@pytest.mark.parametrize(
    ("size", "density"), [(1_625_000, 1.0), (1_625_000, 0.1), (16_250_000, 0.1)]
)
def test_changes_of_the_trainer_reconcile_across_power_losses(size, density):
    agent, trainer = create_flat_agent(size), IntegerTrainer(density=density)
    contacts = [
        (Verdict.ACKNOWLEDGED, None, False),
        (Verdict.REFUSED, 1, True),
        (Verdict.ACKNOWLEDGED, 0, True),
        (Verdict.ACKNOWLEDGED, 1, False),
        (Verdict.ACKNOWLEDGED, 0, False),
        (Verdict.ACKNOWLEDGED, None, False),
        (Verdict.REFUSED, None, False),
    ]
    for verdict, crash_countdown, is_write_durable in contacts:
        agent.storage.crash_countdown = crash_countdown
        agent.storage.is_write_durable = is_write_durable
        try:
            train_update(agent, trainer)
            deliver_verdict(agent, agent.observer.verdicts.get(agent.updates.sequence, verdict))
        except PowerLoss:
            agent = reboot(agent)
        else:
            assert crash_countdown != 0
        assert not compute_lost_mass(agent, trainer).any()
    assert agent.updates.sequence >= 4
    assert agent.observer.lost_names == []


def test_every_prefix_of_an_append_is_the_old_state_or_the_new_one():
    trainer = IntegerTrainer()
    agent, _ = create_logged_agent(trainer, [Verdict.REFUSED] * 2)
    old_size = len(agent.storage.files["update"])
    train_update(agent, trainer)
    files, sequences = dict(agent.storage.files), set()
    for size in range(old_size, len(files["update"]), PAGE_BYTES * 3 // 4):
        agent.storage.files = files | {"update": files["update"][:size]}
        agent = reboot(agent)
        sequences.add(agent.updates.sequence)
        assert not compute_lost_mass(agent, trainer).any()
    assert (sequences, agent.observer.lost_names) == ({2, 3}, [])


def test_append_whose_pages_land_out_of_order_is_the_old_state_or_the_new_one(monkeypatch):
    trainer, appends = IntegerTrainer(), []
    agent, _ = create_logged_agent(trainer, [Verdict.ACKNOWLEDGED, Verdict.REFUSED])
    storage, append = agent.storage, agent.storage.append

    def record_append(name, data):
        appends.append((dict(storage.files), data))
        append(name, data)

    monkeypatch.setattr(storage, "append", record_append)
    train_update(agent, trainer)
    sequences = set()
    for files, data in appends:
        for start in range(0, len(data), PAGE_BYTES):
            pages = np.frombuffer(data, np.uint8).copy()
            pages[start : start + 3 * PAGE_BYTES] = 0
            storage.files = files | {"update": files["update"] + pages.tobytes()}
            agent = reboot(agent)
            sequences.add(agent.updates.sequence)
            assert np.count_nonzero(compute_lost_mass(agent, trainer)) == 0
    assert (sequences, agent.observer.lost_names) == ({2, 3}, [])


def test_sparse_changes_write_under_a_third_of_a_byte_per_value_across_rewrites():
    trainer = IntegerTrainer(-4, 4, 0.15)
    agent, file_sizes = create_logged_agent(trainer, [Verdict.ACKNOWLEDGED] * 30)
    assert file_sizes != sorted(file_sizes)
    assert agent.storage.written_bytes["update"] < 30 * 0.3 * SIZE
    assert not compute_lost_mass(reboot(agent), trainer).any()


@pytest.mark.parametrize("damaged_bytes", [1, PAGE_BYTES])
@pytest.mark.parametrize("density", [0.05, 1.0])
def test_one_damaged_byte_or_page_anywhere_loses_nothing(density, damaged_bytes):
    trainer = IntegerTrainer(-1_000, 1_000, density)
    verdicts = [Verdict.ACKNOWLEDGED, Verdict.REFUSED, Verdict.ACKNOWLEDGED]
    agent, (*_, file_size) = create_logged_agent(trainer, verdicts)
    files = dict(agent.storage.files)
    for start in [5, *np.linspace(0, file_size - damaged_bytes, 25, dtype=int)]:
        agent.storage.files = dict(files)
        agent = invert_bytes(agent, start, start + damaged_bytes)
        assert not compute_lost_mass(agent, trainer).any()
    train_update(agent, trainer)
    assert not compute_lost_mass(reboot(agent), trainer).any()
    assert (agent.updates.sequence, agent.observer.lost_names) == (4, [])


@pytest.mark.parametrize("verdict", [Verdict.ACKNOWLEDGED, Verdict.REFUSED])
def test_damage_beyond_the_parity_never_returns_acknowledged_mass(verdict):
    trainer = IntegerTrainer(100, 100)
    agent, (*_, file_size) = create_logged_agent(trainer, [Verdict.ACKNOWLEDGED] * 2 + [verdict])
    files = dict(agent.storage.files)
    for start in range(0, file_size, 2 * PAGE_BYTES):
        agent.storage.files, agent.observer.lost_names = dict(files), []
        agent = invert_bytes(agent, start, start + 4 * PAGE_BYTES)
        lost = compute_lost_mass(agent, trainer)
        assert (lost >= 0).all()
        assert (agent.updates.read_residual() >= 0).all()
        assert agent.observer.lost_names == ["update"] * bool(lost.any())
        train_update(agent, IntegerTrainer(0, 0))
        assert reboot(agent).updates.sequence == 4


@pytest.mark.parametrize("verdict", [Verdict.ACKNOWLEDGED, Verdict.REFUSED])
def test_unreadable_change_costs_only_that_change(verdict):
    trainer = IntegerTrainer()
    agent, file_sizes = create_logged_agent(trainer, [Verdict.ACKNOWLEDGED] * 2 + [verdict])
    # A refused update sent nothing, so it may be unreadable too.
    stop = file_sizes[1] + 4 * PAGE_BYTES if verdict is Verdict.ACKNOWLEDGED else None
    agent = invert_bytes(agent, file_sizes[1], stop)
    sent = np.zeros(SIZE, np.int32)
    if verdict is Verdict.ACKNOWLEDGED:
        add_payload(sent, agent.observer.updates[3][1])
    lost = compute_lost_mass(agent, trainer)
    np.testing.assert_array_equal(lost[sent == 0], trainer.changes[3][sent == 0])
    assert not agent.updates.read_residual()[sent != 0].any()
    assert agent.observer.lost_names == ["update"]


@pytest.mark.parametrize("verdict", [Verdict.ACKNOWLEDGED, Verdict.REFUSED])
def test_unreadable_refused_update_keeps_the_mass_that_no_other_update_has_sent(verdict):
    trainer = IntegerTrainer(1, 100)
    verdicts = [Verdict.ACKNOWLEDGED, verdict, Verdict.REFUSED, Verdict.ACKNOWLEDGED]
    agent, file_sizes = create_logged_agent(trainer, verdicts)
    agent = invert_bytes(agent, file_sizes[2] - 4 * PAGE_BYTES, file_sizes[2])
    sent = np.zeros(SIZE, np.int32)
    # Only the unreadable frame has the verdict of update 2.
    for sequence in [2, 4] if verdict is Verdict.REFUSED else [4]:
        add_payload(sent, agent.observer.updates[sequence][1])
    lost = compute_lost_mass(agent, trainer)
    assert np.count_nonzero(lost[sent == 0]) == 0
    assert (lost >= 0).all()
    assert (agent.updates.read_residual() >= 0).all()
    assert agent.observer.lost_names == ["update"]


def test_rounded_log_of_release_0_3_0_opens_whole_and_is_rewritten_exactly():
    # The files of three updates, of which the second was refused, and what that release read.
    released = json.loads(Path(__file__).with_name("format_2_update_log.json").read_text())
    agent, trainer = create_flat_agent(), IntegerTrainer()
    agent.storage.files = {name: bytes.fromhex(text) for name, text in released["files"].items()}
    agent = reboot(agent)
    mass = agent.updates.read_residual()
    assert zlib.crc32(mass) == released["residual_checksum"]
    assert agent.updates.read_payload().hex() == released["payload"]
    add_payload(mass, agent.updates.read_payload())
    deliver_verdict(agent, Verdict.REFUSED)
    train_update(agent, trainer)
    deliver_verdict(agent, Verdict.REFUSED)
    np.testing.assert_array_equal(reboot(agent).updates.read_residual(), mass + trainer.changes[4])
    assert agent.observer.lost_names == []
