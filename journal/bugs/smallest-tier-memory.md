# The 128 MB tier exceeded 64 MB

**Found by.** The project's own measurements, and a model that tested the device agent.

**Symptom.** With 16,250,000 parameters, 10 columns and 180 days in the file, the peak RSS was 64.3 MB on Debian 13's
Python. It was 73.4 MB after two replacements in one process, and 76.3 MB with rows a minute apart.

**Cause.** Sampling the resident memory showed that the peak was the start, not training: the follower read 50,000 rows
before it freed any, and never freed them if one was out of order. It kept 28 days although the agent uses 12,096 rows.
A reopened agent also kept its predecessor, which has reference cycles, until the collector happened to run.

**Fix.** The follower frees rows while it reads, in any order, and keeps only what its row limit needs. The command
collects garbage before it creates a host. The same runs now peak at 61.5 to 62.6 MB.

**Cost.** A sort of the timestamps for each new row. The margin is still small: 63.9 MB with 2 columns and rows a minute
apart. The unit had `MemoryMax=64M` for every tier, and now has 60% of the memory. Library pages, 25 MB of the RSS, are
reclaimable; no cgroup was available to run it.

**Test.** `test_expired_rows_do_not_add_to_the_peak_memory_of_a_start`, `test_samples_beyond_the_row_limit_are_freed`,
`test_reopened_agent_has_freed_the_previous_host`.
