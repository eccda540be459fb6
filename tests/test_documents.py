"""The memory of `read_text`, which an agent calls under a small RLIMIT_DATA."""

import tracemalloc

from sparsefed.documents import read_text


def test_short_file_allocates_far_less_than_the_limit(tmp_path):
    (path := tmp_path / "manifest.json").write_text(text := "é" * 100_000, encoding="utf-8-sig")
    tracemalloc.start()
    try:
        assert read_text(path) == text
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 2 << 20
