# Four models with 10 columns exceeded the smallest tier's memory

**Found by** a model that tested the agent. `add-model` admitted them to the 128 MB tier, and the peak was 65.3 to 66.1 MB. One such model took 61.0 MB, and four with two
columns 59.8.

**Cause.** `estimate_agent_bytes` was fitted to models with two columns.

**Fix.** It adds 0.55 MB for each further column of the widest model, from those figures. That tier now gets two such models.

**Cost.** None for the default columns.

**Test.** `test_columns_count_toward_the_smallest_tier`.
