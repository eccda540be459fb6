"""Keeps the OpenSSL 4.0 of cryptography 50, which Flower requires, from sending session tickets.

They take a TCP segment of their own, which a device's meter must count as a full duplicate.
"""

import os
from importlib.metadata import version
from pathlib import Path


def disable_session_tickets() -> None:
    """Call this before cryptography is imported, when OpenSSL reads its configuration."""
    if version("cryptography").startswith("50."):
        os.environ["OPENSSL_CONF"] = str(Path(__file__).with_name("openssl.cnf"))
