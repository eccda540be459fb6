# A damaged database and its fresh copy confirm a read

**Found by** a review of [the check of etcd's database](bug-copy-outvotes-intact-database.md). **Not fixed.**

**Symptom.** Of the voters A, B and C, A leads with damage that its own check misses, and C lags and gets A's file. Both
then return a deleted key. This was shown only with the check of records disabled, and with B killed.

**Cause.** The comparison of databases counts an unverified copy and its source as one witness, but a read accepts any two members.

**Why reads do not require two verified files.** With an intact A and a dead B, C's copy stays unverified until B returns,
and A and C serve reads; a run confirmed both. That rule would thus turn one dead voter into an outage. A and C cannot tell
that run from the damaged one, because their files agree and pass their checks in both.

**Not tried.** While B answers, reads could prefer it to an unverified copy. Each client would have to learn of the copy before
it uses C's next answer, but etcd replaces its file without notice, and no response identifies the file. That takes a request
to C's node after every read. Polling would only shorten the interval.

**Test.** `test_source_and_its_unverified_copy_do_not_confirm_a_read` is expected to fail.
