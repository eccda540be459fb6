"""A patch for `inject_patch` that gives a node's processes a wrong wall clock."""

import os
import time
from pathlib import Path

ERROR_PATH_VARIABLE = "WALL_CLOCK_ERROR_PATH"


def shift_wall_clock():
    """Add the seconds in the file that the environment names, if any, to `time.time`."""
    if path := os.environ.get(ERROR_PATH_VARIABLE):
        get_time = time.time
        time.time = lambda: get_time() + float(Path(path).read_text())
