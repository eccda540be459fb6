"""The number of cores that this process can keep busy, which a container's quota may limit."""

import math
import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

_GROUP_LIST_PATH = Path("/proc/self/cgroup")
_GROUP_ROOT = Path("/sys/fs/cgroup")


def count_usable_cores() -> int:
    return min([len(os.sched_getaffinity(0)), *map(math.ceil, _list_quotas())])


def _list_quotas() -> Iterator[float]:
    """Yield the CPU quotas, in cores, of this process's control group and of its ancestors."""
    with suppress(OSError):  # The kernel has no control groups.
        for line in _GROUP_LIST_PATH.read_text("utf-8", "surrogateescape").splitlines():
            _, controllers, group = line.split(":", 2)
            if not controllers:  # Version 2.
                yield from _read_quotas(_GROUP_ROOT, group, ["cpu.max"])
            elif "cpu" in controllers.split(","):
                file_names = ["cpu.cfs_quota_us", "cpu.cfs_period_us"]
                yield from _read_quotas(_GROUP_ROOT / "cpu", group, file_names)


def _read_quotas(root: Path, group: str, file_names: list[str]) -> Iterator[float]:
    path = Path(group.lstrip("/"))
    for directory in (path, *path.parents):
        with suppress(OSError):  # A container may see its own group as the root.
            text = " ".join((root / directory / name).read_text("ascii") for name in file_names)
            quota, period = text.split()
            if quota.isdecimal():  # Without a limit, it is "max" or "-1".
                yield int(quota) / int(period)
