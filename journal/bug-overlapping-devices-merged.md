# Two devices with partly overlapping periods were merged

**Found by** a model that reviewed the telemetry reader, with `check-telemetry`.

**Symptom.** A file with the exports of two values of `device_id`, which overlapped by 1 to 5 days, was read as one series. The first
device's rows in the overlap were ignored as misdated. 0.3.0 refused the file and named the column.

**Cause.** [An earlier fix](bug-state-column-read-as-series.md) took any column for a state, and limited the overlap only by its share of the rows.

**Fix.** A column that names a device or an interface is never a state. In others, the overlap is at most 14 hours.

**Cost.** A new state whose late clock repeats over 14 hours of rows is refused again. So is a new `hostname` or `ssid` with a
shorter overlap, such as 2 hours.

**Open.** Two series with a shorter overlap, in a column with another name, equal a state, and are read as one with a note.

**Test.** `test_series_with_partly_overlapping_periods_are_named` in `tests/telemetry/test_state_columns.py`.

A reader found that the first list of names lacked `ap_mac`, `bssid`, `ifname`, `device_serial` and `node_id`. They are covered too.
Allowing any prefix then refused `uplink_interface` and `gateway_mac`, which a reboot can change, so the prefixes are listed.
