# A step of the wall clocks reopened or ended the overlap of a retired secret

**Found by.** A model that offset a real node's wall clock.

**Symptom.** After `rotate cluster-secret --overlap-days 0`, a step back made the leaked secret work again. An overlap of 30 days that began with the
clock in 1970 ended when NTP corrected it.

**Cause.** `expiry_time` is a Unix time, and nothing recorded that an overlap had ended.

**Fix.** The leader adjusts the secrets in the transaction that changes `Clock.utc_offset`. An ended overlap that the step would reopen gets the time 0,
as `--overlap-days 0` does at once. An open one moves with the step, except for the downtime after a reboot of all machines. A rotation compares the clock.

Only an overlap that this cluster has set moves (`follows_clock`). Moving all was rejected: a cluster that starts in 1970 from `cluster.secret` takes
every overlap for open, and the correction would add 57 years to it. Storing cluster times was rejected too: files and backups outlive the cluster's clock.

**Cost.** One optional field. A step that moves an overlap makes `status` ask for a new backup. An overlap from a file, a backup or 0.4.0 keeps its time
in UTC, so a wrong step past it ends it until `--overlap-only`. That is still open, with an expected failure: such a step looks like the correction
of a clock that was behind. Moving the overlap, or reopening it at the step back, would then accept a retired secret after its end.

**Test.** `tests/coordinator/test_clock_steps.py`.
