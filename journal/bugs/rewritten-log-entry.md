# The repair of a wrong revision reordered the record log

**Symptom.** With one of three voters paused, one bit of a log entry's `mod_revision` was flipped on a second. The entry, an
enrollment, moved from revision 18 to 38, behind the revocation of its device. After a rebuild of the tables, the device was no
longer revoked. A running table applies such an entry again, and then counts its acknowledged updates as lost.

**Cause.** Two members that had the same value with different revisions settled the tie by writing the value again. That was
harmless while a revision only served comparisons. Now it is the order of the log, and decides which outcomes a checkpoint holds.

**Fix.** The rewrite is deleted. It predates the check of a member's own file, which finds this damage.

**Cost.** As after any other damage while a voter is down, the damaged member stops until that voter returns.

**Test.** `test_tie_of_two_members_changes_no_revision`.
