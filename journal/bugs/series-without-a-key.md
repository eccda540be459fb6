# Series without a key are read at an interval of seconds

This follows [an earlier fix](undetected-series.md).

**Found by** a model that reviewed forecasts.

**Symptom.** Two series 2 s apart without a key, or 40 numbered ones, were read at an interval of seconds, as by 0.3.0.

**Cause.** The interval is a low quantile of the gaps, which lies within a cluster, and only a column could separate series.

**Failed attempt.** Regular clusters set the interval, and their values told series from bursts. That named 174 of 200 generated
files with 40 series. It was undone, because a model that tested it found that two 32-bit counters, which had been refused, gave about
40 times their traffic, and that a single counter with an hourly pause was refused.

**Open.** `test_two_series_without_a_key_are_refused` is expected to fail.
