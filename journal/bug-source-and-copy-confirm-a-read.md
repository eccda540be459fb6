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

**Still open.** Such a transaction is not confirmed, but A and C have applied it, and are one revision ahead. If their files
pass their checks, B then counts as having skipped a write, and rejoins. Deciding at the first revision that differs would
repair the test's case, but not the two kinds of damage that the real check misses. A deletion that was
[turned into another key's](bug-flipped-deletion.md) leaves each side without one change, and a repeated entry on A looks like
a skipped one on B. That was therefore not built.

**Cost.** Each process asks two nodes every 15 s or 1,000 revisions. While a file is unverified, and beside nodes of 0.3.0,
reads go to all voters and wait for the slowest. A voter that stops answering then delays reads once, by 1 s (3 s for
ranges). If B is the damaged one, the disputed keys cannot be read until it has stopped.

**Tests.** `test_live_third_voter_contradicts_a_source_and_its_copy`, `test_source_and_its_copy_do_not_confirm_a_transaction`,
`test_intact_source_and_its_copy_serve_without_the_third_voter` and `tests/storage/test_etcd_copies.py`.
`test_source_and_its_unverified_copy_do_not_confirm_a_read`, with a dead B, and
`test_intact_voter_is_kept_after_a_source_and_its_copy_apply_an_extra_write` are expected to fail.
