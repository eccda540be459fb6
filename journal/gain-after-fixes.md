# What the fixes of 0.3.1 cost in gain

`sparsefed simulate` with `scenarios/demo.toml` and `examples/wifi/scenario.toml`, at `70a588d` and with the released
0.3.0. One run for each seed, with real training and frozen fits, on three busy cores. No audit found a violation.

| Scenario | Seed | Gain, % | With 0.3.0 | Updates applied | With 0.3.0 |
|---|---|---|---|---|---|
| `wifi` | 51 | 8.3 | 8.6 | 7,130 | 7,446 |
| `wifi` | 52 | 8.9 | 8.5 | 7,215 | 7,669 |
| `wifi` | 53 | 8.7 | 8.6 | 6,948 | 7,636 |
| Demo | 51 | 9.7 | 9.8 | 2,509 | 3,018 |
| Demo | 52 | 12.6 | 13.0 | 2,466 | 2,931 |

The mean of `wifi` is 8.6% with both. The demo is 0.1 and 0.4 points lower, with 16 to 17% fewer updates. The likely cause
is [the budget's slack](bugs/bytes-after-a-close.md), which was not measured by itself here. A seed also changes the demo's
traffic, so only runs of one seed are comparable. The errors without a version are equal to four digits in every pair, so
[the limit for a job](bugs/running-job-size.md) cost nothing on this traffic.
