# Samples gave wrong rows, and bad input had no cause

**Found by** two models that tested real agents of 0.4.0.

| Symptom | Cause | Fix |
|---|---|---|
| A row of `--interface` had 2.0 Mbit/s instead of 7.4 after a pause | Each sample had the same weight | The weight is the time since the previous sample. A rate's pause is divided among its rows, up to 12 |
| A counter with one sample for each row was one interval late | An increase was dated by its end | If the target is a rate, a sample belongs to the middle of its gap |
| One poll that read 0 gave a forecast of 2.9e9 instead of 5e7, and a saturated counter an idle link | Samples had their own subtraction | `RowAverager.compute_rates` serves samples and CSV lines, with the checks of `telemetry/counters.py` |
| A second radio's lines were skipped or averaged in silence. A slow counter or a renamed target gave only `stale` | Nothing checked valid lines | `SampleChecks` names the line and the cause |
| The advice for a negative target named an option that `--samples` refuses | One message for all sources | It depends on the source |

The kernel's counters of `--interface` are exact, and a recreated interface is known by its index, so they need no guess about failed polls. Their rates join
the others before the averaging.

**Cost.** As in a CSV file, the first increase of a counter from 0 is missing unless later ones confirm it. Rows of a counter that 0.4.0 stored keep their dates,
and the first new row can have two increases. A counter beside a target that is a gauge keeps the row of its sample, because the forecast would otherwise wait
for an interval.

**Not fixed.** A lone 32-bit counter in a CSV file that resets, and then has about the value that a wrap would give, is read as a wrap. Both histories give the
same bytes, so only refusing every wrap would help. That would lose 76,833 rows to correct 303 ([measurement](../telemetry-reader.md)), whose values lie within
their neighbors' range. `test_reset_of_a_lone_counter_at_the_usual_rate_is_not_a_wrap` is expected to fail.

**Tests.** In `tests/samples/test_json_lines.py`, the tests from `test_increase_of_a_counter_is_dated_by_its_start` on, and
`test_interface_row_is_the_mean_rate_although_the_agent_pauses`.
