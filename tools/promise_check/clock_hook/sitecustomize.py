"""On PYTHONPATH, this adds the offset in `CONFIG/NAME.clock` to the wall clock of a node."""

import mmap
import struct
import sys
import time
from pathlib import Path


def _shift_wall_clock() -> None:
    options = dict(argument.partition("=")[::2] for argument in sys.orig_argv)
    if "node" in options:
        with Path(options["--config"], f"{options['--name']}.clock").open("a+b") as file:
            file.truncate(8)
            offset, get_time = mmap.mmap(file.fileno(), 8), time.time

        def get_shifted_time() -> float:
            # gRPC's C library compares deadlines with the machine's clock.
            is_exempt = sys._getframe(1).f_globals["__name__"].startswith("grpc")
            return get_time() + (0.0 if is_exempt else float(*struct.unpack("d", offset)))

        time.time = get_shifted_time


_shift_wall_clock()
