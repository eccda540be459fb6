# A disk from another restore by 0.2.0 won a cold start

**Found by** a review, and reproduced by a model that tested the core. The cluster stopped without a stated cause.

**Cause.** Two restores of one backup by 0.2.0 differ only in an epoch record, which a compaction removes after
`replace-model`. The old disk then counted as one of the same history, and had the higher term.

**Fix.** Each disk already records when 0.3.0 or a later release first voted with it. Once the membership says that all
nodes were upgraded, and a majority of the disks have that time, a disk without it counts as another history's. A new
random identifier would say no more, and would not protect clusters that 0.3.0 has upgraded.

**Cost.** None. Disks can still look alike during the upgrade, or if 0.2.0 restored after 0.3.0 had run.

**Test.** `test_disk_that_only_0_2_0_has_run_does_not_start_after_the_upgrade`.
