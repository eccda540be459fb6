# The round benchmark

It must do the work of the Flower comparison through the real protocol, with no switch in the
product.

- **The download has to be a real difference of a given size.** Ordinary warm-up rounds cannot hit
  12 bytes per nonzero. Instead, the operator API sets a recipe under which one update moves exactly
  the indices that it names. Version 1 is that update, and the measured devices come from version 0.
- **The schedule clock is simulated.** On the real clock, the early seal needs the exact cohort,
  which rounding per tier changes, and a second round or a soak would wait for its slot. A cluster on
  the real clock adds up to one poll of the leader, about 0.25 s, before the seal.
- **A round ends when its version is listed.** The first version waited for the clock's next window,
  which also waits for the encoding of a checkpoint.
- **The first run in a fresh VM took 46 CPU seconds and the second 36**, probably because the host
  maps the VM's pages at their first use. Flower took 27 seconds once and 18.7 later. The published
  runs touch the memory first, for both systems.
- **Two bugs of the benchmark itself.** Taking every third device gave each of three shards a single
  tier. And a fixed wait for version 1 was too short for a fleet of three, whose first round keeps
  its old deadline; the check of the sum caught that.

## A cohort below the quorum

With the choice of turns, the default options gave a cohort of 4,998 against the quorum of 5,000. At `a9742bf7`, three runs therefore reported 1,407 to 1,477 updates/s
with `verified` false. A smaller model reproduced it: the round had no version. `b9975672` widened the margin, and [the verified round](../docs/performance.md#comparison) is slower.

## Against `e6d7c404` and Flower

Three alternating runs on an idle 32-core VM, in their order. The benchmark of `430dae24` drove both commits' nodes, with `--node-python`, so [both have its margin](bugs/unverified-round-benchmark.md).
All updates are replayed, all runs were verified, and Flower's checksums matched.

| | `e6d7c404` | `430dae24` | Flower 1.42 |
|---|---|---|---|
| A round of 5,000, updates/s | 1,218, 1,275, 1,283 | 1,173, 1,181, 1,335 | 274, 284, 274 |
| Its CPU seconds | 28.9, 28.4, 27.7 | 29.3, 26.4, 26.9 | 18.2, 17.6, 18.2 |
| The controllers' part | 4.2, 4.1, 4.1 | 4.0, 3.3, 3.4 | |
| From its last verdict to the version, s | 1.04, 1.09, 1.04 | 1.10, 0.64, 0.93 | |
| A contact of `bench fleet` with training, CPU ms | 3.07, 2.46, 2.91 | 2.84, 2.78, 2.93 | |
| Without training | 2.64, 2.38, 2.89 | 2.60, 2.73, 2.69 | |

The median throughput is 7% lower, although the best run is the fastest of all. The time until the last verdict grew from 2.8 to 3.1 s to 2.8 to 3.6 s, and its cause was not sought.
A contact's cost is equal within the noise. The two runs of `bench fleet` had 6 cores each, and ran beside each other and beside a benchmark of the step.
