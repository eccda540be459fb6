# `bench round` ended with `"verified": false`

**Found by.** A model that tested the limits of `e6d7c404`: in 5 of 5 runs of the documented command, and with 15,000 parameters.

No sum or download was wrong. The benchmark's settings did not give the round that it then checked.

| Symptom | Cause | Fix |
|---|---|---|
| The default round had no version | Its quorum was 5,000, and the slot selected 4,998. Only one rank of each block has a turn, so a cohort differs from its mean by up to four devices a tier | `COHORT_MARGIN` is that bound |
| With 15,000 parameters, some devices of the widest tier got only two shells | The gateway reserves bytes for the day's later contacts, 2,400 each, whatever the model's size. The benchmark asks for one contact a day, but with a fixed round length the planner books a download every 4 to 5 hours | Its budget includes the overhead of seven contacts |

The second depends on the round's time of day, so 30 updates of 100 devices passed, and 50 of 400 failed. A first guess, that the download came in pieces, was wrong.
A reserve for one later contact was too small.

**Checked.** No cohort was below its quorum in 300 slots each of about 100 pairs of counts, with 3 to 1,000,000 devices and up to 40,000 updates.
Real runs were verified with 15,000 to 400,000 parameters, each for 50 of 400 devices, 1 of 3,000, and three rounds with 20 of 23.

**Cost.** The budget at real size grows by 0.2%.

**Test.** `tests/benchmark/test_round_cohort.py`.
