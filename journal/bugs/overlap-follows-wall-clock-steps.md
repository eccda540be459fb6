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

**No fix exists for that.** Let an overlap from a backup end at the Unix time E. The nodes' wall clocks show T < E, step forward by X to beyond E, and step back by X.

| History | True time after the second step | Right answer |
|---|---|---|
| The clocks were right, were set wrongly, and were corrected | T | Accept the retired secret |
| The clocks were behind by X, were corrected, and fell back, as with a dead battery or a wrong time server | T + X | Refuse it: its overlap has ended |

Both give the nodes the same readings of every clock, the same backup and the same directory. The backup's own time only bounds the true time from below, and
both histories satisfy that. Devices could tell, but whoever has a leaked secret could then claim the date. So one history gets the wrong answer, and the choice
is the one that an operator can undo. An overlap that this cluster has set has no such pair, because its remaining duration is known from the uptimes. Attaching a
carried one after an hour of steady clocks was considered: a cluster that is behind for that hour would then extend a leaked secret by its whole error.

**Test.** `tests/coordinator/test_clock_steps.py`.
