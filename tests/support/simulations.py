"""Small scenarios, and `sparsefed` as a child process."""

import subprocess

import msgspec

from sparsefed.simulation.run.local_run import RunOptions, run_simulation
from sparsefed.simulation.scenario.definition import load_scenario
from tests.support.devices.device_processes import SPARSEFED

SMALL_SCENARIO = {
    "days": 0.5,
    "fleet": {"device_count": 30, "site_count": 4},
    "model": {"parameter_count": 65_000},
    # The run starts at 18:00 UTC, so it crosses the boundary of a budget day.
    "telemetry": {"history_days": 3.75},
    "evaluation": {"row_count": 64},
}


def write_scenario(directory, **changes):
    """Write SMALL_SCENARIO with `changes`, whose tables replace single keys. Return the path."""
    document = dict(SMALL_SCENARIO)
    for key, value in changes.items():
        document[key] = document.get(key, {}) | value if isinstance(value, dict) else value
    directory.mkdir(parents=True, exist_ok=True)
    path = directory / "scenario.toml"
    path.write_bytes(msgspec.toml.encode(document))
    return path


def simulate_scenario(directory, **changes):
    """Run SMALL_SCENARIO with `changes` and return the report, whose audit must be clean."""
    scenario = load_scenario(write_scenario(directory, **changes))
    report = run_simulation(scenario, RunOptions(directory, process_count=2, is_quiet=True))
    assert report["violations"] == []
    assert report["audit_gaps"] == []
    return report


def simulate_training(directory, **changes):
    """For tests that check no forecast. Scoring the usual test period doubles the CPU time."""
    return simulate_scenario(directory, telemetry={"test_share": 0.02}, **changes)


def start_sparsefed(*arguments, **options):
    command = [*SPARSEFED, *map(str, arguments)]
    return subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, **options
    )


def run_sparsefed(*arguments):
    """Return the exit status, the standard output and the standard error."""
    with start_sparsefed(*arguments) as process:
        output, errors = process.communicate()
    return process.returncode, output, errors


def wait_for_line(process, text):
    """Read the standard error of `process` up to a line that contains `text`."""
    lines = []
    while text not in (line := process.stderr.readline()):
        assert line, f"the process ended without {text!r}: {lines}"
        lines.append(line)
