# A distant node counted as slow

**Found by** a model that read the documented limits.

**Symptom.** A healthy node over 150 ms from the others, such as a third voter in another region, never served devices.

**Cause.** A node compared its round trip only with those of the others.

**Fix.** The round trip must also be 3 times the node's shortest one, which counts up to 0.4 s and is measured from the
start of the process. A distant node still passes etcd's leadership on.

**Second fix.** A node that restarted during a delay then took it for its distance, and served slowly. The shortest round trips
are now kept in the data directory, by the hosts at both ends.

**What cannot be fixed.** A node that has never had a shorter round trip, because it is new or has an empty disk, measures the same
during a delay as at a distance. It serves, and learns its real distance when the delay ends.

**Cost.** A distant node can hold the coordinator's lease. If a distance grows for good between the same hosts, a restart no longer
suffices: the file `round-trips` must be deleted too.

**Tests.** `test_near_node_that_restarts_during_a_delay_is_slow` and `test_node_that_is_distant_from_its_start_keeps_serving`.
The second used to restart a near node during a delay, which is the first one's fault, so it now deletes that file.

**Third fix.** Each probe now carries the node's shortest round trip, and the voters store it. A node with an empty disk adopts those, so only a new name or
host remains undecidable. A node that lacks only `round-trips` does not, because deleting that file is how an operator declares a new distance.
Treating every distant newcomer as slow for some minutes was rejected: a voter in another region would not become ready.
The expected failure had the same inputs as the test of a distant node. `test_near_node_with_an_empty_disk_is_slow_during_a_delay` wipes the disk instead.
