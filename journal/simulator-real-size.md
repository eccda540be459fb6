# The simulator at real size

**The problem.** `scenarios/unscaled-fleet.toml` with `days = 0.04`, 600 devices and 20 sites took 272 s on 32 cores at `dda41162`. The issue blamed the gateways and the merge.
`tools.time_profile.local` and py-spy showed something else:

| | CPU seconds | Seconds of the windows' last shards |
|---|---|---|
| Evaluating 256 devices four times | 3,289 | 82, blocked by a full queue |
| The agents | 1,938 | 101 |
| The three nodes | 345 | 14 waiting for a gateway, and 33 between the windows for merges |

So this run is bound by the CPU, and three quarters of an evaluation are matrix products near the peak of BLAS. The job with 40,000 devices has the same 256 evaluated devices on 18 times the cores,
and is bound by [its nodes' links and its last shards](time-profile.md#for-041). All changes here help only the simulator. The agent's are in [update-cost.md](update-cost.md).

## Changes

None changes a result beyond rounding. Two small scenarios with reboots, one of them with 8,000,000 parameters, gave the same updates, versions and failures before and after, and errors that agree to 8 digits.

| Change | What it gains alone |
|---|---|
| An evaluation computes each distinct input once. A block's guards had already seen most rows of its forecasts and its calibration | 5,502 samples instead of 7,435, and 7,576 instead of 13,486 for the final model. With two shells, 1.01 and 1.86 CPU s instead of 1.27 and 2.78. At 162,500 parameters it costs 6 and 18% more (one run each, busy) |
| The queue holds lattices instead of weights | A quarter of the bytes, so no shard reaches the limit: 0.1 s blocked instead of 82. The work only moves to other rounds and to the end |
| The final evaluations use up to 4 threads | Not timed alone. The rounds have ended by then, and the widest devices finish last |
| A contact runs up to its connection before its window. It replaces the prefetch of the report's samples | Reports take 0.6 s of a shard's windows instead of 8.9, and 2.5 s of the last shards' instead of 16.7. It also covers the gate's comparison and the surge counts |
| A device goes to the least recently used shard. Evaluated devices had reshuffled each block of 32 | The busiest shard of a wide round has 18.7 units of work instead of 23.7 (computed, with 1, 3 and 11 for the tiers). No change with 576 shards |
| An attached shard trains in two threads, without stages, and starts its widest devices first | See below |
| An observer downloads the versions while it measures the residuals | The 8 observers had ended 5 s after the median shard. Not timed alone |

With the first five, and the agent's and the merge's changes until `6ee0641a`, one run took 178 s. [The alternating runs](time-profile.md#600-devices-on-32-cores) have the result.

## Threads

The last of 576 shards has four or five devices, and computes while most cores of its host idle. It also reads no socket meanwhile, so a download stalls after the 64 kB of its buffer, and keeps a slot of the
[download queue](download-queue.md). `experiments/device/training_threads.py` has four devices of 512, 256, 128 and 128 MB. Three alternating runs on idle cores:

| Threads | A narrow round, s | A wide round, s | CPU seconds of four rounds |
|---|---|---|---|
| 1 | 0.49, 0.48, 0.46 | 1.10, 1.00, 1.00 | 2.58, 2.44, 2.38 |
| **2** | 0.32, 0.30, 0.30 | 0.73, 0.68, 0.72 | 2.85, 2.69, 2.66 |
| 4 | 0.39, 0.41, 0.43 | 0.84, 0.94, 0.86 | 3.77, 3.96, 3.95 |

**What failed.**

- My first version had four threads in every shard. With 100 devices on 6 shards of 32 cores, which already split each product among threads, the windows took 16.3, 20.5 and 17.5 s instead of 14.5, 14.5 and 14.8.
  Local shards therefore keep one device at a time.
- Before that, a training polled the shard's sockets between its steps. It could not interrupt the compression, which is half of an update, and the threads replaced it.
- A fix of the wire meter made a close sleep after a reordered segment, which would have blocked a whole shard on lossy links. A simulated host skips that wait.

## Not built

- Opening the connection before the window too. A fault between two windows would then reset connections that a real device had not opened yet.
- Holding back a shard's later check-ins, so that its first download ends sooner. That delays the shards with the most devices, which are the last anyway.
- Sharing the second layer's products between the origins `t` and `t + 4`. It would save about a sixth of an evaluation, for a second forward pass.
- Fewer rows in the intermediate evaluations, which would change the reported figures.
