"""Replaces a running agent's secret and gateway authority. Its model and residual stay."""

import contextlib
import dataclasses
import logging
from http import HTTPStatus
from pathlib import Path
from typing import NoReturn

from sparsefed.device.agent import Agent
from sparsefed.device.enrollment.exchange import (
    CredentialClient,
    RenewalFile,
    create_successor,
    generate_nonce,
    write_credential,
)
from sparsefed.device.enrollment.ownership import (
    EnrollmentChanged,
    load_unit_id,
    save_successor,
    update_owner,
)
from sparsefed.device.enrollment.storage import EnrollmentStorage
from sparsefed.device.host import Host
from sparsefed.device.meter import WireMeter
from sparsefed.device.models.peers import Peers
from sparsefed.device.state.storage import DirectoryStorage
from sparsefed.device.transport import StatusError, Transport, create_ssl_context
from sparsefed.errors import InputError
from sparsefed.protocol.credentials import (
    FACTORY_KEY_FILE_NAME,
    Credential,
    load_credential,
    read_factory_key,
)
from sparsefed.protocol.framing import RENEWAL_REQUIRED_STATUS
from sparsefed.protocol.messages import (
    RENEWAL_KEY_BYTES,
    CheckIn,
    IssuedCredential,
    Reply,
    compute_digest,
)

_logger = logging.getLogger(__name__)


class CredentialRenewal:
    """One for all models of a unit. `agent` is the default model's.

    `directory` is the enrollment directory, which may have a factory key.
    """

    def __init__(
        self,
        agent: Agent,
        transport: Transport,
        file: RenewalFile,
        directory: Path | None = None,
        peers: Peers | None = None,
    ) -> None:
        self._peers = peers or Peers()
        self._directory = directory
        self._agent = agent
        self._transport = transport
        self._file = file
        self._is_key_registered = False
        self._sent_key = b""
        self._has_moved = False
        self.has_foreign_rows = False
        """Whether the rows may be of another location than the last reply's `move_tag`."""
        self._apply_record()

    @property
    def is_due(self) -> bool:
        return self._file.record.nonce is not None

    @property
    def credential(self) -> Credential:
        return self._agent.credential

    def add_key_digest(self, check_in: CheckIn) -> CheckIn:
        if self._is_key_registered or not (key := self._file.load_renewal_key()):
            return check_in
        self._sent_key = key[:RENEWAL_KEY_BYTES]
        return dataclasses.replace(check_in, renewal_key_digest=compute_digest(self._sent_key))

    def receive_reply(self, reply: Reply) -> None:
        with contextlib.suppress(OSError):  # The next reply then repeats all of this.
            storage = self._agent.storage
            if (reply.unit_id or reply.move_tag) and isinstance(storage, DirectoryStorage):
                self.has_foreign_rows = True  # It stays so if `update_owner` raises.
                self._has_moved = update_owner(storage, reply, self._agent.observer)
                self.has_foreign_rows = self._has_moved
            if reply.has_renewal_key and self._sent_key:
                self._file.save_key_tag(self._sent_key, reply.renewal_key_tag)
                self._is_key_registered = True
        if reply.identity is not None:  # A restored record may lack the digest.
            self._is_key_registered = False

    def check_location(self) -> None:
        """Raise EnrollmentChanged after a move, because the host has the old rows in memory."""
        if self._has_moved:
            self._transport.close()
            raise EnrollmentChanged("the unit has moved to another site; restart the agent")

    def handle_status(self, status: int) -> bool:
        """Return whether the next `renew_credential` may remove the cause of this HTTP status."""
        if status == RENEWAL_REQUIRED_STATUS:
            self._file.begin_request(uses_factory_key=False)
            return True
        if status == HTTPStatus.UNAUTHORIZED and self._read_factory_key():
            # The operator may repair either, so the secret and the factory key alternate.
            self._file.begin_request(uses_factory_key=not self._file.record.uses_factory_key)
            return self._file.record.uses_factory_key
        return False

    def renew_credential(self, meter: WireMeter, host: Host) -> None:
        """Do nothing unless a renewal is due."""
        record, credential = self._file.record, self._agent.credential
        if record.nonce is None:
            return
        client = CredentialClient(credential, self._transport, meter, host)
        if record.uses_factory_key and (factory_key := self._read_factory_key()):
            unit_id = load_unit_id(self._agent.storage, self._agent.observer)
            issued = client.prove_factory_key(record.nonce, factory_key, unit_id)
            self._follow_record(issued, unit_id)
        else:
            issued = client.exchange_secret(record.nonce, self._file.load_renewal_key())
        self._is_key_registered = False  # A copy of the old secret may have registered its own.
        self._file.save_credential(create_successor(credential, issued))
        self._apply_record()
        _logger.info("renewed the credential")

    def replace_revoked_credential(self, meter: WireMeter, host: Host) -> None:
        """Raise EnrollmentChanged if the factory key has been registered again since."""
        if not (self._directory and (factory_key := self._read_factory_key())):
            return
        credential = self._agent.credential
        client = CredentialClient(credential, self._transport, meter, host)
        try:
            # The nonce is not saved: after a lost response, the next check-in is refused again.
            issued = client.prove_factory_key(generate_nonce(), factory_key)
        except StatusError as error:
            if error.status != HTTPStatus.UNAUTHORIZED:
                raise
            self._transport.close(error)
        else:
            if issued.device_id == credential.device_id:
                self._save_successor(issued, keeps_state=False)
            _install_enrollment(self._directory, create_successor(credential, issued))

    def _save_successor(self, issued: IssuedCredential, keeps_state: bool) -> None:
        """The hosts must see no lower version, even if the state is deleted."""
        agent = self._agent
        offsets = agent.get_next_version(), self._peers.get_next_versions()
        save_successor(agent.storage, issued, agent.observer, keeps_state, *offsets)

    def _follow_record(self, issued: IssuedCredential, unit_id: bytes) -> None:
        """Install `issued` and raise EnrollmentChanged, unless only its secret is new."""
        credential = self._agent.credential
        has_same_id = issued.device_id == credential.device_id and not issued.is_first_contact
        has_same_number = issued.device_number == credential.device_number
        if unit_id:
            is_same_unit = issued.unit_id == unit_id
        else:  # The state is of an earlier release, and has had no reply since the upgrade.
            is_same_unit = (
                has_same_id
                and issued.tier == credential.tier
                and (has_same_number or issued.is_renumbered)
            )
        if self._directory and not (is_same_unit and has_same_number):
            if has_same_id:
                self._save_successor(issued, is_same_unit)
            _install_enrollment(self._directory, create_successor(credential, issued))

    def _read_factory_key(self) -> str | None:
        """Return None without a usable key, so that the device keeps trying its secret."""
        if self._directory and (path := self._directory / FACTORY_KEY_FILE_NAME).exists():
            try:
                return read_factory_key(path)
            except (OSError, InputError) as error:
                _logger.error("cannot use the factory key: %s", error)
        return None

    def _apply_record(self) -> None:
        secret, authority = self._file.record.secret, self._file.record.authority_certificate
        if secret and authority:
            self._agent.credential = dataclasses.replace(
                self._agent.credential, secret=secret, authority_certificate=authority
            )
            self._transport.context = create_ssl_context(authority)


def _install_enrollment(directory: Path, credential: Credential) -> NoReturn:
    write_credential(directory, credential)
    _logger.info("enrolled as device %s", credential.device_id)
    raise EnrollmentChanged("the device was enrolled again; restart the agent")


def open_renewal(
    directory: Path, agent: Agent, transport: Transport, peers: Peers | None = None
) -> CredentialRenewal:
    secret = load_credential(directory).secret
    file = RenewalFile(EnrollmentStorage(directory), secret, agent.observer)
    return CredentialRenewal(agent, transport, file, directory, peers)
