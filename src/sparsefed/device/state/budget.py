"""The daily budget from the cluster's last reply, kept where it outlasts the meter."""

from contextlib import suppress
from dataclasses import dataclass

from sparsefed.device.observer import Observer
from sparsefed.device.state.state_files import load_record, write_state
from sparsefed.device.state.storage import StateStorage

BUDGET_FILE_NAME = "budget"


@dataclass(frozen=True, slots=True)
class _BudgetRecord:
    daily_bytes: int


class BudgetFile:
    """Written only for a budget below `enrolled_daily_bytes`, which is that of the credential."""

    def __init__(
        self, storage: StateStorage, enrolled_daily_bytes: int, observer: Observer
    ) -> None:
        self._storage = storage
        self._enrolled_daily_bytes = enrolled_daily_bytes
        record = load_record(storage, BUDGET_FILE_NAME, _BudgetRecord, observer)
        self._saved_daily_bytes = record.daily_bytes if record else enrolled_daily_bytes

    @property
    def daily_bytes(self) -> int:
        """The smaller of the two budgets: a new credential can be more recent than the file."""
        return min(self._saved_daily_bytes, self._enrolled_daily_bytes)

    def save_budget(self, daily_bytes: int) -> None:
        """A failed write must not discard the reply, and the next reply repeats it."""
        if min(daily_bytes, self._enrolled_daily_bytes) != self.daily_bytes:
            with suppress(OSError):
                write_state(self._storage, BUDGET_FILE_NAME, _BudgetRecord(daily_bytes))
                self._saved_daily_bytes = daily_bytes
