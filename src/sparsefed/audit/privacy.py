"""Checks what a device sends under a privacy setting (P6)."""

from collections.abc import Iterator, Sequence
from itertools import pairwise

from sparsefed.audit import events
from sparsefed.audit.result import Violation
from sparsefed.protocol.privacy import ALLOWED_FIELDS, YEAR_SECONDS


def check_privacy(
    description: events.RunDescription, device_events: Sequence[events.DeviceEvent]
) -> Iterator[Violation]:
    """`device_events` are all of one device's, across its wipes and the cluster's restores."""
    problems = list(_check_reports(device_events))
    if description.privacy_epsilon is not None:
        problems += _check_samples(description, device_events)
    for problem in dict.fromkeys(problems):
        yield Violation("P6", f"device {device_events[0].device_number} {problem}")


def _check_reports(device_events: Sequence[events.DeviceEvent]) -> Iterator[str]:
    shares_nothing = False
    for event in device_events:
        if isinstance(event, events.CheckInSent):
            shares_nothing = event.shares_nothing
            for name in sorted(set(event.optional_fields) - {*ALLOWED_FIELDS, "can_train"}):
                yield f"sent {name}, which its privacy setting withholds"
        elif isinstance(event, events.UploadSent) and shares_nothing:
            yield "sent an update, although it shares nothing"


def _check_samples(
    description: events.RunDescription, device_events: Sequence[events.DeviceEvent]
) -> Iterator[str]:
    samples = [event for event in device_events if isinstance(event, events.SampleDrawn)]
    for earlier, later in pairwise(samples):
        if not description.is_privacy_yearly or later.time - earlier.time < YEAR_SECONDS:
            yield f"drew {len(samples)} samples, which exceeds its allowance"
    if epsilons := {sample.epsilon for sample in samples} - {description.privacy_epsilon}:
        yield f"drew a sample with epsilon {max(epsilons):g}, not {description.privacy_epsilon:g}"
    # This does not rely on the agent's own count: a repeated sample has the same payload.
    digests = {e.update.digest for e in device_events if isinstance(e, events.UploadSent)}
    if len(digests) > len(samples):
        yield f"sent {len(digests)} different updates from {len(samples)} samples"
