"""Device processes that print JSON Lines, against a real cluster on the real clock."""

import json
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

from sparsefed.budget.settings import Settings

SPARSEFED = (sys.executable, "-m", "sparsefed")
EXAMPLE_TELEMETRY_PATH = Path(__file__).parents[3] / "examples" / "telemetry.csv"
EVERY_SECOND = Settings(daily_bytes=10**10, round_seconds=1, quorum=1)


def run_command(*command):
    """Return the standard output of a command that must succeed."""
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result.stdout


def enroll_device(cluster, directory, tier):
    options = ["--device", directory.name, "--site", "site", "--tier", tier]
    options += ["--config", cluster.config.directory, "--output-directory", directory]
    run_command(*SPARSEFED, "enroll", *options)
    return directory


@contextmanager
def start_process(*command, stdout=subprocess.PIPE, stdin=None):
    with subprocess.Popen(
        list(map(str, command)), stdin=stdin, stdout=stdout, text=True
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def start_agent(directory):
    """Return a context in which `sparsefed device` runs on the example telemetry."""
    command = [*SPARSEFED, "device", directory, "--telemetry", EXAMPLE_TELEMETRY_PATH]
    return start_process(*command, stdout=subprocess.DEVNULL)


def read_line_until(process, condition=lambda line: True):
    """Return the first further output line that satisfies `condition`."""
    for text in process.stdout:
        if condition(line := json.loads(text)):
            return line
    raise AssertionError(f"the process ended with status {process.wait()}")
