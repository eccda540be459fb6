"""Stores and loads whole telemetry through a device's row log."""

from sparsefed.samples.row_log import RowLog, estimate_interval
from sparsefed.telemetry.read_options import DEFAULT_READ_OPTIONS


def store_telemetry(log, telemetry, is_final=True):
    log.append_rows(telemetry.timestamps, telemetry.values, telemetry.interval_seconds)
    log.commit(telemetry.interval_seconds, is_final)


def load_telemetry(storage, columns, options=DEFAULT_READ_OPTIONS):
    log = RowLog(storage, columns, options)
    times = log.list_times()
    return log.create_telemetry(times[-1], estimate_interval(times)[0], 0)
