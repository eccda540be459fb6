# `evaluate` and `simulate` started their agent after a gap

**Found by.** A model that compared real agents with `simulate`.

**Symptom.** With a test period that starts inside a gap of the file, 24 of 50 rows differed from an agent that ran through it.

**Cause.** The replay fed only rows whose outcome is a test row. After a gap of at least the horizon, its agent started at the first
row behind the gap, with other fits and another refit schedule.

**Fix.** The replayed agent always starts at the last row before the test period that has a value in any column.

**Cost.** One more start of an agent for such a file.

**Test.** `test_agent_runs_through_a_gap_at_the_start_of_the_test_period`, in which 48 and 49 of 50 forecasts differed before.
