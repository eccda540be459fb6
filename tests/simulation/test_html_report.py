from functools import partial

import pytest

from sparsefed.forecasting.surge.flag import Surges
from sparsefed.simulation.evaluation.baselines import predict_persistence
from sparsefed.simulation.evaluation.device_evaluation import DevicePredictor
from sparsefed.simulation.evaluation.quality import QualityRecorder, summarize_quality
from sparsefed.simulation.report import plots
from sparsefed.simulation.report.html_report import MAXIMUM_LIST_LENGTH, write_html_report
from sparsefed.simulation.scenario.definition import Scenario
from sparsefed.simulation.scenario.traffic import START_TIME, generate_telemetry
from tests.support.browser import is_scrollable_horizontally, open_page

pytestmark = pytest.mark.integration

MARKUP = "<script>document.title = 'executed'</script>"


def create_report(test_start_day=3, **overrides):
    recorder = QualityRecorder(Scenario(), START_TIME + test_start_day * 86_400)
    for index, tier in enumerate([128, 256, 512]):
        telemetry = generate_telemetry(1, index, 0, day_count=4)
        predictor = DevicePredictor(
            partial(predict_persistence, telemetry.values[:, 0]),
            lambda rows: Surges.from_prior(len(rows)),
        )
        recorder.add_device(str(index), MARKUP, tier, telemetry, predictor)
        recorder.record_quality(0.0, str(index), predictor)
        recorder.record_final(2.0, str(index), predictor)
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
            "over_budget_refusals": 37,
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
                "fired": True,
                "fired_day": 0.625,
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
        "participation": {
            "silent_device_count": 21,
            "by_bandwidth": [{"maximum_kbit_per_second": 900, "updates_per_day": 8}],
        },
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


def test_page_leads_with_the_gain_and_shows_the_agent_without_a_version(open_report):
    report = create_report()
    report["quality"][-1]["gain"], report["baselines"]["alone"]["gain"] = 0.09, 0.055
    report["training_gain"] = 0.035
    report["congestion"] |= {"fleet": 3.3, "alone": 3.4, "reactive": 3.0, "never": 21.8}
    gain, congestion, *_ = open_report(report).locator(".tile").all_inner_texts()
    detail = "5.5% without a version; training adds 3.5 points"
    assert gain.splitlines() == ["Gain over the regression", "9.0%", detail]
    assert congestion.splitlines()[1] == "3.3"
    assert "3.0 with the best reactive rule" in congestion


def test_page_shows_when_a_fault_fired_and_refusals_and_silent_devices(open_report):
    page = open_report(create_report())
    assert "0.625" in page.inner_text("#faults")
    assert page.inner_text("tr:has-text('Refusals over budget') td") == "37"
    assert page.inner_text("tr:has-text('Without any update') td") == "21"
    assert page.get_by_role("alert").count() == 0


def test_run_without_a_version_has_a_warning_and_is_not_shown_as_passed(open_report):
    report = create_report()
    report["rounds"]["committed"] = 0
    page = open_report(report)
    assert "trained no shared model" in page.get_by_role("alert").inner_text()
    assert "Passed" not in page.inner_text("body")


def test_plots_of_a_single_evaluation_have_markers():
    report = create_report()
    del report["quality"][0], report["version_lag"][1:]
    # Each line has one marker in the axes and one in the legend.
    assert plots.plot_tier_curves(report).count('<use xlink:href="#m') == 2 * 3
    assert plots.plot_version_lag(report["version_lag"]).count('<use xlink:href="#m') == 2 * 2
