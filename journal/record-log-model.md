# A model of the record log

**Problem.** One etcd key per device limits the fleet: with 6,000,000 devices, a voter needs up to 9.3 GiB. Its replacement keeps one pointer per batch
in etcd, and each node applies the batches to its own table. A committed batch can then hold an update that has lost its comparison, which 0.3.1's commit could not.
`tools/record_log_model/record_log.pml` stated the rules before [the log](record-log.md) was built, and `check.sh` runs Spin on it.

**Result.** Two nodes, each a gateway and a leader at once, with a log of three batches, lost tables, checkpoints and trimming. Both searches were exhaustive:

| Configuration | States | Violations |
|---|---|---|
| Two devices, one update each, a quorum of 2 | 19,676,366 | 0 |
| One device, two updates, a quorum of 1 | 66,657,941 | 0 |

Removing any one of these rules gives a violation. `tests/coordinator/test_record_log.py` forces these races.

| Rule | Without it (by reasoning; the trails were not read) |
|---|---|
| A write takes effect only with the revision that it expects | Two gateways acknowledge and refuse one update |
| A gateway replies only after its own table shows that the write has taken effect | The same |
| A batch with an admitted update compares the open head | An acknowledged update misses its version |
| The quorum and the merge count only effective writes | A refused update is applied, or one is applied twice |
| The leader applies the log through the seal before it lists the updates | An acknowledged update is omitted |
| The publication compares the sealed head | A version is applied twice |
| A batch's records, outcomes and position change in one transaction | After a kill, the repeated batch loses against its own write |
| A checkpoint is a snapshot of one position | Its records are ahead, so a rebuilt table computes other outcomes |
| A checkpoint holds the outcomes of the batches that are not yet merged | A rebuilt leader omits updates |
| A table below the trim point is rebuilt | It skips writes |
| A batch is deleted only after its updates are published | The merge lacks them |

**What follows for the build.**

- Safety does not need a current table for the *decision*: the model's gateways decide on any stale or empty table, and the comparison rejects the write. Only a
  reply that writes nothing needs the tail, because it may name the head, a revocation or a budget.
- A table with transactions, such as LMDB, gives the atomic application and the snapshot. Fixed slots need an idempotent application, and a copy under the lock.
- The model has no undetected damage. Such a table can give a wrong verdict before any seal, so a digest of the outcomes protects only the merge. The verdicts depend on
  the checksum of each value.

**Not modelled:** replicas of blobs, budgets, batches with several writes, epochs, and liveness. Two devices with two updates each were not tried: the larger
search above already takes 10 minutes and 5.5 GB.
