"""The requests for a credential, and the file that makes them safe to repeat."""

import dataclasses
import os
from dataclasses import dataclass
from pathlib import Path

from sparsefed.device.host import Host
from sparsefed.device.meter import WireMeter
from sparsefed.device.observer import Observer
from sparsefed.device.state.state_files import load_record, write_state
from sparsefed.device.state.storage import StateStorage
from sparsefed.device.transport import Transport
from sparsefed.files import write_atomically
from sparsefed.protocol import factory_proof, framing
from sparsefed.protocol.binary import DecodeError, decode_record
from sparsefed.protocol.credentials import (
    CREDENTIAL_FILE_NAME,
    LOCATION_FILE_NAME,
    Credential,
    compute_factory_key_digest,
    get_enrollment_id,
)
from sparsefed.protocol.messages import (
    RENEWAL_KEY_BYTES,
    FactoryProof,
    IssuedCredential,
    SecretExchange,
    UnitClaim,
    compute_digest,
)

_MAXIMUM_RESPONSE_BYTES = 800
CREDENTIAL_WIRE_BYTES = 2_600
"""A new connection, a request for a credential, a response with a certificate, and the close."""

_FILE_NAME = "renewal"
_KEY_FILE_NAME = "renewal-key"
_NONCE_BYTES = 16


@dataclass(frozen=True, slots=True)
class RenewalRecord:
    owner_digest: bytes
    """Of the secret in credential.json, which the other fields supersede."""
    secret: bytes | None = dataclasses.field(default=None, repr=False)
    authority_certificate: str | None = None
    nonce: bytes | None = None
    """Set while a request may have been sent, and its response is not saved."""
    uses_factory_key: bool = False


@dataclass(frozen=True, slots=True)
class _KeyRecord:
    enrollment_id: int
    """Of credential.json, so that the clones of a unit draw their own keys."""
    key: bytes = dataclasses.field(repr=False)
    tag: bytes = dataclasses.field(default=b"", repr=False)


def load_renewal_record(
    storage: StateStorage, owner_digest: bytes, observer: Observer
) -> RenewalRecord:
    """Return an empty record unless the stored one has `owner_digest`."""
    stored = load_record(storage, _FILE_NAME, RenewalRecord, observer)
    return stored if stored and stored.owner_digest == owner_digest else RenewalRecord(owner_digest)


class RenewalFile:
    def __init__(self, storage: StateStorage, enrolled_secret: bytes, observer: Observer) -> None:
        self._storage = storage
        self._observer = observer
        self._enrollment_id = get_enrollment_id(enrolled_secret)
        self.record = load_renewal_record(storage, compute_digest(enrolled_secret), observer)

    def load_renewal_key(self) -> bytes:
        """Return `SecretExchange.renewal_key`, which is created at its first use.

        It is empty while the storage fails: a key that a restart loses must not be registered.
        """
        try:
            record = load_record(self._storage, _KEY_FILE_NAME, _KeyRecord, self._observer)
            if record is None or record.enrollment_id != self._enrollment_id:
                record = _KeyRecord(self._enrollment_id, os.urandom(RENEWAL_KEY_BYTES))
                write_state(self._storage, _KEY_FILE_NAME, record)
        except OSError:
            return b""
        return record.key + record.tag

    def save_key_tag(self, key: bytes, tag: bytes) -> None:
        """Store the `Reply.renewal_key_tag` of the registered `key`, or raise OSError."""
        if self.load_renewal_key() != key + tag:
            write_state(self._storage, _KEY_FILE_NAME, _KeyRecord(self._enrollment_id, key, tag))

    def begin_request(self, uses_factory_key: bool) -> bytes:
        """Return the nonce, which stays the same until `save_credential`."""
        nonce = self.record.nonce or generate_nonce()
        self._save_record(
            dataclasses.replace(self.record, nonce=nonce, uses_factory_key=uses_factory_key)
        )
        return nonce

    def save_credential(self, credential: Credential) -> None:
        owner_digest = self.record.owner_digest
        self._save_record(
            RenewalRecord(owner_digest, credential.secret, credential.authority_certificate)
        )

    def _save_record(self, record: RenewalRecord) -> None:
        if record != self.record:
            write_state(self._storage, _FILE_NAME, record)
            self.record = record


def generate_nonce() -> bytes:
    return os.urandom(_NONCE_BYTES)


class CredentialClient:
    """Makes one request per call, on a new connection. After an error, close `transport`."""

    def __init__(
        self, credential: Credential, transport: Transport, meter: WireMeter, host: Host
    ) -> None:
        self._credential = credential
        self._transport = transport
        self._meter = meter
        self._host = host

    def exchange_secret(self, nonce: bytes, renewal_key: bytes) -> IssuedCredential:
        self._transport.connect(self._meter, CREDENTIAL_WIRE_BYTES, self._host)
        response = self._post_message(SecretExchange(nonce, renewal_key), self._credential.secret)
        return decode_record(IssuedCredential, response)

    def prove_factory_key(
        self, nonce: bytes, factory_key: str, unit_id: bytes = b""
    ) -> IssuedCredential:
        """`unit_id` is that of the state which the unit has under its present credential."""
        claim = UnitClaim(unit_id, self._credential.device_id, self._credential.tier)
        self._transport.connect(self._meter, CREDENTIAL_WIRE_BYTES, self._host)
        binding = self._transport.get_channel_binding()
        digest = compute_factory_key_digest(factory_key)
        message = FactoryProof(
            nonce,
            factory_proof.compute_key_selector(digest),
            factory_proof.apply_key_mask(factory_key.encode(), digest, binding),
            claim if unit_id else None,
        )
        body = factory_proof.verify_response(self._post_message(message, b""), factory_key, binding)
        return decode_record(IssuedCredential, body)

    def _post_message(self, message: SecretExchange | FactoryProof, secret: bytes) -> bytes:
        request = framing.encode_request(self._credential.device_number, secret, message)
        response = self._transport.post(request, _MAXIMUM_RESPONSE_BYTES)
        if response.remaining_bytes > _MAXIMUM_RESPONSE_BYTES:
            raise DecodeError(f"the issued credential exceeds {_MAXIMUM_RESPONSE_BYTES} bytes")
        body = response.read(response.remaining_bytes)
        self._transport.close()
        return body


def create_successor(credential: Credential, issued: IssuedCredential) -> Credential:
    return dataclasses.replace(
        credential,
        device_id=issued.device_id,
        device_number=issued.device_number,
        tier=issued.tier,
        secret=issued.secret,
        authority_certificate=issued.authority_certificate or credential.authority_certificate,
        location_digest=issued.location_digest,
        sharing="none" if issued.shares_nothing else credential.sharing,
        site_sharing="none" if issued.site_shares_nothing else "updates",
    )


def write_credential(directory: Path, credential: Credential) -> None:
    write_atomically(directory / LOCATION_FILE_NAME, [credential.encode_location()])
    write_atomically(directory / CREDENTIAL_FILE_NAME, [credential.to_json().encode()])
