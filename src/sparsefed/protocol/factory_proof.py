"""Lets a unit and a gateway prove to each other that they know a factory key or its digest.

The cluster stores only the key's digest. The unit sends a hash of that digest, which selects its
record, and the key under a one-time mask that derives from the digest and the TLS connection. The
gateway removes the mask and compares the key's digest, so the digest alone enrolls nobody. It
signs its response with the key. A peer without the digest thus learns no key, cannot use the proof
on another connection, and cannot issue a credential. See journal/unit-identity.md.

`channel_binding` is the client's TLS Finished message, which covers both key shares.
"""

import hashlib
import hmac

from sparsefed.protocol.binary import DecodeError
from sparsefed.protocol.messages import DIGEST_BYTES, compute_digest


def compute_key_selector(key_digest: bytes) -> bytes:
    """Return the name of a factory key, which reveals nothing about its digest."""
    return compute_digest(b"sparsefed key selector " + key_digest)


def apply_key_mask(data: bytes, key_digest: bytes, channel_binding: bytes) -> bytes:
    """Return a factory key under its mask, or the key if `data` is already masked."""
    mask = hashlib.shake_256(b"sparsefed key mask " + key_digest + channel_binding)
    return bytes(a ^ b for a, b in zip(data, mask.digest(len(data)), strict=True))


def sign_response(body: bytes, factory_key: str, channel_binding: bytes) -> bytes:
    """Return `body` after its signature."""
    return hmac.digest(factory_key.encode(), channel_binding + body, "sha256")[:DIGEST_BYTES] + body


def verify_response(response: bytes, factory_key: str, channel_binding: bytes) -> bytes:
    """Return the body of a response from `sign_response`, or raise DecodeError."""
    body = response[DIGEST_BYTES:]
    if not hmac.compare_digest(response, sign_response(body, factory_key, channel_binding)):
        raise DecodeError("the response is not signed with the factory key: the peer is no gateway")
    return body
