# The audit

## Problem

The promises must be checked without trusting the coordinator, at 40,000 devices, 300,000 updates and
1,000 shards. A lost or doubled update is usually invisible in the published weights, because a
version moves few indices by one step. The hard cases are uploads whose verdict never reached the
device: a lost response at the end of a run, a wipe, or a shard that died.

## Uploads without a verdict

| Option | Result |
|---|---|
| Skip every version that has one | Rejected: with 40% of responses lost, the last versions and those around a wipe would never be checked. |
| Believe the coordinator's device record | Rejected alone: it is the thing under test, and a wiped device's next update overwrites it. |
| Try every subset against the digests | Exact, but 60 such uploads of which 30 were applied give 10^17 subsets. |
| Take the record as a claim, confirm it against the digest, and search only what is left | Chosen. |

The version's counts give the number of applied updates of each width, and the outermost shell's
digest depends only on the widest ones. So the search goes shell by shell. It has to backtrack, because
the top k of a wide update may have no index in the outer shell. A version with more than 20,000
subsets is reported as a gap, which is neither a pass nor a violation.

The writer hands each upload to the operating system before the device sends it. A killed shard's
history therefore has every update that the cluster can hold, and its versions are still verified.

## Mass

A random linear fingerprint would need 16 bytes per device, but it cannot name the wrong index, and
its equality is only probable. The writer instead keeps each device's exact produced sum (int32 until
it could overflow) and stores `produced - residual - pending`. In a correct run that is the sum of the
acknowledged updates, so it is sparse. The cost is memory in the simulator: 4 bytes per trained
parameter and device.

## Charges

The device sees only the ledger's total. The audit keeps an allowance for each day: each distinct
transfer's parts once, each update's upload limit once, and one upload paid in advance. My first
version assumed that the reply to a repeat describes what the lost reply was charged for. Runs with
heavy loss showed three ways in which it does not:

| Case | Found by | Fix |
|---|---|---|
| The wire limit cuts the repeated parts | 4 alarms in 1,078 updates at 40% response loss | The product was at fault too: it told a device without budget to check in again. It now answers `OVER_BUDGET`, and only such a reason excuses a charge. |
| The repeat has a narrower assignment than the lost reply | 1 alarm in 9 random scenarios | Allow a wider upload limit, as described below. |
| A check-in that timed out commits after the reply to a later request | 1 alarm in 4 runs with node faults | Remember lost check-ins by transfer number, not until the next reply. |

My first fix for the narrower assignment allowed any amount up to the tier's upload limit after every
lost check-in. That hid a narrow upload that was charged twice. The options for an exact rule:

| Option | Result |
|---|---|
| Decrypt the lost reply in the simulated link | Rejected: a reply that really timed out is still unknown. |
| Ask the coordinator for the ledger after each lost check-in | Rejected: a claim by the code under test, and it races with a late commit. |
| Put the upload credit into the reply | Rejected: every device would pay wire bytes for the audit. |
| Record the meter's figures of each check-in, and the planned upload limits | Chosen. |

The unexplained charge must now equal one planned limit, once per transfer. If the repeat has an
assignment, the next wider upload must also exceed the wire bytes that the check-in reported as left.
Equality needed one more change: an upload that is refused after midnight costs nothing, and its unused
allowance stayed for the day. The allowance is now cut to the ledger's total after every reply.
In two runs of 900 devices with heavy loss, 7,879 repeats followed a lost check-in. The rule explained 675
charges by an expired assignment and 6 by a narrower one, and raised no alarm.

Writing down the allowance also showed a real double charge. If a reply with a verdict and parts was
lost, the retry got only the verdict, and the device paid for the same download again.

## Defects

Two of the twelve injected defects first passed the audit, because the run did not exercise them: it
had no refusal, and it used only half of the budget. A third, the second charge for a retry, doubled
downloads of 0 bytes. The run now has faulty devices and a whole day, the defect also doubles the
upload, and the control run asserts that refusals and aborts occur.

That was not enough for the defective wire meter, which fell below the budget again when the planner
was retuned. It now has its own run, with 9,230 bytes a day and 90% of responses lost: the largest
device-day is 62,863 bytes with the defect and 5,280 without it.

A seeded simulation turned out to be a poor way to reach a rare event: it is reproducible, but each
change to the planner gives another run, and one such run had no refusal at all. Six defects now use a
script with exactly one abort, commit, refusal, lost reply and reboot. Only the defects in the agent's
driver still use simulations, in which they show dozens of times.

The list of staged updates first came from metadata alone, so an acknowledgement before the write
quorum would have gone unseen after the loss of that disk. It now reads the payloads.

The old-disk test failed for an unrelated reason: a paused node exited when it was resumed. CPython
3.11's `signal.sigtimedwait` returns an uninitialized result when SIGCONT interrupts it after its
deadline.

## Races

The simulated clock ends a round only when all devices are idle, so a simulation rarely has an upload
in flight at the seal. `tests/promises/test_races.py` therefore runs real agents on the real clock with
one-second rounds, delayed copies of every upload, rollbacks and node faults. The verdict on each copy
goes into the history as a claim.

## Speed

Generated histories, on 4 cores of a 32-core AMD EPYC VM shared with other load, one run each:

| History | Size | `sparsefed audit` | CPU |
|---|---|---|---|
| 40,000 devices, 1,000 shards, 2,000 versions, 300,000 updates, 65,000 parameters | 226 MB | 27 s | 98 s |
| 600 devices, 2 versions, 1,200 updates, 16,250,000 parameters | 185 MB | 6.6 s | 21 s |

Each payload is decoded twice: by shard for the mass equation, and by version for the sums. Both
passes run on all cores. Decoding once would mean holding either every device's or every version's
dense sum at a time.

## The checks in 0.3.0

| Promise | What the audit checks |
|---|---|
| P1 | Each version's counts and sum digests equal those of the payloads that devices sent and had acknowledged. Every other acknowledged payload is staged and readable. No verdict changes. |
| P2 | Wire bytes, counted at the simulated socket and not by the agent, and charges fit the budget on every device-day. Charges never exceed the distinct transfers, and never decrease. |
| P3 | The mass equation, for every device and index, at the end and before each wipe. No pending update is dropped without a verdict. Only wiped devices are superseded. |
| P4 | Activations never go back, and their checksums equal the version records. Every announced version has a record, and 8 retained ones download unchanged. Stale devices get parts or a reason. |
| P5 | Each version has a quorum of distinct devices. |
| P6 | Both error ratios are coarse. The search for markers is a test, not part of the audit. |

An upload whose verdict never reached its device may or may not have been applied. The audit asks the
coordinator for its verdict, or else tries each subset of such uploads that fits the version's
counts. Either way, the sums must match the digests. It reports a *gap*, not a violation, if a shard's
history is missing or unfinished, or if a version has too many possible subsets.

After a lost reply to a check-in, the only charge that the repeat need not show is exactly one upload
limit, and only if the assignment has expired or the device lacks the wire bytes for it.

## On several hosts

A real-size shard's history has 22 to 39 MB, so 1,000 of them may not fit one host's disk. More than half of
that is the final mass of its devices, which only the device's own check reads.

| Design | Decision |
|---|---|
| Each shard sends its sum of each version | Rejected: a shard has only about two updates per version, and an upload without a verdict must stay separate |
| A linear fingerprint of each payload | Rejected: the coordinator would have to record a second kind of digest |
| **Shards check their devices, and split the payloads by base version** | Chosen: each part runs the single host's checker, and the results add up |

Every scripted audit in the tests also runs in three parts, and must give the same result.

For 40,000 real-size devices in 997 shards, three 8-core hosts copied 1.2 to 1.5 GB each in 12 s, and checked 163,760
updates in 30 to 40 s. The split took about 3 s per shard in a rehearsal. The report needed 81 MB of `shard.json`.

## Rules and constants in 0.4.0

The result equals that of one host. A missing file is a gap, and a damaged or repeated one is an error. To copy a history during the run, copy
`history.events` before `history.payloads`.
