"""Compares experiments, each of which is the runs of one scenario with different seeds."""

import json
import operator
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from sparsefed.documents import parse_json, read_text
from sparsefed.errors import InputError
from sparsefed.process.output_files import write_output
from sparsefed.simulation.report.builder import JSON_FILE_NAME, REPORT_FILE_NAMES
from sparsefed.simulation.report.intervals import Estimate, estimate_difference, estimate_mean

SEED_DIRECTORY_PREFIX = "seed-"
COMPARISON_JSON_FILE_NAME = "comparison.json"
COMPARISON_HTML_FILE_NAME = "comparison.html"
TABLE_NOTE = (
    "Means over the seeds, with 95% intervals if there are several. A difference is from the "
    "first column, and has a * if its interval excludes 0."
)

Report = Mapping[str, Any]


class _Metric(NamedTuple):
    key: str
    """Dotted, in `report.json`. `quality` is its last point."""
    label: str
    specification: str
    factor: float = 1


_METRICS = (
    _Metric("quality.gain", "Gain, %", ".2f", 100),
    _Metric("training_gain", "Of it by training", ".2f", 100),
    _Metric("quality.log_rmse", "Log RMSE", ".4f"),
    _Metric("quality.worst_sites.log_rmse", "At the worst sites", ".4f"),
    _Metric("congestion.fleet", "Congested minutes a day", ".2f"),
    _Metric("surges.onset_recall", "Onset recall, %", ".1f", 100),
    _Metric("surges.false_alarms_per_day", "False alarms a day", ".2f"),
    _Metric("budget.mean_wire_bytes", "Wire bytes a day", ",.0f"),
    _Metric("rounds.committed", "Versions", ",.1f"),
    _Metric("updates.applied", "Applied updates", ",.0f"),
)


def remove_reports(directory: Path) -> None:
    for name in (*REPORT_FILE_NAMES, COMPARISON_JSON_FILE_NAME, COMPARISON_HTML_FILE_NAME):
        (directory / name).unlink(missing_ok=True)


def read_reports(directory: Path) -> list[Report]:
    """Return the report in `directory`, or else those of its seeds."""
    paths = [*directory.glob(JSON_FILE_NAME)]
    paths = paths or sorted(directory.glob(f"{SEED_DIRECTORY_PREFIX}*/{JSON_FILE_NAME}"))
    if not paths:
        raise InputError(
            f"{directory} has no {JSON_FILE_NAME} and no {SEED_DIRECTORY_PREFIX}N/{JSON_FILE_NAME}"
        )
    reports = sorted(map(_read_report, paths), key=lambda report: report["seed"])
    if keys := _list_differing_keys(reports):
        raise InputError(f"the runs in {directory} differ in {', '.join(keys)}, not only in seed")
    [(seed, count)] = Counter(report["seed"] for report in reports).most_common(1)
    if count > 1:
        raise InputError(f"{directory} has {count} runs with seed {seed}")
    return reports


def write_comparison(
    experiments: Sequence[tuple[str, Sequence[Report]]], output_directory: Path
) -> dict[str, Any]:
    """Write and return the comparison of `experiments`, each a name and its runs' reports."""
    from sparsefed.simulation.report.html_report import write_html_comparison  # Matplotlib is slow.

    keys = _list_differing_keys([reports[0] for _, reports in experiments])
    comparison = {
        "experiments": [
            _summarize_experiment(name, reports, experiments[0][1] if index else None, keys)
            for index, (name, reports) in enumerate(experiments)
        ]
    }
    output_directory.mkdir(parents=True, exist_ok=True)
    text = json.dumps(comparison, indent=2, allow_nan=False) + "\n"
    write_output(output_directory / COMPARISON_JSON_FILE_NAME, [text.encode()])
    html_path = output_directory / COMPARISON_HTML_FILE_NAME
    write_html_comparison(comparison, list_table_rows(comparison), TABLE_NOTE, html_path)
    return comparison


def list_table_rows(comparison: Mapping[str, Any]) -> list[list[str]]:
    """Return the titles, and then the rows. A column of differences follows each later one."""
    experiments = comparison["experiments"]
    keys = list(experiments[0]["settings"])
    columns = [["", *keys, "Seeds", "Violations; gaps", *(metric.label for metric in _METRICS)]]
    for experiment in experiments:
        cells = [
            *(json.dumps(experiment["settings"][key]) for key in keys),
            ", ".join(map(str, experiment["seeds"])),
            f"{experiment['violation_count']}; {experiment['audit_gap_count']}",
        ]
        means = [_format_estimate(experiment["metrics"][m.key], m) for m in _METRICS]
        columns.append([experiment["name"], *cells, *means])
        if differences := experiment["differences"]:
            changes = [
                _format_estimate(differences[m.key], m, is_difference=True) for m in _METRICS
            ]
            columns.append(["Difference", *[""] * len(cells), *changes])
    return [list(row) for row in zip(*columns, strict=True)]


def _read_report(path: Path) -> Report:
    try:
        report: Report = parse_json(read_text(path))
        operator.index(report["seed"])
        json.dumps(_summarize_experiment("", [report], None, []), allow_nan=False)
        _list_differing_keys([report])
    except (InputError, AttributeError, LookupError, TypeError, ValueError) as error:
        raise InputError(f"{path} is not a report of 'sparsefed simulate': {error}") from error
    return report


def _summarize_experiment(
    name: str, reports: Sequence[Report], base_reports: Sequence[Report] | None, keys: list[str]
) -> dict[str, Any]:
    settings = dict(_flatten_table(reports[0].get("scenario") or {}))
    values = {metric.key: _get_values(reports, metric.key) for metric in _METRICS}
    gains = [{point["day"]: point.get("gain") for point in each["quality"]} for each in reports]
    return {
        "name": name,
        "settings": {key: settings.get(key) for key in keys},
        "seeds": [report["seed"] for report in reports],
        "violation_count": sum(len(report["violations"]) for report in reports),
        "audit_gap_count": sum(len(report["audit_gaps"]) for report in reports),
        "metrics": {
            key: {**estimate_mean(list(by_seed.values())), "values": list(by_seed.values())}
            for key, by_seed in values.items()
        },
        "differences": base_reports
        and {
            key: estimate_difference(values[key], _get_values(base_reports, key)) for key in values
        },
        "gain_curve": [
            {"day": float(day), **estimate_mean([each.get(day) for each in gains])}
            for day in gains[0]
        ],
    }


def _get_values(reports: Sequence[Report], key: str) -> dict[int, float | None]:
    """Return each seed's value. The report of an earlier release may lack it."""
    values = {}
    for report in reports:
        value: Any = {**report, "quality": report["quality"][-1] if report["quality"] else None}
        for name in key.split("."):
            value = None if value is None else value.get(name)
        values[report["seed"]] = value
    return values


def _list_differing_keys(reports: Sequence[Report]) -> list[str]:
    """Return the dotted keys of the scenarios, without `seed`. An earlier release records none."""
    tables = [dict(_flatten_table(each["scenario"])) for each in reports if each.get("scenario")]
    keys = dict.fromkeys(key for table in tables for key in table if key != "seed")
    return [key for key in keys if any(table.get(key) != tables[0].get(key) for table in tables)]


def _flatten_table(table: Mapping[str, Any], prefix: str = "") -> Iterator[tuple[str, Any]]:
    for name, value in table.items():
        if isinstance(value, dict):
            yield from _flatten_table(value, f"{prefix}{name}.")
        else:
            yield prefix + name, value


def _format_estimate(estimate: Estimate, metric: _Metric, is_difference: bool = False) -> str:
    if (mean := estimate["mean"]) is None:
        return "none"
    text = format(metric.factor * mean, "+" * is_difference + "z" + metric.specification)
    if (margin := estimate["margin"]) is None:
        return text
    marker = " *" if is_difference and abs(mean) > margin else ""
    return f"{text} \N{PLUS-MINUS SIGN} {metric.factor * margin:{metric.specification}}{marker}"
