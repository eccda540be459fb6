"""What enrollment gives a device.

An enrollment directory holds `credential.json`, `manifest.json` and, for a pretrained start,
`initial_weights.npy` (the flat float32 vector).
"""

import dataclasses
import hmac
import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from sparsefed.documents import parse_json, read_text
from sparsefed.errors import InputError
from sparsefed.protocol.tiers import TIERS

CREDENTIAL_FILE_NAME = "credential.json"
MANIFEST_FILE_NAME = "manifest.json"
INITIAL_WEIGHTS_FILE_NAME = "initial_weights.npy"
STATE_DIRECTORY_NAME = "state"
MAXIMUM_ENROLLMENT_ID = 2**32 - 1

_FORMAT_VERSION = 1
_KEY_BYTES = 32


@dataclass(frozen=True)
class Credential:
    device_id: str
    device_number: int
    tier: int
    secret: bytes = dataclasses.field(repr=False)
    addresses: tuple[str, ...]
    """The gateways or load balancers, as "host:port"."""
    authority_certificate: str
    """The PEM certificate of the authority that signs only the gateways' certificates."""
    day: int
    """The coordinator's day index at enrollment, for the first wire meter."""
    daily_bytes: int

    def to_json(self) -> str:
        fields = dataclasses.asdict(self) | {"secret": self.secret.hex()}
        return json.dumps({"format_version": _FORMAT_VERSION, **fields}, indent=2)

    @classmethod
    def from_json(cls, text: str | bytes) -> "Credential":
        try:
            fields = parse_json(text)
            if (version := fields.pop("format_version")) != _FORMAT_VERSION:
                raise ValueError(f"format_version is {version}, not {_FORMAT_VERSION}")
            fields["secret"] = bytes.fromhex(fields["secret"])
            _check_fields(fields)
            return cls(**fields | {"addresses": tuple(fields["addresses"])})
        except KeyError as error:
            raise InputError(f"invalid device credential: {error} is missing") from error
        except (ValueError, TypeError, AttributeError) as error:
            raise InputError(f"invalid device credential: {error}") from error


def _check_fields(fields: dict[str, Any]) -> None:
    """Reject the values that an edit of the file may have broken."""
    for name, bit_count in {"device_number": 32, "day": 32, "daily_bytes": 63}.items():
        if not isinstance(fields[name], int) or not 0 <= fields[name] < 2**bit_count:
            raise ValueError(f"{name} {fields[name]!r} must be an integer in [0, 2^{bit_count})")
    if fields["tier"] not in TIERS:
        raise ValueError(f"tier {fields['tier']!r} must be one of {TIERS}")
    addresses = fields["addresses"]
    if not isinstance(addresses, list) or not all(isinstance(item, str) for item in addresses):
        raise ValueError(f'addresses {addresses!r} must be a list of "host:port" strings')


def load_credential(enrollment_directory: Path) -> Credential:
    return Credential.from_json(read_text(enrollment_directory / CREDENTIAL_FILE_NAME))


def derive_device_secret(
    cluster_secret: bytes, device_number: int, enrollment_id: int = 0
) -> bytes:
    """Return a device's secret. Gateways derive it, so checking a signature reads no record.

    A nonzero `enrollment_id` is also the end of the secret. The first release had none.
    """
    suffix = enrollment_id.to_bytes(4, "little") if enrollment_id else b""
    message = b"device" + device_number.to_bytes(4, "little") + suffix
    return hmac.digest(cluster_secret, message, "sha256") + suffix


def get_enrollment_id(secret: bytes) -> int:
    """Return the `enrollment_id` from which a device's secret was derived."""
    return int.from_bytes(secret[_KEY_BYTES : _KEY_BYTES + 4], "little")
