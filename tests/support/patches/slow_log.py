"""A patch for `inject_patch` that stands for an etcd log of many days."""

import time
from pathlib import Path

from sparsefed.etcd import member_service


def delay_log_summary(trigger_path, delay_seconds):
    """Read etcd's log as slowly as a long one, while `trigger_path` exists."""
    summarize_log = member_service.summarize_log

    def summarize_after_delay(directory):
        time.sleep(delay_seconds if Path(trigger_path).exists() else 0)
        return summarize_log(directory)

    member_service.summarize_log = summarize_after_delay
