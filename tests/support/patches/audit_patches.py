"""A patch for `inject_patch` that keeps an audit busy."""

import threading
from pathlib import Path

from sparsefed.audit import checker, shard


def block_audit(marker_path):
    """Audit even a small history in worker processes, which create `marker_path` and block."""

    def block(directory):
        Path(marker_path).touch()
        threading.Event().wait()

    checker._HISTORY_BYTES_PER_PROCESS = 1
    shard.read_history = block
