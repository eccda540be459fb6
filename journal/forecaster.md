# The forecaster: a local regression under a shared network

Errors are test RMSE of `log1p(target)` divided by that of per-device ridge, from the offline harness
(`tools/learning/sweep.py`) on tuning seed 101. "Built-in" is the product's generator. "Campus"
is a second generator with 10-minute rows, six columns in mixed units, gaps and 9 days of history.
Single runs differ by about 0.005, so smaller differences mean nothing.

## Problem

The plan was a four-layer network that adds to the last observed value. It has to beat per-device
ridge with as few as 10 devices and 2 contacts a day, on data that it was not tuned for. A shared
network must spend its first thousands of downlink bits on the linear part of the forecast, which
each device can fit alone for free, and better, because the coefficients differ between devices.

## What the network adds to

| Base forecast | Built-in | Campus | CESNET |
|---|---|---|---|
| Persistence | 1.160 | 1.298 | 1.315 |
| Local regression with seasonal means | 0.910 | 0.972 | 0.987 |
| Central network on persistence | 0.794 | 0.902 | 1.147 |
| Central network on the regression, in-sample | 0.798 | 0.929 | 1.116 |
| The same, cross-fitted, with row-to-row changes as inputs | 0.784 | 0.900 | not run |

- **Wrong guess:** that the regression would also raise the ceiling. Centrally it does not, and at
  first it lowered it on short histories. In-sample forecasts look better than they are, so the
  network learned to trust them. Training on forecasts from 8 held-out folds removed the loss (two
  input changes went in at the same time, so its gain alone is not isolated). The folds share one
  pass over the Gram matrix.
- In federated training it gains 0.024 after 6 hours with 1,000 devices (0.821 against 0.845 with
  `PENALTY=1e12`, which shrinks the regression to persistence). With 10 devices it is nearly the
  whole result: on CESNET the fleet ends at 0.976 and the regression alone at 0.977.
- **Cost:** the regression is most of the way to the target by itself (0.910 against about 0.89), and
  `stc` has it too. It therefore shrinks the factor over `stc`. We kept it: users wait for the absolute
  number.
- The central network overfits CESNET's 10 series badly. That was the first sign that small fleets
  need weight decay (`recipe.md`).

## Inputs and layers

Worst tier after 6 hours with 1,000 devices, each change alone against an early recipe at 0.863:

| Change | Error |
|---|---|
| No row-to-row changes as inputs | 0.867 |
| Changes over 3 rows instead of 1 | 0.861 (central: 0.792 against 0.784) |
| Levels instead of distances from the linear forecast | 0.865 |
| Kernels 4, 2, 2 (16 rows) instead of 2, 2, 2 (8 rows) | 0.863 |
| Kernels 4, 2 (one layer fewer) | 0.869, at 60% of the CPU |
| One loss averaged over the widths, instead of one loss per shell | 0.863 in both |
| Input multiplier 3 instead of 1 | 0.858 |

Windows of 8 to 32 rows gave the same central error (0.794 to 0.802), because the regression carries
the long lags. One loss per shell was kept because its backward pass is cheaper, and because a wide
device then computes exactly the narrow device's change to shell 0, which a test checks.

## Sampling

Drawing rows in proportion to their linear error, with weights that keep the gradient unbiased,
gains 0.012 (0.821 against 0.833) for one cumulative sum. This is how surges are oversampled.

## Stability and memory

Unclipped SGD overflowed on some candidates of the first search. A global gradient norm needs the
whole gradient, which is 65 MB at real size. Each chunk of at most 131,072 elements is instead clipped
to its share of a per-tensor limit as it is computed. Limits from 0.05 to 1 gave the same error, and
0.02 cost 0.004.

Tensors have constant factors from the maximal update parametrization, so no rate changes with the
size. Without retuning, 1,625,000 parameters gave 0.812 after 6 hours with 400 devices (162,500:
0.855), and 16,250,000 gave 0.846 after 5 hours with 60 devices.

## Not built

Choosing the width by recent local error. The tiers end within 0.005 of each other on the same
series, and the choice would cost a forward pass over history for every forecast.
