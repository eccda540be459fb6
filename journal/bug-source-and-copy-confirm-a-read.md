# A damaged database and its fresh copy confirmed a read

**Found by** a review of [the check of etcd's database](bug-copy-outvotes-intact-database.md). **Fixed while the third voter
answers.**

**Symptom.** Of the voters A, B and C, A leads with damage that its own check misses, and C lags and gets A's file. Both
then returned a deleted key, and confirmed a transaction that compared it. This was shown with the check of records disabled.

**Cause.** The comparison of databases counts an unverified copy and its source as one witness, but a read or a transaction
accepted any two members.

**Fix.** Two members suffice only if the nodes of both report a verified file. Otherwise every other live voter is asked at
the same revision. If one contradicts them, in a value or in its revision, the result needs two verified files, or
is refused.

No response of etcd identifies its file, and asking the node after every read would double the latency. But a member that
has answered a linearizable request has the current leader's log, and gets a copy only after a change of the term or a lag of
5,000 entries. A node's answer is therefore kept until the term or the member's ID changes, for at most 1,000 revisions and
15 s. That misses a copy only if over 4,000 entries without a revision, such as failed comparisons, are written in those 15 s.

**Failed attempt.** The first version took B's error `future revision` for silence. But B is behind just when a comparison has
held only on A and C, so that transaction was confirmed.

**What has no fix.** If B is dead too, A and C cannot tell a damaged A from an intact one: their files agree and pass their
checks in both runs. Refusing would turn the run with an intact A into an outage, which B could not end by rejoining, because
that needs a read. The wrong read takes two failures among three voters.

**Examined again.** Every rule on A and C alone either answers in both runs or refuses in both. Refusing is more than a
cost: a healthy C gets a copy whenever it is one entry behind a restarted leader's snapshot, so the loss of B's disk alone
would stop the cluster for good, although three voters must survive that. Only evidence on A's own disk can separate the runs,
and that is a better check, not a better vote. Two were [added](bug-extra-write-replaces-intact-voter.md): the applied index
against the log, and gaps between records. The log cannot cover all damage, because etcd keeps only its end, and a copy has none
of it. With five voters, the wrong read needs the damaged voter and two silent ones, which is also one failure too many.

A transaction that only A and C apply once [replaced B](bug-extra-write-replaces-intact-voter.md).

**Cost.** Each process asks two nodes every 15 s or 1,000 revisions. While a file is unverified, and beside nodes of 0.3.0,
reads go to all voters and wait for the slowest. A voter that stops answering then delays reads once, by 1 s (3 s for
ranges). If B is the damaged one, the disputed keys cannot be read until it has stopped.

**Tests.** `test_live_third_voter_contradicts_a_source_and_its_copy`, `test_source_and_its_copy_do_not_confirm_a_transaction`,
`test_intact_source_and_its_copy_serve_without_the_third_voter` and `tests/storage/test_etcd_copies.py`.
`test_source_and_its_unverified_copy_do_not_confirm_a_read`, with a dead B, is expected to fail.

**Found by CI.** The second attempt of a refused read can start from B's answer. Its error then said `too few nodes`, although
two members had contradicted it, and the first test failed now and then. The error now names such a member.
