import json

import numpy as np
import pytest
from scipy import stats

from sparsefed.cli.main import main
from sparsefed.simulation.report.intervals import estimate_difference, estimate_mean


def write_run(directory, seed, gain, cohort_size=10, **changes):
    report = {
        "seed": seed,
        "quality": [{"day": 0.5, "gain": gain / 2}, {"day": 1.0, "gain": gain}],
        "violations": [],
        "audit_gaps": [],
        "scenario": {"seed": seed, "days": 1.0, "rounds": {"cohort_size": cohort_size}},
    }
    (directory / f"seed-{seed}").mkdir(parents=True, exist_ok=True)
    (directory / f"seed-{seed}" / "report.json").write_text(json.dumps(report | changes))


def compare_directories(*directories):
    return main(["report", "--compare", *map(str, directories)])


@pytest.mark.parametrize(("count", "other_count"), [(2, 2), (3, 7), (40, 5)])
def test_intervals_equal_those_of_scipy(count, other_count):
    generator = np.random.default_rng(count)
    values, paired = generator.normal(size=(2, count))
    others = generator.normal(1, 3, other_count)
    by_seed = dict(enumerate(values))
    cases = [
        (estimate_mean(values.tolist()), stats.ttest_1samp(values, 0)),
        (
            estimate_difference(by_seed, dict(reversed([*enumerate(paired)]))),
            stats.ttest_rel(values, paired),
        ),
        (
            estimate_difference(by_seed, dict(enumerate(others, 1))),
            stats.ttest_ind(values, others, equal_var=False),
        ),
    ]
    for estimate, test in cases:
        bounds = [estimate["mean"] + sign * estimate["margin"] for sign in (-1, 1)]
        assert bounds == pytest.approx(test.confidence_interval(), rel=1e-4)


def test_one_run_has_no_interval_and_a_missing_value_no_mean():
    assert estimate_mean([2.0]) == {"mean": 2.0, "margin": None}
    assert estimate_mean([2.0, 2.0]) == {"mean": 2.0, "margin": 0.0}
    assert estimate_difference({1: 3.0}, {1: 1.0, 2: 2.0}) == {"mean": 1.5, "margin": None}
    assert estimate_mean([2.0, None])["mean"] is None
    assert estimate_difference({1: 3.0}, {1: None})["mean"] is None


def test_pairing_shows_a_difference_below_the_spread_of_the_seeds(tmp_path, capsys, monkeypatch):
    monkeypatch.setenv("COLUMNS", "400")
    base, other = tmp_path / "base", tmp_path / "<b>$_$"
    for seed, gain, change in [(1, 0.05, 0.0021), (2, 0.09, 0.0019), (10, 0.13, 0.002)]:
        write_run(base, seed, gain)
        write_run(other, seed, gain + change, cohort_size=20)
    assert compare_directories(base, other) == 0
    output = capsys.readouterr().out
    assert "9.20 ± 9.92" in output
    assert "+0.20 ± 0.02 *" in output
    first, second = json.loads((base / "comparison.json").read_text())["experiments"]
    assert (first["seeds"], first["differences"]) == ([1, 2, 10], None)
    assert second["settings"] == {"rounds.cohort_size": 20}
    assert first["metrics"]["quality.gain"]["values"] == [0.05, 0.09, 0.13]
    assert [point["mean"] for point in first["gain_curve"]] == pytest.approx([0.045, 0.09])
    page = (base / "comparison.html").read_text()
    assert "+0.20 ± 0.02 *" in page
    assert "<b>" not in page


def test_violation_of_any_run_fails_the_comparison(tmp_path):
    write_run(tmp_path, 1, 0.1)
    write_run(tmp_path, 2, 0.1, violations=[{"promise": "P1", "evidence": ""}])
    assert compare_directories(tmp_path) == 1
    assert compare_directories(tmp_path / "seed-1") == 0


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"cohort_size": 20}, "differ in rounds.cohort_size"),
        ({"quality": 3}, "is not a report"),
        ({"training_gain": float("nan")}, "is not a report"),
        ({"scenario": [1]}, "is not a report"),
    ],
)
def test_runs_that_cannot_be_pooled_are_named(tmp_path, capsys, changes, message):
    assert compare_directories(tmp_path) == 1
    assert "has no report.json" in capsys.readouterr().err
    write_run(tmp_path, 1, 0.1)
    write_run(tmp_path, 2, 0.1, **changes)
    assert compare_directories(tmp_path) == 1
    assert message in capsys.readouterr().err
