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
