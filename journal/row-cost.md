# The agent's CPU time for a row and for a contact

## The problem

[Blocks](incremental-refits.md) made the simulator fast, but an agent still built every input for its whole history at each row, for
three target scales. The aim is a fifth of 0.3.1's time, with the same outputs and one code path.

## Result

`experiments/device/row_cost.py`: CPU ms from an appended line to its forecast in the smallest tier, with reading, cleaning and all
refits. Means of 256 rows in three alternating runs; the generated rows ran on an idle machine, and `wifi` on a busy one.

| Rows | Parameters | 0.3.1 | `ffa37ec0` | Ratio of the medians |
|---|---|---|---|---|
| 28 generated days, no `target_scale` | 162,500 | 117, 121, 168 | 30, 38, 40 | 0.31 |
| The same | 16,250,000 | 165, 179, 220 | 45, 58, 56 | 0.31 |
| With a `target_scale` | 162,500 | 73, 75, 100 | 20, 27, 25 | 0.34 |
| The same | 16,250,000 | 108, 110, 151 | 35, 44, 47 | 0.40 |
| One access point of `wifi`, 13 days | 162,500 | 57, 71, 42 | 26, 31, 20 | 0.46 |

**The aim is missed.** Against the previous code, 514 lines differed by at most 1 in the sixth digit, and no flag did.

## What each change gains

The first line of that table, on the busy machine, each on top of the last:

| Change | ms |
|---|---|
| Before | 65, 72, 68 |
| The branch's statistics for all scales in one pass | 69, 77, 70 |
| Inputs only for the newest rows | 46, 43, 45 |
| A guard reuses its samples, small weights stay in memory, and the schedule and the cleaner skip absent cases | 33, 36, 40 |

- **One pass over the scales** halves the statistics in isolation (6 to 8 ms against 3 to 4), and gained nothing here at first. A guess at the
  cause: its arrays exceed the smallest tier's threshold for `mmap`, so each costs page faults. It stays for training and the simulator.
- **No signal needed a second, stateful form**, as the earlier entry had assumed. Most read a few hundred rows, or only add delayed copies of a
  cheap array. The exception is the sums by phase of the hour. One hour of totals, put in place of all earlier rows, gives the same sums
  through the same code, in 12 numbers each. Storing each sum's future contribution instead would have taken 0.5 MB with ten columns.
- The regression's changes, the flagger's logits and the guard's samples are kept with the rows that they came from, and are dropped from
  the first row that the cleaner or a further sample revises.
- A guard shares all but about 12 of its 384 samples with the previous one. At real size, each 32 of them rebuilt the weights.

## What stands in the way

A sampling profile of the 29 ms has no line above 3%: the three series take 35%, the branch 16%, the surge flag 11%, cleaning 7%, finding the
block 5% and reading 5%. The arrays now have about 600 rows, so the time is NumPy's and Python's overhead for some thousands of calls, which is
also why a short history gains least. A fifth needs a scale axis through all signals, so that one pass builds three series (at most 23% less), or
fewer inputs, which is another forecaster.

## One pass for all scales

Both releases ran at the same time on one busy core, because separate runs there differ by 30%. 0.3.1 had 72 rows, and `d0106bf` 256.

| Rows | Parameters | 0.3.1 | `d0106bf` | Ratio of the medians |
|---|---|---|---|---|
| 28 generated days, no `target_scale` | 162,500 | 186, 182, 180 | 38, 37, 37 | 0.21 |
| The same | 16,250,000 | 233, 258, 251 | 37, 41, 39 | 0.16 |
| With a `target_scale` | 162,500 | 119, 116, 116 | 32, 32, 31 | 0.27 |
| One access point of `wifi`, 13 days | 162,500 | 96, 88, 95 | 33, 30, 33 | 0.35 |

The first line was 0.27 before, under this method. The profile's shares, which are less noisy than its times:

| Change | Before | After |
|---|---|---|
| A scale axis through all signals, a context for only the valid rows, and both ridge penalties in one solve | 33% | 23% of the smaller total |
| One call of the pretrained network for all scales, with int16 weights. Converting float16 was most of its time | 5% | 2%, for one member |
| The cleaner skips the search for a unit without a jump | 7% | 5% |

Python's calls fell from 11,200 to 7,900 a row. With the same weights, no forecast of 257 changed in six digits. The rest is again flat: the series 23%, the
branch's statistics 17%, reading and cleaning 16%, the surge flag 14%. A short history cannot reach a fifth, because the overhead of the calls stays while 0.3.1's
time shrinks. The error report was left alone: it is one fit of 25 ms and a forward pass.

The change uncovered that the rule for an idle day without a `target_scale` had not run since the blocks: every series had been given a scale.

## A contact

In a simulation at real size, an update took 102 ms in the trainer, 113 ms around it and 83 ms for the error report.
`experiments/device/contact_cost.py`, CPU ms in three alternating runs on the busy machine:

| Tier | | The report | The trainer | Around it |
|---|---|---|---|---|
| 128 MB | Before | 62, 63, 70 | 237, 246, 272 | 108, 110, 129 |
| | After | 47, 47, 49 | 271, 259, 266 | 92, 85, 93 |
| 512 MB | Before | 512, 393, 426 | 2,168, 1,808, 1,895 | 552, 452, 459 |
| | After | 250, 265, 186 | 1,843, 1,915, 1,365 | 384, 413, 277 |

- Each chunk of a change was encoded in both forms, and the shorter was kept. Choosing by density costs 0 to 3% more bytes, and takes 52 ms instead of
  99 for the narrowest slice and 76 instead of 352 for the widest, nine tenths of whose chunks hardly change.
- The two error ratios each rebuilt the weights and took their checksum.

The trainer is 12 steps of matrix products with 32 to 128 columns, and was not changed. The report is a fit and a forward pass of 128 rows, and is due
only at versions 1, 2, 3, 5, 8 and so on, so a short run overstates it. Around the trainer remain two passes that build the published weights, the
encoding, and the replay of the log, which grows with each entry until a rewrite.

## A contact with a full log and the agent's allocator

Those figures hid two costs. Three updates replay one entry of the log on average, and 20 replay five, so the replay is the largest part around the trainer.
And an agent of the smallest tier maps each array above 96 kB, which the simulator does not: an update had 45,000 page faults.

`contact_cost.py --device-count 1 --update-count 20 --agent-heap`, in CPU ms an update, from three alternating runs on the busy machine, before and after the three commits up to `d8210265`.
In every run, the file `update` had the same bytes after each update, so the results and the flash writes are unchanged.

| Tier | | The report | The trainer | Around it |
|---|---|---|---|---|
| 128 MB | Before | 45, 39, 45 | 307, 264, 302 | 212, 177, 212 |
| | After | 38, 38, 43 | 224, 227, 257 | 135, 138, 156 |
| 256 MB | Before | 74, 82, 85 | 469, 493, 501 | 209, 227, 229 |
| | After | 77, 84, 82 | 452, 507, 494 | 192, 206, 205 |
| 512 MB | Before | 203, 210, 201 | 1,499, 1,565, 1,473 | 590, 631, 590 |
| | After | 210, 228, 204 | 1,419, 1,588, 1,455 | 474, 521, 478 |
| 128 MB without `--agent-heap`, as in a simulation | Before | 32, 31, 45 | 179, 178, 249 | 125, 122, 176 |
| | After | 35, 35, 39 | 194, 199, 221 | 124, 125, 142 |

**A real agent gains 28, 3 and 6% in the three tiers. The simulator's smallest tier gains nothing above the noise**, which the unchanged report shows to be about 15%. The main job was not run again for this.

Each change affects another function, so these medians of the same runs are its own gain:

| Change | Timed | 128 MB | 256 MB | 512 MB |
|---|---|---|---|---|
| Planes are decoded in their own width, and sparse chunks are added directly | The replay | 131 to 75 | 110 to 90 | 314 to 212 |
| Planes are encoded in their own width, and a chunk of zeros is not searched | `encode_change` | 36 to 26 | 32 to 29 | 44 to 36 |
| The parts of a kernel's gradient share a buffer | The SGD steps | 232 to 166 | No gain | No gain |
| Top-k keeps the integers that equal its estimated threshold, instead of starting again from 0 | `select_top_k` | 3.0 to 2.6 | 8.7 to 9.3, a loss | 41 to 28 |

A wrong guess: `np.add.at` took 721 µs for a chunk's 11,000 values, and an indexed `+=` 24.

**What stands in the way.** The core copies 10.7 GB/s and multiplies large matrices at 116 GFLOP/s. A pass over the narrowest slice (6 MB) therefore needs 0.6 ms, and one over the widest 6 ms.

| Part | Limit, 128 and 512 MB | Now | Cause |
|---|---|---|---|
| Replay | 3 and, with as many entries, 30 | 75, 212 | The format. A chunk takes 240 µs in zlib or 250 µs in Rice codes, and then 14 to 24 µs to add. A shorter log costs flash writes, and a cached residual memory |
| Encoding | 0.6, 6 | 26, 36 | The format: 650 µs in zlib or 250 µs in Rice codes for a chunk |
| Weights of the report and the trainer | 1.2, 12 | 11, 154 | Drawing version 0 from PCG64, and the page faults of a new array. No tier's memory was spent on a copy |
| Fixed point and top-k | 1.2, 12 | 10, 52 | NumPy needs several passes for each |
| SGD steps, about 5 and 47 GFLOP | 43, 410 | 166, 1,352 | Products with only 32 or 64 columns, and a pass each for the gradient, its norm and the subtraction. Fusing them changes the rounding |

No part is within twice its limit. The log needs a format without entropy coding, which was not built, because it would write more to flash.
