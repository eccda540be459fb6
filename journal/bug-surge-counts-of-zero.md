# After a restore, the fleet's surge threshold collapsed

**Found by** a model that looked for stalls. After a restore, three of six agents flagged 60 of 60 ordinary rows.

**Cause.** An agent that dropped its version counted its false alarms with the classifier that had been fitted with the
network. The error was caught, and the fallback's scores of 0 were reported as no false alarms at any threshold.

**Fix.** Counting first discards outdated fits, as forecasting does. Without scores from a classifier, for any reason,
a report has no level counts, and the coordinator does not pool it. The simulator does the same. A fallback is logged
once for each line that raises an error, instead of once for each type of error.

**Cost.** One more fit of the classifier after a restore.

**Tests.** `test_surge_counts_follow_a_restore_that_drops_the_version`,
`test_failed_surge_prediction_gives_no_level_counts_and_is_logged`.
