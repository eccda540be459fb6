"""A signal ends a command in every phase, and no process outlives it."""

import contextlib
import os
import signal
import subprocess
import sys

import psutil
import pytest

from sparsefed.local_cluster.launcher import LocalCluster
from sparsefed.simulation.scenario.setup import prepare_run
from tests.support.histories import ScriptedRun
from tests.support.injection import inject_patch
from tests.support.patches.audit_patches import block_audit
from tests.support.polling import TIMEOUT_SECONDS, wait_until
from tests.support.simulations import start_sparsefed, wait_for_line, write_scenario

pytestmark = pytest.mark.integration

# The default test period of such a run would take minutes to score before the training starts.
LONG_RUN = {"days": 100, "telemetry": {"test_share": 0.01}}
SIGNAL_SENDERS = {
    "ctrl-c": lambda process_id: os.killpg(process_id, signal.SIGINT),
    "terminate": lambda process_id: os.kill(process_id, signal.SIGTERM),
    "terminate group": lambda process_id: os.killpg(process_id, signal.SIGTERM),
    "hang up": lambda process_id: os.killpg(process_id, signal.SIGHUP),
    "kill": lambda process_id: os.kill(process_id, signal.SIGKILL),
}


@pytest.fixture(autouse=True)
def enable_sighup():
    """A command would inherit the ignored signal of a test run under nohup."""
    previous_handler = signal.signal(signal.SIGHUP, lambda *_: None)
    yield
    signal.signal(signal.SIGHUP, previous_handler)


@contextlib.contextmanager
def run_in_own_group(*arguments):
    with start_sparsefed(*arguments, process_group=0) as process:
        try:
            yield process
        finally:
            process.kill()


def list_descendants(process):
    return psutil.Process(process.pid).children(recursive=True)


def find_shard(process):
    for child in list_descendants(process):
        with contextlib.suppress(psutil.NoSuchProcess):
            if child.name() == "sf-shard":
                return child
    return None


def is_running(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE
    return False


def end_command(process, send_signal):
    """Assert that the command fails cleanly and leaves no process. Return its standard error."""
    descendants = list_descendants(process)
    send_signal(process.pid)
    errors = process.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert process.returncode != 0
    assert "Traceback" not in errors
    wait_until(lambda: not any(map(is_running, descendants)))
    return errors


@pytest.mark.parametrize(
    ("stage", "ending"),
    [
        ("Enrolling", "ctrl-c"),
        ("Training", "ctrl-c"),
        ("Training", "terminate"),
        ("Training", "hang up"),
        ("Training", "kill"),
    ],
)
def test_signal_ends_a_simulation(tmp_path, stage, ending):
    scenario = write_scenario(tmp_path, **LONG_RUN)
    with run_in_own_group("simulate", scenario, "--output-directory", tmp_path) as process:
        wait_for_line(process, stage)
        assert "error" not in end_command(process, SIGNAL_SENDERS[ending])
    assert bool(list(tmp_path.glob("cluster*"))) == (ending == "kill")


def test_crash_of_a_shard_ends_a_simulation(tmp_path):
    scenario = write_scenario(tmp_path, **LONG_RUN)
    with run_in_own_group("simulate", scenario, "--output-directory", tmp_path) as process:
        wait_for_line(process, "Training")
        errors = end_command(process, lambda _: find_shard(process).kill())
    assert "one shard process exited with status -9" in errors
    assert not list(tmp_path.glob("cluster*"))


def test_signal_ends_a_simulation_during_its_audit(tmp_path, monkeypatch):
    inject_patch(monkeypatch, tmp_path, block_audit, str(tmp_path / "blocked"))
    scenario = write_scenario(tmp_path, days=0.01)
    with run_in_own_group("simulate", scenario, "--output-directory", tmp_path) as process:
        wait_until((tmp_path / "blocked").exists)
        end_command(process, SIGNAL_SENDERS["terminate"])


@pytest.mark.parametrize("ending", SIGNAL_SENDERS)
def test_signal_ends_an_audit(tmp_path, monkeypatch, ending):
    inject_patch(monkeypatch, tmp_path, block_audit, str(tmp_path / "blocked"))
    ScriptedRun(tmp_path / "shard").finish_history()
    with run_in_own_group("audit", tmp_path) as process:
        wait_until((tmp_path / "blocked").exists)
        end_command(process, SIGNAL_SENDERS[ending])


@pytest.mark.parametrize("ending", ["ctrl-c", "terminate"])
def test_signal_ends_a_campaign(tmp_path, ending):
    with run_in_own_group("campaign", "--job-count=1", "--output-directory", tmp_path) as process:
        wait_until(lambda: find_shard(process))
        end_command(process, SIGNAL_SENDERS[ending])


def test_signal_ends_an_attached_shard_whose_cluster_is_down(tmp_path):
    scenario = write_scenario(tmp_path, **LONG_RUN)
    setup = prepare_run(scenario)
    directory = tmp_path / "cluster"
    cluster = LocalCluster.create(
        directory, 1, setup.manifest, setup.settings, simulated_start_time=setup.start_time
    )
    arguments = ("simulate", scenario, "--attach", directory, "--output-directory", tmp_path)
    with cluster, run_in_own_group(*arguments) as process:
        wait_for_line(process, "Training")
        cluster.stop()
        end_command(process, SIGNAL_SENDERS["terminate"])


DISCARDING_PROGRAM = """
import contextlib, os, signal, sys, time
from sparsefed.cli import simulate
from sparsefed.cli.main import main

def discard_interrupt(*_):
    with contextlib.suppress(KeyboardInterrupt):
        os.kill(os.getpid(), signal.SIGINT)
        time.sleep(60)
    try:
        time.sleep(60)
    finally:
        time.sleep(2.5)
        print("cleaned up")

simulate.run_simulation = discard_interrupt
sys.exit(main())
"""


def test_discarded_interrupt_is_repeated_but_spares_the_cleanup(tmp_path):
    arguments = ["simulate", write_scenario(tmp_path), "--output-directory", tmp_path]
    command = [sys.executable, "-c", DISCARDING_PROGRAM, *arguments]
    result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode, result.stdout) == (130, "cleaned up\n")
