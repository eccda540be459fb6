"""Evaluates the health table."""

import string
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from sparsefed.coordinator.devices.totals.summary import FleetSummary
from sparsefed.operations.cluster_status import ClusterStatus
from sparsefed.operations.health.activities import Severity
from sparsefed.operations.health.facts import Facts
from sparsefed.operations.health.table import CONDITIONS
from sparsefed.operations.presentation import format_count, format_time, isolate_name


class Finding(NamedTuple):
    """A row of the table that applies, with its values filled in."""

    condition: str
    severity: Severity
    cause: str
    advice: str
    alert: str = ""
    query: Mapping[str, str] = {}
    labels: Mapping[str, str] = {}


class _Formatter(string.Formatter):
    """Adds the specifications "name" for a user's text, "time", and a noun for a count of it."""

    def format_field(self, value: Any, format_spec: str) -> str:
        if format_spec == "name":
            return isolate_name(value)
        if format_spec == "time":
            return format_time(value)
        is_noun = len(format_spec) > 1 and format_spec.isalpha()
        return format_count(value, format_spec) if is_noun else format(value, format_spec)


def list_findings(status: ClusterStatus, fleet: FleetSummary | None) -> list[Finding]:
    """Return the findings, the most severe first."""
    facts, findings = Facts(status, fleet), []

    def format_text(template: str, value: object) -> str:
        return _Formatter().format(template, status=status, facts=facts, value=value)

    for row in CONDITIONS:
        result = row.find(facts)
        for value in result if isinstance(result, list) else filter(None, [result]):
            cause, advice = format_text(row.cause, value), format_text(row.advice, value)
            query = {name: format_text(text, value) for name, text in row.query.items()}
            labels = {name: format_text(text, value) for name, text in row.labels.items()}
            alert = row.alert if row.severity else ""
            findings.append(Finding(row.name, row.severity, cause, advice, alert, query, labels))
    return sorted(findings, key=lambda finding: -finding.severity)


def remove_repetitions(findings: Sequence[Finding]) -> list[Finding]:
    """Keep the first of the findings that are about the same devices."""
    distinct: dict[str, Finding] = {}
    for finding in findings:
        distinct.setdefault(finding.query.get("condition", finding.cause), finding)
    return list(distinct.values())


def get_severity(findings: Sequence[Finding]) -> Severity:
    return max((finding.severity for finding in findings), default=Severity.NOTICE)
