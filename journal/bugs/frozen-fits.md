# `evaluate` and `simulate` froze the fits that an agent renews

**Found by.** A model that tested forecasts.

**Symptom.** Only the first forecast of the test period equalled an agent's.

**Cause.** The simulator fitted once and predicted all test rows in a batch. An agent refits its regression at each row,
its guard every 12 rows, and its surge classifier and upper forecast every 72.

**Fix.** `AgentReplay` feeds the test rows to the agent's own `ForecastStream`, so no schedule is written twice. It gives
the final scores, those without a version, and `forecasts.csv`. The reference regression is then refitted at each row too,
because the gain would otherwise include that of refitting.

**Cost.** An agent assembles its whole history up to three times for a row: 25 ms with 2 days of history, 55 ms with 14
and 90 ms with 28, once with the model and once without. At that rate the 370,000 test rows of `make demo` would take over
11 hours of CPU time, against 6 minutes for the whole demo.

**What stays.** The replay is the default for telemetry files, and a long one is announced. A first limit of 2,000 test
rows left even the pilot's "exact comparison" (20 devices for a day) frozen. Generated telemetry needs
`evaluation.refit`, and otherwise says that its fits are frozen. Evaluations before the last, the
ridge baseline and the days that set the fleet's first threshold always use frozen fits. The earlier evaluations were at
first compared with the refitted reference, which understated their gain.

Frozen fits also found a weekly job in rows that an agent has dropped, and forecast 200 instead of 9. Those rows are now
missing from the view. That can change the published figures of sets with over 28 days or 12,096 rows before the test
period, which were not measured again.

**Measured.** The first 20 devices of `wifi`, 1 day, seed 51, 10,615 test rows, one run each on a busy machine:

| Fits | Gain | Log RMSE | Without a version | Reference | CPU time |
|---|---|---|---|---|---|
| Frozen | 9.8% | 0.1083 | 0.1125 | 0.1200 | 54 s |
| Refitted | 6.1% | 0.1069 | 0.1102 | 0.1138 | 841 s |

Refitting helps the reference more than the agent, so frozen fits overstate the gain here. A row costs 74 ms, and about
half of that is the fits of the whole history, which each row changes. The demo's rows would
take over 7 hours at that rate, so generated telemetry stays frozen.

**Failed attempt: refitting generated telemetry.** `scenarios/demo.toml` with 4 devices instead of 400 took 648 s of CPU time with
refitting and 17 s without, one run each on two busy cores. The gains were 2.6% and 2.8%. That is 0.11 s for each of 5,760 test rows. At that
rate, which was not run in full, `make demo` takes 11 hours, and the seven files in `scenarios/` take 6 to 18 hours each. More than 40% of the
run passed before its training started. The default therefore stays.

**Rejected.** A limit of 6,000 rows made a small simulation of the tests take 201 s. Refitting every 12 rows would cost a
twelfth, but still equal no agent. The fits cannot be updated incrementally: each row changes the scaling and the folds.

**Later.** [Incremental refits](../incremental-refits.md) replaced the replay and the frozen fits.

**Test.** `tests/simulation/test_agent_replay.py`. It replaces a test that compared with a newly started agent, whose
guard is newer than that of a running one.
