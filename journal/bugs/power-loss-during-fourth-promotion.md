# A power loss during the promotion of a fourth voter needed an operator

**Found by** a model that tested the core, with delayed log writes: after `add-node` on three voters, and while two of five rejoined.

**Symptom.** With intact disks, every node reported `NAME has the newest etcd log but cannot be elected`.

**Cause.** Only the promoted member had the highest log. It needs two of the three other voters, but those two are a quorum in
their own view, so no choice was safe. [The earlier fix](power-loss-during-promotion.md) covers only a third and a fifth voter.

**Fix.** If no other plan exists, all three other voters have logs, and one has the promotion as pending, the cold start omits
the promoted member's log. A commit is on two of those three disks, and only one may be old. The member then starts late, or
empty if the quorum needs it.

**Rejected.** The voters that have the promotion could commit it in their logs. But a report does not prove that their entry is
the one in the highest log, and voters without the entry would need a weaker rule for elections.

**Cost.** With two old disks among the three, which is not tolerated, and a pending promotion on one of the three, the cluster
starts and loses what only the fourth had, where it used to stop. A voter of 0.3.0 takes no part in this plan.

**Tests.** `test_every_power_loss_during_a_promotion_has_a_safe_start`,
`test_log_of_the_fourth_voter_is_not_discarded_if_it_may_be_committed` and
`test_power_loss_while_only_the_fourth_voter_has_the_last_entry`. The finder's script, which failed at its first attempt,
passed seven power losses.
