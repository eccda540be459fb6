# Memory and flash on the device

The target is half of the tier's memory at 16,250,000 parameters. Figures are from
`sparsefed bench device` unless a line says otherwise.

## One buffer for the weights, the change and the residual

At full width, each float32 or int32 array is 65 MB. Published weights, trained weights and residual
would be 195 MB, on top of 45 MB for the interpreter and 16 MB of lattice. Mapping the residual does not
help, because mapped pages count. So the residual is never resident: the trained weights become the
change in place, the change becomes int32 in place, and the stored residual is added chunk by chunk.
With one more copy for the published weights, the 512 MB tier peaked at about 200 MB. Outside training
only the lattice is resident, and each forecast computes the weights from it.

## The smallest tier is the hard one

The guess was that the widest tier would be. But imports alone take 40 MB of 64, and the narrowest
slice has 1.49 million parameters, not the sixteenth that the plan assumed. The benchmark forecasts
between training steps, which at first needed both copies of the weights.

| Change | Peak RSS, MB |
|---|---|
| First version | 63.9 to 64.7 |
| Calibrate the surge flag only while idle | 64.2: the peak moved to the local regression's temporaries |
| Fixed `M_MMAP_THRESHOLD` of 64 KiB, 256 KiB or 1 MiB | Within the noise of 0.5 MB, and training 20 to 50% slower. Rejected |
| No huge pages for NumPy | No change. Rejected |
| Parse responses without `http.client`, which imports `email` (1.3 MB) | 62.9 to 63.6 |
| The benchmark adds a second contact, which reads the residual | 64.0 |
| No `np.median`, `np.unique` or interpolated quantile, which import `numpy.ma` (1.0 MB) | 63.0 |
| The same code in a fresh Debian 13 installation, with Python 3.13 | 70.8 |
| **No second copy: compute the published weights again for the subtraction** | 57.1; 65.1 on Debian 13 |

The small savings were the wrong approach. On Debian 13 the anonymous memory was the same 39 MB, but 30
instead of 23 MB of the same libraries were mapped, probably because of larger page-cache folios. A
margin of 1 MB cannot cover that.

The second copy had been kept so that every forecast came from a published version. Without it, a row
that arrives during training is forecast with the weights under training, and its line says so. Two exact
alternatives were not built: packing the change into int16 meanwhile frees only 3 MB, and writing it to
flash adds a write of the residual's size for each such row.

### The last megabytes on Debian 13

In a debootstrap installation with Python 3.13.5 and NumPy 2.6, the peak was 66.0 to 66.4 MB, of which
32 MB were file pages. NumPy's main extension alone had 10 MB resident.

| Change, each on top of the last | Peak RSS, MB |
|---|---|
| One gradient chunk at a time, the regression's design matrix by fold, the error ratio in batches of 32, and no `zoneinfo`, `ipaddress` or `unicodedata` | 65.1 |
| A forecast frees its training set before it builds its inputs | 64.8 |
| **Weights of 4 to 32 MiB in their own mapping** | 64.2 to 64.5; 64.7 with NumPy 2.4 |

The mapping matters more than the benchmark shows. With 400 further forecasts, one of two processes
without any of these changes grew to 68.8 MB, because the freed weights' range in glibc's heap had been
split. With the mapping, four of four stayed at their first peak, and an idle agent holds 6 MB less. It
costs page faults: the median forecast went from 10 to 15 ms, and from 17 to 28 ms in the 256 MB tier,
on a loaded machine.

The limit of 64 MB is still missed there. Telemetry batches of 8 instead of 64 KiB would save 0.5 MB, but
the first batch decides the date order. Without `shutil`, which `tempfile` and `argparse` both import, it
would be 0.4 MB less. `madvise` could drop library pages after the start, but they are clean and
reclaimable anyway, so only the figure would improve.

### With the added inputs and the surge classifier

These figures are from a real `sparsefed device` process with Debian 13's Python, over 2 to 5 contacts
with a new row every 0.3 s. Results stayed identical, by a digest of forecasts and trained weights.

| Change, each on top of the last | Arrays at the peak, MB | Peak RSS, MB | With 10 columns |
|---|---|---|---|
| Start | 6.7 | 65.6 | 77.9 |
| One series for a forecast instead of three; stacking without a second copy; batches drawn first, so that the training set is freed | 4.5 | 65.0 | 71.3 |
| The surge inputs are built after the distances are freed | 3.5 | 64.1 | 74.2 |
| `malloc_trim` before each forecast | | 62.8 to 64.4 | 70.4 |
| `urllib.parse` only with a proxy | | 61.5 to 62.3 | 69.9 |

Halving the arrays gained little at first, because 3.5 MB of free heap stayed resident beside the
mapped arrays. An `M_MMAP_THRESHOLD` of 16 KiB gained 1.3 MB, and made a forecast 50% slower. A forecast
went from 0.100 to 0.049 CPU seconds on a busy machine; a quarter of the rest replays the surge flag.

### With three series for each forecast

`experiments/device/peak_memory.py` found 64.7 MB with 2 columns and 67.6 with 10 on Debian 13. The guess
was that the three series overlap, but they are built in turn. With 10 columns, 27.9 MB were file pages,
21.8 imports, 6.0 weights, 1.5 lattice, 1.9 telemetry, 4.1 arrays and 2 free heap. Every phase was within
about 1 MB of the peak, so a saving in one phase gains little. Forecasts and weights stayed identical.

| Change, each on top of the last | Peak RSS, MB | With 10 columns |
|---|---|---|
| One fold's Gram matrix at a time, the regressors once, and no copy of unchanged telemetry | 63.9 to 64.5 | 65.5 to 66.2 |
| `malloc_trim` before the surge inputs | 63.6 to 63.8 | 65.5 to 66.2 |
| The lattice stays deflated between uses | 62.8 to 63.4 | 64.5 to 65.3 |
| **It inflates into a mapping, and the heap is trimmed before each use of the weights** | 62.2 to 62.7 | 63.9 to 65.4 |

The deflated lattice had about 0.1 MB after three versions, and grows as the model trains. The page faults
cost more time than the regressors saved: in three alternating runs, a forecast went from 96 to 112 CPU ms to
104 to 127, and a calibration from 0.8 to 0.9 s to 0.9 to 1.5.

| Rejected | Result |
|---|---|
| `M_MMAP_THRESHOLD` of 11 KiB | 0.4 MB less with 2 columns, for over twice the time |
| `M_MMAP_THRESHOLD` of 4 MiB | Up to 30% faster, but 1.2 MB more with 10 columns |
| Rolling means one vector at a time | Within the noise |
| Packing the trained weights while a forecast builds its inputs | Not built. About 3 MB less (computed), but every prediction would need two phases |

All of that is with 30 days of rows. The follower also kept expired lines, up to 50,000, so an agent grew for
half a year. It now frees them if the dates are in order. With 180 days, the peak fell from 64.3 to 62.8 MB
with 2 columns, and from 73.9 to 66.5 with 10 (Debian 12: from 70.4 to 62.6). So ten columns still miss the
limit on Debian 13.

### With the quantile branch

With 10 columns, 60 days and a file that is replaced at each row, the peak lay on either side of 64 MB. The guess was the parsing. A trace of the
resident size at each function's return showed that reading was 2 MB below the peak: the fit for training, and that for the error report, each lay beside
the 6 MB of weights, and so did the inflated lattice. Three alternating runs on one core, Debian 12, without cached bytecode:

| Change, each on top of the last | Peak RSS, MB |
|---|---|
| Before | 64.6, 64.2, 63.0 |
| [Inputs only for the newest rows](row-cost.md); no `shutil` (0.5 MB); no `\N{...}` in a literal, whose compilation loads `unicodedata` (0.7 MB); `mmap` from 96 KiB | 63.2, 61.7, 62.9 |
| **The samples are drawn before the weights exist, and the lattice is streamed** | 60.9, 60.8, 61.7 |

The peak is now a gradient step. A block's refit still lies beside the weights if its row arrives during training. That is one row in up to 256; it was not
measured, and should be near the second line. The first stream used `gzip`, which also changed the snapshots on flash, because they share the
function. A test caught that.

## Calibration in steps

Calibrating the surge flag takes 1,024 forecasts: 1 s at full width with OpenBLAS, so it ran in one
piece. With a NumPy built without BLAS it took 68 s, during which no forecast was printed and the busy
signal was ignored. It now runs 32 rows at a time while the agent is idle. Each step computes the weights
and the local regression again, so the total with OpenBLAS rose from 0.1 to 0.4 s in the smallest tier.

## Flash writes

[A later design](flash-writes.md) replaced this one for large models.

The first version rewrote every shell and the residual at each contact.

| Change | 128 MB tier, per contact | 512 MB tier |
|---|---|---|
| Residual as int32, whole shells (computed) | 7.4 MB | 81 MB |
| Each residual chunk in the narrowest integer type | 4.7 MB | 42 MB |
| Shells as a snapshot and a log of differences | 3.3 MB | 20 MB |

A later, higher learning rate moved most full-width chunks of the benchmark from int8 to int16, which
makes the last figure 33 MB.

A verdict is its own 11-byte file. Rewriting the residual for each refusal was never built: the refused
payload is added when the next update reads the residual anyway.

Encodings of a full-width residual (`experiments/device/residual_encoding.py`). After 64 contacts, the
median magnitude was 23 units and the 99th percentile 132, so nearly every chunk needs int16:

| Encoding | Size | CPU to encode |
|---|---|---|
| Narrowest type per chunk | 33.0 MB | 0.01 s |
| int8 with escapes (size computed) | 16.8 MB | |
| Zigzag byte planes, deflated | 14.0 MB | 0.52 s |
| **Low bytes as they are, the rest deflated** | 16.7 MB | 0.10 s |

The first comparison stopped at 16 contacts, where most chunks still fit int8 (17.0 MB against 16.3 with
escapes), and wrongly concluded that only deflating everything would help. Escapes cost 3 bytes or more
for each value above 127, and the residual is already at that edge, so they would degrade quickly with
other telemetry. In the benchmark, the chosen encoding took the 512 MB tier from 796 to 411 MB a day, with
no visible change in the time from check-in to upload.

## I/O errors

The agent repaired torn logs and deleted damaged files while it started, so a full or read-only flash
ended it before its first forecast. Now loading a shell writes nothing. A log whose end is unknown, after
a power loss or a failed write alike, is replaced at the next write instead of extended. Treating an
unreadable file as lost would have been simpler, but one transient EIO would then discard a residual or a
day's budget. So the agent retries, and sends nothing meanwhile.

## The peak with the row log and format 4

With ten columns and a file that is replaced at each row, six runs had a `VmHWM` of 62.8 to 64.9 MB. Parsing later files in batches of 8 kB instead of 64 kB gave
61.3 to 64.0 in 14 runs. With the agent pinned to one core, 14 runs had 63.6 to 64.6. The kernel's per-CPU counters probably omit more pages the more cores a process
has used, so the pinned figures are the better ones, and the limit of 64 MB is not met. Not importing `bz2` and `lzma`, which `shutil` loads, would save 0.45 MB.

## Rules and constants in 0.4.0

The residual is exact, so the writes depend on how many weights a change moves. A model of 180,000 parameters or more appends each
change, compressed, and rewrites its residual when that log reaches 12 MB or 4 bytes per parameter. A smaller model, or a change
of dense noise, writes 1 to 4 bytes per parameter at each contact. Performance has figures.

To stay within 64 MB, the smallest tier fits to at most `40,320 / max(columns + 3, 5)` rows. An unfinished download is saved every 256 KiB.
