# Each sample of a partial row counted toward the refit interval

**Found by.** A model that compared real agents with `simulate`.

**Symptom.** With `--interval-seconds 300` and two samples per row, `surge_probability` differed from `simulate` by up to 9%.

**Cause.** The stream counted forecasts, not rows. It refitted every 36 rows instead of every 72.

**Fix.** A row counts once. In 161 rows, `surge_probability` differed by over 0.1% in 72 before, and in 2 after.

**What remains.** Those 2 are the rows at which a refit starts. The agent cannot know that more samples will follow, so
it refits after the first one, and the row's later lines have the new fit (up to 7% in this run). The fit has also seen
the partial value: with weights, `forecast` differed in 10 rows, by at most 1.7%. Waiting for the next row instead would
leave an agent with one sample per row a row behind with every fit, unless the forecast waited for the refit. A file does not
record when its lines were read, so `simulate` replays whole rows. `docs/simulation.md` says so.

**Cost.** None measured. Averaging agents refit less often.

**Test.** `test_partial_rows_keep_the_refit_interval`.
