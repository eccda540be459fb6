import tracemalloc

import numpy as np
import safetensors.numpy

from sparsefed.aggregation.optimizer import create_state
from sparsefed.coordinator.leader.checkpoint_format import encode_state, restore_state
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
