# The agent's CPU time for a contact at real size

## The problem

In [the main job](time-profile.md), an agent spent more on compression, its log and its reports than on training. The aim was half of the whole, with the same results and file formats.

A profile of 12 devices (`unscaled-fleet.toml`, `days = 0.03`, one node) corrected two beliefs. The fast pace does not train only the inner shell: a quarter of its rounds are wide, version 0 included.
And the evaluating process took four times the shard's CPU time, most of it in the products of outer shells that hardly affect the output.

## Result

**The aim is missed.** The two larger tiers gain 29 to 47%, and the smallest 4 to 19%. `experiments/device/contact_cost.py` trains on version 0, in CPU ms an update, in three alternating runs on one core of a busy EPYC.
Version 0 is the best case for the report and for wide training, because all outer heads are 0. The file `update` had the same bytes after every update, so the flash writes are unchanged.

| Tier and updates | | The report | The trainer | Around it |
|---|---|---|---|---|
| 128 MB, the first 7 | `dda41162` | 24, 24, 23 | 121, 122, 117 | 56, 55, 53 |
| | `e982d2b5` | 21, 22, 19 | 117, 119, 106 | 36, 37, 32 |
| 128 MB, 45, with `--agent-heap` | `dda41162` | 26, 26, 28 | 144, 138, 149 | 121, 114, 125 |
| | `e982d2b5` | 23, 23, 25 | 143, 139, 148 | 105, 106, 107 |
| 256 MB, 45 narrow ones, with `--agent-heap` | `dda41162` | 57, 58, 55 | 122, 128, 116 | 105, 108, 103 |
| | `e982d2b5` | 25, 24, 24 | 127, 121, 121 | 48, 45, 43 |
| 256 MB, 12, `--wide-period 4` | `dda41162` | 50, 53, 53 | 149, 151, 153 | 82, 85, 85 |
| | `fd26035c` | 21, 21, 22 | 134, 134, 136 | 45, 45, 48 |
| 512 MB, 12, `--wide-period 4` | `dda41162` | 126, 121, 118 | 306, 278, 277 | 97, 91, 93 |
| | `fd26035c` | 20, 17, 19 | 210, 189, 209 | 68, 56, 66 |

The 12 devices, with real training, on `dda41162` alone and with only this page's changes up to `e982d2b5`. All six runs had 71 applied updates, the same errors in four digits, and a clean audit.

| CPU seconds | Before | After |
|---|---|---|
| The shard, with its start, TLS and history | 23.6, 20.4, 20.7 | 19.4, 17.5, 18.1 |
| The evaluating process | 95.5, 88.8, 85.4 | 56.7, 52.5, 56.3 |

`peak_memory.py --column-count 10 --rollout`, one run each: 63.5 MB before and 63.3 after in the smallest tier, 101.2 and 105.4 in the next, and 219.7 and 223.7 in the largest.

## What each change gains

| Change | Gain alone |
|---|---|
| **Bounds on the residual's chunks.** The top k lie almost entirely in the small tensors. A change of the large kernels peaks near 25, against a threshold of 125 to 190, so their chunks need no decoding | Around the trainer, 67 to 40 ms in the first 7 updates (one run each). It decodes 3 of 23 chunks at first, and all of them again from about update 25 |
| **A cache of 4 MiB** above the smallest tier, for that later state | Over 45 updates, `e982d2b5` takes 43 to 48 ms around the trainer with it, and 105 to 107 in the smallest tier |
| It holds all of shell 0, a wide update reads the log once, and a narrow one maps only its own pages | Together, 53 to 55 ms to 45 to 48 at 256 MB, and 67 to 75 to 56 to 68 at 512 MB |
| A forward pass omits outer shells whose heads are 0 | The evaluating process: 97 to 71 s (one run each, under a profiler). Shell 1 first moved near version 11, and shell 2 near 25 |
| It also omits the last layer's channels whose head is 0 | That process: 71 s to 53 to 57 |
| A report does not build seeded outer shells | At 512 MB, 46 to 20 ms |
| A wide report is one batch | Its forward pass at full width: 93 to 73 ms |
| Parts of up to 320 rows for large batches | A forward pass of 256 rows: 4, 8 and 10% by width |
| The gradient of a wide kernel in parts of 108 rows instead of 27 | A step at full width: 73 to 66 ms |
| Huge pages for a new array of weights | 3.2 to 1.2 ms for 6 MB |
| An empty difference is applied without a copy, and a frame is read in one call | Not timed alone |

**A step omits the rows of an outer kernel whose change is below the rounding.** One matrix-vector product bounds each row's change. The omitted changes of a weight sum to less than half of a fixed-point unit.
This is the only change that can alter an update. Three devices each, in ms of training:

| Shells | Nonzero outer heads | Before | After | Fixed-point values that differ, all by 1, of 370,000 to 750,000 nonzero ones |
|---|---|---|---|---|
| 2 | None | 252, 221, 216 | 173, 170, 173 | 0 |
| 2 | 10% | 231, 233, 234 | 203, 212, 214 | 1, 5, 2 |
| 2 | 50% | 232, 228, 234 | 225, 227, 232 | 129, 0, 9 |
| 3 | None | 755, 717, 738 | 489, 475, 466 | 0 |
| 3 | 10% | 882, 781, 789 | 653, 671, 657 | 1, 1, 12 |
| 3 | 50% | 793, 744, 792 | 733, 736, 716 | 1, 8, 12 |

That trial showed something about the model: with half of the outer heads at one lattice step, only 0 to 4% of a large outer kernel's changes survived the rounding. Those kernels are nine tenths of the parameters, and hardly learn in a young model.

## What failed

A chunk of 65,536 values with 37% nonzero, from `experiments/device/change_encoding.py`:

| Encoding | Bytes | Encode, µs | Decode and add, µs | Why not |
|---|---|---|---|---|
| **zlib, as before** | 15,506 | 693 | 261 | |
| The sparse codec | 13,268 | 347 | 275 | Its int64 arrays are mapped in the smallest tier: 1,257 and 718 µs. Above 65% nonzero it is also larger |
| The same format, written as bitmaps | 14,696 | 155 | 304 | The smallest tier decodes it in 743 µs, and does so up to 16 times |
| A new code of bit planes and bitmaps (`levels.py`) | 13,676 | 217 | 240 | It needs a file version, for about 5% of a shard's time (computed). On trained changes it had 4% fewer to 19% more bytes |

- zlib with Huffman codes only was 20% faster above 33% nonzero, and up to 60% larger with a second plane.
- Transposed products, parts small enough for OpenBLAS's small-matrix kernels, and a contiguous right factor gained nothing or lost.
- Channels that are inactive in a whole batch are only 0 to 13%, too few to pay for gathering the others.

## What stands in the way

- **The SGD steps are near their roofline.** A narrow update has 5 GFLOP, and its products run at 70 to 90 GFLOP/s where large ones reach 99. (That machine sets `OPENBLAS_CORETYPE=Haswell`. With the AVX-512 kernels, a step takes 5.1 ms
  instead of 7.9.) They are now about half of a narrow contact. Less needs other learning, such as fewer steps for the large kernels, which supplied under 1% of an early update's values.
- **The smallest tier has no room for the cache,** so after some tens of updates it replays its whole log again, at 7 ms for each of up to 17 entries.
- Encoding takes about 14 ms of a narrow update, and the fit and the samples 30 ms, with a flat profile. The weights are built three times, each in 2.7 ms, of which PCG64 takes 1.2.
- The gains in the outer shells shrink as their heads move.
