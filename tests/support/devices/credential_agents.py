"""Real agents, and single requests, for the tests of credentials."""

from unittest import mock

import pytest

from sparsefed.device.enrollment import exchange
from sparsefed.device.transport import create_ssl_context
from sparsefed.protocol import framing
from sparsefed.protocol.messages import CheckIn, SecretExchange, ShellProgress
from tests.support.devices.recording_agent import RecordingAgent
from tests.support.operated_cluster import send_request
from tests.support.polling import wait_until


class RenewingAgent(RecordingAgent):
    @property
    def credential(self):
        """The one in use at the end of the last run."""
        return self._agent.credential

    def train_once(self):
        """Get one update acknowledged, and check that no mass and no version was lost."""
        self.run_until("saved")
        self.check_mass()
        assert self.active_versions == sorted(self.active_versions)

    def lose_next_credential(self):
        """Lose power after a gateway has issued a credential, and before it is saved."""
        with (
            mock.patch.object(exchange, "decode_record", side_effect=KeyboardInterrupt),
            pytest.raises(KeyboardInterrupt),
        ):
            self.run_until("saved")


def send_message(credential, message):
    """Return the HTTP status."""
    body = framing.encode_request(credential.device_number, credential.secret, message)
    context = create_ssl_context(credential.authority_certificate)
    return send_request(credential.addresses[0], context, "POST", "/", body)[0]


def send_check_in(credential):
    return send_message(credential, CheckIn(0, None, 0, 0, 0, 0, (ShellProgress(0),)))


def exchange_secret(device, renewal_key=b""):
    """Return the first HTTP status that is not a request to retry."""
    statuses = []

    def is_answered():
        statuses.append(send_message(device.credential, SecretExchange(b"nonce", renewal_key)))
        return statuses[-1] != 503

    wait_until(is_answered)
    return statuses[-1]
