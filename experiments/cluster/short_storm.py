"""`bench fleet` in rounds of 5 s, with a storm that boots within 10 s. It takes the same options.

To overload only the nodes, give `--node-python` a script that runs the interpreter with `taskset`.
"""

import sys

from sparsefed.benchmark import paced_fleet, storm
from sparsefed.cli.main import main

if __name__ == "__main__":
    storm._BOOT_SECONDS, paced_fleet._MAXIMUM_ROUND_SECONDS = 10, 5
    sys.exit(main(["bench", "fleet", *sys.argv[1:]]))
