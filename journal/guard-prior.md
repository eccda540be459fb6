# The guard's prior

## Problem

The first guard had a prior model share of 0.8, whose strength faded with the evidence against it. On
`wifi`, devices whose held-out rows were all idle went to persistence. On the generator, a nearly
untrained model kept enough share to cost 4%. After a model diverged, the fading also freed the choice
between persistence and the regression, which a few hundred rows decide badly.

## Method

The errors of a fleet after 0.02 days and after 1 day were recorded on 14 splits inside the training
periods. Reversing the model's corrections gave bad models. A random search tuned each design on these
splits, so the figures are not from new data.

| Design | Gain on wifi, generator | wifi devices over 5% worse | Cost of an untrained model, generator |
|---|---|---|---|
| First guard | 7.9, 11.2 | 5.5% | 3.7% |
| A fixed share of 0.6 | 8.0, 10.4 | 3.3% | 3.5%, and 12% when reversed |
| Prior from the history's burstiness; a floor under the evidence | 7.9, 10.8 | 2.8% | 2.2% |
| Evidence for the model counts too | 7.9, 10.5 | 4.0% | 1.7% |
| Evidence from errors in their local scale | 7.8, 11.1 | 5.8% | 1.8% |
| **The prior share itself falls as soon as the model loses** | 8.0, 11.0 | 3.5% | 1.5% |

Weighting rows by their local error gained nothing in the last design, and was removed. Fitting
persistence's share on all rows gained nothing either.

## Result

With rounded constants and all widths, by split:

| | Before | After |
|---|---|---|
| `wifi` devices of 100 that are over 5% worse than the reference | 7, 8, 6, 6, 6, 7 | 6, 3, 3, 3, 4, 5 |
| Mean gain on `wifi`, `cesnet`, `abilene`, generator | 7.75, 0.63, 2.53, 11.22 | 7.82, 0.70, 2.59, 11.09 |
| Highest pooled cost of an untrained model | 4.5% | 1.8% |
| Of reversed corrections | 4.1% | 1.0% |
| Of reversed corrections times 10 | 2.6% | 0.5% |

Dividing the prior share by the model's relative error halved the last two figures.

The margin for the short-term shares is a trade-off. With 3, an agent on `wifi` has 0.97 times
persistence's error after a lasting division by 1,000, and loses 0.3% on clean `wifi` and 0.7% on
`cesnet`. With 4 it loses 0.2% and nothing, but has 1.01 times persistence's error; without short-term
shares, 1.10. The margin is 3, because a device must not be worse than persistence.

## The shares in 0.3.0

| Case | Effect |
|---|---|
| No clear evidence; idle rows are none | The model gets 0.5 if a few bursts carry the error, and up to 0.85 if many rows do |
| The model loses to the regression | Its share falls with each standard error |
| The last hours differ from the days before | A running agent uses shares with a half-life of 24 rows. Frozen evaluations do not |
| The last day's load was smaller than its predicted changes, as in a closure | The forecast shrinks toward persistence |
| It was below 0.3% of the default scale, or has never changed | Persistence |

## Rules and constants in 0.4.0

One row in nine is never trained on, and the errors on those rows set each forecast's share. During a closure or on an
idle link, the forecast moves toward persistence until the load returns. A device whose error is in a few bursts uses little of
what the fleet has trained, until that is significantly better. This limits the harm of a bad model, but does not make
every device better than its regression.

A device with fewer than 288 usable rows relies mainly on the model, which the fleet also trains for such short
histories.
