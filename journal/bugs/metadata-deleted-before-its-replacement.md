# A voter deleted its metadata before it had another copy

**Found by** a model that tested storage. A cold start left out one voter, which deleted the copy that would have
outvoted a flipped bit. The cluster stayed at `catching up`. A killed voter did the same.

**Cause.** Every empty start began by deleting the data directory, and a tie between two copies had no rule.

**Fix.** The directory is renamed, and deleted when the new copy is verified. Until then the copy is no log for a cold
start or a stop record, so a partial copy cannot win against a source that fails to start. A voter that a cold start
leaves out starts from its own disk once the others have a quorum, because its lower log can then no longer win. Ties
are [decided](copy-outvotes-intact-database.md).

**Not done.** A killed voter still rejoins empty. Keeping its database would need a new member ID in etcd's log.

**Cost.** A rejoin needs space for two data directories. A learner that is restarted copies the data again.

**Tests.** `tests/cluster/test_data_replacement.py`, and `test_tie_is_decided_while_the_third_voter_rejoins`.
