# A damaged database and its fresh copy confirmed a read

**Found by** a review of [the check of etcd's database](copy-outvotes-intact-database.md). **Fixed while a third voter
has a database.**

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

**With B down, first judged unfixable.** A and C cannot tell a damaged A from an intact one, so every rule answers in both runs
or refuses in both. A healthy C gets a copy whenever it is one entry behind a restarted leader's snapshot, so a plain refusal
would let the loss of B's disk stop the cluster for good. Two better checks of A's own files were
[added](extra-write-replaces-intact-voter.md) instead. That reasoning overlooked that a refusal can end as soon as B says
that it has no data.

**Second fix.** A result needs two verified files, or all voters. Each of the other rules closes a gap that this one opens:

- C is not ready until its copy is verified, so a fault after `/readyz` causes no refusal. A is not ready while results are
  refused. It tests that only if its revision stands still.
- A killed B would rejoin, discard the only intact database, and so merely postpone the wrong read. It now waits, and C stops
  for a cold start, in which B keeps its database.
- The copy is accepted if B reports no usable data, or an operator excludes B.
- A new cluster's files and a defragmented file are no copies. Without hard links, the member process remembers the verified file.
- A node of 0.3.0 answers the query with status 404, and counts as a witness. A silent node does not.
- No cached answer causes a refusal. The member process still reads the membership from any two members.

**What has no fix.** If B's database is lost too, or also replaced by a copy of A's, no member has other data than A's. Refusing
would stop the same run with an intact A, which takes only a power loss and one empty or old disk, and must be survived.

**Cost of the second fix.** The loss of B while C is not yet ready is an outage until B returns or is excluded. After a power loss
with one unusable disk, a copy is compared before the cluster serves (100 s per million keys). While a voter is down, a process's
reads wait for its query of the two nodes, every 15 s or 1,000 revisions, and a hung member process is a second failure.

A transaction that only A and C apply once [replaced B](extra-write-replaces-intact-voter.md).

**Cost.** Each process asks two nodes every 15 s or 1,000 revisions. While a file is unverified, and beside nodes of 0.3.0,
reads go to all voters and wait for the slowest. A voter that stops answering then delays reads once, by 1 s (3 s for
ranges). If B is the damaged one, the disputed keys cannot be read until it has stopped.

**Tests.** `test_live_third_voter_contradicts_a_source_and_its_copy`, `test_source_and_its_copy_do_not_confirm_a_transaction`,
`test_source_and_its_unverified_copy_do_not_confirm_a_read`, `tests/storage/test_etcd_copies.py` and
`tests/cluster/test_unverified_copies.py`, in which `test_source_and_two_unverified_copies_do_not_confirm_a_read` is expected to
fail. The test that required an intact source and its unverified copy to serve alone now verifies the copy first.

**Found by CI.** The second attempt of a refused read can start from B's answer. Its error then said `too few nodes`, although
two members had contradicted it, and the first test failed now and then. The error now names such a member.
