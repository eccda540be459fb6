# A write that only a damaged database and its copy applied replaced the intact one

**Found by** a review of [the confirmation of reads](source-and-copy-confirm-a-read.md).

**Symptom.** A and its fresh copy C applied a transaction that the intact B refused. B rejoined, and got A's damage. With five
voters the same happened while the second intact voter was down.

**Cause.** In a tie, the member that was behind, or lacked a key's last change, counted as corrupt. But once two databases
differ, either can apply more writes. A hidden deletion also looked like a hidden write on B after its compaction.

**Fix.**

- A verified file is discarded in a tie only if it lacks a change at the first revision that differs, and has none of its own
  there. A learner, a crashed member and a copy that no verified file backs still yield by the old rule: otherwise a copy whose
  damaged source has rejoined would keep the tie for good.
- That cannot tell a repeated entry from a skipped one, so the log does, before etcd starts. The entry that made the file's last
  revision must be at or before the applied index, and no entry between the two may have comparisons that hold.
- The check of the file refuses a gap in the revisions after the last compaction, so most hidden records need no second member.
- A copy is compared at its own revision if the peers have reached it, and is not verified during a tie of revisions. Otherwise
  it could be verified just below its extra write, and become a second witness.
- Equal values with different revisions are rewritten only if nothing else differs, because that compacts the evidence. They are now [never rewritten](rewritten-log-entry.md).

**Failed attempt.** The first check of the log took a request to etcd's v2 store for an alarm, and accepted every index. Both
databases were kept, but the cluster stayed unready. That is the outcome of any tie without evidence.

**Cost.** Such a tie needs an operator, where the member that was ahead used to win, rightly or not. `docs/storage.md` lists the
cases. A start reads the log once more (at most 0.1 s for 1,500 entries), and a check takes 8 more bytes of memory per record.

**Tests.** `tests/cluster/test_applied_index.py`, and in `tests/cluster/test_database_copies.py`
`test_intact_voter_is_kept_after_a_source_and_its_copy_apply_an_extra_write`,
`test_intact_voter_is_kept_if_the_first_difference_is_compacted` and `test_missing_record_is_damage_unless_it_is_compacted`.
Under load, the checks accepted all 354 copies of intact members, of etcd 3.4.23 and 3.5.16.
