# Three damaged copies among five voters stopped the cluster

**Found by** CI, where `test_damaged_leader_and_its_copies_do_not_outvote_the_others` timed out twice with five voters.

**Symptom.** A leader and two copies of its database found their damage. The cluster lost its quorum and never started again.

**Causes.**

1. The second damaged voter stopped, but kept its vote while it waited for the first, which was a learner. The leader waited
   for that vote to go, and meanwhile gave the learner its damaged file three times. After 10 s it stopped anyway, which
   left two of four voters.
2. The cold start then started two members with empty logs at once. Such an etcd queries all peers before it answers any,
   so both hung before they had created a log.

**Fix.** A rejoining voter removes its member before it waits for another learner. In a cold start, empty members start in
the order of their names, each once the previous one answers.

**Cost.** While two of five voters rejoin, a write needs two of the three others, not all three.

**Tests.** `test_voter_gives_up_its_vote_while_it_waits_for_another_learner` and
`test_two_members_with_empty_logs_start_in_one_cold_start` in `tests/cluster/test_data_replacement.py`.
