"""The addresses that the cluster has announced. They survive reboots."""

import dataclasses
import logging
from dataclasses import dataclass

from sparsefed.device.observer import Observer
from sparsefed.device.routing.router import Router
from sparsefed.device.state.state_files import load_record, write_state
from sparsefed.device.state.storage import StateStorage
from sparsefed.protocol.addresses import compute_address_checksum, parse_address
from sparsefed.protocol.messages import Reply

_FILE_NAME = "addresses"

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class _AddressRecord:
    announced: tuple[str, ...] = ()
    confirmed: tuple[str, ...] = ()
    """The last announced addresses of which one has answered."""


class AnnouncedAddresses:
    def __init__(self, storage: StateStorage, observer: Observer, router: Router) -> None:
        self._storage = storage
        self._router = router
        record = load_record(storage, _FILE_NAME, _AddressRecord, observer)
        self._apply_record(record or _AddressRecord())

    @property
    def checksum(self) -> int:
        return compute_address_checksum(self._record.announced)

    def receive_reply(self, reply: Reply) -> None:
        """`reply` has arrived on the router's current connection."""
        record = self._record
        if self._router.endpoint in list(map(parse_address, record.announced)):
            record = dataclasses.replace(record, confirmed=record.announced)
        if reply.addresses is not None:
            record = dataclasses.replace(record, announced=reply.addresses)
            _logger.info("the device address is now %s", ", ".join(reply.addresses) or "automatic")
        if record != self._record:
            write_state(self._storage, _FILE_NAME, record)
            self._apply_record(record)

    def _apply_record(self, record: _AddressRecord) -> None:
        self._record = record
        self._router.set_addresses(record.announced, record.confirmed)
