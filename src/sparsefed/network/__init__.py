"""Listening sockets and TLS streams."""
