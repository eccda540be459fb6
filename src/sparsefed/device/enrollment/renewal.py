"""Replaces a running agent's secret and gateway authority. Its model and residual stay."""

import dataclasses
import logging
from http import HTTPStatus
from pathlib import Path

from sparsefed.device.agent import Agent
from sparsefed.device.enrollment.exchange import (
    RenewalFile,
    open_renewal_storage,
    request_credential,
    write_credential,
)
from sparsefed.device.enrollment.ownership import EnrollmentChanged
from sparsefed.device.host import Host
from sparsefed.device.meter import WireMeter
from sparsefed.device.transport import Transport, create_ssl_context
from sparsefed.protocol.credentials import FACTORY_KEY_FILE_NAME, load_credential, read_factory_key
from sparsefed.protocol.framing import RENEWAL_REQUIRED_STATUS
from sparsefed.protocol.messages import FactoryEnrollment, SecretExchange

_logger = logging.getLogger(__name__)


class CredentialRenewal:
    """`directory` is the enrollment directory, which may have a factory key."""

    def __init__(
        self, agent: Agent, transport: Transport, file: RenewalFile, directory: Path | None = None
    ) -> None:
        self._directory = directory
        self._agent = agent
        self._transport = transport
        self._file = file
        self._apply_record()

    @property
    def is_due(self) -> bool:
        return self._file.record.nonce is not None

    def handle_status(self, status: int) -> bool:
        """Return whether the next `renew_credential` may remove the cause of this HTTP status."""
        if status == RENEWAL_REQUIRED_STATUS:
            self._file.begin_request(uses_factory_key=False)
            return True
        if status == HTTPStatus.UNAUTHORIZED and self._find_factory_key():
            # The operator may repair either, so the secret and the factory key alternate.
            self._file.begin_request(uses_factory_key=not self._file.record.uses_factory_key)
            return self._file.record.uses_factory_key
        return False

    def renew_credential(self, meter: WireMeter, host: Host) -> None:
        """Do nothing unless a renewal is due."""
        record, credential = self._file.record, self._agent.credential
        if record.nonce is None:
            return
        message: SecretExchange | FactoryEnrollment = SecretExchange(record.nonce)
        if record.uses_factory_key and (path := self._find_factory_key()):
            message = FactoryEnrollment(record.nonce, read_factory_key(path))
        renewed = request_credential(credential, message, self._transport, meter, host)
        has_same_record = (
            renewed.device_number == credential.device_number and renewed.tier == credential.tier
        )
        if self._directory and not has_same_record:
            write_credential(self._directory, renewed)
            raise EnrollmentChanged("the device was enrolled again; restart the agent")
        self._file.save_credential(renewed)
        self._apply_record()
        _logger.info("renewed the credential")

    def _find_factory_key(self) -> Path | None:
        path = self._directory and self._directory / FACTORY_KEY_FILE_NAME
        return path if path and path.exists() else None

    def _apply_record(self) -> None:
        secret, authority = self._file.record.secret, self._file.record.authority_certificate
        if secret and authority:
            self._agent.credential = dataclasses.replace(
                self._agent.credential, secret=secret, authority_certificate=authority
            )
            self._transport.context = create_ssl_context(authority)


def open_renewal(directory: Path, agent: Agent, transport: Transport) -> CredentialRenewal:
    secret = load_credential(directory).secret
    file = RenewalFile(open_renewal_storage(directory), secret, agent.observer)
    return CredentialRenewal(agent, transport, file, directory)
