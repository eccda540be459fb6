import asyncio
import fcntl
from functools import partial

from sparsefed.coordinator.downloads import file_cache
from sparsefed.coordinator.downloads.file_cache import FileCache


async def test_result_is_computed_once_and_again_after_corruption(tmp_path):
    calls = []

    async def compute():
        calls.append(None)
        await asyncio.sleep(0.02)
        return b"difference"

    reads = [FileCache(tmp_path).read_or_compute("key", compute) for _ in range(3)]
    assert await asyncio.gather(*reads) == [b"difference"] * 3
    assert len(calls) == 1
    (tmp_path / "key").write_bytes((tmp_path / "key").read_bytes()[:-1])
    assert await FileCache(tmp_path).read_or_compute("key", compute) == b"difference"
    assert len(calls) == 2


async def test_size_is_bounded(tmp_path, monkeypatch):
    monkeypatch.setattr(file_cache, "_MAXIMUM_BYTES", 3500)
    cache = FileCache(tmp_path)
    for index in range(10):
        await cache.read_or_compute(str(index), lambda: asyncio.sleep(0, bytes(1000)))
    assert len(list(tmp_path.iterdir())) == 3


async def test_file_count_exceeds_its_limit_by_at_most_a_sixteenth(tmp_path, monkeypatch):
    monkeypatch.setattr(file_cache, "_MAXIMUM_FILE_COUNT", 64)
    cache = FileCache(tmp_path)
    for index in range(100):
        await cache.read_or_compute(str(index), lambda: asyncio.sleep(0, b"difference"))
        assert min(index + 1, 64) <= len(list(tmp_path.iterdir())) <= 68


async def test_result_is_computed_while_the_directory_cannot_be_created(tmp_path):
    (tmp_path / "cache").touch()
    cache = FileCache(tmp_path / "cache" / "differences")
    assert await cache.read_or_compute("key", lambda: asyncio.sleep(0, b"first")) == b"first"

    (tmp_path / "cache").unlink()
    for content in (b"second", b"third"):
        assert await cache.read_or_compute("key", partial(asyncio.sleep, 0, content)) == b"second"


async def test_result_is_computed_while_another_process_keeps_the_lock(tmp_path):
    with (tmp_path / "key").open("wb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        read = FileCache(tmp_path).read_or_compute("key", lambda: asyncio.sleep(0, b"difference"))
        assert await asyncio.wait_for(read, 20) == b"difference"
