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
of 0.3.0 neither checks nor extends the log.

**Without the header.** At first such a request was ordered from its arrival, so on a connection that was still open it
undid a later `pause`. Its bytes equal those of a new request, but its connection does not: the client has sent it after
the handshake or the previous request. `operations/connection_order.py` reads the last change at those times. After a
conflicting one, the answer is 503, which the documentation of 0.3.0 tells a client to repeat. The response closes the
connection, so that a client's own sequence of changes never meets that 503.

That costs a shared read per connection and per API request, a handshake per change without the header, and one repeat
if another client made a conflicting change while a persistent connection was idle. The read does not delay the handshake,
because probes must work without a quorum; it counts if it ends within 2 s, and otherwise an earlier one is used. So a client
with a timeout below 2 s, or behind a proxy that ends TLS, still needs the header.

**Test.** `tests/operations/test_request_order.py`, which takes the routes from a running node, and
`test_abandoned_requests.py`.

A model that tested the revocations found that a delayed row still revived the key that a skipped row of `provision` had revoked.
Any transaction that records a revocation now supersedes earlier enrollments
(`test_delayed_row_does_not_revive_the_key_of_a_skipped_row`).
