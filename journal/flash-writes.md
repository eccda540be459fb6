# Flash writes

Release 0.3.1 [removed the rounding](bugs/rounded-changes.md) that this page describes, and its experiment.

At full width, the released agent wrote 448 MB a day at the block device: 405 for the residual, 21 for
the model and 21 for small records. The limits are 100 MB, and 15 MB in the 128 MB tier. The small tier
is the hard one again: at 43 contacts, it has 350 kB for each, and a rename costs about 70 kB on ext4.

## The residual

A dense residual cannot be stored exactly in under a byte per parameter, and truncating it would lose
produced mass. So the local change is rounded first, as a function of that change alone, and is
appended with its update. The residual is the exact sum of a snapshot and that log.

The guess was that random rounding would bury the top k in noise. But changes have heavy tails: at full
width the median is 0 units and the 99th percentile 4. First trial: wifi, 24 devices, 12 hours,
16,250,000 parameters, a tuning split, and 4% nonzero values.

| Rounding | Relative error of a change, narrowest and widest | Gain, % |
|---|---|---|
| None | | 8.86 |
| To the nearest multiple | 0.09, 0.04 | 9.11 |
| **Random, without bias** | 0.39, 0.05 | 9.17 |

Both take 0.2 to 0.4 bits per parameter. The nearest multiple was rejected because a tensor with only
small gradients would never train. The final density is 3%, or a fifth of a small slice. Gains after a
day with 24 devices on the test split, for seeds 1 to 3 (`NONZERO_FACTOR=100` turns it off in a sweep):

| Parameters | Data | Exact | Rounded |
|---|---|---|---|
| 16,250,000 | wifi | 7.21, 6.70, 7.43 | 7.25, 6.83, 7.27 |
| 16,250,000 | Generator | 9.96, 10.13, 10.06 | 9.98, 10.18, 10.11 |
| 1,625,000 | wifi | 7.63, 7.22, 7.58 | 7.57, 7.33, 7.54 |
| 1,625,000 | Generator | 9.22, 9.68, 9.42 | 9.24, 9.50, 9.25 |

The real-size rows are from before the automatic pace and the narrow rounds.

The worst input is a dense change of equal magnitudes (`experiments/device/rounding_noise.py`). The
remaining distance to the optimum went from 0.458 to 0.464 with exact gradients, and from 0.422 to
0.517 with noisy ones.

At first only slices above 180,000 values were rounded. With 1,625,000 parameters the smallest tier
then wrote 34.5 MB a day, more than at real size. It now writes 5 to 8 MB.

A damaged last entry looks like a torn append, and is dropped as never produced. If a verdict for it
exists, it was not torn, and the loss of the residual is reported as before.

## Small records

The meter, schedule, transfer number and verdict are overwritten in place: 8 kB each, and about 12 kB
for the modification times of a burst. Alternating between two slots would take 4 kB, but a flipped bit
in the newer slot would then roll the meter back unnoticed. So both copies are written, one after the
other.

## Results

`experiments/device/flash_writes.py`, in MB a day. Downloads were 1.7 to 2.1 MB a day.

| Design | Tier | Contacts | Days |
|---|---|---|---|
| 4% density, a rewrite every 24 updates, plain shell snapshots | 128 | 48 | 17.5, 18.9, 19.3 |
| A rewrite every 64 updates or 12 MB, deflated shell snapshots | 128 | 43 | 13.7, 15.4, 14.6, 13.8 |
| **And 3% density** | 128 | 43 | 13.2, 14.6, 14.0, 12.9 |
| | 128 | 32 | 10.3, 10.5, 11.1, 10.3 |
| | 256 | 43 | 19.1, 23.3 |
| | 512 | 43 | 44.5, 54.3, 55.8 |
| The same with dense noise as the change | 128 | 43 | 13.3, 14.9, 14.4 |
| | 512 | 43 | 71.0, 79.0, 78.0 |

With the first day's larger updates (`--first-day`), a first day writes 13.5, 19.0 and 39.0 MB by tier. The
smallest tier writes 12.3 MB with 1,625,000 parameters and 14.7 with 162,500. A second such day would write
15.3 MB at real size, because it contains a rewrite, so that pace must not last longer.

The price is the replay of the log at each update: about 4 ms an entry for the narrowest slice.

## With the exact residual and its second `fsync`

The documented command was run again at `900ea18d`, once each. The earlier figures are from before `cd6ecb7f`, which added an `fsync` to
each logged update. Other fixes lie between the runs too, and the spread between runs was not measured.

| Parameters | Tier | Before, MB a day | After |
|---|---|---|---|
| 16,250,000 | 128 | 67, 37, 26, 20 | 66.1, 37.7, 26.8, 20.3 |
| | 256 | 79, 58, 75, 84 | 82.3, 59.5, 82.6, 95.7 |
| | 512 | 83, 105, 177, 174 | 86.0, 95.2, 163.6, 214.7 |
| 1,625,000 | 128 | 19, 14 | 20.0, 15.2, 13.5, 13.6 |
| | 512 | 46, 45, 44, 46 | 50.6, 44.7, 44.9, 43.6 |
| 162,500 | 128 | At most 16 | 15.8, 15.0, 15.0 |
| | 512 | At most 38 | 34.5, 40.1, 34.8 |

## Rules and constants in 0.4.0

A model of 180,000 parameters or more appends each change, compressed, to a log. A smaller model, or a dense change, writes 1 to 4 bytes per
parameter at each contact.
