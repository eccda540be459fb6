from functools import partial

import pytest

from sparsefed.simulation.evaluation.baselines import predict_persistence
from sparsefed.simulation.evaluation.quality import QualityRecorder, summarize_quality
from sparsefed.simulation.report.html_report import MAXIMUM_LIST_LENGTH, write_html_report
from sparsefed.simulation.scenario.definition import Scenario
from sparsefed.simulation.scenario.traffic import START_TIME, generate_telemetry
from tests.support.browser import is_scrollable_horizontally, open_page

MARKUP = "<script>document.title = 'executed'</script>"


def create_report(test_start_day=3, **overrides):
    recorder = QualityRecorder(Scenario(), START_TIME + test_start_day * 86_400)
    for index, tier in enumerate([128, 256, 512]):
        telemetry = generate_telemetry(1, index, 0, day_count=4)
        predict = partial(predict_persistence, telemetry.values[:, 0])
        recorder.add_device(str(index), MARKUP, tier, telemetry, predict)
        recorder.record_quality(0.0, str(index), predict)
        recorder.record_final(2.0, str(index), predict)
    return {
        "seed": 1,
        "days": 2.0,
        "preset": "default",
        "device_count": 40_000,
        "parameter_count": 162_500,
        "budget": {
            "daily_bytes": 100_000,
            "maximum_wire_bytes": 91_200,
            "maximum_charged_bytes": 60_000,
            "mean_wire_bytes": 50_000.0,
            "overhead_share": 0.4,
        },
        "mass": {"unreconciled_device_count": 0, "lost_with_disk_device_count": 0},
        "rounds": {
            "committed": 20,
            "aborted": 1,
            "minimum_update_count": 30,
            "cohort_size": 50,
            "quorum": 30,
        },
        "updates": dict.fromkeys(["acknowledged", "applied", "staged", "refused"], 700)
        | {"duplicate_requests": 12},
        "faults": [
            {
                "kind": "kill",
                "at_day": 0.5,
                "target": "any",
                "phase": None,
                "fired": False,
                "recovery_seconds": None,
            }
        ],
        "devices": {
            "failed_exchanges": 9,
            "reboots": 4,
            "faulty_count": 0,
            "quarantined_faulty_count": 0,
            "quarantined_healthy_count": 0,
        },
        "participation": {"by_bandwidth": [{"maximum_kbit_per_second": 900, "updates_per_day": 8}]},
        "version_lag": [{"day": day, "median_lag": day, "p90_lag": 3 * day} for day in (0, 1, 2)],
        "audit_gaps": [],
        "violations": [],
        **summarize_quality([recorder.sums]),
        **overrides,
    }


@pytest.fixture
def open_report(tmp_path):
    """Return a function that shows a report in Chromium, which may load nothing but that file."""
    path = tmp_path / "report.html"
    with open_page(offline=True) as (page, requested_urls):

        def show_report(report):
            write_html_report(report, path)
            page.goto(path.as_uri())
            return page

        yield show_report
    assert requested_urls == [path.as_uri()]


def test_page_shows_results_and_plots_offline(open_report):
    report = create_report()
    page = open_report(report)
    text = page.inner_text("body")
    assert "Passed" in text
    assert "91.2%" in text
    assert f"{report['baselines']['ridge']['log_rmse']:.4f}" in text
    assert page.evaluate("[...document.images].filter(image => image.naturalWidth).length") == 6
    page.set_viewport_size({"width": 375, "height": 700})
    assert not is_scrollable_horizontally(page)


def test_markup_stays_text_and_40000_violations_stay_short(open_report):
    violations = [{"promise": "P2", "evidence": f"{MARKUP} {index}"} for index in range(40_000)]
    page = open_report(create_report(violations=violations))
    assert "Violations: 40,000" in page.inner_text("body")
    assert page.locator("#violations li").count() == MAXIMUM_LIST_LENGTH
    assert MARKUP in page.inner_text("#violations")
    assert MARKUP in page.inner_text("#worst-sites")
    assert page.locator("script").count() == 0


def test_report_without_test_rows_shows_no_figure_for_them(open_report):
    page = open_report(create_report(test_start_day=5))
    assert set(page.locator(".errors td").all_inner_texts()) == {"\N{EN DASH}"}


def test_incomplete_audit_is_not_shown_as_passed(open_report):
    page = open_report(create_report(audit_gaps=["shard 2 has no final record"]))
    assert "Passed" not in page.inner_text("body")
    assert page.inner_text("#audit-gaps") == "shard 2 has no final record"
