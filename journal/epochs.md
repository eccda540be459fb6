# Epochs, the model digest and enrollments

## The problem

A version number was taken to identify weights. After old data directories were copied back, a device
at version 45 met a cluster at version 2. It first got `over_budget`. Once the cluster had passed 45,
every difference failed its checksum, and at exactly 45 it would have trained on other weights than
the cluster's. Likewise, nothing compared a device's or a node's manifest and version 0 with the
cluster's, and a secret depended only on a device number, which a restore issues again.

## Options

| Option | Why not, or why |
|---|---|
| A restore raises the head past every lost version | The backup cannot know how far the lost history went |
| An epoch ID and the digest in every message | 26 bytes a request, and blind to copied directories, which keep their epoch |
| A new epoch at every start, with a list of where each began | Covers copies, but every restart costs every device an exchange, and its list of left epochs grows without bound |
| **One 28-bit fingerprint of the digest, the epoch and the shells' checksums** | Chosen. It compares content, so it also covers copies. The full values are sent only after a mismatch |

Only the last was built. With checksums, the epoch has two jobs left: it keys the nodes' caches, and it
keeps a device from taking verdicts from an old cluster that is still running. A mismatch goes
unnoticed once in 2^28; the next download's checksum then fails.

A device that is ahead drops the shells that the cluster lacks before it downloads them. Keeping the
lost weights for forecasts would need a second lattice or a third state of a shell, to bridge what is
normally a part of one contact. An offset, saved before the shells are deleted, keeps the host's
version numbers increasing. At first that number was a new property, but programs that follow the
documentation cache by `model.version`, so that is the one that never repeats.

A gateway's caches were first keyed by the epoch alone. A non-voting node that runs on while old
directories are copied to the voters would then serve the lost history. So each batch also reads the
record of the newest cached version, and a difference's file is named after its version's record.

The enrollment ID is in the request, so that a signature is still checked without a read. Its 4 bytes
come from the signature, which has 96 bits and travels inside TLS.

## Measurements

Real agents and a real gateway in virtual time, with generated updates, on a busy machine.

| | Result |
|---|---|
| Wire bytes of the contact that changes the epoch, against the one before | 3,353 and 2,849 |
| 24 devices, all ahead by over a day, 15,376 parameters, 9,230 bytes a day; with a new epoch, and copied back | All acknowledged in their first contact; at most 6,037 bytes on any day |
| The same with 162,409 parameters and 100,000 bytes a day | All acknowledged in their first contact; at most 89,809 bytes |
| Digest of 16 million pretrained weights at an agent's start | 0.24 s of CPU |
| `get_weights` of that model: memory map, and checked reads | 0.016 s and 0.11 s |

The slower reads were kept: with the map, a flash error or a new copy of the file ends the agent with
SIGBUS, and a bit that flips after the start gives wrong weights. Seeded models read no file.

## The limits of P1, P3, P4 and P6

The question for each: does it allow a wrong answer or a loss within the tolerated failures?

| Limit | Finding |
|---|---|
| P4: version 0 or a narrower slice after a read error | **Fixed.** The model is unused until every shell is read |
| P1: no deadline | Costs time only: the update stays staged |
| P1, P4: a rollback undoes updates and has older weights | The operator's request. Staged updates are applied first |
| P1: a harmful update within the norm bound | It is applied exactly once, as promised. One update cannot be told from unusual honest data; quarantine handles a series |
| P3: the residual has one copy; P4: a device without state starts at 0 | Needs a lost or corrupt device disk, which is not tolerated. A copy on the coordinator would cost several daily budgets for each update |
| P3: two devices with one credential | Not a failure of a part. Neither update is applied twice, and the loss is logged |
| P3: a dropped or interrupted local change | It never became mass. Keeping a non-finite one would destroy the residual |
| P4: 1,024 retained versions; a narrower newer version | Every answer is still exact. They cost bytes and time |
| P6: inference from updates and from timing | No raw value is sent. Secure aggregation would make each sparse update dense, about 100 times the values |
| P6: only tensors marked `local` | Only a model's author knows which tensors are statistics |

## What remains

- Two restores can apply one update's mass twice. The device lost the acknowledgement, an earlier
  backup is restored and refuses the update, and then a later backup that holds it is restored. By then
  the mass is in the residual, and may be part of later updates.
- The first upgraded node of an existing cluster records the digest. Nothing older could check it.

## The rules in 0.3.0

A restore starts a new **epoch**, with a random
63-bit ID; the first is 0. Every request has a 28-bit **fingerprint** of both, which in a check-in also
covers each shell's checksum. If it differs from the gateway's, the reply has the gateway's `Identity`,
and neither a verdict nor a charge.

| Difference | The device |
|---|---|
| A new epoch | Joins it, drops unfinished downloads, and checks in again on the same connection |
| A shell's version is not published, or has another checksum | Downloads that shell from version 0 |
| An epoch that it has left | Ignores the reply, logs the remedy, and tries the next address after at least 15 minutes |
| Another model digest, with a `model_offer` | Takes the offer's verdict on its pending update, and [moves to that model](../docs/models.md#replace-the-model) |
| Any other model digest | Logs the remedy, and neither uses nor trains the model |

In a new epoch a device keeps its residual, pending update, sequence and wire meter.

## Rules and constants in 0.4.0

A device joins a new epoch with its residual, pending update and wire meter, and downloads any shell that differs. It
never returns to an epoch that it has left. A refusal holds for one history: if `is_sequence_acknowledged` shows that the
new one holds an update that another has refused, the device takes it out of its residual again. With another model digest, it moves to the offered
model (`model_offer`), or else logs the remedy and neither uses nor trains the model.
An offer's `manifest` is empty if the rest of the device's budget is too small. The device then keeps its model and waits.

The **model digest** covers the manifest and version 0. A restore or a new model starts a new **epoch**. Every request
has a 28-bit **fingerprint** of both, which in a check-in also covers each shell's checksum. If it differs, the reply
has the gateway's `Identity`, and neither a verdict nor a charge.

A device joins a new epoch with its residual, pending update and wire meter, and downloads any shell that differs. It never returns to an epoch that it has left.
If `is_sequence_acknowledged` shows that the new epoch holds an update that another has refused, it takes that update out of its residual again.
With another model digest, it moves to the offered model (`model_offer`), or else neither uses nor trains it.
