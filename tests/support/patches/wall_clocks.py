"""A patch for `inject_patch` that gives a node's processes a wrong wall clock."""

import importlib
import os
import time
from pathlib import Path
from types import SimpleNamespace

ERROR_PATH_VARIABLE = "WALL_CLOCK_ERROR_PATH"


def shift_wall_clock():
    """Add the seconds in the file that the environment names, if any, to `time.time`."""
    if path := os.environ.get(ERROR_PATH_VARIABLE):
        get_time = time.time
        time.time = lambda: get_time() + float(Path(path).read_text())
        # gRPC compares its deadlines with the C library's clock, which this patch does not shift.
        deadlines = importlib.import_module("grpc.aio._utils")
        deadlines.time = SimpleNamespace(time=get_time)
