# After a restore, the fleet's surge threshold collapsed

**Found by** a model that looked for stalls. After a restore, three of six agents flagged 60 of 60 ordinary rows.

**Cause.** An agent that dropped its version counted its false alarms with the classifier that had been fitted with the
network. The error was caught, and the fallback's scores of 0 were reported as no false alarms at any threshold.

**Fix.** Counting first discards outdated fits, as forecasting does. Without scores from a classifier, for any reason,
a report has no level counts, and the coordinator does not pool it. The simulator does the same. A fallback is logged
once for each line that raises an error, instead of once for each type of error.

A model that tested this fix found that agents of 0.3.0, which may be upgraded at any pace, still lowered the threshold
of upgraded nodes. The leader now pools such an agent's zeros only if it has counted outputs, with neither an onset nor
a false alarm.

**Cost.** One more fit of the classifier after a restore. An agent of 0.3.0 without surges is left out of the pool until
it has counted a finished day.

**Tests.** `test_surge_counts_follow_a_restore_that_drops_the_version`,
`test_failed_surge_prediction_gives_no_level_counts_and_is_logged`,
`test_zero_level_counts_of_an_earlier_agent_are_pooled_only_if_plausible`.
