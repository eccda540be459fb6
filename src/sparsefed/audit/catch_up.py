"""Checks the versions that one device saw (P4)."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from sparsefed.audit import events
from sparsefed.audit.result import Violation
from sparsefed.protocol.messages import Action, Reason


class ObservedShell(NamedTuple):
    """A shell of a version, as a device activated it or as a gateway described it."""

    version: int
    shell: int
    checksum: int


def list_observed_shells(device_events: Iterable[events.DeviceEvent]) -> Iterator[ObservedShell]:
    for event in device_events:
        if isinstance(event, events.VersionActivated | events.VersionServed):
            for shell, checksum in enumerate(event.checksums):
                yield ObservedShell(event.version, shell, checksum)
        elif isinstance(event, events.ReplyReceived):
            for part in event.parts:
                yield ObservedShell(part.to_version, part.shell, part.checksum)


def check_activation_order(device_events: Iterable[events.DeviceEvent]) -> Iterator[Violation]:
    """The active version never decreases, nor its width. A reboot reports the same ones again."""
    previous = (0, 0)
    for event in device_events:
        if isinstance(event, events.DiskWiped):
            previous = (0, 0)
        elif isinstance(event, events.VersionActivated):
            current = (event.version, len(event.checksums))
            if current < previous:
                yield Violation(
                    "P4",
                    f"device {event.device_number} activated (version, shell count) {current} "
                    f"after {previous}",
                )
            previous = current


def check_catch_up(
    check_in: events.CheckInSent, reply: events.ReplyReceived
) -> Iterator[Violation]:
    """A stale device gets a catch-up or a reason, and never an assignment without a catch-up."""
    versions = dict(enumerate(check_in.shell_versions))
    for part in reply.parts:
        if part.offset + part.length == part.size:
            # A backward part yields a copy, and does not move the shell.
            versions[part.shell] = max(part.to_version, versions.get(part.shell, 0))
    subject = f"device {check_in.device_number} at shell versions {check_in.shell_versions}"
    if any(versions.get(s) != reply.head_version for s in range(reply.assigned_shell_count)):
        yield Violation(
            "P4", f"{subject} was told to train version {reply.head_version} without a catch-up"
        )
    is_answered = reply.parts or reply.verdict or reply.reason is not Reason.NONE
    if versions[0] < reply.head_version and reply.action is Action.WAIT and not is_answered:
        yield Violation(
            "P4", f"{subject} got neither a catch-up to version {reply.head_version} nor a reason"
        )
