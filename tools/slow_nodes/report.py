"""The figures of a recording, for each round and for the window after each fault."""

import statistics
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np

from tools.slow_nodes.agents import ContactRecord
from tools.slow_nodes.recording import Recording

WINDOW_SECONDS = 10.0
WARM_UP_ROUND_COUNT = 2


class Report:
    def __init__(self, recording: Recording) -> None:
        self._recording = recording
        self._rounds: list[list[ContactRecord]] = [[] for _ in recording.replayed_counts]
        self._update_counts = list(recording.replayed_counts)
        for contact in recording.contacts:
            self._rounds[self._get_round_index(contact.start_time)].append(contact)
            self._update_counts[self._get_round_index(_get_end_time(contact))] += (
                contact.is_acknowledged
            )
        clean = [item for item in recording.contacts if item.is_acknowledged and not item.errors]
        self._overhead = sum(c.wire_bytes for c in clean) / sum(c.useful_bytes for c in clean)

    def list_rounds(self) -> list[dict[str, Any]]:
        recording = self._recording
        addresses = sorted({contact.address for contact in recording.contacts} - {""})
        return [
            {
                "time": round(recording.start_time + index * recording.round_seconds),
                "updates": self._update_counts[index],
                "by_node": [sum(c.address == address for c in contacts) for address in addresses],
                **self._summarize_contacts(contacts),
            }
            for index, contacts in enumerate(self._rounds)
        ]

    def summarize_run(self) -> dict[str, Any]:
        contacts = [item for items in self._rounds[WARM_UP_ROUND_COUNT:] for item in items]
        mean_count = statistics.fmean(self._update_counts[WARM_UP_ROUND_COUNT:])
        return {
            "updates_per_second": round(mean_count / self._recording.round_seconds, 1),
            **self._summarize_contacts(contacts),
            "acknowledged": sum(self._update_counts),
            "applied": self._recording.applied_count,
        }

    def summarize_faults(self, times: Sequence[float]) -> dict[str, Any]:
        """Count the contacts that are in progress at a fault, or start in the window after it."""
        contacts = [
            contact
            for contact in self._recording.contacts
            if any(contact.start_time - WINDOW_SECONDS < t < _get_end_time(contact) for t in times)
        ]
        first_fault_time = min(map(min, self._recording.fault_times.values()))
        baseline_count = self._update_counts[self._get_round_index(first_fault_time) - 1]
        counts = [self._update_counts[self._get_round_index(t + WINDOW_SECONDS)] for t in times]
        return {
            "contacts": len(contacts),
            **self._summarize_contacts(contacts),
            "throughput_share": round(min(counts) / baseline_count, 2),
            "errors": dict(Counter(e for item in contacts for e in item.errors).most_common(5)),
        }

    def _summarize_contacts(self, contacts: Sequence[ContactRecord]) -> dict[str, Any]:
        wasted_bytes = sum(
            max(contact.wire_bytes - self._overhead * contact.useful_bytes, 0)
            for contact in contacts
            if contact.errors or not contact.is_acknowledged
        )
        return {
            "check_in_p99": _compute_p99(contact.check_in_seconds for contact in contacts),
            "assignment_p99": _compute_p99(contact.assignment_seconds for contact in contacts),
            "verdict_p99": _compute_p99(contact.verdict_seconds for contact in contacts),
            "unacknowledged": Counter(item.reason for item in contacts if not item.is_acknowledged),
            "wasted_share": round(wasted_bytes / max(sum(c.wire_bytes for c in contacts), 1), 3),
        }

    def _get_round_index(self, time: float) -> int:
        index = int((time - self._recording.start_time) / self._recording.round_seconds)
        return min(max(index, 0), len(self._rounds) - 1)


def _get_end_time(contact: ContactRecord) -> float:
    if contact.upload_time is None:
        return contact.start_time + (contact.check_in_seconds or 0)
    return contact.upload_time + (contact.verdict_seconds or 0)


def _compute_p99(values: Iterable[float | None]) -> float | None:
    seconds = [value for value in values if value is not None]
    return round(float(np.percentile(seconds, 99, method="higher")), 2) if seconds else None
