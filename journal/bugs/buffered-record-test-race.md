# A test waited for a flipped record that etcd served from memory

**Found by** CI, in which `test_leader_and_its_copy_that_both_find_damage_are_repaired` failed once.

**Symptom.** `Member.corrupt_field` timed out in a read of the source's member. So did 1 of 12 concurrent runs on four cores.

**Cause.** The test's helper was wrong. A commit empties etcd 3.4's read buffer, but a lookup still finds the buffer's first record
until the next write or commit. Lease renewals used to supply that write. Since
[results need two witnesses](source-and-copy-confirm-a-read.md), the renewals end while the source's member service and the third
node are paused. If the flipped record was the first of the last batch, the helper kept reading the intact one. After 60 s the watchdog
killed the paused member service, whose successor rightly refused to start etcd from the damaged file.

**Fix.** `corrupt_field` makes etcd commit again if the flip is not visible. It also pauses etcd only once the file has the record,
instead of every 50 ms, because each pause can cause an election. Tests that need a copy of the damaged leader make it the leader
again after the flip. No assertion or timeout has changed, and the product is unchanged.

**Test.** With the record rewritten after a commit and after the last renewal, that test failed in 3 of 3 runs before the fix, each
time after the watchdog's kill and once with CI's traceback. It passed in 3 of 3 runs after the fix.
