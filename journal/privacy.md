# Privacy that holds against the coordinator

## Problem

One noiseless change predicts the logarithm of a device's mean client count with an R² of 0.8 (`tools.privacy.inference`).
Noise at the merge leaves that untouched, and secure aggregation needs a second operator. So the device must decide what leaves it.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where to withhold reports | One allow-list, applied where the runner encodes a message | A list of reports. Three features added reports on the same day. The gateway's own list of stored reports needed two fixes in ten minutes, and now follows the field names |
| Where an enrollment's setting is | In `credential.json`, only if it is not the default | A file of its own, which an agent of 0.3.1 would ignore, and share |
| What counts as produced | The signs of the sample's largest half | The whole sample. Its low bits have no proof, and its rest would stay in the residual. Now a refused update is sent again byte for byte, and gateways can check an exact count and magnitude |
| When a sample counts | Before training | After it, which wastes fewer samples, but lets chosen weights test repeatedly whether training crashes |
| A lost count | A count of 0 is a file that only enrollment writes. The meter's anchors reveal a copy | A marker for "spent", whose loss would renew the allowance |
| A year | 365 days of saved uptime | The coordinator's day, which the adversary names |
| `can_train` | True from the first time that the device has rows | The present value, which reveals each fault. Always True would spend the sample of a new device on noise |
| Too few updates in a version | The shell publishes no moves | Hiding the version from every download, route, pin and undo. That also missed outer shells, which one wide device can move in a version of many updates |
| An erased ID | A hash that embeds the index's hash, so a restore finds the record without decoding all | A random name. The revocation would no longer match an old inventory or backup |

Found by reading the first version: a restore or a rename of the site ended a site's `none`, and so did the reply to an erased unit, which has no site.
An erased ID also stayed in earlier revocation pages, which nodes copy back from their directories, and in the table's journal and overflow file.

## Tuning

Gain in percent at epsilon 8 on the generator's data seed 101, rows before the test period, seed 1. An agent without a version has 4.57.

| Versions | Local steps | Server rate | It halves at version | 40,000 devices | 4,000 |
|---|---|---|---|---|---|
| 64 | 24 | 0.35; 0.61; 1.0; 1.6 | 65 | 9.39; 10.52; 10.57; 10.38 | 7.20; 8.08; 8.51; - |
| 64 | 24 | 1.0, with 100 kB a day | 65 | 10.74 | |
| 64 | 24 | 1.3 | 65; 20 | 10.42; 10.65 | |
| 64 | 24; 64 | 1.0 | 65 | 10.61; 10.40 | |
| 32 | 24; 64 | 1.0 | 65 | 10.63; 10.81 | |
| 32 | 48 | 1.2; 1.8 | 12 | 10.78; 10.68 | |
| **32** | **48** | **1.2**; 1.8 | **30** | **10.98**; 10.71 | |

From the third row on, a Gaussian with the randomizer's mean and variance replaced the samples. Each cell is one run, and seeds differ by up to 0.6, so
only the low rate is clearly worse. Training 96 instead of 24 devices a version gave 10.88 and 10.50 against 10.65 and 10.57.

The first recipe (64 versions, 24 steps, rate 1.0) gained only **9.44** on the test period of data seed 51, where an agent without a version has 4.08.
That prompted the later rows. [Performance](../docs/performance.md#privacy) has the final figures.

What limits the gain: the mean of the devices' unit directions has a squared norm of only 0.15 at version 5, and 0.08 at version 40. The rest of each
sample's signal is that device's own variation. A server step that shrinks each tensor by its signal-to-noise ratio is untried.

## Checks

- Two `sparsefed device` processes with sharing none, one on the example file and one busy with 199 rows that end in zeros, sent 9 check-ins each. All fields and
  sizes were equal but for the random digest of the renewal key.
- In a simulation of 64 devices, 17 with sharing none gained 9.6, against 11.1 when all trained; the others gained 11.2 against 11.7. Both groups held the same
  versions, so the likely cause is that a small fleet's model fits its own devices. With 384 training devices in the harness, there was no gap.
- With 1,000 devices for 0.1 days (seed 71) and `privacy.unshared_share` 0 and 0.3, the 95 scored devices that then shared nothing gained 10.57 and 10.95,
  and the 161 others 11.03 and 11.40. The difference of those changes is 0.02, with a bootstrap interval over devices of -0.13 to 0.18.
- 160 simulated devices with 740 reboots, 76 wipes, 30% lost responses and a restore drew 93 samples, none twice.
- The sampler's test detects a probability p that is 0.04 too high, a tail that is 1.2 times too small, and noise that is 3% too weak, at epsilon 3.

## Independent check

A model that wrote none of the code checked the sampler. The paper's text was not available, so the reference was its abstract and the PrivUnitG
of `apple/ml-projunit` (`PrivUnitAlgs.py`, `utilities.py`, commit 17c630b2).

- **Derivation.** Against N(0, I), the density is p / t in a cap of mass t, and (1 - p) / (1 - t) outside, for every input. The largest ratio is therefore
  p (1 - t) / ((1 - p) t). The reference solves that for t at a given p, and `calibrate_randomizer` splits epsilon; both give e^epsilon.
  A zero, missing or non-finite change gets a random direction. That is a mixture of valid inputs, so the bound holds for it too.
- **After the sample.** Top-k, the signs and the fixed magnitude use only the sample. A refused update returns exactly those signs to the residual.

| Epsilon | p | Reference's p (steps of 0.01) | Threshold | m | Reference's m |
|---|---|---|---|---|---|
| 1 | 0.589 | 0.59 | 0.398 | 0.39746 | 0.39746 |
| 4 | 0.793 | 0.79 | 1.511 | 1.51562 | 1.51563 |
| 8 | 0.900 | 0.90 | 2.746 | 2.74293 | 2.74293 |
| 32 | 0.982 | 0.98 | 7.086 | 7.09186 | 7.09172 |

`randomize_change` with 2 of 4 values has 24 outputs. In 60,000 draws each of two opposite changes, zeros and a NaN, the largest logarithm of a ratio of
frequencies was 0.98 at epsilon 1, and 2.79 at epsilon 3. Zeros and the NaN gave uniform outputs (chi-squared 21 to 25, with 23 degrees of freedom).

The tests caught five of eight planted defects, including a p that is 0.05 higher, a 10% larger alpha and 5% less noise. They missed a wrong epsilon in either
caller of the sampler, and signs that follow the change. `test_uploaded_payload_has_only_the_signs_of_the_sample` now catches those.

| Leak | Fix |
|---|---|
| `provision --sharing none` never reached a unit that had booted, and an erased unit left its site's `none` after a reply without a reason | Replies announce the gateway's own decision, `is_unshared` |
| After a cut download, a moved unit reported on the rows of a site with `none` | The setting stays until the rows are deleted |
| A repeated `provision`, or `enroll` after a restore, overwrote `none` in existing files | They keep it without `--sharing` |
| The file `impact` outlasted a move, and was in OpenWrt's backups | It counts as telemetry |
| A rollout's evidence and cause kept an erased unit's site | The record refers to a device of the site. Redacting at the erasure would miss restores, and race with the leader |
| An ID whose record a restore had lost could not be erased | Its revocation suffices |

On three nodes with two models, an erased ID stayed only in a node's log and in etcd's write-ahead log and database file, which hold small batches of the record log.

## The runs behind the figures

`simulate` with 4,000 real agents at epsilon 8, on other generated series, gained 7.0, which is 3.2 points above an agent without a version. The harness adds 4.2.

With 384 training devices, those that [share nothing](../docs/privacy.md#sharing-none) gained 12.4, against 12.1 if they trained too (`epsilon=0 series_count=512 first_series=128,0`).
With 1,000 simulated agents, of which 30% shared nothing, those lost nothing against the others (0.02 points, ±0.16; `51b570a4`, one pair of runs).
In a fleet of only 64, they held the same versions, but lost 1.1 points.

R² of an informed linear estimator of the logarithm of the client count, from one update at version 0 and at version 16 (`tools.privacy.inference`, one seed):

| Data | No noise | Epsilon 16 | 8 | 4 |
|---|---|---|---|---|
| `wifi` | 0.82, 0.80 | 0.31, 0.27 | **0.07, 0.23** | 0.05, 0.05 |
| Built-in | 0.82, 0.60 | 0.16, 0.10 | 0.05, 0.06 | 0.01, 0.03 |

## Rules and constants in 0.4.0

Under local privacy:

- Check-ins have the fields of sharing none, and whether the allowance is spent.
- The upload follows its assignment after half of the remaining round, and at most 120 s. A device that is busy until then, has faulty
  rows or fails to train sends noise of the same shape at the same time.
- A refused update is sent again as it is. P1 to P5 hold unchanged.

The file `state/privacy-count` counts samples before training starts. Only a first enrollment or a first boot writes a count of 0.

| Event | Result |
|---|---|
| A power loss during training | The sample is wasted |
| The count is lost or damaged, or the state is a copy, as after a firmware upgrade | Spent |
| The enrollment directory is read-only at the first start | Spent, because that looks like a copy |
| A restore, a rollback, a new model, a repeated `enroll`, or the files of another enrollment over the old ones | No change |
| 365 days of uptime, with `--privacy-yearly` | Renewed. No date from the coordinator or the wall clock counts |
| The whole directory is deleted, or the flash is rolled back below the file system | The agent cannot know. An honest cluster's record still stops it, unless a restore has lost its update or it is enrolled as a new unit |

The planner divides the fleet into 32 cohorts of at most 5,000, so 40,000 devices are spent within a few hours. **Keep a new
fleet paused until its devices have about two weeks of rows**, because each trains only once. Later devices add a version whenever they
reach the quorum, and waiting for it is no abort and raises no alert. With `--privacy-yearly`, half of the fleet, and at most 40,000 devices,
train at once. The others are spread over the year.

Gateways give no assignment to an agent with another epsilon. They refuse a second update, and one without a sample's number of values,
magnitude and even spread. That catches a defect, but a modified agent can still have about 50 times an honest one's influence.

A replaced or rolled-back model gets only the updates of devices that are not spent.

With sharing `none`:

The device gets every version, and never trains. Its check-ins have only an allow-list of protocol fields, and ignore the busy
signal. Only the processor time of forecasts can delay a contact. The quorum, the planner and the alerts expect nothing from it.

- An update from before the setting is named once more for its verdict, but not uploaded. The next contact deletes the stored reports.

After an erasure:

| Copy | Gone |
|---|---|
| API replies, later backups, device tables, running nodes' `revocations/` | At once; a stopped node's at its start |
| Record log, table checkpoints | Two table checkpoints later: about 100 batches, or up to 12,500 above 4,096 devices |
| Index of IDs (32-bit hashes); ID search (in memory) | At the table's rebuild; at the node's restart |
| Change log (64-bit hashes) | After 1,024 operator changes |
| Old records and revocations, in the write-ahead logs and free pages of etcd or SQLite | When overwritten, or by a restore to empty disks |
| Earlier backups, logs, copied directories, the site's settings and pins, the device's flash | When you delete them |
