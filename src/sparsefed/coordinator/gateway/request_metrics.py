"""Request metrics. Gateway processes write them to files, and the controller exports them."""

import asyncio
import contextlib
import functools
import os
import zlib
from pathlib import Path

import psutil
from prometheus_client import CollectorRegistry, Histogram, Metric, generate_latest
from prometheus_client.parser import text_string_to_metric_families

_DIRECTORY_NAME = "metrics"
_HISTOGRAM_NAME = "sparsefed_request_seconds"
_BUCKET_SECONDS = (0.01, 0.05, 0.25, 1, 2, 10, 60)
_WRITE_DELAY_SECONDS = 2.0


class RequestMetrics:
    """The metrics of one gateway process."""

    def __init__(self, cache_directory: Path) -> None:
        self._process_id = str(os.getpid())
        self._path = cache_directory / _DIRECTORY_NAME / f"{self._process_id}.prom"
        self._registry = CollectorRegistry()
        self._histogram = Histogram(
            _HISTOGRAM_NAME,
            "The time from a device request's headers to the start of the response.",
            ["outcome", "process"],
            registry=self._registry,
            buckets=_BUCKET_SECONDS,
        )
        self._get_series = functools.cache(self._histogram.labels)
        self._is_write_scheduled = False

    def record_request(self, outcome: str, seconds: float) -> None:
        self._get_series(outcome, self._process_id).observe(seconds)
        if not self._is_write_scheduled:
            self._is_write_scheduled = True
            loop = asyncio.get_running_loop()
            loop.call_later(_WRITE_DELAY_SECONDS, loop.run_in_executor, None, self._write_file)

    def _write_file(self) -> None:
        self._is_write_scheduled = False
        with contextlib.suppress(OSError):  # A full disk must not disturb the gateway.
            self._path.parent.mkdir(parents=True, exist_ok=True)
            # zlib's checksum replaces an fsync, which would take half of a slow disk's operations.
            path = self._path.with_suffix(".tmp")
            path.write_bytes(zlib.compress(generate_latest(self._registry), level=0))
            path.replace(self._path)


def collect_request_metrics(cache_directory: Path) -> list[Metric]:
    """Return the metrics of the running processes, and delete the files of those that exited."""
    families: dict[str, Metric] = {}
    for path in (cache_directory / _DIRECTORY_NAME).glob("*.prom"):
        if psutil.pid_exists(int(path.stem)):
            with contextlib.suppress(zlib.error):
                _merge_samples(families, zlib.decompress(path.read_bytes()).decode())
        else:
            path.unlink(missing_ok=True)
    return list(families.values())


def _merge_samples(families: dict[str, Metric], text: str) -> None:
    for family in text_string_to_metric_families(text):
        if family.name in families:
            families[family.name].samples += family.samples
        elif family.name == _HISTOGRAM_NAME:
            families[family.name] = family
