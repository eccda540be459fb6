"""The keys of the device records and their index. `state.schema` has their rows."""

DEVICE_COUNTS_KEY = "device_counts"
DEVICE_PREFIX = "device/"
LOOKUP_PREFIX = "lookup/"


def get_device_key(device_number: int) -> str:
    return f"{DEVICE_PREFIX}{device_number:010}"


def get_lookup_key(page_index: int) -> str:
    return f"{LOOKUP_PREFIX}{page_index:010}"
