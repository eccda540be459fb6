# Coordinator design

These decisions were made from arithmetic and from the prototype figures in the project's research,
before the first benchmark. Figures marked "computed" were not measured.

## Segments as the log of the master weights

Problem: the plan stored master weights and optimizer state with every version. At 16,250,000
parameters that is 146 MB, three copies, hashed, encrypted and synced before the publish transaction:
about 0.6 s for one fsync of that size alone (284 ms per 65 MB in the research), hundreds of times a
day, against a target of 1.5 s from seal to publish.

| Option | Bytes on the publish path (computed) | Recovery |
|---|---|---|
| State with every version | 3 x 146 MB | Read one blob |
| Sparse change of the state | Dense anyway: the second moment decays at every index | - |
| **Checkpoint every 16 versions, replay the rest** | 3 x the moves, tens of kB | Up to 16 merges |

Acknowledged segments are already durable on a quorum, so the third option adds no new durability
assumption. Replay applies the *recorded* moves instead of selecting them again, so a change of NumPy
or processor that alters a float's last bit can never alter a published version. The sum digests and
checksums are verified on every replay.

## One transfer number for the download and the upload

The upload must be charged before its first byte, and a separate request for that would cost about
300 wire bytes and a third record write. The check-in therefore charges the upload's limit together
with the download. A first draft tied that charge to the transfer number. It charged twice in this
order of events: the download completes, the upload is lost, the device checks in with the next
number. The charge is now a credit that lasts until a verdict or the end of the day.

A second draft gave an expired transfer the next number. If that reply was lost, the device's repeat
looked stale and the charged transfer was abandoned. A transfer is now identified by day and number.

## Due times instead of strict slots

With strict slots, a device that is offline in its slot (15% by default) waits a whole period, and a
change of pace must wait until the last promised slot has passed, up to a day for small budgets. The
record now holds a due time. Any check-in from then on is selected, so promised times survive every
change of the plan, and a missed slot is made up in the next round.

That broke the obvious early seal, "as many updates as the cohort has devices": late devices make up
the count, so about half of the rounds would close on their slowest members. The seal counts only
devices that belong to the slot. It first used a flag for that, which let updates staged in an aborted
round count for the next slot; the pointer now stores the slot.

## Lists instead of bitmaps in segment pointers

A pointer lists its accepted updates (about 35 bytes each) instead of a bitmap over a self-describing
segment. Quorum checks, `status` and the audit then need no blob reads.

## One rule for delta chains and lattices

The baselines replay a chain of deltas and the default composes one difference. Payloads add up when
concatenated, so the gateway builds both and serves the shorter. The baseline gets the better of the
two for free, and there is one code path.

## Simulated windows

One tick per round would have quantized each device's time to the round's start, so a device could not
see its own download eat into its training time. Several ticks per round multiply the barrier's cost.
The clock ticks once per round, and each request carries its offset in the window in a header of about
8 bytes, which counts against the budget.

## Wrong wall clocks

The first rule took the time that a majority of nodes had reached and stored an offset per node. The
independent check found three ways in which one wrong clock still silenced devices for years:

- A gateway used its own clock until the leader's next poll, and stored a due time a year ahead.
- With a clock in 1970, the reply told the device to wait 20,825 days.
- With one node down and one in 1970, "the majority has reached 1970" moved every node there.

A gateway now answers 503 while its time is more than 10 minutes outside the stored day, and the
leader never adopts a time before the start of that day. If the wall clocks of a majority are behind
it, as after a wrong jump ahead has been corrected, the cluster carries on through the offsets. Before,
such a jump stopped budgets from renewing until real time had caught up.

## Rounds in 0.3.0

Time is divided into slots of `round_seconds`. Each tier's devices form a ring, and each slot selects
the next range of it, so any gateway can name a device's next check-in, and devices never poll. A
device that missed its slot makes up for it in a later round. A check-in time that a device has been
given stays valid when the plan changes.

All times are [cluster times](../docs/failures.md#wrong-clocks), which no wall clock moves. A clock driver gives the leader the
real or the simulated one.

At the end of a slot, or as soon as its whole cohort is acknowledged, the leader looks at the quorum:

- **With quorum** it seals the head in one transaction, and only then reads the final set of
  segments. It has added most of them to the sum while they arrived. It applies the optimizer,
  writes the version's moves, and publishes in a transaction that compares the sealed head.
- **Late,** as after a failover, it keeps the version open for one more round, so that the devices that
  are already training lose nothing. If a cohort exceeds half the fleet, it seals, and devices ask again.
- **Without quorum** the round aborts. Nothing is applied and nothing is discarded: the staged
  updates count toward the next round on the same version.

One paged scan of the device records serves `status` and the leader. From it, the leader plans the quorum and the
round length for the devices that take part, unless they are only a remnant of the fleet. It also sets
[the pace](../docs/sizing.md#the-pace) and [the surge threshold](../docs/device.md#surges) from what devices report.

A [new model](../docs/models.md#replace-the-model) is published like a rollback. One transaction writes the version, a
checkpoint, the plan, the epoch, the manifest and the previous model. Each read of the head checks the
process's model, and nodes restart their processes except etcd.

## Metadata and backups in 0.3.0

Below the metadata interface, every value has a checksum that covers its key. A second copy shows missing
keys and wrong revisions: two etcd members must agree on every read and on every transaction's outcome, and
SQLite keeps every key and revision in two tables. An etcd watch only wakes a loop, which then reads in that way.

A backup reads device records, then the head, then segments and blobs, while a hold keeps them from garbage
collection. A restore deletes the control record first, so that nothing is served, and writes it last with
a new epoch.

## Rules and constants in 0.4.0

At the end of a slot, or once its whole cohort is acknowledged, the leader publishes or
aborts. If the next cohort is already training by then, the version usually stays open for
one more round, so that those devices lose nothing.

A gateway writes each batch of payloads as a **segment** to as many adjacent nodes as there are voters, and to a
majority of the voters, whose copies it waits for. The leader adds the
segments that it holds while they arrive. In a larger cluster, a few other nodes each send it a **partial sum** of the
rest, whose size does not depend on the number of updates. If one fails, the leader adds those segments itself.

A device reports the version of each shell, and the gateway answers with differences, narrowest shell first. An outer
shell gets only the bytes that the inner ones do not need for the rest of the day, so a new or stale device forecasts
and trains at a narrow width while it widens. Downloads resume at any offset, on any gateway.

For a repeated transfer, `VERSION_CLOSED` means that a part's version has been rolled back or has expired, so the device needs a new transfer. After
`ROUND_CLOSING`, a device comes back in the next round. With a budget of 1 MB or more, it asks for a late version again in the same one.
