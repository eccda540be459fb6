# A returning voter filled the others' links, and stayed unready

**Found by.** A model that paused a follower for 4,000 of etcd's entries (6 MB), on links of 50 Mbit/s.

**Symptom.** It was ready after 22 to 27 s, and twice not after 60 s. The others sent up to 557 MB, and goodput fell by up to a third.

**Causes.** Every batch of every process carried up to 4,096 log entries from two members. And etcd's leader sends a probed follower the same 1 MB for each heartbeat, ahead of the missing entries.

**Fix.** Reads have 256 keys, batches carry none during a backlog, and one process replays. A member whose catch-up stalls restarts from its own disk after each megabyte, which drops the duplicates.
Blob repair waits for both. [The design](../node-return.md) has the measurements, and the two fixes that failed. It was ready within 15 s in 10 of 11 runs.

**Cost.** On a slow link, a return kills etcd up to 12 times. The member keeps its vote, and cannot commit anything until it has caught up anyway. Missed blobs are repaired up to 10 s later.

**Test.** `tests/cluster/test_node_return.py`, `test_batches_carry_no_entries_until_the_backlog_is_applied` and `test_one_process_of_a_node_replays_the_backlog`.
They force the detection and the restart. etcd's duplicates need a slow link, which no test has.
