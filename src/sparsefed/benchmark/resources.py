"""What a local cluster's processes use, etcd included. Reads Linux's /proc."""

import re
import threading
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.local_cluster.local_node import LocalNode
from sparsefed.process.processes import PROCESS_NAME_PREFIX

_PSS_SAMPLE_SECONDS = 0.5


class ResourceMonitor:
    """Call `sample_processes` before killing a node, so that its usage is not lost."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.node_peak_rss_bytes = 0
        """The largest sum of a node's processes' peaks. Shared pages count once per process."""
        self.node_peak_pss_bytes = 0
        self._nodes = list(cluster.nodes.values())
        self._cpu_seconds: dict[int, tuple[str, float]] = {}

    def sample_processes(self) -> dict[str, float]:
        """Return the CPU seconds so far, by process role."""
        for node in self._nodes:
            peak_bytes = 0
            for process_id in node.get_process_ids():
                with suppress(psutil.NoSuchProcess, FileNotFoundError):
                    process = psutil.Process(process_id)
                    role, times = process.name(), process.cpu_times()
                    self._cpu_seconds[process_id] = role, times.user + times.system
                    peak_bytes += _read_peak_rss_bytes(process_id)
            self.node_peak_rss_bytes = max(self.node_peak_rss_bytes, peak_bytes)
        totals: dict[str, float] = {}
        for name, seconds in self._cpu_seconds.values():
            role = name.removeprefix(PROCESS_NAME_PREFIX)
            totals[role] = totals.get(role, 0.0) + seconds
        return totals

    def measure_cpu_seconds(self, start_sample: dict[str, float]) -> dict[str, float]:
        """Return the CPU seconds by role since `sample_processes` returned `start_sample`."""
        return {
            role: round(seconds - start_sample.get(role, 0.0), 2)
            for role, seconds in self.sample_processes().items()
        }

    @contextmanager
    def track_peak_pss(self) -> Iterator[None]:
        """Sample each node's proportional set size, of which the kernel keeps no peak."""
        is_stopped = threading.Event()

        def sample_nodes() -> None:
            while not is_stopped.wait(_PSS_SAMPLE_SECONDS):
                largest_bytes = max(map(_read_pss_bytes, self._nodes))
                self.node_peak_pss_bytes = max(self.node_peak_pss_bytes, largest_bytes)

        thread = threading.Thread(target=sample_nodes)
        thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            thread.join()

    def measure_usage(self) -> dict[str, int]:
        """Return the current usage of the node that uses most of each resource."""
        largest: Counter[str] = Counter()
        for node in self._nodes:
            largest |= _measure_node(node)
        return dict(largest)


def _measure_node(node: LocalNode) -> Counter[str]:
    usage: Counter[str] = Counter()
    for process in map(psutil.Process, node.get_process_ids()):
        usage["rss_bytes"] += process.memory_info().rss
        usage["file_descriptor_count"] += process.num_fds()
    for path in node.data_directory.rglob("*"):
        with suppress(FileNotFoundError):
            usage["disk_bytes"] += path.stat().st_size
    return usage


def _read_pss_bytes(node: LocalNode) -> int:
    total_bytes = 0
    for process_id in node.get_process_ids():
        with suppress(psutil.NoSuchProcess):
            total_bytes += psutil.Process(process_id).memory_full_info().pss
    return total_bytes


def _read_peak_rss_bytes(process_id: int) -> int:
    status = Path(f"/proc/{process_id}/status").read_text("utf-8")
    match = re.search(r"VmHWM:\s*(\d+) kB", status)
    return int(match[1]) * 1024 if match else 0  # A zombie process has no memory.
