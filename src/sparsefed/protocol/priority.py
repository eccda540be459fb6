"""How a device tells a gateway, before the handshake, that its contact may wait for others.

Only a large fleet does so: for a contact that is booked as a download, and for the overdue one
after a boot. The mark needs no authentication, because it only lowers the priority.
"""

DEFERRABLE_PROTOCOL = "d"
"""The only protocol that such a connection offers by ALPN. No gateway selects it."""
MINIMUM_DAILY_BYTES = 1_000_000
"""A smaller budget does not pay for the mark."""
CLIENT_HELLO_BYTES = 1_024

# RFC 7301: the extension's type, and the lengths of its data, its list and the name.
DEFERRABLE_EXTENSION = bytes.fromhex("0010 0004 0002 01") + DEFERRABLE_PROTOCOL.encode("ascii")


def is_deferrable(client_hello: bytes) -> bool:
    return DEFERRABLE_EXTENSION in client_hello
