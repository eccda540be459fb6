"""`bench fleet` in rounds of 5 s, with a storm that boots within 10 s. It takes the same options.

To overload only the nodes, give `--node-python` a script that runs the interpreter with `taskset`.
With the environment variable NO_MARKS, no connection is deferrable, as with agents of 0.3.1.
"""

import os
import sys

from sparsefed.benchmark import client, paced_fleet, storm
from sparsefed.cli.main import main

if "NO_MARKS" in os.environ:  # The load processes import this module too.
    client.select_ssl_context = lambda context, _: context

if __name__ == "__main__":
    storm._BOOT_SECONDS, paced_fleet._MAXIMUM_ROUND_SECONDS = 10, 5
    storm.compute_boot_spread = lambda *_: 0  # Otherwise the nodes would keep up.
    sys.exit(main(["bench", "fleet", *sys.argv[1:]]))
