import tracemalloc

import numpy as np
import safetensors.numpy

from sparsefed.aggregation.optimizer import create_state
from sparsefed.coordinator.leader.checkpoint_format import (
    CheckpointBuffer,
    encode_state,
    restore_state,
)
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest


def test_checkpoint_is_a_safetensors_file_and_the_only_copy():
    manifest, generator = create_manifest(ForecasterConfig(162_500)), np.random.default_rng(0)
    state, restored = create_state(manifest), create_state(manifest)
    for array in state.get_arrays().values():
        array[:] = generator.uniform(-100, 100, len(array))
    library_data = safetensors.numpy.save(state.get_arrays(), {"format_version": "1"})

    tracemalloc.start()
    data = encode_state(state)
    restore_state(restored, library_data)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()

    assert peak_bytes < 1.1 * len(data)
    np.testing.assert_equal(safetensors.numpy.load(bytes(data)), state.get_arrays())
    np.testing.assert_equal(restored.get_arrays(), state.get_arrays())


def test_state_is_copied_only_if_its_checkpoint_is_still_in_use():
    buffer = CheckpointBuffer(create_state(create_manifest(ForecasterConfig(15_001))))
    first_master = buffer.state.master
    buffer.export_data()
    buffer.prepare_write().master[:] = 1
    assert buffer.state.master is first_master

    unsent_part = memoryview(buffer.export_data()).cast("B")[100:]
    expected = bytes(buffer.export_data())
    assert np.shares_memory(unsent_part, first_master)
    buffer.prepare_write().master[:] += 1

    assert unsent_part == expected[100:]
    assert (safetensors.numpy.load(bytes(buffer.export_data()))["master"] == 2).all()
    assert all(array.flags.aligned for array in buffer.state.get_arrays().values())
