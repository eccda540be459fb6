# A distant node counted as slow

**Found by** a model that read the documented limits.

**Symptom.** A healthy node over 150 ms from the others, such as a third voter in another region, never served devices.

**Cause.** A node compared its round trip only with those of the others.

**Fix.** The round trip must also be 3 times the node's shortest one, which counts up to 0.4 s and is measured from the
start of the process. A distant node still passes etcd's leadership on.

**Cost.** A node that starts during a delay of up to 1.2 s takes it for its distance, and serves slowly. A distant node can
hold the coordinator's lease.

**Test.** `test_node_that_is_distant_from_its_start_keeps_serving`.
