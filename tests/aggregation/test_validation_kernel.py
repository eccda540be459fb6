import numpy as np
import pytest

from sparsefed.aggregation.validation import (
    compile_validation,
    compute_update_norm,
    decode_prefix,
)
from sparsefed.compression import codec

SIZE = 2 * codec.BLOCK_SIZE + 100


@pytest.fixture(autouse=True)
def compile_kernel():
    compile_validation(SIZE)


def generate_payload(generator, magnitude_count=1):
    span = int(10 ** generator.uniform(0, 6.3))
    count = int(generator.integers(1, 60))
    indices = np.unique(SIZE - 1 - generator.integers(span, size=count))
    magnitudes = generator.integers(1, 2 ** generator.integers(1, 32), magnitude_count)
    signs = generator.choice([-1, 1], len(indices))
    return codec.encode_sparse(indices, signs * generator.choice(magnitudes, len(indices)))


def test_kernel_accepts_ternary_updates_without_the_codec(monkeypatch):
    payloads = [generate_payload(np.random.default_rng(seed)) for seed in range(200)]
    expected = [codec.inspect_update(payload, SIZE).norm for payload in payloads]
    monkeypatch.delattr(codec, "inspect_update")
    norms = [compute_update_norm(payload, SIZE) for payload in payloads]
    assert norms == pytest.approx(expected, rel=1e-14)


@pytest.mark.parametrize("seed", range(30))
def test_kernel_agrees_with_the_codec_after_every_flip_and_truncation(seed):
    payload = generate_payload(np.random.default_rng(seed), magnitude_count=1 + (seed % 5 == 0))
    number = int.from_bytes(payload, "little")
    variants = [payload + payload, b"\x81" + b"\x80" * 9 + b"\0" + payload[1:]]
    variants += [payload[:length] for length in range(len(payload) + 1)]
    variants += [
        (number ^ 1 << bit).to_bytes(len(payload), "little") for bit in range(8 * len(payload))
    ]
    for variant in variants:
        try:
            expected = codec.inspect_update(variant, SIZE).norm
        except codec.CodecError:
            with pytest.raises(codec.CodecError):
                compute_update_norm(variant, SIZE)
        else:
            assert compute_update_norm(variant, SIZE) == pytest.approx(expected, rel=1e-14)


@pytest.mark.parametrize("magnitude_count", [1, 3])
def test_prefix_equals_that_of_the_dense_update(magnitude_count):
    for seed in range(40):
        payload = generate_payload(generator := np.random.default_rng(seed), magnitude_count)
        codec.add_payload(dense := np.zeros(SIZE, np.int64), payload)
        size = int(generator.choice(np.flatnonzero(dense))) + seed % 2
        indices, values = decode_prefix(payload, size)
        assert indices.tolist() == np.flatnonzero(dense[:size]).tolist()
        assert values.tolist() == dense[indices].astype(np.float32).tolist()
