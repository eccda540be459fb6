"""What enrollment gives a device.

An enrollment directory holds `credential.json`, `manifest.json` and, for a pretrained start,
`initial_weights.npy` (the flat float32 vector). A firmware image has `bootstrap.json` in place of
the credential, which the device gets at its first boot for the key in `factory.key`.
"""

import contextlib
import dataclasses
import hmac
import json
import re
import secrets
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from sparsefed.documents import parse_json, read_text
from sparsefed.errors import InputError
from sparsefed.protocol.messages import DIGEST_BYTES, UNIT_ID_BYTES, compute_digest
from sparsefed.protocol.privacy import MAXIMUM_EPSILON, MINIMUM_EPSILON, SHARINGS, Sharing
from sparsefed.protocol.tiers import TIERS

CREDENTIAL_FILE_NAME = "credential.json"
BOOTSTRAP_FILE_NAME = "bootstrap.json"
FACTORY_KEY_FILE_NAME = "factory.key"
LOCATION_FILE_NAME = "location"
SECRET_DIGESTS_FILE_NAME = "secret-digests"
MANIFEST_FILE_NAME = "manifest.json"
INITIAL_WEIGHTS_FILE_NAME = "initial_weights.npy"
MODELS_DIRECTORY_NAME = "models"
STATE_DIRECTORY_NAME = "state"
MAXIMUM_ENROLLMENT_ID = 2**32 - 1

_FORMAT_VERSION = 1
_KEY_BYTES = 32
_FACTORY_KEY_PATTERN = re.compile(r"[!-~]{16,256}")
# PEM allows text before a certificate.
_GENERATION_PATTERN = re.compile(r"Generation: (\d{1,9})")
_UNENROLLED_FIELDS = {"device_id": "", "device_number": 0, "tier": TIERS[0], "secret": "", "day": 0}
_PRIVACY_DEFAULTS: dict[str, Any] = {
    "sharing": "updates",
    "site_sharing": "updates",
    "privacy_epsilon": None,
    "is_privacy_yearly": False,
}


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
    location_digest: bytes = dataclasses.field(default=b"", compare=False)
    """Empty if unknown. It has its own file, because an agent of 0.2.0 refuses a new field."""
    retired_secret_digests: tuple[bytes, ...] = dataclasses.field(default=(), compare=False)
    """Of its secrets before each rotation, if it has no `enrollment_id`. Also in their own file."""
    sharing: Sharing = "updates"
    site_sharing: Sharing = "updates"
    """The site's setting, until a reply has told the device another."""
    privacy_epsilon: float | None = None
    is_privacy_yearly: bool = False
    has_checked_in: bool = dataclasses.field(default=False, compare=False)
    """Set by an enrollment with `privacy_epsilon`, which then writes no new allowance."""

    def encode_location(self) -> bytes:
        """The prefix invalidates a file that is left over from another credential."""
        return compute_digest(self.secret) + self.location_digest

    def encode_secret_digests(self) -> bytes:
        """It has the same prefix as `encode_location`."""
        return b"".join([compute_digest(self.secret), *self.retired_secret_digests])

    def to_json(self) -> str:
        fields = dataclasses.asdict(self) | {"secret": self.secret.hex()}
        del fields["location_digest"], fields["retired_secret_digests"], fields["has_checked_in"]
        return _encode_fields(fields)

    @classmethod
    def from_json(cls, text: str | bytes, **defaults: object) -> "Credential":
        try:
            fields = {**defaults, **parse_json(text)}
            if (version := fields.pop("format_version")) != _FORMAT_VERSION:
                raise ValueError(f"format_version is {version}, not {_FORMAT_VERSION}")
            fields["secret"] = bytes.fromhex(fields["secret"])
            _check_fields(fields)
            fields["addresses"] = tuple(fields["addresses"])
            return cls(**fields)
        except KeyError as error:
            raise InputError(f"invalid device credential: {error} is missing") from error
        except (ValueError, TypeError, AttributeError) as error:
            raise InputError(f"invalid device credential: {error}") from error


def _encode_fields(fields: dict[str, Any]) -> str:
    """An agent before 0.4.0 refuses a file with a privacy setting, which it would not enforce."""
    fields = {k: v for k, v in fields.items() if (k, v) not in _PRIVACY_DEFAULTS.items()}
    return json.dumps({"format_version": _FORMAT_VERSION, **fields}, indent=2)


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
    privacy = _PRIVACY_DEFAULTS | fields
    for name in ("sharing", "site_sharing"):
        if privacy[name] not in SHARINGS:
            raise ValueError(f"{name} {privacy[name]!r} must be one of {SHARINGS}")
    epsilon = privacy["privacy_epsilon"]
    if epsilon is not None and not MINIMUM_EPSILON <= epsilon <= MAXIMUM_EPSILON:
        raise ValueError(
            f"privacy_epsilon {epsilon!r} must be between {MINIMUM_EPSILON} and {MAXIMUM_EPSILON:g}"
        )
    if not isinstance(privacy["is_privacy_yearly"], bool):
        raise ValueError("is_privacy_yearly must be true or false")


def load_credential(enrollment_directory: Path) -> Credential:
    credential = Credential.from_json(read_text(enrollment_directory / CREDENTIAL_FILE_NAME))
    # A firmware upgrade can bring a stricter image to a unit that has enrolled.
    with contextlib.suppress(FileNotFoundError, InputError):
        if load_bootstrap(enrollment_directory).sharing == "none":
            credential = dataclasses.replace(credential, sharing="none")
    location = _read_prefixed_file(enrollment_directory / LOCATION_FILE_NAME, credential.secret)
    data = _read_prefixed_file(enrollment_directory / SECRET_DIGESTS_FILE_NAME, credential.secret)
    digests = (data[start : start + DIGEST_BYTES] for start in range(0, len(data), DIGEST_BYTES))
    return dataclasses.replace(
        credential, location_digest=location, retired_secret_digests=tuple(digests)
    )


def _read_prefixed_file(path: Path, secret: bytes) -> bytes:
    """Return what follows the digest of `secret`, or nothing if `path` does not start with it."""
    with contextlib.suppress(OSError):
        if (data := path.read_bytes()).startswith(compute_digest(secret)):
            return data[DIGEST_BYTES:]
    return b""


def compute_location_digest(device_id: str, site: str) -> bytes:
    """Identify whose telemetry a unit measures, until it moves or its site is renamed."""
    return compute_digest(f"{device_id}\0{site}".encode())


def encode_bootstrap(
    addresses: tuple[str, ...],
    authority_certificate: str,
    daily_bytes: int,
    sharing: Sharing = "updates",
    privacy_epsilon: float | None = None,
    is_privacy_yearly: bool = False,
) -> str:
    """Return the fields that the credentials of all devices share, as JSON."""
    fields = {
        "addresses": addresses,
        "authority_certificate": authority_certificate,
        "daily_bytes": daily_bytes,
        "sharing": sharing,
        "privacy_epsilon": privacy_epsilon,
        "is_privacy_yearly": is_privacy_yearly,
    }
    return _encode_fields(fields)


def load_bootstrap(image_directory: Path) -> Credential:
    """Return a credential of no device, which suffices to reach a gateway."""
    text = read_text(image_directory / BOOTSTRAP_FILE_NAME)
    return Credential.from_json(text, **_UNENROLLED_FIELDS)


def check_factory_key(factory_key: str, source: object) -> None:
    if not _FACTORY_KEY_PATTERN.fullmatch(factory_key):
        raise InputError(f"{source} must have 16 to 256 printable ASCII characters, and no spaces")


def read_factory_key(path: Path) -> str:
    check_factory_key(factory_key := read_text(path).strip(), path)
    return factory_key


def compute_factory_key_digest(factory_key: str) -> bytes:
    """Return all that the cluster stores of a factory key."""
    return compute_digest(b"sparsefed factory key " + factory_key.encode())


def label_authority(certificate: bytes, generation: int) -> bytes:
    """Return the PEM of the device authority that has `generation` predecessors."""
    return b"Generation: %d\n%b" % (generation, certificate) if generation else certificate


def get_authority_generation(authority_certificate: str) -> int:
    match = _GENERATION_PATTERN.match(authority_certificate)
    return int(match[1]) if match else 0


def get_server_name(generation: int) -> bytes | None:
    """Return the TLS server name that selects the gateway certificate of a device authority."""
    return b"g%d" % generation if generation else None


def generate_enrollment_id() -> int:
    return 1 + secrets.randbelow(MAXIMUM_ENROLLMENT_ID)


def generate_unit_id() -> bytes:
    return secrets.token_bytes(UNIT_ID_BYTES)


def derive_device_secret(
    cluster_secret: bytes, device_number: int, enrollment_id: int = 0
) -> bytes:
    """Return a device's secret. Gateways derive it, so checking a signature reads no record.

    A nonzero `enrollment_id` is also the end of the secret. The first release had none.
    """
    suffix = enrollment_id.to_bytes(4, "little") if enrollment_id else b""
    message = b"device" + device_number.to_bytes(4, "little") + suffix
    return hmac.digest(cluster_secret, message, "sha256") + suffix


def is_of_first_release(secret: bytes) -> bool:
    """Return whether a device's secret has no `enrollment_id`."""
    return len(secret) == _KEY_BYTES


def get_enrollment_id(secret: bytes) -> int:
    """Return the `enrollment_id` from which a device's secret was derived."""
    return int.from_bytes(secret[_KEY_BYTES : _KEY_BYTES + 4], "little")
