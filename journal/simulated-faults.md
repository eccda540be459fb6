# Faults on a simulated clock

Node faults last real seconds, while the simulated clock can pass a day in less. Four things went wrong on
paper or in the first runs, and each changed the design.

## A backoff takes no real time

A device whose gateway is down backs off in simulated time, which passes at once. In a 4 s outage it would
retry through its whole budget day.

| Option | Verdict |
|---|---|
| Hide the failure: block inside the socket until the cluster is back | The agent's retry path would never run against a real failure. |
| Sleep for the backoff in real time | Faithful, but a backoff of one round costs minutes. |
| Let the request fail, then wait until the cluster answers one read | Chosen. The device pays for one failed exchange and fails over. |

A test kills the only node for 4 s while a round collects, and requires 85% of a healthy run's updates.

## The run would end before its faults

A fault starts only after the previous recovery, and a recovery needs a commit, which needs the clock.
Holding the clock during a fault would leave the cluster without load. Letting it run would spend the whole
scenario inside the first fault. Now a fault may use half of the simulated time until the next one, and the
run continues past its end until the last recovery is measured. The final evaluation stays at `days`.

## A merge is too short to hit by polling

At 65,000 parameters, seal to merge takes about 5 ms and merge to publication 5 ms. Polling the status
cannot hit that, and a switch in the product that waits for a fault would test other code than users run.

The injector follows the leader's log every 0.2 ms, sends SIGSTOP to the controller when the phase's first
event is the last line, and reads the log again. If a later event is there, it resumes the process and
waits for the next round. A test confirms from the logs that the last event before each restart was the
phase's. The log lags the metadata store, so a `publish` fault can also fall just after the transaction was
sent, which is the most interesting case anyway.

## A reboot at a random time tests nothing

A device is in a contact for about 1% of the day, and almost all of that is training. A reboot therefore
arrives as a Poisson process but fires at a random one of the next 32 writes or socket operations: before
a write, after it, or inside an append. After it, every write raises, so that `finally` blocks cannot save
what a real power loss would lose.

## What the first schedules found

| Finding | Cause |
|---|---|
| A node drained and exited after a pause | After SIGCONT, CPython's `sigtimedwait` returns an uninitialized result if its timeout has passed. |
| The audit reported a double charge | A lost reply had assigned three shells, and its repeat only two. The ledger was right, and the audit's allowance too small. |
| A charge for bytes that never moved (seed 17) | A check-in that came too late in the round was answered without recording its transfer number. The device moved on, and a delayed duplicate of the check-in was then charged. |
| Attached shards could not enroll | With a fixed cohort and round length, the planner rejected the fleet while it was still growing. |

## The dense downlink needed a larger model

The first scenario had 1,000 devices, 65,000 parameters and cohorts of 500. The `naive` preset barely
starved: 9,984 updates against 12,462, and an error of 0.4055 against 0.3982. I had expected the union of
500 updates of 1% to cover nearly every weight, but devices mostly pick the same indices, so an exact delta
was only 2 to 5 kB, and 83% of the default's bytes were headers. At 400,000 parameters payloads dominate,
as they do at real size, and the exact delta is 18 times the bounded one.

## The included scenarios before 0.4.0

Recorded at `80b6d587`. `sparsefed simulate scenarios/NAME.toml --output-directory DIR`: one run each, on a busy machine. No run had a violation.

| Scenario | Result |
|---|---|
| `retry-storm` | 948 updates applied, 860 repeated requests, and at most 27,054 of 40,000 wire bytes per device-day. Gain 9.7% |
| `merge-crash` | The next commit came 1.3 to 9.2 s after each of the seven faults. Gain 11.4% |
| `dense-downlink` | Deltas of at most 1,622 bytes. 125 refusals over budget; 55 rounds committed and 3 aborted. Gain 13.6% |
| `dense-downlink-naive` | Deltas of up to 37,064 bytes. 224 refusals over budget; 10 rounds committed and 48 aborted. Gain 9.6% |
