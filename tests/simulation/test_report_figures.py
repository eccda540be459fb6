import csv

import numpy as np

from sparsefed.forecasting.surge.flag import Surges
from sparsefed.simulation.evaluation.device_evaluation import DevicePredictor
from sparsefed.simulation.evaluation.fleet_threshold import (
    ROW_TYPE,
    SurgeRows,
    replay_fleet_threshold,
)
from sparsefed.simulation.evaluation.quality import QualityRecorder
from sparsefed.simulation.evaluation.surge_metrics import SurgeSums, summarize_surges
from sparsefed.simulation.report.fleet_statistics import summarize_participation
from sparsefed.simulation.scenario.definition import Scenario
from sparsefed.simulation.scenario.traffic import START_TIME, generate_telemetry


def test_figures_without_a_sample_are_null():
    assert summarize_surges([SurgeSums()])["median_lead_seconds"] is None
    assert summarize_participation([])["median_updates_per_day"] is None


def test_withdrawn_threshold_applies_until_the_next_contact():
    rows = np.zeros(20 * 288, ROW_TYPE)
    rows["origin_day"] = rows["outcome_day"] = np.arange(len(rows)) // 288
    rows["is_test"], rows["flag"], rows["score"] = rows["origin_day"] >= 7, True, 0.002
    rows["score"][100::150] = 0.5
    # Without the third device, the fleet has too few for a threshold.
    tables = rows, rows, rows[: 8 * 288]

    def find_first_own_flag(delay_row_count):
        devices = [
            SurgeRows(f"ap{index}", 288, 2.0, True, table.tobytes(), delay_row_count)
            for index, table in enumerate(tables)
        ]
        flagged = replay_fleet_threshold(devices)["ap0"]
        return np.flatnonzero(flagged["flag"] & (flagged["score"] < 0.1))[0]

    assert find_first_own_flag(36) == find_first_own_flag(0) + 36 > 288


def test_forecasts_of_one_shard_have_the_fleets_threshold(tmp_path):
    def predict_surges(rows):
        return Surges(np.where(rows % 300 == 0, 0.5, 0.002), np.zeros(len(rows), bool), 0.01)

    predictor = DevicePredictor(np.zeros_like, predict_surges, uses_fleet_threshold=True)
    recorder, device_ids = QualityRecorder(Scenario(), START_TIME + 8 * 86_400), ["a", "b", "c"]
    for index, device_id in enumerate(device_ids):
        telemetry = generate_telemetry(3, index, index, day_count=10)
        recorder.add_device(device_id, "site", 128, telemetry, predictor)
        recorder.record_final(1.0, device_id, predictor)
    recorder.write_forecasts(tmp_path / "forecasts.csv", [(name, predictor) for name in device_ids])
    with (tmp_path / "forecasts.csv").open() as file:
        flags = {row["surge"] for row in csv.DictReader(file) if row["surge_probability"] == "0.5"}
    assert flags == {"1"}
