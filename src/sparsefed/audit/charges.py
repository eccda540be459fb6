"""Checks the ledger's charges to one device against the transfers that the device saw (P2)."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from sparsefed.audit import events
from sparsefed.audit.epochs import split_epochs
from sparsefed.audit.result import Violation
from sparsefed.budget.costs import compute_contact_bytes
from sparsefed.protocol.messages import Action, Reason

# With these reasons, a gateway withholds parts that the ledger charged for in an earlier attempt.
_WITHHOLDING_REASONS = (
    Reason.OVER_BUDGET,
    Reason.TOO_MANY_REPEATS,
    Reason.REVOKED,
    Reason.VERSION_CLOSED,
)


@dataclass(slots=True)
class _DayAllowance:
    """The most that the ledger can have charged on one day if it charges each transfer once."""

    day: int
    charged_bytes: int = 0
    download_bytes: dict[int, int] = field(default_factory=dict)
    """By the number of each transfer that a reply has described. A repeat has the same parts."""
    uploaded_bytes: int = 0
    """For uploads that have a verdict, plus the differences of earlier comparisons."""
    credit_bytes: int = 0
    """For the one upload that may be paid for in advance."""
    credit_tolerance_bytes: int = 0
    """The most by which the ledger's credit can exceed `credit_bytes`."""

    def raise_credit(self, byte_count: int) -> None:
        self.credit_bytes = max(self.credit_bytes, byte_count)

    def record_upload(self, upload_bytes: int) -> None:
        # Without credit, as after midnight, an upload costs its size, or nothing if it is refused.
        self.credit_tolerance_bytes = max(0, upload_bytes - self.credit_bytes)
        self.uploaded_bytes += max(upload_bytes, self.credit_bytes)
        self.credit_bytes = 0

    def add_download(self, reply: events.ReplyReceived) -> None:
        known_bytes = self.download_bytes.get(reply.transfer_number, 0)
        self.download_bytes[reply.transfer_number] = max(known_bytes, _sum_part_bytes(reply))

    def count_excess_bytes(self) -> int:
        """Return the charges minus the allowance, which may be negative."""
        allowed = sum(self.download_bytes.values()) + self.uploaded_bytes + self.credit_bytes
        return self.charged_bytes - allowed


class ChargeTracker:
    """Checks that the charges fit the budget, cover the downloads and count each transfer once.

    `upload_limits` maps a shell count to each `upload_bytes` that its assignments can have.
    """

    def __init__(self, daily_bytes: int | None, upload_limits: Mapping[int, set[int]]) -> None:
        self.violations: list[Violation] = []
        self._daily_bytes = daily_bytes
        self._upload_limits = upload_limits
        self._allowance = _DayAllowance(day=-1)
        self._answered_updates: set[events.UpdateName] = set()
        self._assigned_upload_bytes = 0
        self._seen_upload_sizes: set[int] = set()
        self._lost_transfer_numbers: set[int] = set()
        """Of check-ins without a reply. One can still be charged after later requests' replies."""

    def replay_events(self, device_events: Sequence[events.DeviceEvent]) -> None:
        # A wipe abandons transfers whose replies the history may lack.
        wiped_days = {event.day for event in device_events if isinstance(event, events.DiskWiped)}
        for epoch_id, epoch_events in split_epochs(device_events):
            # A restored ledger has the charges of the backup, which only its first reply shows.
            self._allowance, is_restored = _DayAllowance(day=-1), epoch_id != 0
            self._answered_updates.clear()
            self._seen_upload_sizes.clear()
            for request, reply in events.pair_exchanges(epoch_events):
                if reply is not None:
                    self._check_total(reply)
                    self._check_exchange(request, reply, is_restored or reply.day in wiped_days)
                    is_restored = False
                elif isinstance(request, events.CheckInSent):
                    self._lost_transfer_numbers.add(request.transfer_number)

    def _check_total(self, reply: events.ReplyReceived) -> None:
        day, charged_bytes = self._allowance.day, self._allowance.charged_bytes
        if (reply.day, reply.charged_bytes) < (day, charged_bytes):
            self._report(reply, f"but an earlier reply had {charged_bytes} on day {day}")
        if self._daily_bytes is not None and reply.charged_bytes > self._daily_bytes:
            self._report(reply, f"above the budget of {self._daily_bytes}")
        if reply.day != day:
            self._allowance = _DayAllowance(reply.day)
        self._allowance.charged_bytes = reply.charged_bytes

    def _check_exchange(
        self,
        request: events.CheckInSent | events.UploadSent,
        reply: events.ReplyReceived,
        allows_excess: bool,
    ) -> None:
        number = reply.transfer_number
        is_unseen = (
            number in self._lost_transfer_numbers and number not in self._allowance.download_bytes
        )
        if isinstance(request, events.UploadSent):
            self._add_upload(request.update, reply)
            if is_unseen:
                return  # Only the reply to the next check-in says what the transfer was.
        else:
            self._add_upload(request.pending, reply)
            is_day_only = reply.action is Action.CHECK_IN and request.day < reply.day
            if is_unseen and is_day_only and not (reply.parts or reply.reason):
                return  # The reply has only the new day. The next one says what the transfer was.
            self._add_transfer(reply)
            self._lost_transfer_numbers.discard(number)
            if is_unseen and reply.reason in _WITHHOLDING_REASONS:
                allows_excess = True
            elif is_unseen and not allows_excess:
                self._add_lost_assignment(request, reply)
            self._seen_upload_sizes.add(reply.assigned_upload_bytes)
        self._check_allowance(reply, allows_excess)

    def _add_upload(self, update: events.UpdateName | None, reply: events.ReplyReceived) -> None:
        if update is None or update in self._answered_updates:
            return
        if reply.verdict is None:
            self._allowance.raise_credit(self._assigned_upload_bytes)
        else:
            self._answered_updates.add(update)
            self._allowance.record_upload(self._assigned_upload_bytes)

    def _add_transfer(self, reply: events.ReplyReceived) -> None:
        self._allowance.add_download(reply)
        if reply.assigned_upload_bytes:
            self._assigned_upload_bytes = reply.assigned_upload_bytes
            self._allowance.raise_credit(reply.assigned_upload_bytes)

    def _add_lost_assignment(
        self, check_in: events.CheckInSent, reply: events.ReplyReceived
    ) -> None:
        """Accept an excess that equals the charge for an assignment in the lost reply."""
        allowance = self._allowance
        lowest = allowance.credit_bytes + allowance.count_excess_bytes()
        highest = lowest + allowance.credit_tolerance_bytes
        # The pace can change before the repeat, which then is the first to have its upload size.
        has_changed_pace = reply.assigned_upload_bytes not in self._seen_upload_sizes and (
            lowest in self._upload_limits.get(reply.assigned_shell_count, ())
        )
        if has_changed_pace or any(
            lowest <= limit <= highest
            for shell_count in self._list_lost_shell_counts(check_in, reply)
            for limit in self._upload_limits.get(shell_count, {lowest})
        ):
            allowance.raise_credit(lowest)

    def _list_lost_shell_counts(
        self, check_in: events.CheckInSent, reply: events.ReplyReceived
    ) -> range:
        """Return the shell counts above the repeat's that the lost assignment can have had.

        A repeat has no assignment if that has expired. It has a narrower one only if the failed
        attempts have left too few wire bytes for the next wider upload.
        """
        wider_count = reply.assigned_shell_count + 1
        if reply.assigned_shell_count and (wider_limits := self._upload_limits.get(wider_count)):
            wire_bytes = compute_contact_bytes(_sum_part_bytes(reply) + max(wider_limits))
            spent_bytes = check_in.get_spent_bytes(reply.day)
            if self._daily_bytes is None or spent_bytes + wire_bytes < self._daily_bytes:
                return range(0)
        return range(wider_count, len(check_in.shell_versions) + 1)

    def _check_allowance(self, reply: events.ReplyReceived, allows_excess: bool) -> None:
        allowance = self._allowance
        excess_bytes = allowance.count_excess_bytes()
        # An excess is reported only once, and an unused allowance cannot hide a later excess.
        allowance.uploaded_bytes += excess_bytes
        if excess_bytes > 0:
            allowance.credit_tolerance_bytes += excess_bytes
            if not allows_excess:
                self._report(reply, f"{excess_bytes} more than its distinct transfers cost")
        download_bytes = sum(allowance.download_bytes.values())
        if reply.parts and download_bytes > reply.charged_bytes:
            self._report(reply, f"but it was sent {download_bytes}")

    def _report(self, reply: events.ReplyReceived, problem: str) -> None:
        subject = f"device {reply.device_number} at transfer {reply.transfer_number}"
        message = f"{subject} has {reply.charged_bytes} bytes charged on day {reply.day}, {problem}"
        self.violations.append(Violation("P2", message))


def _sum_part_bytes(reply: events.ReplyReceived) -> int:
    return sum(part.length for part in reply.parts)
