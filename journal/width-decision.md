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
period of 24 rows was not learned within 420 rows. The thresholds are not tuned on real traffic.

**Cost.** At 300 s rows, an agent took 0.064% of a core without samples, 0.103% with `--interface`, and 0.110% with a hook too (60 s,
one run). Hooks start with `posix_spawnp`, because importing `subprocess` took 0.2 MB.
