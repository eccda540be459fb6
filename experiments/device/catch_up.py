"""Reads from a simulation's history how long devices took to become current.

Usage:
    sparsefed simulate experiments/device/catch_up.toml --output-directory DIR
    python experiments/device/catch_up.py experiments/device/catch_up.toml DIR

A device is current when it activates the head version of its last reply. Times are those at which
that version was published, so they are accurate to one round.
"""

import sys
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from sparsefed.audit import events
from sparsefed.audit.history import find_histories, read_history
from sparsefed.simulation.evaluation.results import read_result
from sparsefed.simulation.scenario.definition import load_scenario


@dataclass
class Episode:
    """A device's catch-up from `start_day`, and the days until it was current at two widths."""

    case: str
    start_day: float
    narrowest_days: float = np.inf
    full_days: float = np.inf


def read_device_events(directory):
    by_device = defaultdict(list)
    for history in find_histories([directory]):
        for event in read_history(history)[1]:
            if isinstance(event, events.DeviceEvent):
                by_device[event.device_number].append(event)
    return by_device.values()


def measure_delays(device_events, version_days, outage, wipe, end_day):
    """Yield the shell count of the device's tier with each of its episodes."""
    check_ins = (event for event in device_events if isinstance(event, events.CheckInSent))
    if (first_check_in := next(check_ins, None)) is None:
        return
    width = len(first_check_in.shell_versions)
    episodes, head, day = [], None, None
    for event in device_events:
        if isinstance(event, events.DiskWiped):
            episodes.append(Episode("wiped", wipe.at_day))
        elif isinstance(event, events.ReplyReceived):
            head, previous_day, day = event.head_version, day, version_days[event.head_version]
            if previous_day is None and day > 1:
                episodes.append(Episode("new", day))
            elif previous_day is not None and day - previous_day >= outage.duration_days:
                episodes.append(Episode("offline", outage.at_day + outage.duration_days))
        elif isinstance(event, events.VersionActivated) and event.version == head:
            for episode in episodes:
                episode.narrowest_days = min(episode.narrowest_days, day - episode.start_day)
                if len(event.checksums) == width:
                    episode.full_days = min(episode.full_days, day - episode.start_day)
    yield from ((width, episode) for episode in episodes if episode.start_day <= end_day - 2)


def main(scenario_path, directory):
    scenario = load_scenario(scenario_path)
    results = [read_result(path) for path in sorted(directory.glob("shard-*"))]
    versions = max((result.cluster.versions for result in results if result.cluster), key=len)
    version_days = [0.0, *(version.day for version in versions)]
    delays = defaultdict(list)
    for device_events in read_device_events(directory):
        arguments = version_days, *scenario.fleet.events, scenario.days
        for width, episode in measure_delays(device_events, *arguments):
            delays[episode.case, width].append((episode.narrowest_days, episode.full_days))
    print(f"{len(versions) / scenario.days:.0f} versions a day")
    print("case     shells devices  narrowest: median  max   full: median  max")
    for (case, width), values in sorted(delays.items()):
        medians, maxima = np.median(values, axis=0), np.max(values, axis=0)
        print(
            f"{case:9}{width:6}{len(values):8}{medians[0]:19.2f}{maxima[0]:5.2f}"
            f"{medians[1]:15.2f}{maxima[1]:5.2f}"
        )


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
