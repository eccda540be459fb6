"""CPU time to store segments durably: a file each, against a preallocated log.

Usage: python segment_writes.py DIRECTORY. See journal/segment-storage.md.
"""

import mmap
import os
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

from sparsefed.files import sync_directory

TOTAL_BYTES = 200 << 20


def write_files(directory, data, flags):
    for index in range(TOTAL_BYTES // len(data)):
        descriptor = os.open(directory / "temporary", os.O_WRONLY | os.O_CREAT | flags)
        os.write(descriptor, data)
        os.fsync(descriptor)
        os.close(descriptor)
        (directory / "temporary").rename(directory / str(index))
        sync_directory(directory)


def write_log(directory, data, flags):
    descriptor = os.open(directory / "log", os.O_WRONLY | os.O_CREAT | flags)
    os.posix_fallocate(descriptor, 0, TOTAL_BYTES)
    for _ in range(TOTAL_BYTES // len(data)):
        os.write(descriptor, data)
        os.fdatasync(descriptor)
    os.close(descriptor)


METHODS = {
    "files": partial(write_files, flags=0),
    "direct files": partial(write_files, flags=os.O_DIRECT),
    "log": partial(write_log, flags=0),
    "direct log": partial(write_log, flags=os.O_DIRECT),
    "reused log": partial(write_log, flags=0),
}

if __name__ == "__main__":
    for size in (256 << 10, 1 << 20, 4 << 20):
        data = mmap.mmap(-1, size)
        data[:] = os.urandom(size)
        milliseconds = {}
        for name, write_segments in METHODS.items():
            with tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory:
                if name == "reused log":
                    write_segments(Path(directory), data)
                start_seconds = time.process_time()
                write_segments(Path(directory), data)
                seconds = time.process_time() - start_seconds
            milliseconds[name] = round(1000 * seconds * size / TOTAL_BYTES, 2)
        print(f"{size >> 10} KiB, CPU ms per segment: {milliseconds}")
