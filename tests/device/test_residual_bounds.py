"""An update from the chunks that its bounds select equals one from the whole residual."""

import dataclasses

import numpy as np
import pytest

from sparsefed.compression.codec import add_payload
from sparsefed.compression.update import Compression, compress_update
from sparsefed.device.state import update_log, updates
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
@pytest.mark.parametrize("cache_bytes", [0, 3 * CHUNK_SIZE, 100 * CHUNK_SIZE])
def test_updates_equal_those_of_the_whole_residual(compression, cache_bytes, monkeypatch):
    monkeypatch.setattr(updates, "_CACHE_BYTES", cache_bytes)
    generator, agent = np.random.default_rng(cache_bytes), create_agent(manifest=MANIFEST)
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


@pytest.mark.parametrize(
    ("tier", "has_other_models", "is_cached"),
    [(128, False, False), (256, True, False), (256, False, True)],
)
def test_only_uncached_chunks_near_the_threshold_are_decoded(
    tier, has_other_models, is_cached, monkeypatch
):
    generator, agent = np.random.default_rng(0), create_agent(manifest=MANIFEST)
    residual, decoded_sizes = np.zeros(MANIFEST.parameter_count, np.int32), []
    agent.credential = dataclasses.replace(agent.credential, tier=tier)
    agent.configure_cache(has_other_models)
    add_change = update_log.add_change

    def record_chunk(target, data, size):
        decoded_sizes.append(size)
        add_change(target, data, size)

    monkeypatch.setattr(update_log, "add_change", record_chunk)
    for entry_count in range(4):
        decoded_sizes.clear()
        change = create_change(generator, len(residual), [1_000] + [3] * 20)
        check_update(agent, residual, change, Verdict.ACKNOWLEDGED, nonzero_count=50)
        # A slice's last chunk has no bound.
        expected_sizes = [] if is_cached else [CHUNK_SIZE, len(residual) % CHUNK_SIZE]
        assert decoded_sizes == expected_sizes * entry_count


def test_overshoot_of_a_ternary_update_is_found_after_a_narrower_update():
    agent, residual = create_agent(manifest=MANIFEST), np.zeros(MANIFEST.parameter_count, np.int32)
    fields = {"compression": Compression.GLOBAL_TERNARY, "nonzero_count": 2}
    # The first update sends 5,050 at an outer index that holds 100.
    changes = [(3, {0: 10_000, 8 * CHUNK_SIZE: 100}), (2, {1: 4_950}), (3, {2: 2_000, 3: 2_000})]
    for shell_count, values in changes:
        change = np.zeros(MANIFEST.shell_bounds[shell_count], np.int32)
        change[list(values)] = list(values.values())
        # These ones make the first entry large enough for the others to be appended.
        change[9::7] += 0 in values
        check_update(
            agent, residual, change, Verdict.ACKNOWLEDGED, shell_count=shell_count, **fields
        )
    assert residual[8 * CHUNK_SIZE] != 100 - 5_050
