# A delayed pruning deleted the outcomes of a rebuilt table

**Found by** a model that read the record log. It was reproduced in one process, not on real nodes.

**Symptom.** A node read a checkpoint, rebuilt its table from a later one, and then pruned for the first. It could no longer read the staged updates:
"the outcome of batch … is unknown". No wrong result followed, but that node could not merge until its next rebuild.

**Cause.** Loaded outcomes had revision 0, so every pruning deleted those that its own checkpoint did not list.

**Fix.** They have the revision of their checkpoint's position.

**Cost.** They stay for up to two more checkpoints.

**Test.** `test_delayed_pruning_keeps_the_outcomes_of_a_later_checkpoint` in `tests/coordinator/test_record_log.py`.
