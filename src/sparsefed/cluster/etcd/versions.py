"""Finding the etcd executable, and what its version supports."""

import os
import re
import shutil
import subprocess
import sys
from functools import cache
from pathlib import Path
from typing import NamedTuple

from sparsefed.cluster.node.runtime import FatalNodeError
from sparsefed.errors import InputError


class ReleaseSeries(NamedTuple):
    minimum_patch: int
    """Earlier releases can corrupt data, or panic on a cancelled read or a promotion."""
    peer_timeout_patch: int
    """The first release that applies its timeouts to the connections between members."""


SUPPORTED_SERIES = {
    (3, 4): ReleaseSeries(22, 0),
    (3, 5): ReleaseSeries(7, 37),
    (3, 6): ReleaseSeries(5, 18),
}


class EtcdVersion(NamedTuple):
    major: int
    minor: int
    patch: int

    @property
    def series(self) -> tuple[int, int]:
        return self.major, self.minor

    def __str__(self) -> str:
        return f"{self.major}.{self.minor}.{self.patch}"


def parse_version(text: str) -> EtcdVersion:
    """Return the first version in `text`, or 0.0.0 if there is none."""
    match = re.search(r"(\d+)\.(\d+)\.(\d+)", text)
    return EtcdVersion(*map(int, match.groups())) if match else EtcdVersion(0, 0, 0)


def find_etcd() -> Path:
    """Return the etcd beside the Python executable, or else on PATH."""
    search_path = os.pathsep.join([str(Path(sys.executable).parent), *os.get_exec_path()])
    executable = shutil.which("etcd", path=search_path)
    if executable is None:
        raise InputError(
            f"a cluster of several nodes needs etcd, beside {sys.executable} or on PATH "
            "('make install' provides it)"
        )
    return Path(executable)


@cache
def read_version(executable: Path) -> EtcdVersion:
    output = subprocess.run([executable, "--version"], capture_output=True, text=True).stdout
    return parse_version(output.partition("etcd Version:")[2])


def check_etcd_version() -> None:
    executable = find_etcd()
    version = read_version(executable)
    series = SUPPORTED_SERIES.get(version.series)
    if series is None or version.patch < series.minimum_patch:
        choices = " or ".join(
            f"{major}.{minor} from {major}.{minor}.{item.minimum_patch}"
            for (major, minor), item in SUPPORTED_SERIES.items()
        )
        raise InputError(f"{executable} is version {version}; it must be {choices}")


def check_cluster_version(cluster_version: EtcdVersion) -> None:
    """Raise FatalNodeError if the local etcd is too old to join a cluster of `cluster_version`."""
    executable = find_etcd()
    if (version := read_version(executable)).series < cluster_version.series:
        series_name = f"{cluster_version.major}.{cluster_version.minor}"
        raise FatalNodeError(
            f"{executable} is version {version}, which cannot join the other voters' etcd "
            f"{series_name}; install {series_name} on this node"
        )


def has_peer_timeouts() -> bool:
    version = read_version(find_etcd())
    return version.patch >= SUPPORTED_SERIES[version.series].peer_timeout_patch
