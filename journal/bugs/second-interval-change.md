# A second change of the interval was not followed

This follows [an earlier fix](changed-interval.md).

**A second change.** A model that reviewed forecasts found that 300, 60 and again 300 s, or 60, 300 and 900 s, were still read at 60 s, as by 0.3.0.
The first resembled a logger that slows down while it is idle, and the second had no run with one interval. A final run now also counts
if it follows another long interval, and after an earlier run once it has lasted 4 days. Until then, that one equals an idle weekend
(`test_counter_keeps_its_rows_after_a_second_change_of_the_interval`).

A later bug: [a counter had no values until then](counter-at-a-longer-interval.md).
