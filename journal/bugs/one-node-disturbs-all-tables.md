# One failing node could cost the healthy ones their tables or their disks

**A late question.** A leader that resumed from a pause could ask for the outcomes of segments that had since been deleted. Each witness took
the unknown outcome for damage and discarded its table twice, and the hedge asked all of them. The outcomes have a checksum, so an unknown
one is now only an error (`test_question_about_a_deleted_segment_discards_no_table`).

**A node that keeps restarting.** A restart of any replica during a table checkpoint failed its commit, and the next attempt wrote a new
snapshot. Garbage collection keeps those chunks until two checkpoints later, so each attempt left a copy of the table on every disk. Now only
the blobs of the restarted node are written again, under the same keys
(`test_checkpoint_under_restarts_of_a_replica_leaves_no_other_chunks`). The witness is asked before the first chunk, for the same reason
(`test_checkpoint_without_a_witness_writes_no_chunk`).

**What stays.** An attempt that a full disk or a lost lease ends midway leaves its chunks.
