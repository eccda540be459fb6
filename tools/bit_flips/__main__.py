"""Usage: python -m tools.bit_flips --node-count 3 --flip-count 1000 --seed 1

Prints a JSON line for each flip, then the totals. The exit status is 1 after any violation.
A seed repeats the choices, but the layout of a database also depends on timing.
"""

import argparse
import json
import shutil
import sys
import tempfile
import time
from collections import Counter
from functools import partial
from pathlib import Path

import numpy as np
import pytest

from sparsefed.simulation.run.bit_flips import RECORD_LOG_KINDS
from tests.support.injection import inject_patch
from tests.support.patches.short_record_log import shorten_record_log
from tools.bit_flips import replicated, single_node
from tools.bit_flips.observation import VIOLATION


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node-count", type=int, choices=(1, 3, 5), required=True)
    parser.add_argument("--flip-count", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument(
        "--with-failures",
        action="store_true",
        help="on voters, combine each flip with a power loss, a lagging voter or a rejoin",
    )
    parser.add_argument(
        "--record-log", action="store_true", help="flip only the table, the log and its checkpoints"
    )
    parser.add_argument("--python", help="run the voters with this installation's Python")
    arguments = parser.parse_args()
    if (arguments.with_failures or arguments.python) and arguments.node_count == 1:
        parser.error("--with-failures and --python need --node-count 3 or 5")
    mode_shares = (
        replicated.FAILURE_MODE_SHARES if arguments.with_failures else replicated.MODE_SHARES
    )
    run_trials = (
        single_node.run_trials
        if arguments.node_count == 1
        else partial(
            replicated.run_trials,
            mode_shares=mode_shares,
            node_count=arguments.node_count,
            python=arguments.python or sys.executable,
        )
    )
    generator = np.random.default_rng(arguments.seed)
    directory = Path(tempfile.mkdtemp(prefix="bit-flips-"))
    print(f"{directory} has the nodes' logs, and remains after a violation", file=sys.stderr)
    kinds = RECORD_LOG_KINDS if arguments.record_log else ()
    inject_patch(pytest.MonkeyPatch(), directory, shorten_record_log)
    outcome_counts: Counter[str] = Counter()
    start_time = time.monotonic()
    for mode, flip, outcome in run_trials(directory, arguments.flip_count, generator, kinds):
        seconds = round(time.monotonic() - start_time, 1)
        fields = {"seconds": seconds, "mode": mode, "outcome": outcome} | flip._asdict()
        print(json.dumps(fields, default=str), flush=True)
        outcome_counts[outcome] += 1
    print(json.dumps(outcome_counts))
    if any(outcome.startswith(VIOLATION) for outcome in outcome_counts):
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
