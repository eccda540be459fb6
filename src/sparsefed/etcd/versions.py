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
from sparsefed.etcd.files.database_file import CorruptDatabaseError, search_bucket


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
            f"a cluster of several nodes needs etcd, beside {sys.executable} or on PATH: "
            "install your distribution's package (Debian's is etcd-server) with its service "
            "disabled, or a release from https://etcd.io"
        )
    return Path(executable)


def read_version(executable: Path) -> EtcdVersion:
    return _run_version_command(executable, executable.stat().st_ctime_ns)


@cache
def _run_version_command(executable: Path, _change_time_ns: int) -> EtcdVersion:
    """The time is in the cache's key, because an upgrade replaces the file while the node runs."""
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


def get_local_version() -> EtcdVersion:
    return read_version(find_etcd())


def read_cluster_version(data_directory: Path) -> EtcdVersion:
    """Return the series that a stopped member's cluster has reached, or else 0.0.0."""
    try:
        version = search_bucket(data_directory, b"cluster", rb"clusterVersion(3\.\d\.0)")
    except CorruptDatabaseError:  # The check before the start reports the damage.
        version = b""
    return parse_version(version.decode())


def check_cluster_version(cluster_version: EtcdVersion) -> None:
    """Raise FatalNodeError unless the local etcd is of the cluster's series or of the next one.

    A member that skips a series writes log entries on which the other members panic.
    """
    executable, version, (major, minor) = find_etcd(), get_local_version(), cluster_version.series
    if cluster_version.series not in SUPPORTED_SERIES:  # The members have not decided it yet.
        return
    if version.series < cluster_version.series:
        raise FatalNodeError(
            f"{executable} is version {version}, which cannot join the other voters' etcd "
            f"{major}.{minor}; install {major}.{minor} on this node"
        )
    if version.series > (major, minor + 1):
        raise FatalNodeError(
            f"{executable} is version {version}, but the cluster runs etcd {major}.{minor}, and "
            f"etcd upgrades one series at a time; run {major}.{minor + 1} on every voter first"
        )


def has_peer_timeouts() -> bool:
    version = get_local_version()
    return version.patch >= SUPPORTED_SERIES[version.series].peer_timeout_patch
