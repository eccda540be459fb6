"""The keys of the record log and the device counts. `state.schema` has their rows."""

DEVICE_COUNTS_KEY = "device_counts"
LOG_PREFIX = "log/"
# These two follow all pages, so one range read returns them with the newest entries.
CLAIM_KEY = "log/~claim"
LAST_BATCH_KEY = "log/~last"
TABLE_CHECKPOINT_KEY = "log_checkpoint"


def get_page_key(page: int) -> str:
    """Return the key whose creation opens `page`. It is the prefix of the page's entries."""
    return f"{LOG_PREFIX}{page:016x}/"


def get_entry_key(page: int, batch_id: int) -> str:
    return f"{get_page_key(page)}{batch_id:x}"


def parse_log_key(key: str) -> tuple[int, int]:
    """Return the page and the batch ID, which is 0 for the result of `get_page_key`."""
    _, page, batch_id = key.split("/")
    return int(page, 16), int(batch_id or "0", 16)
