"""The keys of one model, which follow `get_model_prefix`. `state.schema` has their rows."""

from sparsefed.protocol.messages import DEFAULT_MODEL_ID

EPOCH_KEY = "epoch"
HEAD_KEY = "head"
CHECKPOINT_KEY = "checkpoint"
BLOB_HOLD_PREFIX = "blob_hold/"
MODEL_HEALTH_KEY = "model_health"
MODEL_KEY = "model"
SEGMENT_PREFIX = "segment/"
VERSION_PREFIX = "version/"
ARCHIVE_PREFIX = "archive/"
SNAPSHOT_PREFIX = "snapshot/"
QUALITY_PREFIX = "quality/"
PLAN_KEY = "plan"
OBSERVATIONS_KEY = "observations"
ROLLOUTS_KEY = "rollouts"
ADDED_MODEL_NAMESPACE = "models/"


def get_model_prefix(model_id: int) -> str:
    """The default model has none, so no stored key had to move. See journal/state-owners.md."""
    return "" if model_id == DEFAULT_MODEL_ID else f"{ADDED_MODEL_NAMESPACE}{model_id}/"


def get_blob_kind(model_id: int, kind: str) -> str:
    return get_model_prefix(model_id).replace("/", "_") + kind


def remove_model_prefix(key: str) -> str:
    return key.split("/", 2)[-1] if key.startswith(ADDED_MODEL_NAMESPACE) else key


def get_segment_prefix(base_version: int) -> str:
    return f"{SEGMENT_PREFIX}{base_version:010}/"


def get_version_key(version: int) -> str:
    return f"{VERSION_PREFIX}{version:010}"


def get_archive_key(page_start: int) -> str:
    return f"{ARCHIVE_PREFIX}{page_start:010}"


def get_snapshot_key(version: int) -> str:
    return f"{SNAPSHOT_PREFIX}{version:010}"


def get_quality_key(version: int) -> str:
    return f"{QUALITY_PREFIX}{version:010}"
