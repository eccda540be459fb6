# A failed `cluster recover` kept a new cluster from forming

**Found by** a model that tested the operator's commands. All three voters ran, and said `etcd has no quorum`.

**Cause.** Only a quorum ended an exclusion, and a new cluster does not form with one.

**Fix.** An exclusion ends when the voter reports, or after 2 minutes. So it also no longer skips the witnesses of a
later cold start.

**Cost.** A recovery that takes longer to agree needs the command again.

**Tests.** `test_failed_recovery_does_not_keep_a_new_cluster_from_forming`,
`test_exclusion_ends_when_the_voter_reports_or_after_its_time`.
