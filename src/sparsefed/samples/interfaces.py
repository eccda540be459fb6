"""Samples the kernel's byte counters of network interfaces, and their radios through hostapd."""

import math
import re
import socket
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from sparsefed.device.host import Host
from sparsefed.errors import InputError
from sparsefed.samples.hostapd import DEFAULT_CONTROL_DIRECTORY, HostapdMonitor
from sparsefed.samples.sample import Sample, SampleSource
from sparsefed.telemetry.faults import FileFault

INTERFACE_COLUMNS = ("downlink_mbps", "uplink_mbps", "client_count", "channel_busy_share")

# Unlike /sys/class/net, this file follows the network namespace of the caller.
_COUNTER_PATH = Path("/proc/thread-self/net/dev")
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_RECEIVED_FIELD, _TRANSMITTED_FIELD = 0, 8
_MEGABITS_PER_BYTE = 8e-6
_VALID_NAME = re.compile(r"(?!\.\.?$)[^\s/:\0]{1,15}")
_MAXIMUM_PERIOD_SECONDS = 1.8  # The agent polls once a second, so this is every second poll.
_PERIOD_SHARE = 0.2  # Of the interval, so that each row has several samples.
_HOSTAPD_PERIOD_SECONDS = 10.0
_HOSTAPD_TIMEOUT_SECONDS = 1.0


class _Reading(NamedTuple):
    interface_index: int
    """Changes if the interface is created again, also with higher counters."""
    transmitted_bytes: int
    received_bytes: int


class InterfaceSource(SampleSource):
    """Each sample has the summed rates of the interfaces `names` since the previous sample.

    An absent interface carries no traffic. The rates are missing if all are absent, or if one was
    reset.
    """

    has_rates = True

    def __init__(
        self,
        names: Sequence[str],
        interval_seconds: float,
        host: Host,
        hostapd_directory: Path = DEFAULT_CONTROL_DIRECTORY,
    ) -> None:
        if not names or not all(map(_VALID_NAME.fullmatch, names)):
            raise InputError(f"--interface must list names such as wlan0, not {','.join(names)!r}")
        self._names = tuple(dict.fromkeys(names))
        super().__init__(f"interface {','.join(self._names)}")
        self.maximum_sleep_seconds = interval_seconds / 2
        self._host, self._boot_id = host, _BOOT_ID_PATH.read_text().strip()
        self._period_seconds = min(_PERIOD_SHARE * interval_seconds, _MAXIMUM_PERIOD_SECONDS)
        self._hostapd_period_seconds = max(
            min(interval_seconds, _HOSTAPD_PERIOD_SECONDS), _HOSTAPD_TIMEOUT_SECONDS
        )
        self._monitors = [HostapdMonitor(hostapd_directory, name) for name in self._names]
        self._readings: dict[str, _Reading] = {}
        self._sample_uptime = self._request_uptime = -math.inf

    def check_columns(self, columns: tuple[str, ...]) -> None:
        if columns[0] not in INTERFACE_COLUMNS:
            raise InputError(
                f"--interface has no values for the model's target {columns[0]!r}, only for "
                f"{', '.join(INTERFACE_COLUMNS)}"
            )

    def read_samples(self) -> list[Sample]:
        uptime = self._host.get_uptime()
        if (seconds := uptime - self._sample_uptime) < self._period_seconds:
            return []
        self.faults, self._sample_uptime = {}, uptime
        previous_readings, self._readings = self._readings, self._read_counters()
        rates = _compute_rates(previous_readings, self._readings, seconds)
        values = dict(zip(INTERFACE_COLUMNS, (*rates, *self._poll_radios(uptime)), strict=True))
        return [Sample(self._boot_id, uptime, self._host.get_wall_time(), values)]

    def _read_counters(self) -> dict[str, _Reading]:
        try:
            lines = _COUNTER_PATH.read_text(errors="surrogateescape").split("\n")
        except OSError as error:
            self.faults[FileFault.UNREADABLE] = f"cannot read {_COUNTER_PATH}: {error.strerror}"
            return {}
        rows = {name.strip(): text for name, _, text in (x.partition(":") for x in lines) if text}
        readings = {}
        for name in filter(rows.__contains__, self._names):
            fields = rows[name].split()
            with suppress(OSError):  # The interface has just been removed.
                counts = int(fields[_TRANSMITTED_FIELD]), int(fields[_RECEIVED_FIELD])
                readings[name] = _Reading(socket.if_nametoindex(name), *counts)
        if absent_names := [name for name in self._names if name not in readings]:
            # The remaining interfaces still give valid rows.
            kind = FileFault.INVALID_ROWS if readings else FileFault.MISSING_COLUMN
            self.faults[kind] = (
                f"there is no interface {', '.join(absent_names)}, only {', '.join(rows)[:200]}"
            )
        return readings

    def _poll_radios(self, uptime: float) -> tuple[float, float]:
        """Return the clients of all radios, and the highest busy share."""
        if is_due := uptime - self._request_uptime >= self._hostapd_period_seconds:
            self._request_uptime = uptime
        for monitor in self._monitors:
            if is_due:
                monitor.send_request()
            monitor.receive_reply()
            if monitor.error:
                self.faults.setdefault(FileFault.INVALID_ROWS, monitor.error)
        statuses = [monitor.status for monitor in self._monitors if monitor.status is not None]
        shares = [x.channel_busy_share for x in statuses if not math.isnan(x.channel_busy_share)]
        client_count = sum(status.client_count for status in statuses) if statuses else math.nan
        return client_count, max(shares, default=math.nan)


def _compute_rates(
    previous_readings: dict[str, _Reading], readings: dict[str, _Reading], seconds: float
) -> tuple[float, float]:
    """Return the transmitted and the received Mbit/s, or NaN if an interface has no increase."""
    transmitted_bytes = received_bytes = 0
    for name, reading in readings.items():
        previous = previous_readings.get(name)
        if (
            previous is None
            or reading.interface_index != previous.interface_index
            or reading.transmitted_bytes < previous.transmitted_bytes
            or reading.received_bytes < previous.received_bytes
        ):
            return math.nan, math.nan
        transmitted_bytes += reading.transmitted_bytes - previous.transmitted_bytes
        received_bytes += reading.received_bytes - previous.received_bytes
    factor = _MEGABITS_PER_BYTE / seconds if readings else math.nan
    return factor * transmitted_bytes, factor * received_bytes
