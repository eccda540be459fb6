# From a round's end to the next round

In the main job, each version took 0.5 to 0.9 s from its seal to its publication, against a roofline of 0.1 s. No device has an assignment meanwhile.

## Where the time went

Three nodes on two busy cores, with 40,000 devices and about 1,700 replayed updates a round: trained ones for the inner shell, and generated ones for the wider slices, which a quarter of the rounds use.
Milliseconds from the last shard's request to the next window, at `dda41162`, in single rounds:

| Stage | Inner shell | All shells |
|---|---|---|
| The view, the segments twice, the seal, the view | 21, 28 | 27 |
| The segments again, with their witness | 10, 10 | 14 |
| Reading and adding the last segments | 25, 14 | 36 |
| **The server step**, with the digests beside it | **201, 222** | **247** |
| **Choosing and encoding the moves** | **104, 99** | **167** |
| Their blob, the checksums and the commit | 15, 17 | 17 |
| Clearing the sum, the clock, and two more views and reads of the segments | 21, 19 | 22 |

We expected polls and round trips, but the leader's loop never sleeps on this path. Four fifths were computation.

## Threads waited for the GIL

The first rewrite had the kernel below, and gave every loop over chunks or blocks to threads. On an idle 32-core VM, **it became slower with each thread from the third on.**
Milliseconds of the step and the moves on 8 of its cores, medians of three runs, for the inner shell; all shells:

| Threads | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| `dda41162` | 470; 496 | | 361; 426 | 435; 522 |
| The kernel, and threads for everything | 301; 352 | | 407; 714 | 433; 732 |
| The same, with the metric in stacks of 8 blocks | 317; 327 | 226; 354 | 272; 595 | 366; 674 |

NumPy releases the GIL in every call on more than 500 elements. The 110 blocks' factors made about 3,300 such calls, and took 125 ms on 8 threads, although 4 threads needed 78. So passing the GIL on
costs about 40 microseconds there, probably for waking a virtual core. This also explains why [more threads gained nothing](time-profile.md), where we had excluded the GIL.
Keeping freed memory changed nothing. Chunks of twice the size took the rounds with all shells from 595 to 496 ms.

Now each call covers up to 8 adjacent blocks, and only matrix products and decompositions get threads. Elementwise work and the eight passes of the moves stay on one thread.
A block is a rectangle of its tensors, and no longer an array of indices. The outer shells and the digests run beside all that, so their chunks are 4 and 8 times as large.

## The eigendecompositions

CPU seconds for the 220 factors of a version, on a busy core:

| Method | Trained updates | Dense factors |
|---|---|---|
| `np.linalg.eigh`, which computes in double precision | 0.16 to 0.21 | 0.23 |
| LAPACK's `ssyevd`, through a private NumPy function; its `ssyevr`, through SciPy | 0.14; 0.21 | |
| Numba: Householder and implicit QL in single precision, on aligned rows of a constant length | 0.06 | 0.09 |
| **The same, with the divisions of a rotation beside its square root, and vectorized inner products** | **0.05** | **0.08** |

Of a dense factor's 0.30 ms, 0.19 are the rotations, each of which waits for the last. Sixteen factors in the lanes of a vector would hide that, but leave only 14 tasks for the threads; it was not tried.
[Older eigenvectors](first-day.md#a-cheaper-step-at-real-size) would take the work off the path, but had cost gain.

The kernel takes 2 s to compile, at each node's start, so only models with at least 2^20 factor elements use it. It falls back to LAPACK if it does not converge.
An eigenvalue's error is about a millionth of the largest one: 7e-6 of the mean for these factors, and 1.3e-4 for a block without any update, beside the floor of 1e-4.

## The step's time

`experiments/cluster/step_threads.py` on 8 cores of the 32-core VM, beside two runs of `bench fleet` on others. Milliseconds of the step and the moves: medians of three alternating runs, with the worst.

| | Threads | Inner shell | Its CPU | All shells | Their CPU |
|---|---|---|---|---|---|
| `e6d7c404` | 1 | 539 (657) | 539 | 548 (581) | 650 |
| | 4 | 382 (405) | 733 | 444 (497) | 974 |
| The groups of blocks alone, with LAPACK | 4 | 262 (272) | 600 | 277 (292) | 710 |
| With the kernel, `430dae24` | 1 | 314 (368) | 314 | 360 (362) | 452 |
| | 2 | 230 (245) | 341 | 302 (309) | 561 |
| | **4**, as in a node | **189** (218) | **361** | **268** (286) | **575** |
| | 6; 8 | 201; 225 | 391; 418 | 306; 317 | 600; 574 |

## The result is the same

The factors and the moments are bit-identical. The step is the same function, with other rounding. In 21 versions of real training at real size, the old and the new step from one state differed
by at most 1e-4 of their norm, and 0.01 to 4.7% of the moves differed. Published weights replay from their stored moves, so they do not depend on this.

Gain in percent, with real training of 400 devices (`tools.learning.sweep` with `cache`, `series_count=96` and `data_seed=201`):

| Parameters; days; seeds | `dda41162` | With the kernel |
|---|---|---|
| 162,500, with `KERNEL_ELEMENT_COUNT=0`; 0.03; 201 to 204 | 10.91, 11.20, 11.27, 10.93 | 10.99, 11.20, 11.32, 10.82 |
| 16,250,000; 0.015; 205 to 207 | 9.46, 9.81, 8.81 | 9.48, 9.03, 9.43 |

The second row ends while the gain still rises by 0.3 a version, so single runs diverge. The means are 9.36 and 9.31.

## The last segments

The leader now starts to add them when it decides to seal, so the seal's commit and the witness hide that work. It adds a batch from an eighth of the earlier size on, because the 80 updates
of a small fleet never filled one, and it clears the sum in the background. In the harness above, the wait for the sum fell from 14 to 36 ms to 2 ms. These three were not measured alone.
Each further batch costs a pass over the trained shells, at most once a poll.

## Not kept

- **Passes over only the candidates** of the moves, with identical results: 10 ms less with trained updates of 80 devices, but 10 to 24 ms more with the noise of a large cohort.
- **A symmetric product for the metric** was no faster.
- **`ndarray.mT`** for the transposes stopped a node under NumPy 1.26, which another model found before any CI run.

## What stands in the way

In one run of the main job at `7e68e650`, with proxies for larger segments, a version of the inner shell took 0.23 to 0.5 s from its seal to the end of its moves, and one of all shells mostly 0.7 to 1.1 s.
**The roofline of 0.1 s is missed.**

- **The step does not scale beyond four threads.** From the table, about 150 ms are serial: mostly the eight passes of the moves, each of which scans shell 0, and the elementwise work. Kernels for all of it
  would repeat the optimizer's logic, because small models cannot wait for a compilation.
- **Versions of all shells** take about 0.5 s longer in that job, but their step only 0.08 s longer here. The rest is not explained. The suspects are the last segments, and the GIL, which the event loop needs for 576 shards.
- **A scan of 40,000 devices takes 0.5 CPU seconds here, and about 1.4 s there.** It follows the first version and then every 16th, and only a simulated clock waits for it. The first version had two, and now
  has one; that gain was not measured. The compiled scan would not repay its compilation within the job's hour.
- **A checkpoint** sends 140 MB to each of two replicas every 16 versions. It is off this path, but shares the leader's link with the downloads. A longer interval was not tried.
