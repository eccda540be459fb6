"""The paths and the request bodies of the routes that manage credentials."""

from typing import Annotated

import msgspec

from sparsefed.coordinator.state.records import Role
from sparsefed.units import SECONDS_PER_DAY

CREDENTIALS_PREFIX = "/v1/credentials/"
TOKENS_PATH = CREDENTIALS_PREFIX + "tokens"
REVOKE_TOKEN_PATH = TOKENS_PATH + "/revoke"
OPERATOR_TOKEN_PATH = CREDENTIALS_PREFIX + "operator-token"
METRICS_TOKEN_PATH = CREDENTIALS_PREFIX + "metrics-token"
CLUSTER_SECRET_PATH = CREDENTIALS_PREFIX + "cluster-secret"
MAXIMUM_OVERLAP_DAYS = 3650

OperatorToken = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]
Bytes32 = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]


class TokenRequest(msgspec.Struct, frozen=True):
    name: str
    role: Role
    digest: Bytes32
    """The client generates the token, so a repeated request changes nothing."""


class SecretRotation(msgspec.Struct, frozen=True):
    secret: Bytes32
    overlap_seconds: Annotated[float, msgspec.Meta(ge=0, le=MAXIMUM_OVERLAP_DAYS * SECONDS_PER_DAY)]
    is_exposed: bool = False
    """For `RetiredSecret.is_exposed` of the secret that the rotation retires."""
    includes_all_secrets: bool = False
    """With `is_overlap_only`: every retired one gets the overlap, for every device."""
    admits_keyless_devices: bool = False
    """With `is_exposed`: the negation of `RetiredSecret.requires_key`."""
    is_overlap_only: bool = False
    """Distinguishes `--overlap-only` from a repeated rotation, whose `secret` is current too."""
