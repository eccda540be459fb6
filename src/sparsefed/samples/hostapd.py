"""Reads a radio's station count and busy time from hostapd's control socket, without blocking."""

import math
import socket
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

DEFAULT_CONTROL_DIRECTORY = Path("/var/run/hostapd")

_MAXIMUM_REPLY_BYTES = 8_192
_FULL_UTILIZATION = 255  # The scale of the BSS Load element in IEEE 802.11.


class RadioStatus(NamedTuple):
    """NaN is an unknown value."""

    client_count: float = math.nan
    channel_busy_share: float = math.nan


class HostapdMonitor:
    """Keeps the reply to the newest `STATUS` request for the interface `name`."""

    def __init__(self, control_directory: Path, name: str) -> None:
        self.status: RadioStatus | None = None
        """`None` if hostapd does not serve the interface."""
        self.error: str | None = None
        """Why a control socket that exists has given no status."""
        self._path, self._name = control_directory / name, name
        self._socket: socket.socket | None = None

    def send_request(self) -> None:
        self.receive_reply()
        if self._socket is not None:
            self._record_error("no reply")
        # Each request has its own socket, so that a late reply cannot answer the next one.
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        try:
            self._socket.setblocking(False)
            self._socket.bind("")  # hostapd can reply to an abstract address as any user.
            self._socket.connect(str(self._path))
            self._socket.send(b"STATUS")
        except (FileNotFoundError, ConnectionRefusedError):
            self.close()
            self.status = self.error = None
        except OSError as error:
            self._record_error(error.strerror or str(error))

    def receive_reply(self) -> None:
        if self._socket is None:
            return
        try:
            reply = self._socket.recv(_MAXIMUM_REPLY_BYTES)
        except BlockingIOError:
            return
        except OSError as error:
            self._record_error(error.strerror or str(error))
        else:
            self.close()
            self.status, self.error = (
                _parse_status(reply.decode(errors="replace"), self._name),
                None,
            )

    def close(self) -> None:
        if self._socket is not None:
            self._socket.close()
            self._socket = None

    def _record_error(self, cause: str) -> None:
        self.close()
        self.status, self.error = RadioStatus(), f"cannot query hostapd at {self._path}: {cause}"


def _parse_status(reply: str, name: str) -> RadioStatus:
    fields = dict(line.split("=", 1) for line in reply.split("\n") if "=" in line)
    # The reply lists each network of the radio as `bss[N]=NAME`, with `num_sta[N]`.
    keys = (key for key, value in fields.items() if key.startswith("bss[") and value == name)
    suffix = next(keys, "bss[0]").removeprefix("bss")
    return RadioStatus(
        _parse_count(fields.get(f"num_sta{suffix}", "")),
        _parse_count(fields.get("chan_util_avg", "")) / _FULL_UTILIZATION,
    )


def _parse_count(text: str) -> float:
    with suppress(ValueError, OverflowError):
        return float(int(text))
    return math.nan
