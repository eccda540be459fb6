"""The tokens of the operator listener. Of a named token, only the digest is stored."""

import hashlib
import hmac
import re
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
    encode_value,
)
from sparsefed.errors import InputError
from sparsefed.storage.metadata import Entry, MetadataStore

OPERATOR_TOKEN_NAME = "operator.token"
METRICS_TOKEN_NAME = "metrics.token"
MAXIMUM_TOKEN_COUNT = 1000

_NAME_PATTERN = re.compile(r"\w[\w.@+-]{0,63}")


class Caller(NamedTuple):
    name: str
    role: Role | Literal["metrics"]


def derive_metrics_token(operator_token: str) -> str:
    """Return the token for Prometheus, which is valid only for /metrics."""
    return hmac.new(operator_token.encode(), b"metrics", "sha256").hexdigest()


def compute_token_digest(token: str) -> bytes:
    return hashlib.sha256(token.encode(errors="surrogateescape")).digest()


def index_callers(operator_token: str, tokens: dict[str, NamedToken]) -> dict[bytes, Caller]:
    """Return all valid callers, by the digest of their token."""
    metrics_token = derive_metrics_token(operator_token)
    return {
        **{token.digest: Caller(name, token.role) for name, token in tokens.items()},
        compute_token_digest(operator_token): Caller(OPERATOR_TOKEN_NAME, "operator"),
        compute_token_digest(metrics_token): Caller(METRICS_TOKEN_NAME, "metrics"),
    }


async def read_callers(metadata: MetadataStore, initial_token: str) -> dict[bytes, Caller]:
    """`initial_token` is the operator token until the first rotation."""
    rotated, named = await metadata.read([OPERATOR_TOKEN_KEY, TOKENS_KEY])
    operator_token = rotated.value.decode() if rotated else initial_token
    return index_callers(operator_token, _decode_tokens(named).tokens)


async def read_roles(metadata: MetadataStore) -> dict[str, Role]:
    """Return the role of each named token."""
    (entry,) = await metadata.read([TOKENS_KEY])
    return {name: token.role for name, token in sorted(_decode_tokens(entry).tokens.items())}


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
    while True:
        (entry,) = await metadata.read([TOKENS_KEY])
        record = _decode_tokens(entry)
        mutate_tokens(tokens := dict(record.tokens))
        puts = {TOKENS_KEY: encode_value(replace(record, tokens=tokens))}
        if await metadata.transact({TOKENS_KEY: entry.revision if entry else 0}, puts):
            return


def _decode_tokens(entry: Entry | None) -> NamedTokens:
    return decode_value(NamedTokens, entry.value) if entry else NamedTokens({})
