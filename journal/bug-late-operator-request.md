# A late request undid later commands

**Found by.** Models that tested access, the operator's tools, histories and losses.

**Symptom.** A paused node or a stalled link delivered a request after later commands: a revoked token worked again, a
rollback was reverted, a replacement unit was revoked, a removed voter returned.

**Cause.** A client abandons an attempt and repeats it elsewhere, but the abandoned one was applied to whatever state it
found. Only settings, sites and models named the state that their client had seen.

**Fix.** `operations/change_guard.py`. Each change appends hashes of its subjects and values to a log, in its own
transaction, also if it finds them in force. A request names the last entry that its client has read, and fails after any
later one. A client that still waits repeats it, unless a later entry has set the same subject to another value.
Tombstones were not enough: a `release` that changes no record must still stop an earlier `quarantine`. At first, any
change made every other client retry: 8 clients with their own devices got 7 refusals per success. So changes of
different devices are now independent.

**Cost.** One more request, two more reads and three more writes in the transaction per change; up to 1,024 entries, of
about 18 bytes per device that they name. Of two overlapping commands that contradict each other, one now fails. A node
of 0.3.0 neither checks nor extends the log, and a request without the header is ordered only from its arrival.

**Open.** A delayed request without the header changed nothing when its client's close arrived with it. On a connection
that is still open, it undid a later `pause`. Its bytes equal those of a new request, so the only fix is to refuse every
request of the documented form of 0.3.0. `test_abandoned_requests.py` has both cases, the second as an expected failure.

**Test.** `tests/operations/test_request_order.py`, which takes the routes from a running node.
