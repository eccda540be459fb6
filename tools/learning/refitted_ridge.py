"""Prints the quality of ridge fitted only on the rows after a scenario's pattern change.

python -m tools.learning.refitted_ridge SCENARIO
"""

import argparse
import json
from dataclasses import replace
from pathlib import Path

from sparsefed.simulation.evaluation.quality import (
    QualityRecorder,
    select_evaluated_devices,
    summarize_quality,
)
from sparsefed.simulation.scenario.fleet import Fleet
from sparsefed.simulation.scenario.setup import prepare_run


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    setup = prepare_run(parser.parse_args().scenario)
    scenario, fleet = setup.scenario, Fleet(setup.scenario)
    if scenario.telemetry.pattern_change_day is None:
        parser.error("the scenario has no telemetry.pattern_change_day")
    change_time = setup.get_time(scenario.telemetry.pattern_change_day)
    recorder = QualityRecorder(scenario, setup.telemetry.test_start_time)
    for index in select_evaluated_devices(scenario):
        profile = fleet.get_profile(index)
        telemetry = setup.telemetry.load_device(index, profile.site_index)
        start = telemetry.count_rows_until(change_time)
        rows = replace(
            telemetry, start_time=telemetry.timestamps[start], values=telemetry.values[start:]
        )
        recorder.add_device(str(index), profile.site, profile.tier, rows)
    print(json.dumps(summarize_quality([recorder.sums])["baselines"]["ridge"]))


if __name__ == "__main__":
    main()
