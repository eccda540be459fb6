# Each sample of a partial row counted toward the refit interval

**Found by.** A model that compared real agents with `simulate`.

**Symptom.** With `--interval-seconds 300` and two samples per row, `surge_probability` differed from `simulate` by up to 9%.

**Cause.** The stream counted forecasts, not rows. It refitted every 36 rows instead of every 72.

**Fix.** A row counts once. In 161 rows, `surge_probability` differed by over 0.1% in 72 before, and in 2 after.

**Second cause.** Those 2 are the rows at which a refit starts. The agent cannot know that more samples will follow, so
it refitted after the first one. The row's later lines had the new fit (up to 7% in this run), which had seen the partial value.

**Second fix.** The stream keeps its fits and their schedule from before a row's first forecast. Another sample of that row
restores them, so the refit is repeated, and applies from the next row on. No output of 81 rows then differs by 0.1%, with or
without weights, and also if the agent starts inside a row. Nothing is restored during training, which has no memory for a fit.

**Rejected.** Waiting for the next row would leave an agent with one sample per row a row behind with every fit.

**Cost.** A due refit runs once for each sample of its row, which is about as many refits as before the first fix.
After a start, all lines of the first row have the provisional fits.

**Test.** `test_partial_rows_give_the_outputs_of_whole_rows`. `test_agent_parity.py` announced a row again to get a line with
the new fit. It now activates a version for that, with the same assertions.

With 14 days of rows, 15 samples of the first row after a start now take 5.1 s of CPU time instead of 0.7 s.
