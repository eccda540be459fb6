import dataclasses

import numpy as np
import pytest

from sparsefed.device.weights_file import WeightsFile
from sparsefed.model.digest import compute_model_digest
from sparsefed.model.manifest import Manifest, TensorSpec

MANIFEST = Manifest((TensorSpec("weight", (300, 300), (0, 1)),), attributes={"a": (1, 2), "b": 3})
WEIGHTS = np.arange(MANIFEST.parameter_count, dtype=np.float32)


def test_digest_is_stable():
    """Clusters and devices have stored it, so no release may change it."""
    manifest = Manifest.from_json(MANIFEST.to_json())
    assert compute_model_digest(manifest, WEIGHTS) == compute_model_digest(MANIFEST, WEIGHTS)
    assert compute_model_digest(manifest, WEIGHTS).hex() == "d017decf430bf9b5951ea0b080b451c0"


def test_digest_covers_the_manifest_and_every_weight():
    digests = {
        compute_model_digest(MANIFEST),
        compute_model_digest(dataclasses.replace(MANIFEST, seed=1)),
        compute_model_digest(dataclasses.replace(MANIFEST, attributes={"a": (1, 2), "b": 7})),
        compute_model_digest(MANIFEST, WEIGHTS),
        compute_model_digest(MANIFEST, np.append(WEIGHTS[:-1], 0)),
    }
    assert len(digests) == 5


@pytest.mark.parametrize("dtype", ["<f4", ">f4"])
def test_weights_file_is_checked_on_every_read(tmp_path, dtype):
    np.save(path := tmp_path / "weights.npy", WEIGHTS.astype(dtype))
    with path.open("rb") as file:
        weights = WeightsFile(file, len(WEIGHTS))
        assert compute_model_digest(MANIFEST, weights) == compute_model_digest(MANIFEST, WEIGHTS)
        np.testing.assert_array_equal(weights[4_000:9_001], WEIGHTS[4_000:9_001])
        for content in (path.read_bytes()[:-1] + b"\xff", b""):
            path.write_bytes(content)
            with pytest.raises(OSError, match="has changed"):
                weights[-10:]
