"""Each signal that ends the agent must run its cleanup, which sets the default width."""

import signal
import subprocess
import sys

import pytest

SCRIPT = """
import signal, sys
from sparsefed.access_point.termination import defer_termination, install_termination_handlers

number = int(sys.argv[1])
signal.signal(number, signal.Handlers[sys.argv[2]])
install_termination_handlers()
try:
    with defer_termination():
        signal.raise_signal(number)
        print("deferred")
    print("ignored")
finally:
    if sys.exception():
        signal.raise_signal(number)
        print("cleaned")
"""
NAMES = "HUP", "INT", "QUIT", "TERM", "USR1", "USR2", "ALRM", "XCPU", "PWR", "ABRT", "RTMAX"


def run_script(number, disposition):
    command = [sys.executable, "-c", SCRIPT, str(int(number)), disposition]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    return result.returncode, result.stdout.split()


@pytest.mark.parametrize("name", NAMES)
def test_signal_interrupts_neither_a_deferred_section_nor_the_cleanup(name):
    number = signal.Signals[f"SIG{name}"]
    expected_status = 0 if name == "TERM" else 128 + number
    assert run_script(number, "SIG_DFL") == (expected_status, ["deferred", "cleaned"])


@pytest.mark.parametrize(
    ("number", "disposition"), [(signal.SIGHUP, "SIG_IGN"), (signal.SIGWINCH, "SIG_DFL")]
)
def test_ignored_signal_stays_ignored(number, disposition):
    assert run_script(number, disposition) == (0, ["deferred", "ignored"])
