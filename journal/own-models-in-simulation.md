# Own models in the simulator

## Problem

A user's model could be trained on a real fleet, but not judged before that.

## The factory's contract

| Option | Result |
|---|---|
| A new object from a snapshot of the rows, for each contact | Rejected: local tensors would not survive |
| One object for each device, with `get_telemetry` | Chosen. The built-in forecaster works the same way |
| `predict` for one origin, given only the rows up to it | Rejected: it cannot leak, but takes about 2,000 calls for each device and evaluation |
| `predict` for all origins | Chosen, with one more call that repeats one origin without the later rows |

The second call finds an index that is off by one, and statistics of the whole series that move that
forecast by over 0.1%. It does not stop a model that cheats on purpose.

The first surge flag was "the forecast exceeds the onset threshold". The example never reached it, and
the baselines are compared at the flag's false alarm rate, so the whole plot was zero. The flag now uses
the baselines' calibrated threshold.

The runner treats an `OSError` as a failed exchange and tries again, which would hide a user's missing
file behind a run without versions. Every call therefore converts exceptions into one `InputError`.

## evaluate

It uses the simulator's predictor and recorder. It reads only the sampled files, so its time does not
grow with the directory. With an export of 0.1.0 and Wi-Fi traffic, on two cores of a busy machine:
1.9 s for 4 files, 16 s for 100, and 25 s for 256 of 40,000.

## Rules and constants in 0.4.0

A model below 15,000 parameters needs `--daily-bytes`. `init` and `replace-model` refuse one whose checkpoint exceeds
1 GiB: it has 9 bytes per parameter (12 with an `index_limit` above 127), 4 more for each parameter of the narrowest
width, and up to 16 MiB. A single width thus allows about 80,000,000 parameters.

A forked process has the lock only once it calls `run_agent`, which raises `InputError` if another agent has taken it, or if another process has run one since `open_agent`.

| Name | Contract |
|---|---|
| The result | A trainer with one more method, `predict`. It survives simulated reboots and wipes, with its local tensors |
| `get_telemetry()` | The rows that the device has now. Call it in each method: it has none during `create_model`, and never a test row |
| `Telemetry` | Read-only `values[row, column]` with the target in column 0, `columns`, `timestamps` and `interval_seconds`. Values are not cleaned, and NaN marks a missing one |
| `predict` | Returns, for each of `origin_rows` of `telemetry`, the target `horizon_steps` rows later, in the target's unit. It is deterministic, and reads no row after an origin; each evaluation checks that for one origin |
