"""The tokens of the operator listener. Of a named token, only the digest is stored."""

import hashlib
import hmac
import re
import secrets
import time
from collections.abc import Callable
from typing import Literal, NamedTuple

from msgspec.structs import replace

from sparsefed.coordinator.state.records import (
    OPERATOR_TOKEN_KEY,
    TOKENS_KEY,
    NamedToken,
    NamedTokens,
    Role,
    decode_value,
)
from sparsefed.coordinator.state.transactions import read_record, update_record, update_value
from sparsefed.errors import InputError
from sparsefed.storage.metadata import Entry, MetadataStore, MetadataUnavailableError

OPERATOR_TOKEN_NAME = "operator.token"
METRICS_TOKEN_NAME = "metrics.token"
MAXIMUM_TOKEN_COUNT = 1000

_NAME_PATTERN = re.compile(r"\w[\w.@+-]{0,63}")
_ISSUE_TIME_PATTERN = re.compile(r"0{8}([0-9a-f]{12})[0-9a-f]{44}")
_TAG_MARKER = "5fed01"
_TAG_PATTERN = re.compile(rf"0{{8}}[0-9a-f]{{12}}{_TAG_MARKER}([0-9a-f]{{6}})")


class Caller(NamedTuple):
    name: str
    role: Role | Literal["metrics"]


def derive_metrics_token(operator_token: str) -> str:
    """Return the token for Prometheus, which is valid only for /metrics."""
    return hmac.new(operator_token.encode(), b"metrics", "sha256").hexdigest()


def compute_token_digest(token: str) -> bytes:
    return hashlib.sha256(token.encode(errors="surrogateescape")).digest()


def generate_next_token(current_token: str, cluster_id: str = "") -> str:
    """Return an operator token: its issue time, the tag of `cluster_id` and 128 random bits.

    The first two let a cluster on empty disks choose between the files of its nodes.
    """
    issue_time = max(time.time_ns() // 1_000_000, get_issue_time(current_token) + 1)
    return f"{issue_time:020x}{_TAG_MARKER}{compute_cluster_tag(cluster_id)}{secrets.token_hex(16)}"


def compute_cluster_tag(cluster_id: str) -> str:
    return hashlib.sha256(cluster_id.encode()).hexdigest()[:6]


def get_cluster_tag(operator_token: str) -> str | None:
    """Return None for a cluster's first token and for one of a release before 0.3.1."""
    match = _TAG_PATTERN.match(operator_token)
    return match[1] if match else None


def get_issue_time(operator_token: str) -> int:
    """Return Unix milliseconds, or 0 for a cluster's first token and for one of 0.2.0."""
    match = _ISSUE_TIME_PATTERN.fullmatch(operator_token)
    return int(match[1], 16) if match else 0


def decode_operator_token(entry: Entry | None) -> str:
    if entry is None:
        raise MetadataUnavailableError("the cluster has no operator token yet")
    return entry.value.decode()


async def replace_operator_token(metadata: MetadataStore, token: str) -> None:
    def check_order(entry: Entry | None) -> bytes:
        if get_issue_time(token) < get_issue_time(decode_operator_token(entry)):
            raise InputError(
                "the cluster's operator token was issued later than the new one; repeat the "
                "command with the current operator.token and the nodes' release"
            )
        return token.encode()

    await update_value(metadata, OPERATOR_TOKEN_KEY, check_order)


async def read_callers(metadata: MetadataStore) -> dict[bytes, Caller]:
    """Return all valid callers, by the digest of their token."""
    operator_entry, named_entry = await metadata.read([OPERATOR_TOKEN_KEY, TOKENS_KEY])
    operator_token = decode_operator_token(operator_entry)
    metrics_token = derive_metrics_token(operator_token)
    tokens = decode_value(NamedTokens, named_entry.value).tokens if named_entry else {}
    return {
        **{token.digest: Caller(name, token.role) for name, token in tokens.items()},
        compute_token_digest(operator_token): Caller(OPERATOR_TOKEN_NAME, "operator"),
        compute_token_digest(metrics_token): Caller(METRICS_TOKEN_NAME, "metrics"),
    }


async def read_roles(metadata: MetadataStore) -> dict[str, Role]:
    """Return the role of each named token."""
    record = await read_record(metadata, TOKENS_KEY, NamedTokens) or NamedTokens({})
    return {name: token.role for name, token in sorted(record.tokens.items())}


async def add_token(metadata: MetadataStore, name: str, token: NamedToken) -> None:
    if not _NAME_PATTERN.fullmatch(name) or name in (OPERATOR_TOKEN_NAME, METRICS_TOKEN_NAME):
        raise InputError(
            f"token name {name[:100]!r} must have 1 to 64 letters, digits or characters of _.@+-, "
            f"and differ from {OPERATOR_TOKEN_NAME} and {METRICS_TOKEN_NAME}"
        )

    def insert_token(tokens: dict[str, NamedToken]) -> None:
        if tokens.setdefault(name, token) != token:
            raise InputError(f"a token named {name!r} exists; revoke it, or choose another name")
        if len(tokens) > MAXIMUM_TOKEN_COUNT:
            raise InputError(f"the cluster has the maximum of {MAXIMUM_TOKEN_COUNT} tokens")

    await _change_tokens(metadata, insert_token)


async def revoke_token(metadata: MetadataStore, name: str) -> None:
    await _change_tokens(metadata, lambda tokens: tokens.pop(name, None))


async def _change_tokens(
    metadata: MetadataStore, mutate_tokens: Callable[[dict[str, NamedToken]], object]
) -> None:
    def change_record(record: NamedTokens) -> NamedTokens:
        mutate_tokens(tokens := dict(record.tokens))
        return replace(record, tokens=tokens)

    await update_record(metadata, TOKENS_KEY, NamedTokens({}), change_record)
