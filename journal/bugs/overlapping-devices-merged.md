# Two devices with partly overlapping periods were merged

**Found by** a model that reviewed the telemetry reader, with `check-telemetry`.

**Symptom.** A file with the exports of two values of `device_id`, which overlapped by 1 to 5 days, was read as one series. The first
device's rows in the overlap were ignored as misdated. 0.3.0 refused the file and named the column.

**Cause.** [An earlier fix](state-column-read-as-series.md) took any column for a state, and limited the overlap only by its share of the rows.

**Fix.** A column that names a device or an interface is never a state. In others, the overlap is at most 14 hours.

**Cost.** A new state whose late clock repeats over 14 hours of rows is refused again. So is a new `hostname` or `ssid` with a
shorter overlap, such as 2 hours.

**Test.** `test_series_with_partly_overlapping_periods_are_named` in `tests/telemetry/test_state_columns.py`.

A reader found that the first list of names lacked `ap_mac`, `bssid`, `ifname`, `device_serial` and `node_id`. They are covered too.
Allowing any prefix then refused `uplink_interface` and `gateway_mac`, which a reboot can change, so the prefixes are listed.

## Shorter overlaps

Two series that overlapped by at most 14 hours, in a column with another name, were still read as one. 0.3.0 refused them.

**Fix.** That file has two readings, so the error names `row_filter` and the new `state_columns`. An overlap is a clock step only with
evidence (`backward_steps.py`): a later forward step cancels it, or a device has already read earlier rows as its own. The runs around
each step are compared too, because only the two most frequent labels had been.

| Generated files | 0.3.0 | Before | Now |
|---|---|---|---|
| 300 with two series, read as one | 0 | 194 | 0 |
| 300 with three series, read as one | 182 | 174 | 0 |
| 227 with a new state and a corrected clock, refused | 82 | 0 | 5 |
| 2,100 other single series with a text or key column, refused | 7 | 4 | 4 |

**Cost.** Without stored rows, a new state whose clock stays late needs `state_columns`: 150 of 160 such files are refused, against 73
before. 0.3.0 refused 162 of 180. A device with stored rows follows a second series that is appended after the first has ended,
as it does without an overlap: a reboot gives the same file and the same history.

**Tests.** `test_series_with_a_short_overlap_are_named_in_any_column` and `test_overlap_of_the_shortest_of_three_series_is_named`.
`test_device_with_stored_rows_names_an_appended_series` is expected to fail.

A later bug: [an interleaved series counted as clock steps](interleaved-series-as-clock-steps.md).
