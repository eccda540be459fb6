# Forecasts of a new device

## Problem

A new access point with 6 hours of rows should be at least 5% better than both persistence and its own
regression. On `wifi` it was 0.2% worse than persistence, with its fits frozen for 3 hours. There were
three causes:

1. The network trained only on inputs with weeks of statistics behind them. With 6 hours, the seasonal
   means, the standardized levels and the volatility mean something else.
2. A regression on 34 rows is 4 to 7% worse than persistence, and it was half of the base forecast.
3. The guard ranked the candidates on about 8 held-out rows, and fell back to that regression.

## Options

Gain over persistence on `wifi`, inside the training period, for devices that the model did not train on.

| Option | Gain, % |
|---|---|
| The network alone, refitted at every row (frozen for 14 rows) | 3.4 (-6.7) |
| The same with misleading inputs set to zero, without retraining; the best of 9 masks | 4.3 (-3.0) |
| Central LightGBM on the same inputs, trained on other devices in the same period | 7.1 |
| Central network, 0% / 8% of its samples from 6-hour histories | 1.3 / 3.0 |
| 8%, with an input that marks them | 4.0 |
| 8%, marked and masked | 5.1 |
| **Federated, 10% of the steps on cold-start inputs**, no guard | 5.4 |
| With the ordinary guard, on held-out rows / on all rows | 2.7 / 3.4 |
| **With the cold-start guard**, at a tolerance of 3 / 9 / **18** / 36 | 4.5 / 5.5 / **5.7** / 5.8 |
| The regression alone, shrunk toward persistence by `row_count / 288` | 0.4 |

Real 6-hour histories cost one fit for every few samples. The cold-start inputs instead use rolling
statistics of 36 rows, so an old device computes them for 2,016 rows in one pass.

The fleet's own gain after 0.5, 1, 2 and 3 days was 7.7, 8.1, 8.4 and 8.4 without cold-start steps;
7.4, 7.9, 8.4 and 8.7 with 10%; and 7.4, 7.9, 8.4 and 8.6 with 20% (means of 2 seeds, which differ by
up to 1). So they may slow the first day a little. Two seeds show no loss of final gain, but cannot
exclude one of a few tenths.

**Failure:** a 1.65 times larger scale at inference added 0.3 inside the training period, with one model.
It was not adopted, and on the test period it would have cost 0.5.

## Result

Test periods, 6 hours of history, without sockets (`tools.learning.cold_start`).

| Gain, %, over | Persistence | Reference regression | The agent's regression |
|---|---|---|---|
| `wifi`, seed 12 | 5.16 | 11.5 | 5.09 |
| `wifi`, seed 11, model share 0.85 | 4.96 | 11.3 | 4.89 |
| `cesnet`, model share 0.85 | 20.5 | 15.4 | 19.2 |
| `abilene`, model share 0.85 | 10.7 | 3.4 | 6.3 |

`wifi` has 5 folds, 4 days of training and every test row. The others have 2 folds, 2 days and 80 rows
per device. The model share became 0.75 after seed 11 had missed; the value comes from the training
period. On seed 12's test period the two shares tie, so the difference is the seed's: `wifi` is at the
target, without any margin. With the final recipe, seeds 211 to 213 gave 4.68, 4.52 and 4.69, a miss. Inside the
training period, 17% cold-start steps raised it from 6.0 to 6.7, but cost the fleet 0.26, so we kept 10%. LightGBM also saw the absolute scale, which may explain its lead; the
network does not, because it must work in any unit.

## The result with 0.3.0

All fits were frozen in the test period.

`python -m tools.learning.cold_start examples/wifi --split 1 --seed 211`, and seeds 212 and 213, at `f0344ad`: devices with 6
hours of history, in a fleet of the others that trains without sockets. Their error on the test period is
4.5 to 5.0% below that of persistence, 4.5 to 4.9% below the agent's own regression, and 10.9 to 11.3% below the
reference regression.
