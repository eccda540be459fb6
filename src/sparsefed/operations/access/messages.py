"""The paths and the request bodies of the routes that manage credentials."""

from typing import Annotated

import msgspec

from sparsefed.coordinator.state.records import Role

CREDENTIALS_PREFIX = "/v1/credentials/"
TOKENS_PATH = CREDENTIALS_PREFIX + "tokens"
REVOKE_TOKEN_PATH = TOKENS_PATH + "/revoke"

Bytes32 = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]


class TokenRequest(msgspec.Struct, frozen=True):
    name: str
    role: Role
    digest: Bytes32
    """The client generates the token, so a repeated request changes nothing."""
