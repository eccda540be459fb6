# Steady uploads hid a slow link

**Found by.** A model that tested the fix of [saturated links](saturated-links.md).

**Symptom.** While devices uploaded 1 MB/s, a voter with round trips of 0.3 s stayed ready for all 50 s of the test.

**Cause.** Steady traffic is always near its own peak, so the link counted as saturated. Every blob then excused the time
that it needs at 2 MB/s. From 0.5 MB/s of blobs, too few samples were left to make the node slow.

**Fix.** Only a blob over 32 MiB excuses samples. A smaller one needs at most 17 s at that rate, about the 15 s that a
saturated link gets anyway. The same node was then slow after 16.4 s.

**Cost.** On a link below 2 MB/s, a smaller checkpoint can make its writer slow.

**Test.** `test_only_a_bulk_write_postpones_the_detection_of_a_slow_link`.
