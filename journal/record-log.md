# The record log

**Problem.** With one etcd key per device, a voter needed 9.3 GiB for 6,000,000 devices, and rejoined after 339 s
([the earlier limits](million-devices.md)). Records now live on a log: etcd orders one entry per batch, and each node applies the batches to
its own table. [The model](record-log-model.md) has the safety rules.

## Decisions

None of the rejected options was built. They were rejected by reasoning.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who resolves a conflict | The tables, after the commit | Each commit compares the log's end, so that no write can lose: one commit per round trip for the whole cluster, and a distant gateway starves |
| How a reader finds new entries | Pages of 16 entries, of which two are open; the order is the revision | A sequence per writer needs a range per gateway, and a set of writers. A dense sequence needs nested transactions. One open page fails every commit in flight when it closes |
| How a table knows its history | The random ID of its last entry must be in the range that it reads | An epoch or log ID misses metadata that was put back from an old copy |
| Records and keys that must commit together | A claim key, which every batch compares | An all-or-nothing batch cannot undo the keys of its transaction, such as the device counts. A lock needs a timeout for safety |
| Where the records are | In the entry up to 2 kB, otherwise in a blob apart from the payloads | With one blob, nine nodes would all read every payload, and a blob would have two lifetimes |
| Checkpoint and trim | One transaction, which trims up to the previous checkpoint | Trimming up to the new one makes a node that is 2 s behind load the whole table |
| The second node's confirmation | A digest of the outcomes of the sealed version's batches, asked with a hedge after 50 ms | Comparing accepted segments would mistake a deletion for damage, and cost two rebuilds |

## Cost

The first version made 10 calls of etcd for a batch of check-ins with a blob, and 12 with updates, against 4 and 6 before. At moderate load the cost
per batch dominates, so that would have been a regression. Each change, counted from the code:

| Change | Calls saved |
|---|---|
| The view's read also returns the tail | 2 |
| The commit returns the tail, and the second member's confirmation reads the same range | 2 |
| A blob's transaction compares the membership's revision, which is read at most once a second | 2 per blob |

That leaves 4. `bench fleet --parameter-count 1625000 --device-count 150000 --contacts-per-second 3000 --training-share 0.1 --duration-seconds 20
--process-count 10 --gateway-count 2`, on 32 idle cores, in alternating runs that were all verified:

| | Records in etcd (`eec33871`) | The log (`9db59240`) |
|---|---|---|
| CPU ms per contact | 1.86, 1.72, 1.93 | 1.73, 1.76, 2.21 |
| CPU s of etcd | 17.4, 14.5, 17.4 | 8.0, 8.1, 12.6 |
| CPU s of the storage processes | 3.2, 2.7, 3.5 | 5.4, 6.2, 9.5 |
| CPU s of the gateways | 76, 67, 78 | 75, 76, 91 |
| Check-in p99, s | 1.29, 0.66, 0.84 | 0.79, 0.63, 1.47 |

In the log's third run, the host withheld 115 s of CPU time. So at this size the log costs the same as etcd's keys: it halves etcd's time, and
spends that on blobs and tables. Its gain is the fleet size.

On a machine with three runnable threads per core, with 1,000,000 records of 287 bytes (two runs; the checkpoint in one):

| Step | CPU time |
|---|---|
| Replay of a batch of 1, 32 or 256 writes | 0.2 to 0.3, 1.3 to 1.6, 5.8 to 7.4 ms |
| Load of a checkpoint | 5.5 to 8.6 s |
| Writing of a checkpoint | 8.9 s. It delayed the process's reads of the metadata by 0.18 s at most |

**What stands in the way.** Every node applies every write, at about 25 µs each, so one node's table follows at most 40,000 writes a second,
however many nodes there are. Checkpoints and loads handle each record in Python. At 3,000 contacts a second, the gateways' request path is
80% of the CPU time.

## Wrong guesses

- **The trim kept one page too few.** An entry can be committed into the previous page, and its reader starts another page earlier. After two
  checkpoints in one page, such a table would have been rebuilt for ever. Found by reading; it now has a test and a rule in the model.
- **A claim that gateways end at once is safe, but can starve.** A device that never stops sending could have prevented its own revocation. A gateway
  now waits up to 0.5 s, and a claim outlives its failed attempt, so that it protects the next one.
- **Two blobs in one transaction can name different incarnations of one node.** Merging their comparisons kept only the later one.

`tools/record_log_model/pages_and_claims.pml` checks pages, trims and claims with two gateways and two operators: 67,685,936 states and no
violation, and one without each of its six rules.

## Known costs

- A process that is paused while it holds the table's lock stops its node until the supervisor restarts it. Other nodes serve.
- A node that rebuilds its table while it runs stays ready, and answers 503.
- A checkpoint lists the outcomes of one model's segments. A second model must add its own.

## Rules and constants in 0.4.0

- The metadata orders **batches** of record writes, and each node applies them to its own **device table**. A write takes effect
  only if the record has the revision that it expects, so all nodes compute the same outcome. No node owns a device.
- A gateway applies the log before it decides, and replies only once its table shows the outcome.
- A segment can therefore hold an update that has lost against a copy or a refusal. Every reader filters segments by the outcomes,
  and a second node confirms those before a publication.
- An operator's change first **claims** its devices, so that it takes effect as a whole, together with its other keys.
- A table is a cache. One that is missing, damaged, too old or of another history is rebuilt from the last **table checkpoint**
  and the log, and its node answers 503 meanwhile. It also does so while a batch is unreadable.
- A table is files of fixed slots, which a node's processes share and never sync. Each record starts with a **summary row**,
  from which a scan computes the fleet's totals, and the table its index of IDs and factory keys, without decoding records.
- The leader writes a table checkpoint after 1,024 to 25,000 batches, by the fleet's size, and trims the log up to the previous one.
