# From counters to a width

**Problem.** Nothing read an access point's counters or acted on a forecast. The documented signal, the surge flag, knows no
capacity, and does not say when to narrow.

**Decision.** A state machine without I/O takes loads and warnings, and a hook runner moves the link toward its width. The newest
sample widens at 80% of the capacity, because a saturated link shows no more than 100%.

**Method.** `python -m tools.closed_loop`: real agents on veth interfaces, `tbf` at 2 or 20 Mbit/s, 4 s bursts of 6 Mbit/s, rows
of 1 s, a 15,000-parameter model, on two shared cores. Each line is one run. The rule was developed on these same bursts.

| Warning | Bursts | `forecast`: wide, dropped | Nearest `reactive`: wide, dropped |
|---|---|---|---|
| A probability from `upper_forecast`, above 0.1 | Every 24 s | 100%, 0% | 77%, 7.1% |
| The calibrated probability, above 2.5 times the share of congested rows | Every 12 s | 41%, 8.0% | 41%, 8.1% |
| That, or `forecast` above 80% of the capacity (chosen) | Every 12 s | 65%, 0.0% | 65%, 8.5% |
| The same | Every 24 s | 27%, 7.1% | 35%, 6.6%; or 20%, 8.3% |
| The same | Random, 12 s apart on average | 42%, 7.0% | 39%, 7.5% |
| The same | Random, 24 s apart on average | 22%, 7.4% | 18%, 8.0% |

Without widening, 51 to 60% were dropped.

**What failed.** A forecast without skill gives the share of congested rows, so a fixed threshold below that share never narrows.
The calibrated probability then stayed at 0.19 before a burst that the point forecast had learned (5.0 against a capacity of 2). A
period of 24 rows was not learned within 420 rows. [The threshold was lowered later](calibration.md), on real traffic; the runs here have the factor 2.5.

**Periods of its own.** The regression reads 12 single rows, and otherwise hours, days and weeks, so no amount of rows teaches it a period of 24.
Autocorrelation inputs gained nothing for the forecasts on five sets. So the decision looks for a chain of equally spaced onsets of overload, and
accepts one that chance would give under once in 100 onsets. Its constants were set before any run, and never changed.
On the newest 1,000 rows of up to 25 series, it warns in 2.0% of `abilene`'s calm rows, 92% of them rightly (11% by chance), in 0.03% of `wifi`'s, and never on `cesnet`.

| Bursts | `forecast`: wide, dropped | `reactive` with holds of 1, 4 and 7 s |
|---|---|---|
| Every 17.3 s | 44%, 2.5% | 30%, 8.5%; 48%, 10.0%; 64%, 9.5% |
| Every 24 s | 34%, 0.0% | 23%, 8.4%; 37%, 8.9%; 48%, 9.0% |
| Every 37 s | 25%, 1.0% | 15%, 7.1%; 23%, 5.9%; 31%, 13.2% |
| Random, 12 s | 62%, 4.8% | 52%, 7.8%; 73%, 3.9%; 88%, 2.1% |
| Random, 24 s | 19%, 6.7% | 16%, 6.4%; 25%, 4.8%; 32%, 7.3% |
| Random, 24 s, another seed | 13%, 9.9% | 12%, 3.5%; 16%, 4.0%; 20%, 10.4% |
| Starved: every 17.3 s | 46%, 6.0% | 28%, 16.2%; 47%, 18.1%; 66%, 16.4% |
| Starved: every 24 s | 40%, 0.0% | 21%, 20.6%; 35%, 17.5%; 42%, 22.8% |
| Starved: every 37 s | **18%, 19.6%** | 15%, 8.3%; 22%, 7.9%; 33%, 12.4% |
| Starved: random, 24 s | 13%, 15.3% | 12%, 11.0%; 15%, 13.3%; 19%, 17.0% |

Each line is one run, with 15 agents on two cores that other programs also used. The starved runs had 20 agents beside tests. A late sample probably moves an
onset by over a row, which breaks the chain. A longer hold cannot drop more, so the reactive agents show the noise: up to 7 points. **These runs cannot rank the
policies on random bursts.** The loop of `tests/access_point/test_closed_loop.py` has no such noise. With 240 rows and six seeds, `forecast` at equal time wide lost as
many bursts as `reactive` in four, and about one fewer in the fifth. In the sixth it lost half as many, but was wide for longer than any of the holds. A job whose
onset another burst hides loses its chain: with random bursts every 60 rows, 63% of all onsets had a warning, although about 71% were the job's.

**An exit under libfaketime.** With `DONT_FAKE_MONOTONIC=1`, libfaketime 0.9.10 makes every `time.sleep` of Python 3.11 fail with `EINVAL`, also in a program of one line.
That matches an agent's exit with "Invalid argument", and has nothing to do with `--interface`.

**Cost.** At 300 s rows, an agent took 0.064% of a core without samples, 0.103% with `--interface`, and 0.110% with a hook too (60 s,
one run). Hooks start with `posix_spawnp`, because importing `subprocess` took 0.2 MB.

**With the lower threshold.** At `c76384b2`, with `--seconds 450`, seeds 11 to 22, and four runs at a time on seven cores:

| Bursts | `forecast`: wide, dropped | `reactive` with holds of 1, 4 and 7 s |
|---|---|---|
| Every 12 s | 67%, 0.0% | 39%, 9.0%; 66%, 9.0%; 93%, 8.0% |
| Every 17.3 s | 46%, 0.0% | 28%, 8.0%; 46%, 8.7%; 63%, 8.7% |
| | 47%, 0.0% | 27%, 8.4%; 45%, 8.1%; 63%, 8.6% |
| Every 24 s | 38%, 0.0% | 21%, 6.4%; 33%, 8.9%; 46%, 8.8% |
| | 39%, 0.0% | 22%, 6.4%; 35%, 6.6%; 48%, 6.4% |
| Every 37 s | 25%, 0.0% | 13%, 7.4%; 20%, 8.3%; 27%, 8.1% |
| Random, 12 s | 52%, 5.2% | 40%, 7.7%; 61%, 5.7%; 75%, 2.8% |
| | 38%, 4.1% | 32%, 6.3%; 47%, 5.1%; 60%, 4.2% |
| | 62%, 5.4% | 35%, 8.3%; 56%, 6.2%; 70%, 5.3% |
| Random, 24 s | 19%, 3.5% | 17%, 6.3%; 25%, 6.7%; 34%, 4.8% |
| | 19%, 4.8% | 17%, 8.0%; 30%, 6.7%; 40%, 3.7% |
| | 22%, 2.4% | 16%, 8.2%; 25%, 5.5%; 32%, 5.8% |

`forecast` is no worse in any run. Its lead on random bursts has no known cause: they cannot be forecast, and the reactive agents differ by up to 2.5 points from noise alone.

## Rules and constants in 0.4.0

| The link is | When |
|---|---|
| `wide` | The newest sample or row is above 80% of the capacity. A saturated link never shows more than 100% |
| `wide` | `forecast` is above that too, or `congestion_probability` is above 1.1 times the share of stored rows that exceed the capacity (at least 0.08, at most 0.5). Either holds until the forecast's row has ended |
| `wide` | From 2 rows before such a load is due again, if it has recurred with one period (±1 row) more often than chance explains: 4 to 8 times. That ends after at most 8 missed runs |
| `wide` | For `--minimum-hold-seconds` (3 intervals) after any of those |
| `--default-width` (`narrow`) | Without a load for 3 intervals and 10 s, or for the first 5 s; if the rows at the start are over 20 minutes and 2 intervals old; when the agent exits |
| `narrow` | Otherwise |

`make test-virtual-radios` runs the agent and that hook with hostapd 2.10 and a station, on virtual radios under Linux 6.12. It needs
`qemu-system-x86`, `kmod` and `xz-utils` on Debian 12. Virtual radios model no airtime, and nothing has run on a physical one.
On idle cores, the station stays associated. With the emulator starved of CPU, it missed 2 of 5 switches, and was back within 0.4 s.

`python -m tools.closed_loop` sends the same bursts through `tc` to real agents. With a burst every 17.3, 24 or 37 rows, `forecast` dropped 2.5, 0.0 and
1.0% of the packets, and `reactive` 10.0, 8.9 and 5.9% at about the same time wide. On random bursts, they differ by less than the runs' noise. An agent that is
starved of CPU can miss a period. Each figure is one run.

Only one call runs at a time, and forecasts never wait for it. After `--hook-timeout-seconds` (10), its process group is killed. A failed
call is repeated after 1, 4 and 16 s, and then only when the decision changes. `sparsefed status` shows it as the fault `hook`. After
SIGKILL or a power loss, the link keeps its width until the agent starts again.

The service runs as the user `sparsefed` in hostapd's group `network`, and limits the agent's private memory (`RLIMIT_DATA`) to 60%
of the RAM. That user may change the channel width, but may not run `tc`. Backups omit the stored telemetry.
