# The anchors and the target

## Problem

The first target was half of the way from ridge to a central network. A device's own regression covered
three quarters of that without any bytes, and the `local` baseline was untuned and worse than that
regression. Neither could show whether federated training is worth its bytes.

## Decision

The target is 80% of the gain of the better central model: LightGBM or our network. Both train on the
pooled rows of at most 512 devices. LightGBM gets all of the network's inputs, and also absolute levels
and lags, which the product avoids so that it does not depend on the unit.

| Gain on the test period, % | wifi | cesnet | abilene | Generated, seeds 11 / 12 / 13 |
|---|---|---|---|---|
| The agent without a version | 5.5 | 1.0 | 1.6 | 5.3 / 4.0 / 3.4 |
| LightGBM per device | 7.4 | 0.9 | 2.0 | 9.1 / 7.8 / 7.0 |
| Central network, with the guard | 9.2 | 1.4 | 2.9 | 13.6 / 13.0 / 12.2 |
| Central LightGBM | 9.6 | 1.4 | 3.2 | 13.7 / 13.0 / 12.5 |
| Target | 7.7 | 1.1 | 2.6 | 11.0 / 10.4 / 10.0 |

- **Wrong guess:** that more training can only strengthen the central network. With 20 epochs it gained
  4.9 on `wifi` and 0.9 on `cesnet`, less than no model. Inside the training period, 1, 2.6 and 5.4
  epochs gave 8.4, 8.5 and 8.9 on `wifi`, so it has 5.
- LightGBM per device had gained 1.8 on `wifi` with the first format's regression and other inputs. With
  today's it gains 7.4, so much of the headroom is local.
- A tier of a real set has only 25 to 45 devices, so its target is noisy. Use the pooled one there.

## Tuning `local`

Guarded gain inside the training period after 128 sessions, from `tools.learning.local`; one seed.

| Learning rate | wifi: 1 / 2 / 4 steps a session | 50 devices of abilene: 1 / 2 / 4 / 12 |
|---|---|---|
| No network | 5.0 | 2.1 to 2.2 |
| 0.1 | 4.4 / 4.4 / 4.5 | |
| 0.35 | 4.4 / 4.7 / 5.2 | 1.8 / 1.7 / 2.2 / 1.5 |
| 1 | 4.9 / **5.6** / 5.5 | 2.3 / **2.7** / 2.7 / 3.0 |
| 3 | 5.7 / 4.9 / 1.1 | |

The preset has a rate of 1 and 2 steps. A rate of 3 with 1 step ties, but its neighbors are much worse.
This grid is smaller than the default's search, and the guard was revised between its rows.

## The rule in 0.3.0

A device that is more than two periods behind goes through anchors (every 32nd version). A fleet at
arbitrary versions therefore shares a few large differences, which a node computes once for all its
gateways, in a cache of about 512 MiB.
