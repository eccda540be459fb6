"""The agent's residual, shells and state files, without a coordinator."""

import dataclasses
import io
import weakref

import numpy as np
import psutil
import pytest
from hypothesis import given
from hypothesis import strategies as st

from sparsefed.compression.codec import encode_dense, encode_sparse, inspect_update
from sparsefed.compression.update import Compression
from sparsefed.device.agent import Agent
from sparsefed.device.service import open_agent
from sparsefed.device.state.parity_frames import BLOCK_BYTES, read_frames
from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.model.fixed_point import SCALE
from sparsefed.model.weights import compute_shell_checksum, compute_weights
from sparsefed.operations.enrollment_directory import write_enrollment_directory
from sparsefed.protocol.credentials import Credential
from sparsefed.protocol.messages import Assignment, Part, PartialDownload, Reply, Verdict
from tests.support.devices.device_doubles import (
    CrashingStorage,
    MassObserver,
    NoiseTrainer,
    create_square_manifest,
)

MANIFEST = create_square_manifest(32)
CREDENTIAL = Credential("device", 0, 512, b"", (), "", 0, 100_000)
ASSIGNMENT = Assignment(3, 0.0, 1, 0.1, Compression.GLOBAL_TERNARY, 10, int(SCALE), 100)


def create_agent(storage=None, observer=None, manifest=MANIFEST):
    observer = observer or MassObserver(manifest.parameter_count)
    return Agent(CREDENTIAL, manifest, storage or CrashingStorage(), observer)


def reboot(agent):
    return create_agent(agent.storage, agent.observer, agent.manifest)


def create_reply(agent, **fields):
    return Reply(0.0, 0, 0, 0, agent.model.version, agent.updates.sequence, 1, 0.0, 1.0, **fields)


def train(agent, scale=0.01, **changes):
    reply = create_reply(agent, assignment=dataclasses.replace(ASSIGNMENT, **changes))
    agent.train(NoiseTrainer(scale), reply, lambda: True)


def deliver_verdict(agent, verdict):
    reply = create_reply(agent, verdict=verdict)
    agent.observer.record_reply(agent.updates.pending, reply)
    agent.receive_verdict(reply)


def create_part(shell, version):
    """Return a difference from version 0, its bytes, and the shell's lattice at `version`."""
    size = MANIFEST.shell_bounds[shell + 1] - MANIFEST.shell_bounds[shell]
    lattice = np.random.default_rng([shell, version]).integers(-9, 9, size, np.int8)
    data = encode_dense(lattice)
    return (
        Part(shell, 0, version, 0, len(data), len(data), compute_shell_checksum(lattice)),
        data,
        lattice,
    )


@pytest.mark.parametrize("from_version", [0, 1])
def test_empty_difference_applies_to_the_version_that_it_names(from_version):
    agent, (part, data, lattice) = create_agent(), create_part(0, 1)
    agent.head.receive_part(part, data)
    expected = lattice * from_version
    agent.head.receive_part(
        Part(0, from_version, 2, 0, 0, 0, compute_shell_checksum(expected)), b""
    )
    for head in (agent.head, reboot(agent).head):
        assert head.published_version == 2
        np.testing.assert_array_equal(head.get_lattice(), expected)


def test_verdict_does_not_rewrite_the_residual():
    agent = create_agent()
    train(agent)
    written_bytes = agent.storage.written_bytes["update"]
    deliver_verdict(agent, Verdict.REFUSED)
    assert agent.storage.written_bytes["update"] == written_bytes
    agent.observer.assert_mass_reconciles(reboot(agent).updates)


def test_refused_wide_update_returns_to_the_residual_of_a_narrower_one():
    agent = create_agent()
    train(agent)
    deliver_verdict(agent, Verdict.REFUSED)
    train(agent, shell_count=1)
    agent.observer.assert_mass_reconciles(agent.updates)
    assert (
        inspect_update(agent.updates.read_payload(), MANIFEST.shell_bounds[1]).nonzero_count == 10
    )


def test_verdict_for_another_sequence_is_ignored():
    agent = create_agent()
    train(agent)
    agent.receive_verdict(
        dataclasses.replace(create_reply(agent, verdict=Verdict.REFUSED), sequence=0)
    )
    assert agent.updates.pending is not None


def test_superseded_device_drops_its_mass_and_continues_after_the_record():
    agent = create_agent()
    train(agent)
    reply = dataclasses.replace(create_reply(agent, verdict=Verdict.SUPERSEDED), sequence=41)
    agent.receive_verdict(reply)
    agent = reboot(agent)
    assert not agent.updates.read_residual().any()
    train(agent)
    assert agent.updates.pending.sequence == 42


@pytest.mark.parametrize("scale", [np.nan, np.inf, 1e4])
def test_non_finite_or_huge_change_never_becomes_produced_mass(scale):
    agent = create_agent()
    train(agent, scale)
    assert agent.updates.pending is None
    assert not agent.updates.read_residual().any()


def test_excess_over_the_norm_bound_stays_in_the_residual():
    agent = create_agent()
    train(agent, scale=1.0)
    assert inspect_update(agent.updates.read_payload(), MANIFEST.parameter_count).norm <= SCALE
    agent.observer.assert_mass_reconciles(agent.updates)


def test_residual_does_not_overflow_under_endless_refusals():
    agent = create_agent()
    for _ in range(1_000):
        train(agent, scale=10.0)
        deliver_verdict(agent, Verdict.REFUSED)
    assert 2**29 < np.abs(agent.updates.read_residual()).max() <= 2**30
    agent.observer.assert_mass_reconciles(agent.updates)


@pytest.mark.parametrize(("scale", "item_size"), [(1e-5, 1), (1e-3, 2), (1.0, 4)])
def test_residual_is_stored_in_the_narrowest_integer_type(scale, item_size):
    agent = create_agent(manifest=create_square_manifest(400))
    train(agent, scale)
    assert len(agent.storage.files["update"]) <= item_size * 400**2 + 1_000
    agent.observer.assert_mass_reconciles(agent.updates)


def test_mass_reconciles_across_reboots_with_a_deflated_residual():
    agent = create_agent(manifest=create_square_manifest(1_100))
    for verdict in (Verdict.REFUSED, Verdict.ACKNOWLEDGED):
        train(agent, scale=5e-5, nonzero_count=110_000)
        deliver_verdict(agent, verdict)
        agent = reboot(agent)
    content = agent.storage.files["update"]
    data_bytes = sum(len(frame.data) for frame in read_frames(io.BytesIO(content), BLOCK_BYTES))
    assert 1_100**2 < data_bytes < 1.2 * 1_100**2
    assert len(content) < 1.225 * 1_100**2  # With the parity and the padding of the blocks.
    agent.observer.assert_mass_reconciles(agent.updates)


def test_device_widens_only_when_every_inner_shell_has_the_active_version():
    agent = create_agent()
    widths = []
    for shell, version in [(0, 5), (2, 5), (1, 4), (1, 5)]:
        agent.head.receive_part(*create_part(shell, version)[:2])
        widths.append((agent.model.version, agent.model.shell_count))
    assert widths == [(5, 1), (5, 1), (5, 1), (5, 3)]


def test_older_version_or_wrong_checksum_leaves_the_active_model():
    agent = create_agent()
    part, data, lattice = create_part(0, 5)
    agent.head.receive_part(part, data)
    agent.head.receive_part(*create_part(0, 4)[:2])
    part, data, _ = create_part(0, 6)
    agent.head.receive_part(dataclasses.replace(part, checksum=1), data)
    agent.head.receive_part(part, b"\xff" * len(data))
    for model in (agent.head, reboot(agent).head):
        assert model.version == 5
        np.testing.assert_array_equal(model.get_lattice(), lattice)


def advance_shell(agent, version):
    """Move one index of shell 0 with a difference from the active version."""
    lattice = agent.head.get_lattice().copy()
    lattice[version % len(lattice)] += 1
    data = encode_sparse(np.array([version % len(lattice)]), np.array([1]))
    checksum = compute_shell_checksum(lattice)
    part = Part(0, agent.model.version, version, 0, len(data), len(data), checksum)
    agent.head.receive_part(part, data)


def test_small_differences_are_logged_instead_of_rewriting_the_shell():
    agent = create_agent(manifest=create_square_manifest(400))
    checksum = compute_shell_checksum(np.zeros(10_000, np.int8))
    agent.head.receive_part(Part(0, 0, 1, 0, 0, 0, checksum), b"")
    for version in range(2, 200):
        advance_shell(agent, version)
    assert agent.storage.written_bytes["shell-0"] < 5 * 10_000
    agent.storage.append("shell-0", b"torn")
    agent = reboot(agent)
    advance_shell(agent, 200)
    model = reboot(agent).head
    assert (model.version, model.get_lattice().sum()) == (200, 199)


def test_flipped_bit_in_memory_is_repaired_from_flash():
    agent = create_agent()
    part, data, lattice = create_part(0, 5)
    agent.head.receive_part(part, data)
    agent.head.get_lattice()[3] ^= 16
    agent.head.receive_part(Part(0, 5, 6, 0, 0, 0, part.checksum), b"")
    agent.head.receive_part(Part(0, 5, 6, 0, 0, 0, part.checksum), b"")
    assert agent.model.version == 6
    np.testing.assert_array_equal(agent.head.get_lattice(), lattice)


def test_deflated_lattice_follows_each_version_and_is_repaired_from_flash():
    manifest, credential = create_square_manifest(1_100), dataclasses.replace(CREDENTIAL, tier=128)
    agent = Agent(credential, manifest, CrashingStorage(), MassObserver(manifest.parameter_count))
    agent.head.keep_lattice_deflated()
    expected = np.zeros(manifest.shell_bounds[1], np.int8)
    np.testing.assert_array_equal(agent.head.get_lattice(), expected)
    agent.head.receive_part(Part(0, 0, 1, 0, 0, 0, compute_shell_checksum(expected)), b"")
    for version in (2, 3, len(expected) - 1):
        advance_shell(agent, version)
        expected[version] = 1
        for _ in range(2):
            np.testing.assert_array_equal(agent.head.get_lattice(), expected)
    reference = weakref.ref(agent.head.get_lattice().base)
    assert reference() is None
    (shell,), expected_weights = agent.head._shells, compute_weights(manifest, expected)
    np.testing.assert_array_equal(agent.model.get_weights(), expected_weights)
    for index in range(len(shell._deflated_lattice)):
        shell._deflated_lattice = bytearray(shell._deflated_lattice)
        shell._deflated_lattice[index] ^= 4
        if index % 2:
            np.testing.assert_array_equal(agent.model.get_weights(), expected_weights)
        np.testing.assert_array_equal(agent.head.get_lattice(), expected)
    shell.discard_version()
    for _ in range(2):
        assert not agent.head.get_lattice().any()


def test_new_enrollment_discards_the_state_of_the_old_one_except_the_meter(tmp_path):
    write_enrollment_directory(tmp_path, CREDENTIAL, MANIFEST)
    with open_agent(tmp_path) as agent:
        agent.head.receive_part(*create_part(0, 5)[:2])
        train(agent, shell_count=1)
    with open_agent(tmp_path) as agent:
        assert (agent.model.version, agent.updates.sequence) == (5, 1)
    write_enrollment_directory(tmp_path, dataclasses.replace(CREDENTIAL, secret=b"new"), MANIFEST)
    with open_agent(tmp_path) as agent:
        assert (agent.model.version, agent.updates.sequence) == (0, 0)
        assert "meter" in agent.storage.list_names()


def test_download_resumes_after_a_reboot_that_tore_an_append(tmp_path):
    agent = create_agent(DirectoryStorage(tmp_path))
    part, data, lattice = create_part(0, 5)
    agent.head.receive_part(part, data[:10])
    agent.storage.append("download-0", b"torn")
    agent = reboot(agent)
    assert agent.head.get_progress()[0].partial == PartialDownload(0, 5, 10)
    agent.head.receive_part(dataclasses.replace(part, offset=10), data[10:20])
    agent = reboot(agent)
    agent.head.receive_part(dataclasses.replace(part, offset=20), data[20:])
    np.testing.assert_array_equal(agent.head.get_lattice(), lattice)
    assert [path.name for path in tmp_path.iterdir()] == ["shell-0"]


@given(st.data())
def test_corrupt_state_file_is_never_used_and_never_stops_the_agent(data):
    agent = create_agent()
    part, payload, lattice = create_part(0, 5)
    agent.head.receive_part(part, payload)
    part, payload, _ = create_part(1, 5)
    agent.head.receive_part(part, payload[:10])
    agent.finish_transfer(create_reply(agent))
    train(agent, shell_count=1)
    deliver_verdict(agent, Verdict.ACKNOWLEDGED)
    residual = agent.updates.read_residual()

    name = data.draw(st.sampled_from(sorted(agent.storage.files)))
    content = bytearray(agent.storage.files[name])
    offset = data.draw(st.integers(0, len(content) - 1))
    content[offset] ^= data.draw(st.integers(1, 255))
    agent.storage.files[name] = bytes(content[: data.draw(st.sampled_from([offset, len(content)]))])
    agent = reboot(agent)

    if offset == 0 and agent.storage.files.get(name):
        name = None  # The first checksum identifies the format version, so nothing is lost.
    assert name in agent.observer.lost_names or name in ("download-1", None)
    np.testing.assert_array_equal(agent.head.get_lattice(), 0 if name == "shell-0" else lattice)
    np.testing.assert_array_equal(
        agent.updates.read_residual(), [] if name == "update" else residual
    )
    if agent.updates.pending is not None:
        deliver_verdict(agent, Verdict.ACKNOWLEDGED)
    train(agent, shell_count=1)
    assert agent.updates.pending.sequence == 2


def test_large_weights_are_unmapped_when_they_are_freed():
    agent = create_agent(manifest=create_square_manifest(1_100))
    agent.model.get_weights()  # It would raise glibc's threshold for mapping an allocation.
    weights = agent.model.get_weights()
    np.testing.assert_array_equal(
        weights, compute_weights(agent.manifest, agent.head.get_lattice())
    )
    resident_bytes, weight_bytes = psutil.Process().memory_info().rss, weights.nbytes
    del weights
    assert resident_bytes - psutil.Process().memory_info().rss > weight_bytes / 2
