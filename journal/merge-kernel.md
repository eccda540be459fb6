# The merge kernel

A real-size round adds 368 million values to a 130 MB sum. With NumPy, the leader needed 15 CPU
seconds, fell behind the gateways, and published 9.4 s after the seal.

Nanoseconds per value, on a shared host whose timings varied by a factor of two:

| Method | int64 sum | int32 sum |
|---|---|---|
| NumPy: decode, then indexed `+=` | 35 to 85 | |
| Numba, fused decode and add, in order of arrival | 21 to 37 | 19 to 36 |
| The same, sorted by range of 2^20 indices | 13 to 27 | 8 to 16 |
| The same, all into one int8 range that fits the L2 cache (a lower bound, not a merge) | 2.5 | |
| Decode a group of blocks, then add tile by tile | 4.7 to 5.9 | |

The wrong guess was that an 8 MB range would stay in the 32 MB L3 cache. Other tenants share that
cache, and only the L2 cache can be relied on. Tiles of 2^14 to 2^16 elements were equal, and 2^12
was slower. Walking the unary bits with a count of trailing zeros took 2.9 to 3.8 ns to decode,
against 2.3 to 3.0 with a table of bit positions per byte. An int32 sum would overflow.

## Around the kernel

- Each call passes over the whole sum, so the leader waits for a quarter of its size in payloads,
  or for the seal.
- One thread published 1.4 to 1.7 s after the seal with six gateways. Threads over disjoint ranges
  brought that to 0.8 to 0.95 s, but raised the leader's CPU from 3.9 to 4.9 s. Reusing each thread's
  decode buffer, with three threads instead of four, returned it to 3.9 s.
- Numba compiled the kernel a second time for the writable buffers of remote segments, in the middle
  of a round. Inputs are now always read-only, and each node compiles at its start.
- The next two groups are read while one is added, because with nine nodes most segments are remote.
  This and the previous change were not measured alone.
- Models of at most 2^20 parameters use NumPy, which spares them about 2 s of compilation.

Together: 3.9 CPU seconds, and publication 0.6 s after the seal.

## The second kernel

Nanoseconds per value for 760 real-size updates, on a 2.7 GHz virtual machine that is about half as
fast as the one above:

| Method | ns |
|---|---|
| The first kernel, with its parsing in Python, 32 MB per call | 8.0 to 9.8 |
| Parsing in Numba, planes transposed by vector code, decoding and adding fused per tile, 64 MB per call | 4.6 to 4.8 |
| The same with int32 tiles of 2^15 or 2^16 elements | 4.3 to 5.1 |
| The same with the low bits and signs of 8 values in registers | 4.3 to 5.2 |
| No tiles: decode a block with a table, add it to an int32 range of 4 MB | 5.0 to 5.5 |
| Only `tile[index] += 1` in the L2 cache (a lower bound) | 1.1 |

The second row was chosen: int32 needs a rule against overflow and gained little. Of its time, about
2.4 ns are the 20 instructions of the inner loop, 0.8 the L2 cache, 0.4 the transposition and 0.5 the
pass over the sum. A wrong guess was that loads wait for earlier store addresses on these hosts.

Payloads are now copied into one reused buffer, so reading no longer overlaps with adding. Nearly all
reads are local since [partial sums](partial-sums.md). Segment records are decoded once, not at each poll.
These two were not measured alone.

## Small models

NumPy needs 0.25 ms for an update of 8 blocks, whatever its size: 1.6 s for 6,300 updates of a
65,000-parameter model, against 0.05 s for the kernel. A version with at least 1,000 updates therefore
uses the kernel too, which takes 3.3 s to compile.

That is the likely cause of the 17 s that a new leader once took on 1,000 hosts. It replays every
version since the checkpoint, and such small updates never reached the limit of 1 GiB, so up to 16
versions of 1.6 s each were due. The limit is now 64 bytes per parameter: the same at real size, and
2 such versions here. The 1,000-host run was not repeated.

## Real payloads

Updates from real training have 20 blocks on average, and 2% of their values are in blocks with a Rice
parameter above 8, which went through NumPy. CPU seconds for 1,000 such updates (45 MB), on a busy machine:

| Method | Whole merge | Those blocks |
|---|---|---|
| NumPy | 0.86 to 0.99 | |
| Numba, one bit at a time, adding each value at once | 0.70 to 0.79 | 0.28 |
| Numba, a block's indices first, then the additions (chosen) | 0.39 to 0.52 | 0.04 |

We expected the second row to be enough, but it took 170 ns per value. The third has no call per bit, and
its cache misses overlap. Blocks with several magnitudes, which only the baselines send, still use NumPy.
39% of the real values have the parameter 0, which is a bitmap; a vectorized path for it was not tried.

## Effect on the leader

The round of 5,000 updates on 3 nodes of one 8-core virtual machine, alternating `387b357` and `d4d2bde`,
which differ in the gateways too: the controllers used 5.7, 6.1 and 5.1 against 4.0, 3.5 and 3.3 CPU
seconds, and published 1.14, 1.15 and 0.85 against 0.70, 0.46 and 0.59 s after the seal. The kernel is
1.7 s of that, and the event loop, which copies the payloads, 0.6 s.

## The third kernel

The second kernel spent about 20 instructions on a value. The third decodes chunks of 1,024 values with tables and vector instructions, and
adds them directly to the sum. A chunk may extend beyond its tile, so no value is compared with the tile's end, and one path serves every Rice parameter.
Lowest ns per value of 9 interleaved calls with 24 MB, on an overloaded Xeon; each pair of rows is one run:

| Kernel | Real size: generated | Trained | 1,625,000: generated | Trained |
|---|---|---|---|---|
| The second | 5.8 | 4.2 | 5.4 | 9.2 |
| Chunks of 512; only their decoding | 3.4; 1.4 | 2.2; 1.1 | 4.1; 2.6 | 3.2; 2.3 |
| The second, in a slower minute | 8.7 | 6.7 | 8.7 | 14.2 |
| Chunks of 512; with the next block prefetched; with the sum prefetched too | 5.5; 5.4; 4.2 | 3.7; 3.3; 3.4 | 6.2; 4.5; 4.2 | 5.0; 4.7; 4.8 |

Chunks of 256 were 2 to 45% slower, and those of 1,024 up to 11% faster. A function that can raise made Numba count references to its arrays, with
atomic instructions on a buffer that all threads share. Removing those gave no gain that this machine could show.

SHA-256 releases the GIL for each update, and twelve readers contended for it. Verifying one segment at a time took the whole merge of 5,000 small
trained updates from 0.59 to 0.32 CPU seconds (one run each).

`experiments/cluster/version_step.py`, 5,000 updates, three alternating runs on 4 cores of an EPYC VM. The merge includes SHA-256, but no read of a file:

| CPU seconds; wall seconds | Merge: 0.3.1 | `128ac4b` | Step and moves: 0.3.1 | `128ac4b` |
|---|---|---|---|---|
| Real size, generated | 2.69 to 2.84; 0.94 | 1.85 to 1.91; 0.60 | 0.83 to 0.98; 0.56 | 0.85 to 1.01; 0.48 |
| Real size, trained | 2.30 to 2.44; 1.44 | 0.99 to 1.05; 0.58 | 0.76 to 0.84; 0.44 | 0.78 to 0.81; 0.39 |
| 1,625,000, trained | 0.61 to 0.69; 0.50 | 0.18 to 0.20; 0.18 | 0.09 to 0.11; 0.07 | 0.10 to 0.11; 0.06 |

The master weights, the optimizer and the moves are bit-identical to those before these changes. The step's CPU is unchanged; selecting the moves on several
threads only shortened it. What stands in the way:

- 220 eigendecompositions take 0.5 s, or 40% of the step. NumPy computes them in double precision. Single precision, a warm start from the last
  version's vectors, or a decomposition every few versions would change the results. None can start before the seal, because the factors depend on the sum.
- The rest is spread over 50 lines of NumPy, none above 5%. Fusing them needs Numba, which small models would compile for seconds, or a second implementation.
- Of the merge, SHA-256 is about 0.4 s. Each 24 MB of payloads also passes over the whole sum, and a larger group costs the leader's memory.

## The leader's time for a round

The leader's computation alone, for 5,000 updates (`experiments/cluster/version_step.py` on 4 cores, medians of 3 alternating runs).
Eigendecompositions are 40% of the step. The [standby](../docs/architecture.md#the-standby), which `bench round` lacks, repeats most of it.

| CPU seconds, `128ac4b` (0.3.1) | Merge | Step and moves |
|---|---|---|
| Real size, generated updates | 1.90 (2.80) | 0.99 (0.96) |
| Real size, trained updates | 1.01 (2.33) | 0.81 (0.82) |
| 1,625,000 parameters, trained updates | 0.19 (0.63) | 0.11 (0.10) |
