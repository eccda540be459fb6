"""An update from the chunks that its bounds select equals one from the whole residual."""

import dataclasses

import numpy as np
import pytest

from sparsefed.compression.codec import add_payload
from sparsefed.compression.update import Compression, compress_update
from sparsefed.device.state import update_log
from sparsefed.device.state.residual_frames import CHUNK_SIZE, list_chunks
from sparsefed.model.fixed_point import SCALE
from sparsefed.protocol.messages import Verdict
from tests.device.test_state import ASSIGNMENT, create_agent, deliver_verdict, reboot
from tests.support.devices.device_doubles import create_square_manifest

MANIFEST = create_square_manifest(900)


def create_change(generator, size, peaks):
    """Return a sparse change whose chunks have magnitudes up to `peaks`."""
    change = np.zeros(size, np.int32)
    for chunk, peak in zip(list_chunks(size), peaks, strict=False):
        indices = generator.integers(chunk.start, chunk.stop, 300)
        change[indices] = generator.integers(-peak, peak, len(indices), endpoint=True)
    change[:: CHUNK_SIZE // 2] += 7  # These accumulate until an update selects them.
    return change


def check_update(agent, residual, change, verdict, **fields):
    """Create an update, compare it with that of `residual`, and apply both to `residual`."""
    assignment = dataclasses.replace(ASSIGNMENT, **fields)
    workspace = agent.updates.allocate_workspace(assignment)
    workspace[: len(change)] = change / np.float32(SCALE)
    agent.updates.create_update(workspace, 0, assignment)
    residual[: len(change)] += change
    limits = assignment.compression, assignment.nonzero_count, assignment.norm_bound
    payload = compress_update(residual[: len(change)], MANIFEST, *limits)
    assert agent.updates.read_payload() == payload
    deliver_verdict(agent, verdict)
    if verdict is Verdict.ACKNOWLEDGED:
        add_payload(residual, payload, -1)


@pytest.mark.parametrize("compression", list(Compression))
@pytest.mark.parametrize("seed", range(3))
def test_updates_equal_those_of_the_whole_residual(compression, seed):
    generator, agent = np.random.default_rng(seed), create_agent(manifest=MANIFEST)
    residual = np.zeros(MANIFEST.parameter_count, np.int32)
    for _ in range(40):
        shell_count = int(generator.choice([2, 3, 3]))
        peaks = generator.choice([0, 3, 30, 300], 20, p=[0.3, 0.4, 0.25, 0.05])
        check_update(
            agent,
            residual,
            create_change(generator, MANIFEST.shell_bounds[shell_count], peaks),
            Verdict.REFUSED if generator.random() < 0.3 else Verdict.ACKNOWLEDGED,
            shell_count=shell_count,
            compression=compression,
            nonzero_count=int(generator.choice([5, 100, 400, 20_000], p=[0.3, 0.4, 0.25, 0.05])),
        )
        agent = reboot(agent) if generator.random() < 0.05 else agent
    np.testing.assert_array_equal(agent.updates.read_residual(), residual)


def test_chunks_below_the_threshold_are_not_decoded(monkeypatch):
    generator, agent = np.random.default_rng(0), create_agent(manifest=MANIFEST)
    residual, decoded_sizes = np.zeros(MANIFEST.parameter_count, np.int32), []
    add_change = update_log.add_change

    def record_chunk(target, data, size):
        decoded_sizes.append(size)
        add_change(target, data, size)

    monkeypatch.setattr(update_log, "add_change", record_chunk)
    for entry_count in range(4):
        decoded_sizes.clear()
        change = create_change(generator, len(residual), [1_000] + [3] * 20)
        check_update(agent, residual, change, Verdict.ACKNOWLEDGED, nonzero_count=50)
        assert decoded_sizes == [CHUNK_SIZE, len(residual) % CHUNK_SIZE] * entry_count
