# A fair `stc`

## The problem

In 0.2.0, `stc` never reached the target with 4,000 generated devices. The comparison was not fair. The
planner priced its downloads as a chain of worst-case deltas, each with a header for every tensor, while
the gateway sends the smaller of that chain and one composed difference. `stc` so downloaded 4.5 kB of
the 39 kB a day that its plan reserved. It also had 92 tuning trials, and the new default about 1,900.

## Its bytes

| Option | Result |
|---|---|
| The bound of a chain, as released | 12% of the share is used |
| The bound of one difference, with 8 bits for each magnitude | 46 to 69% |
| **The lattice's estimate, plus 4.5 bits an index** | 33 kB on the first day, for a share of 31 kB |

The last row is from `sparsefed simulate` on `wifi` and on 300 generated devices, and includes the initial
boost, which the reserve pays for. The default downloads 15 to 16 kB of its 22 in the same runs. Random
indices take 1.3 times the estimate; the meter and the ledger keep the budget in any case.

## Its first tuning

`stc` has the default's pace, inputs, guard, input noise and scaling of the local change. It got about 570
trials, without sockets: 1,000 devices of each generator with seed 101, real training of shell 0, on 100 kB
and on 10 MB. Of those, 504 were four runs of the evolution strategy that tuned the default. That is under a third
of the default's trials, for 9 constants. It was not tuned on real traffic.

| Built-in generator, 100 kB, one seed | Gain at 0.05 days, % |
|---|---|
| The released rates and multipliers, with its bytes and a third of its local rate | 6.5 |
| Local rate 1.2, server rate 6, density 0.7% | 9.7 |
| Server rate 8 | 10.1 |
| Local rate 2.7, server rate 10, density 2.7%, first layer's multiplier 3.9 instead of 7.5 | 10.7 |
| After the limit on a local change fell from 0.2 to 0.13: server rate 10, **15**, 22 | 10.5, **10.6**, 10.1 |

The first row was a mistake in units, and shows only how much the rates matter. The second pair of searches
ended near where it began. These gained under 0.2 points, or lost:

- a downlink share of 0.45 instead of 0.25, and fast rounds of 35 or 110 s instead of 57;
- a recipe of its own for 10 MB, such as a density of 20%. One preset therefore serves both budgets;
- for each tensor, the number of moves that minimizes the quantization error. It lost 0.6 points at the
  tuned rate.

## The first result

We expected a factor of at least 4, and measured about 2. `sparsefed simulate`, 4,000 devices of the built-in
generator, days until every tier reaches the target and keeps it:

| Seed | 21 | 22 | 23 |
|---|---|---|---|
| 10 MB: default, `stc` | 0.037, 0.074 | 0.069, 0.152 | 0.057, 0.131 |
| 100 kB: default, `stc` | not run, 0.44 | 0.35, 0.73 | 0.33, 0.63 |

On 10 MB, `stc` also needs 4.5 to 6 times the bytes. On 100 kB, the default's fast pace ends close to the target, and
the reduced pace then needs hours for the rest: with earlier constants, seed 21 crossed after 0.062 days. The factor
there depends on a few tenths of a point. On `wifi`, `stc` is sooner with all three seeds, and ends 0.3 points higher.

## Equal effort

The default then got random heads, larger first-day updates, 24 local steps and 75% of the first day's bytes. None of
these is particular to its method, so `stc` has them all, and was tuned again with `tools.learning.search`: 1,500
devices of both generators, seed 101, both budgets. That took 2,800 trials, for a total of 3,400. The default has had about 2,600.

| Option | Result |
|---|---|
| Before those changes, 9 constants, 1,376 trials | About +0.2 to +0.4 points. It chose 4% of shell 0 on 100 kB and 8% on 10 MB, so it now has the default's first-day count, which is 8.4% |
| Rounds of 12 to 15 s, to which one search drifted | +0.3 without sockets, where every device takes a step however short the round. Not trusted |
| Rounds of 30 s in `simulate`, 4,000 devices | +0.65 at 0.05 days and -0.1 at 0.08; the same time to target. It keeps the default's 60 s |
| Its old initialization, with zero heads | -0.4 in the first two generations; stopped |
| A set density of 2.5%, without the first-day count | -0.2 |
| **Local rate 1.5, server rate 11, multipliers 6.5 and 1.8** | Five neighbors with other rates were from 0.65 worse to 0.04 better on 100 kB; on 10 MB, the best was 0.16 better |

The rates and the first multiplier form a ridge: two searches ended at a server rate of 8 and of 24, with nearly equal scores.

A cluster that 0.2.0 created from a scenario stores its whole recipe, and keeps it. With 0.2.0's manifest, 100
generated devices gain 7.9% in a day on 0.2.0, 9.6% with that stored recipe, and 10.5% with the new preset. `examples/pytorch`
ends at -17.6% instead of -22.8% (-25.1% without a version): it trains, but its manifest lacks the fine lattice that
`stc` needs. Each is one run.

## The second result

Days until every tier of 4,000 generated devices reaches the target and keeps it, in `sparsefed simulate`:

| Seed | 51 | 52 | 53 |
|---|---|---|---|
| 10 MB: default, `stc` | 0.034, 0.059 | 0.037, 0.053 | 0.033, 0.058 |
| 100 kB: default, `stc` | 0.049, 0.070 | 0.039, not run | 0.045, 0.081 |

The factor fell from about 2 to between 1.4 and 1.8, because the changes that made the default faster helped `stc` more.
On 10 MB, `stc` needs 4 to 5 times the bytes. On `wifi` it keeps the target sooner with all three seeds.

## The result with 0.3.0

[The runs on generated traffic](first-day.md#budget-days-to-target-with-030) have the method.

The default is **1.4 to 1.8 times sooner than `stc`**, which has the same inputs, guard, pace and update size, and
more tuning trials. **On `wifi`, `stc` keeps the target sooner.** There, with `full_history`, 100 kB and the
pooled target of 7.66%:

| 100 real access points, 4 days | First crossing, days | Kept from | Final gain, % |
|---|---|---|---|
| `default` | 0.013, 0.020, 0.010 | 0.048, 0.067, 0.019 | 8.4, 8.7, 8.5 |
| `stc` | 0.015, 0.018, 0.010 | 0.028, 0.018, 0.015 | 8.7, 8.6, 8.6 |
