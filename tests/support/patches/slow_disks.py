"""A patch for `inject_patch` with which every node measures a slow disk."""

import time

from sparsefed.cluster.health.probes import DiskProbe


def delay_disk_probes(seconds):
    DiskProbe._write_byte = lambda _: time.sleep(seconds)
