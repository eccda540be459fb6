"""Checks a device's signature, and issues a secret for a retired one or for a factory key.

A request has a nonce that the device saves before it sends. The device's record keeps the digest,
so the retry after a lost response gets the same secret, and nobody else does.
"""

import dataclasses
import hmac
from functools import partial
from typing import NamedTuple, NoReturn

import structlog

from sparsefed.coordinator.devices.records import DeviceRecord
from sparsefed.coordinator.devices.store import StoredDevice
from sparsefed.coordinator.gateway.contested_exchanges import ContestedExchangeRecorder
from sparsefed.coordinator.state.cluster_secrets import (
    MAXIMUM_CACHE_SECONDS,
    SECRETS_QUERY,
    read_secrets,
)
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import ClusterSecrets
from sparsefed.coordinator.state.shared_read import SharedRead
from sparsefed.coordinator.state.transactions import Transaction, run_queries
from sparsefed.coordinator.state.view import ClusterView, read_view, read_view_and_devices
from sparsefed.protocol import framing
from sparsefed.protocol.credentials import (
    compute_factory_key_digest,
    derive_device_secret,
    generate_enrollment_id,
)
from sparsefed.protocol.factory_proof import apply_key_mask, compute_key_selector
from sparsefed.protocol.framing import AuthenticationError, Rejection, RequestPrefix
from sparsefed.protocol.messages import (
    RENEWAL_KEY_BYTES,
    UNIT_ID_BYTES,
    CheckIn,
    FactoryEnrollment,
    FactoryProof,
    IssuedCredential,
    Reply,
    SecretExchange,
    UnitClaim,
    compute_digest,
)
from sparsefed.storage.metadata import MetadataUnavailableError

KEY_SERIAL_BYTES = 5
"""A `Reply.renewal_key_tag` starts with the key's `Enrollment.renewal_key_serial`."""
_KEY_SIGNATURE_BYTES = 8

_logger = structlog.get_logger()


class RenewalRequiredError(Exception):
    """The device must send a `SecretExchange` before any other request."""


class SignedMessage(NamedTuple):
    prefix: RequestPrefix
    message: framing.RequestMessage
    generation: int
    """That of the cluster secret from which the signing secret derives."""
    is_retired: bool
    cluster_secret: bytes = b""
    """That of `generation`."""


class _Read(NamedTuple):
    number: int
    record: DeviceRecord
    revision: int
    secrets: ClusterSecrets
    view: ClusterView


class DeviceCredentials:
    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self.exchange_recorder = ContestedExchangeRecorder()
        self.secrets = SharedRead(partial(read_secrets, context))

    def verify_with_cached_secrets(
        self, prefix: RequestPrefix, data: bytes
    ) -> SignedMessage | None:
        """Like `verify_signature`, but return None if that is needed to decide."""
        secrets = self.secrets.get_cached(MAXIMUM_CACHE_SECONDS)
        return None if secrets is None else _decode_signed_message(secrets, prefix, data)

    async def verify_signature(self, prefix: RequestPrefix, data: bytes) -> SignedMessage:
        """Decode the message `data`, or raise AuthenticationError."""
        if issubclass(prefix.message_type, framing.FactoryRequest):  # The unit has no secret.
            return SignedMessage(
                prefix, framing.decode_request_message(prefix, b"", data), 0, False
            )
        # Another gateway may have issued a secret that is newer than the cached ones.
        for maximum_age_seconds in (MAXIMUM_CACHE_SECONDS, 0.0):
            secrets = await self.secrets.read(maximum_age_seconds)
            if signed := _decode_signed_message(secrets, prefix, data):
                return signed
        raise AuthenticationError(f"the signature is not that of device {prefix.device_number}")

    async def refuse_retired(self, signed: SignedMessage) -> NoReturn:
        """Raise RenewalRequiredError if an exchange may succeed, or else AuthenticationError."""
        read = await self._read_signer(signed.prefix)
        if not _may_precede_exchange(read.record, signed):
            _check_exchange(read, signed)
        raise RenewalRequiredError

    async def exchange_secret(
        self, signed: SignedMessage, request: SecretExchange
    ) -> IssuedCredential:
        nonce = request.nonce
        while True:
            read = await self._read_signer(signed.prefix)
            if read.record.enrollment.nonce_digest == compute_digest(nonce):
                return _create_credential(read, read.record)
            _check_exchange(read, signed)
            if not read.view.has_exact_time:  # After a restore, the time is first the backup's.
                raise MetadataUnavailableError(
                    "this node cannot tell whether the overlap has ended"
                )
            record = read.record.replace_enrollment(has_replaced_key=False)
            transaction = self._record_contested_exchange(read, request)
            if credential := await self._issue_secret(read, record, nonce, transaction):
                return credential

    def _record_contested_exchange(self, read: _Read, request: SecretExchange) -> Transaction:
        """Return the writes that keep a restore from losing the exchange, if a copy may exist."""
        enrollment = read.record.enrollment
        digest = compute_digest(request.renewal_key[:RENEWAL_KEY_BYTES])
        if not enrollment.has_replaced_key and enrollment.renewal_key_digest in (None, digest):
            return Transaction()
        return self.exchange_recorder.create_transaction(
            read.number, enrollment, read.secrets.generation, compute_digest(request.nonce)
        )

    def _record_contested_enrollment(self, read: _Read) -> Transaction:
        """Like `_record_contested_exchange`, for a retired secret that a factory key replaces."""
        enrollment, generation = read.record.enrollment, read.secrets.generation
        if enrollment.has_replaced_key and enrollment.secret_generation < generation:
            return self.exchange_recorder.create_transaction(read.number, enrollment, generation)
        return Transaction()

    async def enroll_unit(
        self, request: framing.FactoryRequest, old_number: int, channel_binding: bytes
    ) -> tuple[IssuedCredential, str]:
        """Return a secret that invalidates all earlier ones of the unit, and its factory key."""
        factory_key, holders = await self._verify_factory_key(request, channel_binding)
        holder = min(holders, key=lambda device: device.record.enrollment.revoked)
        epoch_query, restore_query = self._context.model.epoch, self._context.fleet.restore
        results = await run_queries(self._context.metadata, [epoch_query, restore_query])
        epoch, restore = results.get_result(epoch_query), results.get_result(restore_query)
        device_id = holder.record.enrollment.device_id
        id_holders = await self._context.devices.find_id_holders(device_id)
        unit_ids = [device.record.enrollment.unit_id for device in id_holders]
        # Without a unit ID, a record may be the unit's if it has its key or its previous number.
        own_numbers = {old_number, *(device.number for device in holders)} - {holder.number}
        has_other_record = any(device.number in own_numbers for device in id_holders)
        # Only a restore loses a record. A rebuilt cluster is another one.
        claim = request.claim if isinstance(request, FactoryProof) and restore else None
        while True:
            read = await self._read_device(holder.number)
            if read.record.enrollment.nonce_digest == compute_digest(request.nonce):
                credential = _create_credential(read, read.record)
                break
            record = read.record.replace_enrollment(
                enrollment_id=generate_enrollment_id(), has_replaced_key=False
            )
            if claim and _is_valid_claim(claim, record, unit_ids):
                record = record.replace_enrollment(unit_id=claim.unit_id)
            transaction = self._record_contested_enrollment(read)
            if issued := await self._issue_secret(read, record, request.nonce, transaction):
                _logger.info("factory_key_used", device_id=device_id, is_repeat=_is_used(record))
                credential = issued
                break
        is_used = _is_used(read.record)
        return dataclasses.replace(
            credential,
            is_first_contact=epoch.epoch_id == 0 and not is_used,
            is_renumbered=not has_other_record and (restore is not None or is_used),
        ), factory_key

    async def _verify_factory_key(
        self, request: framing.FactoryRequest, channel_binding: bytes
    ) -> tuple[str, list[StoredDevice]]:
        """Return the key of `request` and the devices that have it, or refuse the request."""
        if isinstance(request, FactoryEnrollment):
            selector = compute_key_selector(compute_factory_key_digest(request.factory_key))
        else:
            selector = request.key_selector
        view = await read_view(self._context)
        if not (holders := await self._context.devices.find_selector_holders({selector})):
            _refuse_unknown_device(view, Rejection.UNKNOWN_FACTORY_KEY)
        if isinstance(request, FactoryEnrollment):
            return request.factory_key, holders
        digest = holders[0].record.enrollment.factory_key_digest or b""
        factory_key = apply_key_mask(request.masked_key, digest, channel_binding).decode("latin-1")
        if not hmac.compare_digest(compute_factory_key_digest(factory_key), digest):
            message = f"the proof of the factory key of device {holders[0].number} is invalid"
            raise AuthenticationError(message, Rejection.INVALID_FACTORY_PROOF)
        return factory_key, holders

    async def _read_signer(self, prefix: RequestPrefix) -> _Read:
        read = await self._read_device(prefix.device_number)
        if read.record.enrollment.enrollment_id != prefix.enrollment_id:
            raise AuthenticationError(f"device {read.number} has another enrollment")
        return read

    async def _read_device(self, number: int) -> _Read:
        context = self._context
        view, results, (device,) = await read_view_and_devices(context, [SECRETS_QUERY], [number])
        if device is None:
            _refuse_unknown_device(view, Rejection.INVALID_SECRET)
        if device.record.enrollment.revoked:
            raise AuthenticationError(f"device {number} is revoked", Rejection.REVOKED_DEVICE)
        return _Read(*device, results.get_result(SECRETS_QUERY), view)

    async def _issue_secret(
        self, read: _Read, record: DeviceRecord, nonce: bytes, transaction: Transaction
    ) -> IssuedCredential | None:
        """Return None if the record has changed since `read`."""
        record = record.replace_enrollment(
            secret_generation=read.secrets.generation, nonce_digest=compute_digest(nonce)
        )
        if await self._context.devices.write_records(
            [StoredDevice(read.number, record, read.revision)], transaction
        ):
            return _create_credential(read, record)
        return None


def _is_used(record: DeviceRecord) -> bool:
    """Return whether any unit has checked in with `record`, for any model."""
    return record.progress.contact is not None or bool(record.other_progress)


def _is_valid_claim(claim: UnitClaim, record: DeviceRecord, unit_ids: list[bytes]) -> bool:
    """Return whether `record` replaces one that a restore has lost.

    `unit_ids` are those of all records of its device ID. If one of them is the unit's, that record
    may have acknowledged an update that the unit would send again.
    """
    return (
        (claim.device_id, claim.tier) == (record.enrollment.device_id, record.enrollment.tier)
        and len(claim.unit_id) == UNIT_ID_BYTES
        and claim.unit_id not in unit_ids
        and not _is_used(record)
    )


def _decode_signed_message(
    secrets: ClusterSecrets, prefix: RequestPrefix, data: bytes
) -> SignedMessage | None:
    for generation, cluster_secret in reversed(list(enumerate(secrets.list_secrets()))):
        secret = derive_device_secret(cluster_secret, prefix.device_number, prefix.enrollment_id)
        try:
            message = framing.decode_request_message(prefix, secret, data)
        except AuthenticationError:
            continue
        is_retired = generation < secrets.generation
        return SignedMessage(prefix, message, generation, is_retired, cluster_secret)
    return None


def add_renewal_key_tag(signed: SignedMessage, reply: Reply) -> Reply:
    """Give the device a proof of its key's registration, which a restore may lose."""
    if not (reply.has_renewal_key and isinstance(signed.message, CheckIn)):
        return reply
    digest = signed.message.renewal_key_digest or b""
    tag = _compute_key_tag(signed.cluster_secret, signed.prefix, digest, reply.renewal_key_tag)
    return dataclasses.replace(reply, renewal_key_tag=tag)


def _compute_key_tag(
    cluster_secret: bytes, prefix: RequestPrefix, key_digest: bytes, serial: bytes
) -> bytes:
    message = b"renewal key %d %d %b" % (prefix.device_number, prefix.enrollment_id, key_digest)
    return serial + hmac.digest(cluster_secret, message + serial, "sha256")[:_KEY_SIGNATURE_BYTES]


def _may_precede_exchange(record: DeviceRecord, signed: SignedMessage) -> bool:
    """Return whether the agent that has made the last exchange may have sent `signed` before it.

    Nobody reads the response to such a request. A second holder of the secret does, and then sends
    an exchange with its own nonce, which proves the reuse.
    """
    message = signed.message
    is_other_agent = (
        isinstance(message, CheckIn) and message.agent_version < record.agent.agent_version
    )
    is_exchanged = (
        record.enrollment.nonce_digest is not None
        and signed.generation < record.enrollment.secret_generation
    )
    return is_exchanged and not is_other_agent


def _lacks_key(read: _Read, signed: SignedMessage) -> bool:
    """Return whether the exchange needs a key that the device or its request does not have."""
    record, message, retired = (
        read.record,
        signed.message,
        read.secrets.retired[signed.generation :],
    )
    is_restored = signed.generation < read.secrets.restored_generation
    is_exposed = any(item.is_exposed for item in retired)
    if not is_restored and not is_exposed:
        return False
    if record.enrollment.renewal_key_digest is None:
        if (
            any(item.requires_key for item in retired)
            or record.enrollment.factory_key_digest is not None
        ):
            return True
        # After a restore, the device may have a tag for a key that the backup lacks.
        if not (is_restored and read.secrets.restore_requires_key):
            return False
    if not isinstance(message, SecretExchange):
        return False
    digest = compute_digest(message.renewal_key[:RENEWAL_KEY_BYTES])
    if digest == record.enrollment.renewal_key_digest:
        return False
    # Whoever has the cluster secret can compute a tag, so it only replaces a missing factory key.
    if is_exposed or record.enrollment.factory_key_digest is not None:
        return True
    tag = message.renewal_key[RENEWAL_KEY_BYTES:]
    serial = tag[:KEY_SERIAL_BYTES]
    return int.from_bytes(serial) <= record.enrollment.renewal_key_serial or not any(
        hmac.compare_digest(tag, _compute_key_tag(cluster_secret, signed.prefix, digest, serial))
        for cluster_secret in read.secrets.list_secrets()[: signed.generation + 1]
    )


def _check_exchange(read: _Read, signed: SignedMessage) -> None:
    """Raise AuthenticationError unless the secret of `signed` can be exchanged."""
    unix_time = read.view.convert_to_utc(read.view.time)
    if signed.generation < read.record.enrollment.secret_generation:
        rejection = Rejection.REUSED_SECRET
    elif _lacks_key(read, signed) or any(
        item.expiry_time <= unix_time for item in read.secrets.retired[signed.generation :]
    ):
        rejection = Rejection.EXPIRED_SECRET
    else:
        return
    _logger.error(
        "device_secret_rejected", device_id=read.record.enrollment.device_id, reason=rejection
    )
    raise AuthenticationError(f"device {read.number} has a retired secret", rejection)


def _refuse_unknown_device(view: ClusterView, rejection: Rejection) -> NoReturn:
    if not any(view.control.device_counts.values()):
        raise MetadataUnavailableError("the cluster has no devices: enroll them, or restore it")
    raise AuthenticationError("the device is not enrolled", rejection)


def _create_credential(read: _Read, record: DeviceRecord) -> IssuedCredential:
    enrollment = record.enrollment
    cluster_secret = read.secrets.list_secrets()[enrollment.secret_generation]
    site = read.view.sites.get(enrollment.site)
    return IssuedCredential(
        enrollment.device_id,
        read.number,
        enrollment.tier,
        derive_device_secret(cluster_secret, read.number, enrollment.enrollment_id),
        location_digest=enrollment.get_location_digest(),
        unit_id=enrollment.unit_id,
        shares_nothing=enrollment.shares_nothing,
        site_shares_nothing=site is not None and site.sharing == "none",
    )
