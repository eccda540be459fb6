# Series without a key are read at an interval of seconds

This follows [an earlier fix](bug-undetected-series.md).

**Found by** a model that reviewed forecasts.

**Symptom.** Two series 2 s apart without a key, or 40 numbered ones, were read at an interval of seconds, as by 0.3.0.

**Cause.** The interval is a low quantile of the gaps, which lies within a cluster, and only a column could separate series.

**Fix.** Regular clusters set the interval. Their timestamps equal those of a logger that samples in bursts, so the values decide:
a value of a series resembles the one at its index in the next cluster more than the adjacent one. That is an `ambiguous` fault, with
which a running agent continues on the average and stops training. Other clusters are averaged, with a note.

**Failed attempts.** In generated files, a few regular outages of a fast logger counted as clusters (4 of 200), so under 13 clusters
must have one size. Events between heartbeats gave 290 s instead of 300, so the interval is estimated again without them.
Two similar counters gave false increases, so regular decreases count as series.

In 4,400 other generated files, no event log, jittered logger or burst became refused. Of 200 files with 40 series, 174 are named, and of 200 with
two to five, 143. Of 200 with bursts, 187 have the right interval, against none.

**What stays.** Series with similar values, with few rows, or with many missing rows in large clusters are averaged as bursts. Some of
those files were refused before, for an oversized or irregular grid. Under 7 clusters, or 13 of unequal size, are read at an interval of
seconds unless a device has stored rows. `test_similar_or_short_series_in_clusters_are_refused` is expected to fail.

**Cost.** An agent refuses such series at its start. So it does bursts whose samples always differ in the same way.

**Tests.** `test_two_series_without_a_key_are_refused`, `test_series_in_clusters_need_an_option`,
`test_bursts_of_one_series_are_averaged` and `test_running_agent_reports_a_second_series_and_keeps_its_horizon`.
