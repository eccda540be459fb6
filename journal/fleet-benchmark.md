# The fleet benchmark

## Problem

`bench round` saturates the cluster for three seconds. A fleet is paced, so its batches were nearly
empty, and it also pays for idle time, differences and background checks. An update cost 4.9 ms in
the round, 16 ms at 280 contacts/s and 104 ms at the planner's pace.

## Choices

| Question | Choice | Why |
|---|---|---|
| Payloads | 16 per tier from real training, replayed | Training 40,000 devices would need far more CPU than the cluster. Real updates have dozens of blocks, which generated ones hid |
| Mixed versions | 60 devices first publish up to 24 versions in rounds of 1 s | At the planner's pace, that history takes an hour |
| A chosen rate | The mean over whole rounds of at most 20 s, with a budget that scales with it | A gateway assigns no training in the second half of a round, so check-ins arrive at 2.3 times the mean |
| Absences | 10% miss their round, and 5% upload on a new connection | A round then ends at its deadline, as in a real fleet |
| Interval | Whole rounds | Nearly all work is in a round's first third |

Later, it gained paced uplinks, site outages and the agent's fingerprint. The kernel's pacing sends bursts on a short
path, so the generator runs TLS in memory and sends each packet itself. See [a million devices](million-devices.md).

## Faults of the benchmark itself

- A run was reported as not verified. Downloads were compared with the digest of one encoding, but a
  gateway may send a chain of moves instead. That is the likely cause; the run kept no evidence.
  Samples are now decoded, and 18 later runs were all verified.
- One run had 35,890 updates in a round instead of 1,781. That fits a leader that took some of the
  first 60 devices for absent and planned a small ring. The measurement now starts only with a plan
  for the whole fleet.

## Ten million devices

An object per device and per contact, and a barrier after each round, did not scale, and downloads that fill a round need overlapping rounds. Devices, arrivals
and results are now rows of arrays, and each generator process runs one event loop throughout. For 10,000,000 devices and 7,300,000 contacts, without a cluster, the
driver took 2 s to start, 0.2 s a round and 2.2 GiB. A contact cost a generator process 2.3 ms on a busy machine, 40% of it in OpenSSL. If a period is longer than the 30
versions of history, those are made larger, or downloads would be a fifth of their size.

## Options for storms, shards and faults

`--node-python` runs the nodes of another release. With `--training-share`, the other contacts only download, throughout the round.
With `--storm-share`, a region is without power for up to four rounds, and then boots within 90 s, at old versions and with the agent's spread and
retries. `storm_recovery_seconds` ends when 99% of it hold a current version, and `storm_update_share` compares the others' updates
meanwhile with those before. The cluster has no earlier contact of those devices.

To spread the load over hosts with synchronized clocks, run the same command on each, with `--attach CONFIG --shard-count N --shard-index I --output FILE`.
`sparsefed bench merge FILE...` verifies and reports the whole run, without the cluster. To fail a node yourself, run with `--fault external`,
and merge with `--fault-time`.
