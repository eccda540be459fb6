# Simulator: threads, greenlets, stages and shards

The simulator resumes the product's blocking runner, so each device with a request in flight needs its
own stack. All figures are from a 32-core AMD EPYC VM with a load average between 25 and 200 from other
work. They compare alternating runs; the absolute values are inflated.

## Problem 1: threads made it slower

The first version gave each shard 16 free-running threads, to overlap the waits for the gateway's group
commit. A profile showed threads inside `Network.apply_gradient` three times as long as a single thread
needs, and more system time than user time. NumPy releases the GIL in each small operation, so threads
that train at once hand it over thousands of times per update.

| 400 devices, 65,000 parameters, 3 nodes, 2 shards, a quarter of a day | Wall time | User + system, without the nodes |
|---|---|---|
| Free-running threads | 56.8 s, 47.6 s | 53.5 + 27.9 s, 47.7 + 20.3 s |
| One lock per shard, released only around socket calls | 29.2 s, 27.7 s | 33.1 + 4.1 s, 31.9 + 3.8 s |

Both gave the same 679 applied updates. The lock also replaced the one around the history writer.

An asyncio driver would no longer be the driver that devices run. I first rejected greenlets too, because
they add a dependency and need an event loop; problem 4 reverses that.

## Problem 2: one shard did the whole round

With 40,000 devices in 6 shards, shard 0 had used 83 CPU seconds when the others had used 44. Shards hold
contiguous ranges of devices, a cohort is a range of ranks, and ranks follow the order of enrollment.
Enrolling in a seeded random order spreads every cohort over all shards.

Interleaved shards (`index % count`) would have fixed that too, but the evaluated devices are evenly
spaced, so with 4,096 devices and 8 shards all of them would be in shard 0.

Attached shards enroll only their own devices, so a cohort still covers only some of them. With 40 devices
per shard that costs little; with a few large shards, it leaves most of them idle.

## Problem 3: the cluster cost more than the fleet

On two cores, the demo spent 175 of 282 CPU seconds in the cluster. Under the lock, devices finish
training one after the other, so each upload arrived alone and paid for its own transaction and its own
replicated blob. A real fleet of that size sends even more sparsely, but has a real day to do it.

Now a group of devices checks in, then trains, then uploads, so its requests arrive together.

| The demo for a quarter of a day, on 2 cores | Until the audit | CPU of etcd, gateways and storage | CPU of the shards |
|---|---|---|---|
| Each contact runs to its end | 45.8 s, 46.5 s | 41.5 s, 43.4 s | 29.5 s, 30.4 s |
| Stages of up to 64 contacts | 39.3 s, 38.2 s | 29.5 s, 27.3 s | 29.4 s, 28.8 s |

I expected a factor of 4 and got 1.5. The demo's 50 devices per round are split over 2 shards and 3
gateways, and TLS handshakes and HTTP parsing do not shrink with the batch.

The demo also fixes a cohort of 50. With the planner's cohort of 8 it had 442 versions instead of 71, and
a lower error (0.3725 against persistence's 0.5171, where the demo has 0.3841 against 0.5122 with a week
less history), but took 180 s instead of 155 s.

## Problem 4: the lock was still expensive

A native profile of a shard was flat: 40% interpreter, 19% NumPy's small operations, 13% kernel, 8% BLAS
and 8% TLS. The largest kernel entries were task switches. A contact handed the lock over at each of its
socket calls, and each thread that woke could run on another core, with cold caches.

Each device now runs in a greenlet on a non-blocking socket, and `TaskLoop` resumes it from one selector.

| 2,000 devices, 2 shards, 2,242 updates; both versions at the same time | Shards, user + system | Gateway | Shards' memory |
|---|---|---|---|
| Threads and one lock | 45.4 + 5.2 s, 45.3 + 5.1 s | 11.2 s, 11.5 s | 631 MB |
| Greenlets | 40.1 + 3.7 s, 37.0 + 2.7 s | 8.6 s, 8.7 s | 534 MB |

It also lets an interrupt end an attached shard at once: threads that waited for the cluster held the exit.

Tried before that, without a gain: one malloc arena with a high trim threshold halved the page faults
(335,000 to 181,000), but the shards used 105 CPU seconds instead of 101.

## Problem 5: the host's load changed the results

Two runs of one scenario on a busy host gave different errors. The agent polls its socket every 0.1 s,
and each poll that expired in real time advanced the device's simulated time and counted as a point for a
power loss. The socket now waits the whole request timeout in real time, and only a silent connection
consumes polls. Of four later runs of the table above, three had identical curves, and the fourth differed
by 0.00002. I suspect the wire bytes, which vary with TLS signatures and TCP acknowledgements and feed the
coordinator's limits.

## Problem 6: shards waited for paced batches

The whole fleet used only 43% of its cores in the shards. A limit of 1,024 open contacts gave 32 shards
groups of 32, and a busy gateway spaces its batches by up to 0.12 s, so each group waits twice for about as
long as it trains. The limit is now 2,048. These runs have 4 shards on one gateway, as the whole fleet
roughly has, and both versions ran at the same time:

| 5,000 devices, 5,417 updates | Training | Gateway's CPU |
|---|---|---|
| Groups of 32 | 47.6 s, 40.2 s | 16.3 s, 15.4 s |
| Groups of 64 | 40.6 s, 30.2 s | 14.9 s, 12.8 s |

Not kept, on 3,000 devices, 2 shards and 3 nodes:

| Change | Result |
|---|---|
| A group uploads while the next one checks in | Training took 36.7 and 31.4 s instead of 39.0 and 31.8 s, with twice the open connections. |
| A group sends its check-ins only after all its handshakes | Gateways and etcd used a fifth less CPU, but the run took 5% longer, and one paused node would delay the whole group. |

## The whole fleet

Before problems 4 to 6, on a quiet machine of the same kind, one day of 40,000 devices (150,206 updates) took 269 s with the audit,
in one run. The shards and the audit used 3,700 CPU seconds, which is 43% of 32 cores. I did not measure how
the rest divides between the cluster and the waits at each window's end.

## What remains

Per update at 65,000 parameters, a shard spends about 8 ms on training (a third of it on refitting the
local statistics), 3 ms on compression and state files, and 3 ms on TLS and sockets. One evaluation of one
device costs 5 ms on a sample of rows, and 10 to 30 ms on all 2,200 at 162,500 parameters. Caching the
statistics between evaluations was rejected: a figure would no longer be that of the model and the
statistics that the device holds at that moment.

In the default scenario, evaluation is a third of the shards' time. Three quarters of that are matrix
products: 256 devices, 28 times, on 2,200 rows. Only a smaller `evaluation.row_count` would cut much of it,
and that changes the reported figures.

## Keeping the fits of a constant history

A run of 4,000 devices on 10 MB cost about 75 CPU ms an update. Over half of it cleaned and refitted a history that
had grown by one row, and rebuilt its inputs. The SGD steps took 4%.

| Option | Result |
|---|---|
| Refit only every few hours | Not built: the results would no longer be the agent's |
| A cache of the most recent devices | Not built: devices take turns, so each entry is evicted before its next use |
| **`cache_fits`: with `full_history`, keep every device's arrays** | 200 instead of 85 updates a second on 8 cores, one run each. The weights are identical. It needs 4 MB a device, so it is off by default |

The remaining profile is flat: TLS, the codec and the network take about a tenth each. An evaluation of 256 devices
takes 9 CPU seconds, so `interval_share` spaces them geometrically.

## Real size on 32 cores

24 devices at 8 sites, seed 3, one day, 16,250,000 parameters, 3 reboots a day, 10% of transfers cut and 400 test rows.
The goal was 8 times the speed of `cd73d42`. Medians of 3 alternating runs on an otherwise idle machine:

| Commit | Wall time, s (range) | CPU, s | Versions | Updates | From seals to publications, s | Between them, s |
|---|---|---|---|---|---|---|
| `cd73d42` | 323 (320 to 324) | 346 | 126 | 668 | 15 | 294 |
| `d5fc098` | 188 (178 to 193) | 955 | 171 | 888 | 67 | 109 |

That is 1.7 times, so the goal is missed. It allows 40 s, or 0.23 s per round. Rounds are serial and have six devices,
the fast pace adds a third more of them, and the median merge with the Kronecker step alone takes 0.37 s.

| Change, with generated sums on a busy machine | Before, s | After, s |
|---|---|---|
| The choice of moves updates its slopes only for the moves of each pass | 0.41 | 0.13 |
| Three threads share the step's eigendecompositions | 0.41 | 0.25 |

Both gave the same lattice after nine versions. Of the shards' time in a profile on three cores, evaluation takes 39%, gradient steps 24%, the
replay of the residual's log 10% and the reported errors 9%. A cached residual was rejected, because the simulation
would no longer read the agent's real files. Untried: evaluating while the next round runs.

## Evaluations beside the rounds

The aim was the demo and a day of 4,000 devices in a third of 0.3.1's time. At `b3cb077e`, the demo took 448 s on 4 busy cores, and 0.3.1 took 386 s.
Late in the run, two thirds of a shard's time were evaluations, and every round waited for them. The CPU times below are of one device of the demo, on the busy machine.

| Change | What it gains alone |
|---|---|
| A device whose weights have not changed keeps its errors | 60 ms for each skipped evaluation. A device has 24, and makes about 6 updates |
| The inputs of a block are gathered once, for the agent without a version, each intermediate model and the final one | 2,490 to 2,000 ms for the three first passes. Errors differ by 1e-9 |
| A contact's report and training share one fit | 57 to 35 ms for the samples of a training that follows a report |
| The simulated trainer has `prepare_error_ratio` | One fit of 20 ms and one copy of the weights fewer for each report |
| Guards' trusts in one product, lists in the flag's loop, fewer Hessians, and a job search only on candidate rows | About 15% of a replay, with identical flags and probabilities |
| A child process of each shard evaluates, at niceness 5, and a shard needs 12 devices instead of 25 | No CPU time. Not timed alone |

Without `prepare_error_ratio`, the simulator fitted the history once for each of the two ratios, which no real agent does. That probably explains why
[the main job's reports](time-profile.md) took 51 ms after they had become cheaper in isolation. The main job was not run again.

I first planned to evaluate in the shard's idle time. A device's first pass takes over 1 s, which is two rounds, so it needs preemption.
An own model stays in the shard, because its local state cannot be copied.

| The demo on 32 idle cores, three alternating runs | Wall time, s | CPU, s | Updates | Gain, % |
|---|---|---|---|---|
| 0.3.1 | 86, 83, 81 | 800, 779, 756 | 2,574 to 2,587 | 11.1, 10.9, 11.1 |
| `aea44fdf` | 58, 55, 54 | 826, 793, 785 | 2,427 to 2,446 | 11.1, 10.9, 11.1 |

**That is 1.5 times, so the aim is missed.** The CPU time equals that of 0.3.1, so a machine with few cores should gain little.
A day of 4,000 devices (`days = 1`, `fleet.device_count = 4000`) gains only about 1.1 times. All six runs exceeded my timeout of 400 s, so the figure is the time
until half of the day, read from the progress lines. Both releases made about 200 updates a second at the fast pace, and kept only 13 to 15 of the 32 cores busy.
More shards were not tried.

**What stands in the way.** The limit for this work is 25 s, its CPU time divided by the cores. The run has 3 s of startup, 40 s of 62 serial rounds, 4.5 s of
final evaluations, and 7 s for the audit and the report.

- **The work itself.** An evaluated device costs about 1.7 s whatever the run's length, because two agents are replayed on all test rows, with a surge classifier for each block.
  No function has over 10% of that, and the largest is a matrix product. An update costs about 50 ms, of which the SGD steps are a tenth. Two thirds are the fit and the inputs of a
  history that has grown by a row, in which no function has over 5%. Less needs other results: fewer scored rows, or an agent that refits less often.
- **The rounds.** One takes 0.65 s, of which a shard trains for about 0.1 s. The rest is two or more replicated commits in sequence, the merge and the clock's write.
  I did not separate those on the idle machine.
- At real size, an update of the smallest tier takes 243 ms in the trainer, half of it in matrix products, and 81 ms around it. Top-k is 1.4% of the whole, and the
  largest line of the residual's log 3% (`experiments/device/contact_cost.py`). I changed neither.

## Prefetching between the windows

`tools.time_profile.local` times a local run. It showed two guesses to be wrong. At `e6d7c404`, 4,000 devices had 32 shards and kept 21 to 23 cores busy, so more shards are no remedy.
And fits ahead of a contact are not mostly wasted: at the fast pace, three quarters of the check-ins or more lead to an update.

| Change | What it gains alone |
|---|---|
| Between windows, a shard fits and draws the samples of its next 32 contacts (0.7 MB each) | It moves half of the shards' CPU time out of the windows. With 120 devices, 89% of the trainings had their samples, and 15% of the prefetches were not used |
| The shards' processes audit, and Matplotlib loads while the nodes start | The demo's audit and report take 2.8 s instead of 7.0 |
| A cold-start series skips the signals that it replaces with zeros | An update takes 69, 65 and 72 ms instead of 72, 70 and 89 on a busy machine, with identical weights. Real agents gain too |
| On budgets from 1 MB, a device trains as soon as it has its reply | Meant for the main job's burst of check-ins. Not timed alone |
| Each of the 8 attached observers downloads 2 versions instead of 8, and the audit joins them | Not timed: only separate machines show it |

| 32 idle cores, one run each | Wall time, s | CPU, s | In windows, s | Updates | Gain, % |
|---|---|---|---|---|---|
| 4,000 devices for 0.02 days, before | 113 | 2,589 | 80 | 15,188 | 11.0 |
| After | 89 | 2,529 | 58 | 15,188 | 11.0 |
| The demo, before | 59 | 868 | 32 | 2,428 | 10.9 |
| After | 51 | 865 | 29 | 2,399 | 11.2 |
| After, with evaluations at niceness 19 | 48 | 831 | 28 | 2,401 | 11.0 |
| After, with evaluations in `SCHED_IDLE` | 48 | 838 | 26 | 2,404 | 11.1 |

The later runs also have the gate's comparison in the delivering contact, and overlapped training on these small budgets too. Lower priorities were not kept: they gain 6% in single runs, and starve on a busy host.

**The overlap failed on small budgets.** While one device trains, another reads its reply late, and gets a tail loss probe of 800 bytes. Two runs of 30 devices had 21 to 27 retransmissions, against 0 to 4 without it.

**A race made equal runs differ.** The leader announced a window, and only then took its steps at the window's start. A new budget day changes the plan there, so the first check-ins
got either plan: 193 to 203 updates in 12 runs of one scenario. I first blamed TCP's acknowledgements, until devices with equal wire bytes got different assignments. The leader now announces the window
after those steps, and 8 of 8 runs had the same messages.

**What stands in the way** of a third of 0.3.1's time:

- **4,000 devices are bound by the CPU:** 2,529 s on 32 cores are 79 s of the 89. An update's profile is flat. Its largest lines are the pretrained branch's products (6%), and the stacking of inputs,
  the sort for rolling medians and the network's products (5% each). An evaluated device costs 2.3 s, with the same largest line (7%).
- **The demo's CPU time alone needs 27 s,** which is the aim, and its 94 windows are serial. Their last shards waited 12 s for gateways and computed for 17 s. Between them, 60 merges took 5 s
  and the other commits 6 s. The start takes 3 s, the final evaluations 4.5 s, and the audit and the report 3 s.
- At real size, matrix products and kernel updates are 43% of a contact, and zlib for the residual's log 13%. A cheaper log needs another file format.

## The duration of CI

Of 1,508 s, the suite took 1,152, the lowest versions' tests 113, and installations and lint the rest. The downloads now run together, packages are compiled on all cores, and lint and the lowest versions
run beside the suite. Tests of over a minute start first, from `tests/durations.json`. A guess that was wrong: Numba is no fixed cost of a test's cluster, because small models use no kernel.
The tests of `make test-quick` take 1,262 s in all, or 80 s on each of 16 workers. A node's 1.5 s are imports. More than 16 workers were not tried, because a test that fails under load costs more than the minutes.

## Rules and constants in 0.4.0

The simulated clock moves in windows, which end at each round's deadline, at each whole hour, and in the middle of a
round whose cohort may be wholly online. A shard runs every device step that is due in the window; transfers and training advance each
device's own time. The next window starts when all shards have finished, and the leader has published and has nothing to do at its start.
Results therefore do not depend on the host's speed. They can differ slightly between runs, because TLS
signatures and TCP acknowledgements change the wire bytes, which decide the last contacts of a device that has nearly
spent its budget.

A fault spans at most half of the simulated time until the next one; then the clock waits for its end.
If the last fault has not recovered at `days`, the fleet continues until it has, but the final quality
is still that at `days`. The campaign draws such faults at random.

By default, each core gets a shard with at least 12 devices or 2,000,000 parameters in all. A child process of each shard scores
the built-in forecaster while the rounds continue.

- A window starts up to 2,048 contacts at once, or 8 for each shard if that is more. If they saturate the nodes' links, requests wait or
  are repeated, which costs real time.

Leases and request timeouts use real time. When a request fails because of the cluster, the device's
shard waits in real time until the cluster answers, so an outage of seconds does not cost simulated
days.

Unlike in a real fleet, there are no TCP retransmissions, and a round can be sealed early only at its middle.

- If a shard is silent for 30 s, the clock continues, and its devices count as offline.
- A shard keeps its devices in memory, so it cannot be restarted, and each run needs a new cluster. 40 devices at real size take 1.7 GB.
