# PyTorch modules in ten lines

## Problem

An ordinary module needed a hand-written manifest and trainer, and then stalled at a loss of 0.43, where its own optimizer reaches 0.05.

## Finding the scaled axes

| Option | Result |
|---|---|
| Rules on the order of the layers | Not built: a residual sum, a concatenation or a reshape is not visible in that order |
| A graph from `torch.fx` | Not built: it needs a rule for each operator, and refuses control flow |
| Run the module with NaN in the dropped channels | Chosen. Each layer sees which inputs disappear, whatever lies in between |

The mask gives the block counts too, as after a bidirectional LSTM or a transposed flatten. Layers that cannot scale alone are tried in groups of equal size.
A test compares each narrow slice with the full module whose outer shells are zero.

## Why it stalled

`tools.learning.modules`, seed 0, one device of the largest tier, on the task `map`. The test loss of the MLP and the LSTM; central training reaches 0.064 and 0.047.
Each row adds to the one before.

| Change | After 100 versions | After 200 |
|---|---|---|
| The earlier defaults | 0.82, 5.1 | 0.51, 4.8 after 300 |
| No weight decay, instead of 0.06 | 0.53, 4.7 | 0.46, 1.5 |
| A tenth of the slice in an update, instead of 1% | 0.19, 0.54 | 0.084, 0.17 |
| Equal bytes for each shell's deltas | 0.092, 0.20 | 0.076, 0.066 |
| Up to 2,000 values in an update, and shares of 0.1, 0.06 and 0.06 | 0.098, 0.16 | 0.074, 0.062 |
| A server rate of 3, instead of 1.5 | 0.078, 0.056 | 0.065, 0.049 |

The first guess, weight decay, was the smallest part. 1% of the LSTM's narrowest slice is 13 values, beside 2,400 bytes of a contact's overhead. And the
forecaster's shares gave the outer shells 21 to 74 moves a version. A lattice step of 2⁻⁷ instead of 2⁻⁶ was slower, and a lower local rate or a
larger limit on the change's norm made little difference.

**Giving every own model these defaults failed.** `examples/pytorch`, whose rate and lattice are tuned for 45 kB a day, ended with an error of 0.481 instead of 0.465
(0.467 with the old rate, and 0.471 with a weight decay of 0.005; one seed). So the rate and the shares apply only to manifests from `create_manifest`, whose
lattice is known. All own models get a weight decay of at most 0.003, and larger updates where the budget is ample.

## Limits

The default budget of a small model, 10/65 of its size, pays for only a few versions a day. All figures here have 10 MB or more.
`ModuleTrainer` has no rows with times, so it scores no rollout, and follows the decisions.

## Losses against central training

The test loss of [PyTorch modules](../docs/own-models.md#pytorch) with 17,000 to 36,000 parameters and the default recipe, at `77b8201e` to `adc7250d`, with one seed for each row.
In parentheses is the best loss of central training with Adam. One device has 1 GB a day and rounds of 1 s; the fleet has 10 MB, and three tiers.

| Run | Versions | MLP | TCN | LSTM |
|---|---|---|---|---|
| A real agent and cluster, on a nonlinear function | 450 | 0.053 (0.050) | 0.063 (0.059) | 0.046 (0.046) |
| `python -m tools.learning.modules`, one device, on generated traffic | 300 | 0.051 (0.050) | 0.050 (0.048) | 0.049 (0.049) |
| The same with 32 devices, for the worst width | 300 | 0.100 (0.096) | | 0.099 (0.097) |

After 300 versions, the TCN of the first row was still 17% above its central loss.
