# A new cluster warned of a missing backup at its first midnight

**Found by.** A model that started a node 30 s before midnight.

**Symptom.** "The cluster has run for over a day without a backup", after 36 s.

**Cause.** The start time was stored before any leader had read the clocks. The cluster time is then only a lower bound: the start of the day.

**Fix.** Each controller retries until it, or another, has stored an exact time.

**Cost.** `backup_due_time` is null until then. A cluster that 0.4.0 has started keeps its stored time until the first backup.

**Test.** `test_first_backup_is_due_a_day_after_the_first_exact_time`.
