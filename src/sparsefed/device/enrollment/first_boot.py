"""Enrolls a device that has only the firmware image and its factory key."""

import logging
import math
import random
from collections.abc import Iterator
from pathlib import Path

from sparsefed.device.enrollment.exchange import (
    CREDENTIAL_WIRE_BYTES,
    CredentialClient,
    RenewalFile,
    create_successor,
    write_credential,
)
from sparsefed.device.enrollment.ownership import load_unit_id, save_successor
from sparsefed.device.enrollment.storage import EnrollmentStorage
from sparsefed.device.host import Host
from sparsefed.device.meter import BudgetExhaustedError, WireMeter, generate_save_intervals
from sparsefed.device.observer import Observer
from sparsefed.device.routing.announcements import AnnouncedAddresses
from sparsefed.device.routing.proxy import Proxy
from sparsefed.device.schedule import ContactSchedule
from sparsefed.device.state.origin import prepare_first_meter
from sparsefed.device.state.storage import DirectoryStorage, MemoryStorage
from sparsefed.device.training_timer import BUSY_POLL_SECONDS
from sparsefed.device.transport import StatusError, Transport, create_ssl_context
from sparsefed.protocol.binary import DecodeError
from sparsefed.protocol.credentials import (
    FACTORY_KEY_FILE_NAME,
    STATE_DIRECTORY_NAME,
    load_bootstrap,
    read_factory_key,
)

_logger = logging.getLogger(__name__)


class FirstBoot:
    """The constructor raises InputError for an incomplete image or an invalid factory key."""

    def __init__(self, directory: Path, observer: Observer, proxy: Proxy | None = None) -> None:
        self.bootstrap = load_bootstrap(directory)
        self._directory = directory
        self._state = DirectoryStorage(directory / STATE_DIRECTORY_NAME)
        self._observer = observer
        self._factory_key = read_factory_key(directory / FACTORY_KEY_FILE_NAME)
        context = create_ssl_context(self.bootstrap.authority_certificate)
        self._transport = Transport(self.bootstrap.addresses, context, proxy=proxy)
        self._transport.router.first_index = random.getrandbits(32)

    def enroll_device(self, host: Host) -> Iterator[float]:
        """Write credential.json. Until then, yield each uptime at which to be resumed."""
        meter = self._open_meter(host)
        storage = EnrollmentStorage(self._directory)
        # After a change of the factory key, the image's addresses may have been retired.
        AnnouncedAddresses(storage, self._observer, self._transport.router)
        file = RenewalFile(storage, self.bootstrap.secret, self._observer)
        nonce = file.begin_request(uses_factory_key=True)
        schedule = ContactSchedule(MemoryStorage(), host, self._observer, random.Random())
        save_intervals = generate_save_intervals()
        waits_if_busy = self.bootstrap.sharing != "none" and self.bootstrap.privacy_epsilon is None
        while True:
            yield schedule.next_contact
            busy_deadline = schedule.get_busy_deadline()
            while waits_if_busy and host.is_busy() and host.get_uptime() < busy_deadline:
                yield host.get_uptime() + BUSY_POLL_SECONDS
            while wait_seconds := self._transport.compute_wait_seconds(
                meter, CREDENTIAL_WIRE_BYTES, host.get_uptime()
            ):
                yield host.get_uptime() + min(wait_seconds, next(save_intervals))
                meter.save()
            earlier_bytes = meter.get_spent_bytes()
            if self._try_request(nonce, meter, host):
                return
            budget_share = (meter.get_spent_bytes() - earlier_bytes) / meter.daily_bytes
            schedule.back_off(0.0, budget_share, math.inf)

    def _try_request(self, nonce: bytes, meter: WireMeter, host: Host) -> bool:
        client = CredentialClient(self.bootstrap, self._transport, meter, host)
        try:
            issued = client.prove_factory_key(nonce, self._factory_key)
        except (OSError, DecodeError, StatusError, BudgetExhaustedError) as error:
            self._observer.record_failure(None, error)
            self._transport.fail_over(error, host.get_uptime())
            self._transport.close(error)
            return False
        if issued.unit_id == load_unit_id(self._state, self._observer):  # It lost only its secret.
            save_successor(self._state, issued, self._observer, keeps_state=True)
        write_credential(self._directory, create_successor(self.bootstrap, issued))
        _logger.info("enrolled as device %s", issued.device_id)
        return True

    def _open_meter(self, host: Host) -> WireMeter:
        prepare_first_meter(self._state, self.bootstrap, self._observer)
        budget_storage = EnrollmentStorage(self._directory)
        return WireMeter(
            self._state, self.bootstrap, host.get_uptime, self._observer, budget_storage
        )
