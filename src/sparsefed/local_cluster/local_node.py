"""One node as a process tree on this machine, with the faults that can be injected into it."""

import os
import resource
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psutil

from sparsefed.cluster.config.cluster_config import ClusterConfig
from sparsefed.process.parent_death import wrap_with_parent_death_signal
from sparsefed.process.processes import PROCESS_NAME_PREFIX

POLL_SECONDS = 0.01

# A node dies with the thread that started it, so that thread must last as long as this process.
_spawner = ThreadPoolExecutor(1, "node-spawner")


class LocalNode:
    """Runs `sparsefed node` in its own process group. Its JSON logs go to `log_path`."""

    def __init__(self, config: ClusterConfig, name: str) -> None:
        self.name = name
        self.data_directory = config.get_data_directory(name)
        self.log_path = config.directory / "logs" / f"{name}.log"
        self.config_directory = config.directory
        self.python = sys.executable  # That of another installation starts its release.
        self._snapshot_directory = config.directory / "snapshots" / name
        self._process: subprocess.Popen[bytes] | None = None

    @property
    def is_running(self) -> bool:
        return self._process is not None and self._process.poll() is None

    def start(self) -> None:
        """Start the node if it is not running. Does not wait until it is ready."""
        if self.is_running:
            return
        self._process = _spawner.submit(self._spawn_process).result()

    def kill(self) -> None:
        """Send SIGKILL to all processes of the node and wait until they have exited."""
        processes = self._list_processes()
        self._signal_group(signal.SIGKILL)
        self.wait()
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                while process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                    time.sleep(POLL_SECONDS)

    def terminate(self) -> None:
        """Send SIGTERM, on which the node drains and exits."""
        if self._process is not None:
            self._process.terminate()

    def wait(self) -> int | None:
        """Return the exit status, once there is one, or None if the node never started."""
        return None if self._process is None else self._process.wait()

    def drain(self) -> None:
        """Stop the node gracefully and wait until it has exited."""
        self.terminate()
        self.wait()

    def pause(self) -> None:
        self._signal_group(signal.SIGSTOP)

    def resume(self) -> None:
        self._signal_group(signal.SIGCONT)

    def wipe_disk(self) -> None:
        """Kill the node and delete its data."""
        self.kill()
        with suppress(FileNotFoundError):
            shutil.rmtree(self.data_directory)

    def limit_file_size(self, byte_count: int) -> None:
        """Make the running node's writes beyond the offset `byte_count` fail, with EFBIG."""
        limits = (byte_count, resource.RLIM_INFINITY)
        for _ in range(2):  # A child that starts during the first pass may inherit the old limit.
            for process in self._list_processes():
                with suppress(psutil.NoSuchProcess):
                    process.rlimit(resource.RLIMIT_FSIZE, limits)

    def snapshot_disk(self, label: str = "disk") -> None:
        """Copy the node's data for `restore_disk`. A running node is paused meanwhile."""
        shutil.rmtree(self._snapshot_directory / label, ignore_errors=True)
        self.pause()
        try:
            self.wait_until_paused()
            _copy_directory(self.data_directory, self._snapshot_directory / label)
        finally:
            self.resume()

    def restore_disk(self, label: str = "disk") -> None:
        """Kill the node and replace its data with the snapshot `label`."""
        self.wipe_disk()
        _copy_directory(self._snapshot_directory / label, self.data_directory)

    def get_process_ids(self) -> list[int]:
        """Return the supervisor's process id and those of its descendants, etcd included."""
        return [process.pid for process in self._list_processes()]

    def get_process_id(self, role: str) -> int | None:
        """Return the id of a "controller", "gateway", "storage", "member" or "etcd" process."""
        for process in self._list_processes():
            with suppress(psutil.NoSuchProcess):
                if process.name().removeprefix(PROCESS_NAME_PREFIX) == role:
                    return process.pid
        return None

    def _spawn_process(self) -> "subprocess.Popen[bytes]":
        self.log_path.parent.mkdir(exist_ok=True)
        options = [f"--config={self.config_directory}", f"--name={self.name}"]
        with self.log_path.open("ab") as log_file:
            return subprocess.Popen(
                wrap_with_parent_death_signal([self.python, "-m", "sparsefed", "node", *options]),
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                process_group=0,
            )

    def _list_processes(self) -> list[psutil.Process]:
        with suppress(psutil.NoSuchProcess):
            if self._process is not None and self.is_running:
                supervisor = psutil.Process(self._process.pid)
                return [supervisor, *supervisor.children(recursive=True)]
        return []

    def _signal_group(self, signal_number: signal.Signals) -> None:
        if self._process is not None and self.is_running:
            os.killpg(self._process.pid, signal_number)

    def wait_until_paused(self) -> None:
        # A thread stops only after its current system call, which may still rename a file.
        for thread in self._list_threads():
            with suppress(psutil.NoSuchProcess):
                while thread.status() not in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE):
                    time.sleep(POLL_SECONDS)

    def _list_threads(self) -> Iterator[psutil.Process]:
        for process in self._list_processes():
            with suppress(psutil.NoSuchProcess):
                for thread in process.threads():
                    yield psutil.Process(thread.id)


def _copy_directory(source: Path, target: Path) -> None:
    """etcd preallocates 128 MB of zeros, which `shutil` would write out."""
    target.parent.mkdir(parents=True, exist_ok=True)
    subprocess.run(["cp", "--archive", "--sparse=always", source, target], check=True)
