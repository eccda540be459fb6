"""Reads the published versions from all nodes in turn, also while nodes fail."""

import contextlib
import io
import random
import threading
import time
import zlib
from http import HTTPStatus
from pathlib import Path

import msgspec
import numpy as np

from sparsefed.campaign.recording.probes import TIMEOUT_SECONDS, send_request
from sparsefed.campaign.recording.record import Backup, Branch, Version
from sparsefed.cluster.config.cluster_config import load_config
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.models import DEFAULT_MODEL_NAME

_RETRY_SECONDS = 0.2


class VersionRecorder:
    def __init__(self, config_directory: Path, model_name: str = DEFAULT_MODEL_NAME) -> None:
        self.model_name = model_name
        self.branches = [Branch()]
        self.is_restoring = False
        self._config_directory = config_directory
        self._lock = threading.Lock()

    def fetch_content(self, path: str, retry_seconds: float = TIMEOUT_SECONDS) -> bytes:
        deadline = time.monotonic() + retry_seconds
        path += "" if self.model_name == DEFAULT_MODEL_NAME else f"?model={self.model_name}"
        while True:
            config = load_config(self._config_directory)
            address = random.choice(config.nodes).operator_address
            status, content = send_request(address, path, config.load_operator_token())
            if status == HTTPStatus.OK:
                return content
            if time.monotonic() >= deadline:
                raise TimeoutError(f"{path} has the status {status}: {content[:300]!r}")
            time.sleep(_RETRY_SECONDS)

    def suspend_recording(self) -> None:
        """Call it before the disks are wiped, and clear `is_restoring` after the restore."""
        with self._lock:
            self.is_restoring = True

    def start_branch(self, backup: Backup) -> None:
        """Call it once the nodes run on empty disks, so that no old reply is still in transit."""
        parent = self.branches[backup.branch_index]
        versions = {n: item for n, item in parent.versions.items() if n <= backup.version}
        crcs = {n: item for n, item in parent.slice_crcs.items() if n <= backup.version}
        self.branches.append(Branch(time.monotonic(), backup, versions, crcs))

    def read_new_versions(self) -> None:
        with self._lock, contextlib.suppress(TimeoutError):
            if not self.is_restoring:
                self._read_versions(self.branches[-1].head, retry_seconds=0)

    def read_all_versions(self) -> None:
        with self._lock:
            self._read_versions(0, TIMEOUT_SECONDS)

    def _read_versions(self, first_version: int, retry_seconds: float) -> None:
        branch = self.branches[-1]
        content = self.fetch_content(f"/v1/versions/{first_version}", retry_seconds)
        versions = {item.version: item for item in msgspec.json.decode(content, type=list[Version])}
        known_numbers = range(max(first_version, 1), branch.head + 1)
        branch.lost_versions |= {n for n in known_numbers if versions.get(n) != branch.versions[n]}
        branch.versions = branch.versions | versions | branch.versions
        with contextlib.suppress(TimeoutError):
            for number in range(known_numbers.stop, branch.head + 1):
                lattice = np.load(io.BytesIO(self.fetch_content(f"/v1/lattice/{number}", 0)))
                bounds = Manifest.from_json(self.fetch_content("/v1/manifest", 0)).shell_bounds
                if bounds[-1] == len(lattice):
                    branch.slice_crcs[number] = {n: zlib.crc32(lattice[:n].data) for n in bounds}
