# An overload did not widen the link during a backlog of forecasts

**Found by** a model that tested the fixes of the width with real agents on a busy processor.

**Symptom.** With 1,500 rows that awaited their forecasts, an overload did not widen the link for over 90 s.

**Cause.** The agent read its source only once no row was pending, and the sampler's thread began only after the first backlog. One decision served both the
lines and the link, so it could not take a load before the forecasts of all earlier rows.

**Fix.** Both threads read to the end of the input, and commit the rows as pending. The loads wait for their rows in a `LoadQueue`, and the link follows a copy
of the decision that has all of them. It widens at once, and narrows once the forecasts have had 5 s. Reading ahead needed four further changes:

- The row log expires rows by its oldest pending one. Otherwise a long backlog would lose rows, and the history of their forecasts.
- The queue keeps only the loads that can change a line's width, so 300 samples a row cost no more than six.
- The progress through a backlog goes to flash. Otherwise a power loss would drop the forecasts of all rows that were read ahead, instead of at most 64 and an hour's.
- Reading stops while another model's copy of a stream is half full, and at 100,000 pending rows, or in the smallest tier at as many as a fit may use. A limit of
  24,192 for all tiers failed: with ten columns at real size, the smallest tier's peak rose from 62.2 to 64.7 MiB. It is now 61.9, with other
  changes of the agent (one run each, training during a backlog of 60,000 rows).

| Option | Why not |
|---|---|
| Give the one decision all loads at once | Every line of the backlog would have the present width |
| Keep only the newest 2,048 loads | The means of older rows would stand for their samples, so a line would lose the hold of a single one |
| Read the end of the file with a second source | A stream and an interface have no end to read. It would need a second clock |

**Measured** with a real agent of the tier 128, a backlog of 5,000 rows and four busy processes on its core: the link widened after 0.1 s, and not within 25 s
before. Each row had one line.

**Cost.** The peak of memory in that run was 54.7 MiB instead of 52.7. A backlog writes to flash once for each 64 forecasts, and its rows add to the 28 days there. The checkpoint has up to 1 KB more during a backlog, and a poll with input one more read.
A backlog beyond the limit, or input that takes over 5 s to parse, still delays widening.

**Tests.** `test_present_overload_widens_during_a_backlog_of_forecasts`, and the tests after it for the further changes and the limit. `test_log_is_bounded_and_written_once_an_hour`
now confirms its rows, as the agent does, and keeps its limits.
