"""Drives an agent over a transport, on real devices and in the simulator alike."""

import bisect
import dataclasses
import logging
import math
import os
import random
from collections.abc import Callable, Generator, Iterator
from http import HTTPStatus

from sparsefed.compression.update import bound_update_bytes
from sparsefed.device.agent import Agent
from sparsefed.device.enrollment.exchange import CREDENTIAL_WIRE_BYTES
from sparsefed.device.enrollment.model_replacement import (
    UnusableModelError,
    accept_offer,
    find_offer,
)
from sparsefed.device.enrollment.renewal import CredentialRenewal
from sparsefed.device.host import Host
from sparsefed.device.http_response import Response
from sparsefed.device.meter import BudgetExhaustedError, WireMeter, generate_save_intervals
from sparsefed.device.metered_socket import estimate_wire_bytes
from sparsefed.device.models.peers import Peers
from sparsefed.device.privacy.guard import PrivacyGuard
from sparsefed.device.reporter import Reporter
from sparsefed.device.routing.announcements import AnnouncedAddresses
from sparsefed.device.schedule import ContactSchedule, compute_affordable_seconds
from sparsefed.device.state.epochs import IdentityError
from sparsefed.device.state.storage import StateStorage
from sparsefed.device.trainer import Trainer
from sparsefed.device.training_timer import BUSY_POLL_SECONDS, TrainingTimer
from sparsefed.device.transport import (
    CHECK_IN_WIRE_BYTES,
    EXCHANGE_WIRE_BYTES,
    StatusError,
    Transport,
)
from sparsefed.protocol import framing, priority
from sparsefed.protocol.binary import DecodeError
from sparsefed.protocol.messages import (
    Action,
    Assignment,
    CheckIn,
    Part,
    Reason,
    Reply,
    UpdateHeader,
)
from sparsefed.protocol.serving import Comparison
from sparsefed.protocol.slack import (
    compute_buffer_bytes,
    compute_segment_bytes,
    compute_upload_copy_bytes,
)

_MAXIMUM_EXCHANGE_COUNT = 16
# The response to an upload, with its HTTP and TLS framing.
_REPLY_BYTES = 160
# A crash loses at most this much of a download.
_DOWNLOAD_CHUNK_BYTES = 1 << 18
_MINIMUM_UPLOAD_SECONDS = 1.0
_MAXIMUM_PRIVATE_TRAINING_SECONDS = 120.0
_PERMANENT_STATUS_SECONDS = 900.0
_PERMANENT_STATUSES = (HTTPStatus.UNAUTHORIZED, HTTPStatus.UPGRADE_REQUIRED, HTTPStatus.GONE)
# Bounds the contacts of a reboot loop that restores the whole disk, which no file can reveal.
_MINIMUM_UPTIME_SECONDS = 60.0
_RETRY_SECONDS = 60.0
_MINIMUM_FIRST_COMPARISON_DAILY_BYTES = 20_000  # Its exchange then costs at most 3% of a day.
_EXCHANGE_ERRORS = (
    OSError,
    DecodeError,
    StatusError,
    BudgetExhaustedError,
    IdentityError,
    UnusableModelError,
)


_logger = logging.getLogger(__name__)


class Runner:
    """Contacts the coordinator when the schedule and the budget allow it."""

    def __init__(
        self,
        agent: Agent,
        transport: Transport,
        trainer: Trainer,
        host: Host | None = None,
        seed: int | None = None,
        renewal: CredentialRenewal | None = None,
        address_storage: StateStorage | None = None,
        random_source: Callable[[int], bytes] = os.urandom,
        peers: Peers | None = None,
        default_runner: "Runner | None" = None,
    ) -> None:
        """`address_storage` has the announced addresses and budget, which outlast the state."""
        self._renewal = renewal
        self._seed = seed
        self._agent = agent
        self._transport = transport
        self._trainer = trainer
        self._host = host or Host()
        self._peers = peers or Peers()
        self.is_in_contact = False
        self._schedule = ContactSchedule(
            agent.storage, self._host, agent.observer, random.Random(seed)
        )
        self._message: CheckIn | UpdateHeader | None = None
        self._deadline = math.inf
        self._seconds_per_byte = 0.0
        self._reporter = Reporter(agent, trainer, self._host)
        if default_runner is not None:
            self.meter: WireMeter = default_runner.meter
            self._privacy: PrivacyGuard = default_runner._privacy
            self._addresses: AnnouncedAddresses = default_runner._addresses
            return
        self.meter = WireMeter(
            agent.storage, agent.credential, self._host.get_uptime, agent.observer, address_storage
        )
        self._privacy = PrivacyGuard(
            agent.credential,
            agent.storage,
            self._host,
            agent.observer,
            address_storage,
            random_source,
        )
        transport.router.first_index = agent.credential.device_number
        transport.resume_failover(self._schedule.failure_count)
        self._addresses = AnnouncedAddresses(
            address_storage or agent.storage, agent.observer, transport.router
        )

    def create_peer(self, agent: Agent, trainer: Trainer, host: Host) -> "Runner":
        """Return the runner of an added model, which shares the meter, connection and renewal."""
        return Runner(
            agent,
            self._transport,
            trainer,
            host,
            self._seed,
            self._renewal,
            peers=self._peers,
            default_runner=self,
        )

    @property
    def next_contact(self) -> float:
        return self._schedule.next_contact

    @property
    def latest_contact(self) -> float:
        """The uptime until which the next contact can wait for another model without harm."""
        return self._schedule.get_latest_contact()

    def close_connection(self) -> None:
        self._transport.close()

    def run(self) -> Iterator[float]:
        """Run forever, with blocking I/O. Yield each uptime at which to be resumed.

        An error of the storage, the trainer or the host can end the iterator. A new one continues
        correctly.
        """
        save_intervals = generate_save_intervals()
        save_seconds = next(save_intervals)
        while True:
            self._check_location()  # Also after a contact that has failed.
            self._agent.load_state()
            now = self._host.get_uptime()
            if now + save_seconds < self._schedule.next_contact:
                yield now + save_seconds
                save_seconds = next(save_intervals)
                self.meter.save()
                self._schedule.follow_wall_clock()
                self._schedule.save()
                continue
            yield max(self._schedule.next_contact, now)
            # A device that stays busy does not train, but must get a rollback.
            busy_deadline = self._schedule.get_busy_deadline()
            while (
                not self._privacy.is_restricted
                and self._host.is_busy()
                and self._host.get_uptime() < busy_deadline
            ):
                yield self._host.get_uptime() + BUSY_POLL_SECONDS
            is_renewal_due = self._renewal is not None and self._renewal.is_due
            wire_bytes = CREDENTIAL_WIRE_BYTES if is_renewal_due else CHECK_IN_WIRE_BYTES
            now = self._host.get_uptime()
            if wait_seconds := self._transport.compute_wait_seconds(self.meter, wire_bytes, now):
                self._schedule.wait_for_budget(wait_seconds)
                continue
            try:
                self.is_in_contact = True
                yield from self._run_contact()
            except Exception as error:
                self._handle_failure(error)
                if not isinstance(error, _EXCHANGE_ERRORS):
                    raise
            finally:
                self.is_in_contact = False

    def _run_contact(self) -> Iterator[float]:
        if self._renewal is not None:
            self._renewal.renew_credential(self.meter, self._host)
            self._agent.credential = self._renewal.credential
        reply: Reply | None = self._send_check_in()
        for _ in range(_MAXIMUM_EXCHANGE_COUNT):
            self._check_location()
            if reply is None or reply.action is Action.WAIT:
                break
            if reply.action is Action.CHECK_IN:
                reply = self._send_check_in()
            elif self._privacy.shares_nothing:
                break
            elif reply.action is Action.TRAIN and not (yield from self._train_assignment(reply)):
                self._transport.close()
                self._schedule.wait_for_next_round()
                return
            else:
                is_resent = reply.action is Action.UPLOAD  # That reply has had no download.
                reply = self._upload_update()
                if reply and is_resent and self._agent.model.is_change_pending:
                    reply = self._send_check_in()
        if self._reporter.has_unscored_candidate:
            self._send_first_comparison()
        if self._peers.needs_connection():
            self._transport.commit_bytes()
        else:
            self._transport.close()
        self._deadline = math.inf
        self._schedule.wait_for_regular_contact()

    def _check_location(self) -> None:
        if self._renewal is not None:
            self._renewal.check_location()

    def _send_first_comparison(self) -> None:
        """Spare a rollout the wait for the next contact, which repeats the report in any case."""
        self._transport.commit_bytes()
        if (
            not self._privacy.is_restricted
            and self._agent.updates.pending is None
            and self.meter.get_share_bytes() >= _MINIMUM_FIRST_COMPARISON_DAILY_BYTES
            and self._transport.is_connected()
            and self._transport.can_afford_upload(CHECK_IN_WIRE_BYTES)
            and (comparison := self._reporter.compare_versions())
        ):
            try:
                self._send_check_in(comparison)
            except _EXCHANGE_ERRORS as error:
                self._handle_failure(error)

    def _train_assignment(self, reply: Reply) -> Generator[float, None, bool]:
        """Return False if the assignment could not start before its deadline, or be paid for."""
        if reply.assignment is None or not self._agent.is_ready_for(reply):
            return False
        upload_bytes = reply.assignment.upload_bytes + CHECK_IN_WIRE_BYTES
        upload_seconds = _MINIMUM_UPLOAD_SECONDS + 2 * upload_bytes * self._seconds_per_byte
        self._transport.commit_bytes()
        yield self._host.get_uptime()
        must_stop = self._peers.must_stop_training
        timer = TrainingTimer(self._host, self._deadline, upload_seconds, must_stop)
        assignment = self._fit_assignment(reply.assignment)
        if not timer.has_time() or not assignment.nonzero_count or must_stop():
            return False
        if self._privacy.randomizes_updates:
            if assignment != reply.assignment:
                return False  # Gateways refuse a part of a sample.
            # The time of the upload must not reveal how long training took, or waited.
            now = self._host.get_uptime()
            seconds = min((self._deadline - now) / 2, _MAXIMUM_PRIVATE_TRAINING_SECONDS)
            timer = TrainingTimer(self._host, now + seconds, seconds / 4)
            self._privacy.create_update(self._agent, self._trainer, reply, timer.should_continue)
            while now + seconds < self._host.get_uptime():  # An overrun shows only its magnitude.
                seconds = 2 * max(seconds, 1.0)
            yield now + seconds
            return True
        reply = dataclasses.replace(reply, assignment=assignment)
        self._agent.train(self._trainer, reply, timer.should_continue)
        yield self._host.get_uptime()
        return True

    def _fit_assignment(self, assignment: Assignment) -> Assignment:
        """Select no more values than the meter can pay for. The others stay in the residual."""

        def is_unaffordable(nonzero_count: int) -> bool:
            size = bound_update_bytes(
                self._agent.manifest, assignment.shell_count, assignment.compression, nonzero_count
            )
            return not self._transport.can_afford_upload(size)

        counts = range(1, assignment.nonzero_count + 1)
        count = bisect.bisect_left(counts, True, key=is_unaffordable)
        return dataclasses.replace(assignment, nonzero_count=count)

    def _send_check_in(self, comparison: Comparison | None = None) -> Reply:
        """With `comparison`, report only that, and start no transfer."""
        self._transport.commit_bytes()
        tunnel_bytes = 0 if self._transport.is_connected() else self._transport.tunnel_bytes
        daily_bytes = self.meter.daily_bytes
        message = self._agent.create_check_in(self.meter.day, 0, 0)
        message = dataclasses.replace(
            message,
            address_checksum=self._addresses.checksum,
            segment_bytes=compute_segment_bytes(daily_bytes),
        )
        if comparison:
            message = dataclasses.replace(message, comparison=comparison, is_comparison_only=True)
        elif not self._privacy.is_restricted:  # Even the time that they take follows the telemetry.
            message = self._reporter.add_reports(message)
        message = self._peers.add_fields(message)
        if self._renewal is not None and not message.model_id:
            message = self._renewal.add_key_digest(message)
        start = self._host.get_uptime()
        self._prepare_connection(0)
        # The coordinator plans for the overhead of a direct connection over IPv4.
        overhead_bytes = tunnel_bytes + self._transport.count_overhead_bytes()
        spent_bytes, carried_bytes = self.meter.get_unavailable_bytes(overhead_bytes)
        withheld_bytes, carried_withheld = self.meter.get_withheld_bytes()
        message = dataclasses.replace(
            message,
            spent_bytes=spent_bytes,
            carried_bytes=carried_bytes,
            is_day_running=self.meter.is_day_running(),
            is_day_end_unknown=self.meter.is_day_end_unknown(),
            withheld_bytes=withheld_bytes,
            carried_withheld_bytes=None if carried_withheld == withheld_bytes else carried_withheld,
        )
        reply, response = self._exchange_message(message, b"")
        try:
            if reply.identity is None:
                versions = {part.to_version for part in reply.parts if part.shell == 0}
                self._agent.model.receive_assignment(reply.serving, {reply.head_version, *versions})
            for part in reply.parts:
                self._download_part(response, part)
        finally:
            self._agent.report_activation()
        if reply.identity is not None:
            if offer := find_offer(self._agent, reply):
                self._transport.close()  # This saves the meter, which the next agent reads.
                accept_offer(self._agent, self._host, reply.identity, offer)
            return reply
        # A gateway may answer a repeat with a new budget or day alone. Its parts stay paid for.
        has_new_day = message.is_day_end_unknown and reply.day > message.day
        has_new_budget = reply.action is Action.CHECK_IN and (
            has_new_day or self.meter.daily_bytes != daily_bytes
        )
        if has_new_day and has_new_budget and daily_bytes > 2 * compute_buffer_bytes(daily_bytes):
            # The previous day's remainder has narrowed the window, which splits a long download.
            self._transport.close()
        # The rest of a split repeat stays paid for too.
        is_split = reply.action is Action.CHECK_IN and reply.reason is Reason.OVER_BUDGET
        is_open = is_split or (has_new_budget and not reply.parts)
        if not is_open or reply.transfer_number != message.transfer_number:
            self._agent.finish_transfer(reply)
        self._reporter.receive_reply(message, reply)
        size = CHECK_IN_WIRE_BYTES + sum(part.length for part in reply.parts)
        self._seconds_per_byte = (self._host.get_uptime() - start) / size
        return reply

    def _upload_update(self) -> Reply | None:
        header = self._agent.create_upload_header()
        if header is None or not self._privacy.may_upload(header):
            return None
        payload = self._agent.updates.read_payload()
        self._prepare_connection(len(payload))
        return self._exchange_message(header, payload)[0]

    def _exchange_message(
        self, message: CheckIn | UpdateHeader, payload: bytes
    ) -> tuple[Reply, Response]:
        """Send `message`, and handle everything in its reply except the parts."""
        if isinstance(message, CheckIn):
            message = self._privacy.restrict_check_in(message, self._agent.updates)
        agent, credential, self._message = self._agent, self._agent.credential, message
        body = framing.encode_request(credential.device_number, credential.secret, message)
        agent.observer.record_request(message, payload)
        response_bytes = None if isinstance(message, CheckIn) else _REPLY_BYTES
        response = self._transport.post(body, response_bytes, payload)
        size = framing.decode_reply_size(response.read(framing.REPLY_PREFIX_BYTES))
        reply = framing.decode_reply(response.read(size))
        self._reporter.receive_emergency_stop(reply)  # Each later step can raise.
        if response.remaining_bytes != sum(part.length for part in reply.parts):
            raise DecodeError(f"the parts do not add up to {response.remaining_bytes} bytes")
        if reply.identity is None:
            agent.observer.record_reply(message, reply)
        else:
            agent.receive_mismatch(reply.identity, reply)
        self._schedule.adopt_regular_contact(reply)
        self.meter.synchronize(reply, self._peers.has_new_state())
        self._host.record_coordinator_time(reply.time)
        if renewal := self._renewal:
            renewal.receive_reply(reply)
        self._privacy.receive_reply(message, reply, bool(renewal and renewal.has_foreign_rows))
        agent.receive_verdict(reply)
        self._addresses.receive_reply(reply)
        self._peers.receive_reply(reply)
        if is_check_in := isinstance(message, CheckIn):
            self._reporter.receive_threshold(reply)
            if reply.reason is Reason.REVOKED and self._renewal is not None:
                self._renewal.replace_revoked_credential(self.meter, self._host)
        # The device keeps its epoch and its model until it has accepted a check-in's offer.
        if (
            reply.identity is not None
            and not find_offer(agent, reply)
            and (is_check_in or agent.head.has_model(reply.identity))
        ):
            agent.head.adopt_identity(reply.identity)
        if reply.assignment is not None:
            self._deadline = self._host.get_uptime() + reply.assignment.deadline - reply.time
        elif agent.updates.pending is None:
            self._deadline = math.inf
        return reply, response

    def _prepare_connection(self, payload_bytes: int) -> None:
        """Connect if necessary. An exchange that cannot finish within the budget never starts."""
        self._message = None
        size = estimate_wire_bytes(payload_bytes, compute_segment_bytes(self.meter.daily_bytes))
        size += compute_upload_copy_bytes(self.meter.daily_bytes, payload_bytes)
        if self._transport.is_connected():
            slack_bytes = self._transport.count_slack_bytes(self.meter)
            self.meter.reserve(EXCHANGE_WIRE_BYTES + size, slack_bytes=slack_bytes)
        else:
            self._transport.is_deferrable = (
                self._schedule.is_deferrable
                and self._agent.updates.pending is None
                and self.meter.daily_bytes >= priority.MINIMUM_DAILY_BYTES
            )
            self._transport.connect(self.meter, CHECK_IN_WIRE_BYTES + size, self._host)

    def _download_part(self, response: Response, part: Part) -> None:
        """Give the model a part in chunks, including what arrived before a failure."""
        stop = part.offset + part.length
        while True:
            size, data = min(stop - part.offset, _DOWNLOAD_CHUNK_BYTES), bytearray()
            try:
                while len(data) < size:
                    data += response.read_some(size - len(data))
            except _EXCHANGE_ERRORS:
                if data:
                    self._agent.head.receive_part(part, bytes(data))
                raise
            self._agent.head.receive_part(part, bytes(data))
            part = dataclasses.replace(part, offset=part.offset + size)
            if part.offset == stop:
                return

    def _handle_failure(self, error: Exception) -> None:
        self._agent.observer.record_failure(self._message, error)
        self._message = None
        earlier_bytes = self.meter.get_spent_bytes()
        is_failover = self._transport.fail_over(error, self._host.get_uptime())
        self._transport.close(error)
        if isinstance(error, DecodeError):
            self._agent.updates.verify_update()
        if isinstance(error, BudgetExhaustedError):
            self._schedule.wait_for_budget(
                self.meter.get_wait_seconds(self.meter.get_share_bytes() // 2)
            )
            return
        minimum_seconds = _PERMANENT_STATUS_SECONDS if isinstance(error, IdentityError) else 0.0
        if isinstance(error, UnusableModelError):
            # Each retry downloads the manifest again.
            minimum_seconds = compute_affordable_seconds(
                error.offer_bytes / self.meter.get_share_bytes()
            )
        if isinstance(error, StatusError):
            is_renewable = self._renewal is not None and self._renewal.handle_status(error.status)
            is_permanent = error.status in _PERMANENT_STATUSES and not is_renewable
            minimum_seconds = _PERMANENT_STATUS_SECONDS if is_permanent else error.retry_seconds
        budget_share = (self.meter.get_spent_bytes() - earlier_bytes) / self.meter.get_share_bytes()
        deadline = self._deadline if self._agent.updates.pending else math.inf
        is_isolated = isinstance(error, StatusError) and error.is_node_isolated
        is_deferrable = self._transport.is_deferrable and self._agent.updates.pending is None
        was_deferred = is_deferrable and isinstance(error, TimeoutError)
        self._schedule.back_off(
            minimum_seconds, budget_share, deadline, is_failover, is_isolated, was_deferred
        )


def generate_steps(start_steps: Callable[[], Iterator[float]], host: Host) -> Iterator[float]:
    """Yield the steps' uptimes, and a delay after each error. Nothing is sent then."""
    yield _MINIMUM_UPTIME_SECONDS
    while True:
        try:
            yield from start_steps()
            return
        except OSError as error:
            _logger.error("a state file failed; training stops for %g s: %s", _RETRY_SECONDS, error)
        except Exception:
            _logger.exception("training failed, and stops for %g s", _RETRY_SECONDS)
        host.handle_interruption()
        yield host.get_uptime() + _RETRY_SECONDS
