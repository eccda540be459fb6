# A second set of weights on the device

**Problem.** A rollout needs the device to train at the head, forecast with an earlier version, and score a third. The smallest tier
had 2 to 3 MB to spare, and one float32 slice takes 5.6 MB.

## Where the sets are

| Option | Memory at real size, 128 MB tier | Outcome |
|---|---|---|
| Resident lattices | 1.4 MB for each set (computed) | Not built: two sets exceed the limit |
| A mapped file | The same pages count in RSS, and a read error is SIGBUS | Not built |
| Deflated copies on flash, streamed at each use | None between uses | Chosen |

A copy is made when a shell leaves an assigned version, so it needs no download. Each file names its version, and the slots have fixed names.
There is no index that a power loss could contradict. `Agent.model` became the served weights, and the trained ones moved to `Agent.head`,
so that programs written for 0.3.1 obey a pin.

A forecast during training used the weights under training. With an assignment, that would put an untested head into use. Larger tiers load the
served weights beside them. The smallest one has no room, and at first forecast without a version for those minutes. With the gate on by default, that was every
training of a healthy fleet. It now computes the two large kernels from the deflated copy, 108 rows at a time, and gets the same outputs.

## Scoring

The scorer replays the new rows at a check-in, on the blocks that forecasts use. The figures are CPU time for 36 rows, 15,000 parameters and
9 days of history, on a busy machine.

| Variant | ms a call |
|---|---|
| With the surge flag's false alarms, under the profiler | 187 |
| With false warnings of congestion instead, under the profiler | 58 |
| That, without the profiler and after other speed-ups, three runs | 31 to 35 |
| The same without keeping the block's fits, as on a real device | 70 to 78 |

- The first version counted the surge flag's false alarms. It fitted a classifier for each set, which was two thirds of the time. The flag's threshold
  also holds its rate whatever the weights are, so the count says little.
- Both sets get one fixed guard, with 90% for the model. A fitted guard exists to hide bad weights, and needs 384 more rows through each network.
  It was not built. The cost is that scores overstate the harm in use.
- Most of what remains is the series of the history, which no set of weights changes.

## Memory

`python -m experiments.device.peak_memory --column-count 10`, Python 3.11 and NumPy 2.4, on a busy machine. `--rollout --version-count 2` adds a capacity, impact
counts, and a shadow that is scored at each contact. It also runs about four times as long, and the peak grows with the contacts.

| Code | Peak RSS, MB |
|---|---|
| Before rollouts, several models and privacy (`b3cb077e`) | 60.4, 60.8, 61.0 |
| With all three | 62.8, 64.3 |
| `statistics` imported only for local privacy, and later changes of the forecaster | 61.3, 61.6 |
| With `--rollout`, before and after that | 64.7; 63.9 |
| Also a trimmed heap after training, smaller chunks in top-k, and no fits kept by the scorer | 64.4 |
| Also an unfinished calibration released when training starts | 62.4, 63.0, 63.1 |

The wrong guess was that scoring is the peak. Sampling the stack showed 61 to 62 MB there. The peak is training, and it was 1.5 MB higher in those contacts
that began while a calibration was suspended with its inputs. The second to last row did not show a gain by itself: runs differ by more than 1 MB.
The margin is under 1 MB. With `--interval-seconds 60` and 2 columns, the peak was 60.9 MB, and 63.5 with `--rollout`. With the streamed kernels and `--rollout`, it was
62.0 and 62.7, and with 10 columns 63.4 (63.2 with 5-minute rows). Those few runs misled: 4 of the next 13 with 10 columns peaked at 64.0 to 64.5. The streamed forecast took at most 62.4.
The peak was the update log's entry, which was copied for its append. Without that copy, and with that hour's smaller temporaries in the log's replay, six runs took 61.5 to 62.7.

The 512 MB tier holds two slices while it trains. It peaked at 252 MB with 2 columns, and at 217 MB with 10 once the heap was trimmed before each slice (one run each).

## Rules and constants in 0.4.0

On the wire:

A reply to a check-in has a `ServingAssignment` unless the head serves. The device saves it before it applies any part, and keeps a copy
of each shell that leaves an assigned version. A check-in lists those copies. For a version that a shell has passed, the gateway sends a **backward part**,
from the shell's version to the earlier one, which yields a copy and does not move the shell.

After the reply, the device serves the first of these that it holds: the candidate if it is to use it, the assigned version, the last assigned version, the head.
