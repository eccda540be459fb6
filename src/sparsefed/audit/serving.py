"""Checks the versions that one device forecast with, under candidates, pins and aborts (P4)."""

from collections.abc import Iterable, Iterator

from sparsefed.audit import events
from sparsefed.audit.result import Violation
from sparsefed.protocol.messages import Reason


def check_serving_order(device_events: Iterable[events.DeviceEvent]) -> Iterator[Violation]:
    """`model_version` increases with each change of the weights, also to earlier ones."""
    previous = None
    for event in device_events:
        if isinstance(event, events.DiskWiped):
            previous = None
        elif isinstance(event, events.VersionServed):
            is_changed = previous is not None and event.version != previous.version
            if previous and event.model_version < previous.model_version + is_changed:
                yield Violation(
                    "P4",
                    f"device {event.device_number} served version {event.version} as "
                    f"model_version {event.model_version}, after version {previous.version} as "
                    f"{previous.model_version}",
                )
            previous = event


def check_assignments(device_events: Iterable[events.DeviceEvent]) -> Iterator[Violation]:
    """After a whole reply, a device serves the assigned version if it holds that."""
    previous = None
    for request, reply in events.pair_exchanges(device_events):
        if isinstance(request, events.CheckInSent):
            # A device that has lost its state starts with a lower number.
            if previous and request.transfer_number > previous.transfer_number:
                yield from _check_served_version(previous, request)
            is_transfer = reply and reply.transfer_number == request.transfer_number
            previous = reply if is_transfer else None


def _check_served_version(
    reply: events.ReplyReceived, check_in: events.CheckInSent
) -> Iterator[Violation]:
    if reply.reason is Reason.IDENTITY_MISMATCH or check_in.serving_version == reply.served_version:
        return
    if reply.served_version is None:  # It keeps its version until it holds the head.
        is_held = reply.head_version == check_in.shell_versions[0]
    else:
        is_held = reply.served_version in (0, check_in.shell_versions[0], *check_in.copy_versions)
    if is_held:
        yield Violation(
            "P4",
            f"device {check_in.device_number} holds its assigned version {reply.served_version}, "
            f"but serves {check_in.serving_version}",
        )
