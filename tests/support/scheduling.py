"""Orders and selects tests by their recorded durations. A test without a record counts as short."""

import json
from collections import Counter
from pathlib import Path

import pytest

DURATIONS_PATH = Path(__file__).parents[1] / "durations.json"
RECORDED_SECONDS = 5
LONG_TEST_SECONDS = 60


def pytest_addoption(parser):
    parser.addoption(
        "--maximum-duration",
        type=float,
        default=float("inf"),
        metavar="SECONDS",
        help=f"deselect the tests that are recorded as longer in {DURATIONS_PATH.name}",
    )
    parser.addoption(
        "--write-durations",
        action="store_true",
        help=f"update {DURATIONS_PATH.name} with the tests of this run",
    )


@pytest.hookimpl(trylast=True)  # After `-m` and `-k`, and after pytest has grouped the fixtures.
def pytest_collection_modifyitems(config, items):
    recorded = json.loads(DURATIONS_PATH.read_text())
    durations = {item: recorded.get(item.nodeid, 0) for item in items}
    limit = config.getoption("--maximum-duration")
    config.hook.pytest_deselected(items=[item for item in items if durations[item] > limit])
    durations = {item: seconds for item, seconds in durations.items() if seconds <= limit}
    worker_count = getattr(config, "workerinput", {}).get("workercount")
    items[:] = order_tests(durations, worker_count) if worker_count else durations


def pytest_terminal_summary(terminalreporter, config):
    if config.getoption("--write-durations"):
        recorded, measured = json.loads(DURATIONS_PATH.read_text()), Counter()
        for reports in terminalreporter.stats.values():
            for report in reports:
                if isinstance(report, pytest.TestReport):
                    measured[report.nodeid] += report.duration
        durations = {
            name: round(seconds)
            for name, seconds in sorted({**recorded, **measured}.items())
            if seconds >= RECORDED_SECONDS and (config.rootpath / name.split("::")[0]).exists()
        }
        DURATIONS_PATH.write_text(json.dumps(durations, indent=0) + "\n")


def order_tests(durations, worker_count):
    """Start each worker with long tests, so that the run does not end with one.

    `--dist worksteal` gives each worker an equal, consecutive part, and moves tests from its end.
    The other tests keep their order, because neighbors share fixtures.
    """
    long_tests = [test for test, seconds in durations.items() if seconds >= LONG_TEST_SECONDS]
    ordered = [test for test, seconds in durations.items() if seconds < LONG_TEST_SECONDS]
    parts = [[] for _ in range(worker_count)]
    for test in sorted(long_tests, key=durations.get, reverse=True):
        min(parts, key=lambda part: sum(map(durations.get, part))).append(test)
    start = 0
    for index, part in enumerate(parts):
        ordered[start:start] = part
        start += (len(durations) - start) // (worker_count - index)
    return ordered
