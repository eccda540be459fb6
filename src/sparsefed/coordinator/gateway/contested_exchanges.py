"""Keeps a restore from reviving a secret under which a copy may have registered its key."""

import structlog

from sparsefed.coordinator.devices.records import Enrollment
from sparsefed.coordinator.devices.revocations import ContestedExchange, create_exchange_puts
from sparsefed.coordinator.state.transactions import Transaction

# Per process. Each costs a file on every node, and a firmware upgrade can drop a fleet's keys.
_MAXIMUM_EXCHANGE_COUNT = 256

_logger = structlog.get_logger()


class ContestedExchangeRecorder:
    def __init__(self) -> None:
        self._exchange_count = 0

    def create_transaction(
        self,
        number: int,
        enrollment: Enrollment,
        generation: int,
        nonce_digest: bytes | None = None,
    ) -> Transaction:
        """Return the writes that retire the secrets of `enrollment` before `generation`."""
        self._exchange_count += 1
        if self._exchange_count > _MAXIMUM_EXCHANGE_COUNT:
            _logger.warning("contested_exchange_not_recorded", device_id=enrollment.device_id)
            return Transaction()
        exchange = ContestedExchange(number, enrollment.enrollment_id, generation, nonce_digest)
        return Transaction(puts=create_exchange_puts(exchange))
