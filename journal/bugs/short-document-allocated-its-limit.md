# Reading a short file allocated 32 MiB

**Found by.** A model that ran the agent under the OpenWrt package's `RLIMIT_DATA`.

**Symptom.** With a limit of 73 MB, the start ended with `MemoryError`.

**Cause.** `read_text` asked for its whole limit in one read, and Python allocates that buffer first.

**Fix.** It reads chunks. PyPI's NumPy still does not fit that limit, because its OpenBLAS then fails to reserve its buffers.

**Cost.** None.

**Test.** `test_short_file_allocates_far_less_than_the_limit`.
