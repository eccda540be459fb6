# The cluster's own outage raised the automatic quorum

**Found by** a model that tested the core. After a stop of 35 s, the quorum of 30 devices rose from 12 to 15, and stayed there
although all 30 trained.

**Causes.** Devices in their backoff counted as missing from the peak. The new leader could also scan before it had recorded
the outage. And a round that reached the raised quorum started no scan.

**Fix.** Devices whose silence the outage explains start the wait for a remnant only if a version would be sealed without them,
or the plan would shrink. The leader drives no round until the outage is recorded. While training waits, each deadline has a scan.

**Failed attempt.** The first fix excused those devices until their backoff had ended. A model that tested it let 4 of 30 devices
return, which then trained alone with a quorum of 1, for up to 8 hours.

**What remains.** Devices in their backoff and dead ones are equally silent. So if under half of the peak is back at the first seal,
the quorum still rises, until half is. An outage under 30 s is not recorded, so with rounds under 15 s it can raise the quorum too.

**Why no fix exists.** Up to that seal, a fleet that will return sends the same requests as a remnant whose other devices are dead,
and a remnant must publish nothing. In a second attempt the backoff was also excused at the seal: 80 of 240 devices then published a
version, and their quorum fell from 5 to 3. Holding the seal without raising the quorum would be the same wait, with a false quorum
in the status. The wait is no longer than needed: the quorum rose from 5 to 118, and the round in which the others returned had 5
again and published a version.

**Third attempt.** While the outage excused the absent devices, the leader moved the deadline and left the quorum alone. The test
that is expected to fail then passed, but 80 of 240 devices still published nothing in 6 rounds, with a quorum of 5 in the status.
It was dropped, because it only hides the wait. That test now also requires a version. It thus asks of 80 devices what
`test_remnant_publishes_nothing_after_an_outage_of_the_cluster` forbids to 30 and to 108 after the same outage.

**Tests.** `test_quorum_is_restored_in_the_round_in_which_the_fleet_returns`,
`test_outage_of_the_cluster_does_not_make_training_wait`, `test_wait_ends_when_a_round_reaches_the_raised_quorum`,
`test_remnant_publishes_nothing_after_an_outage_of_the_cluster`.

**Fourth attempt, kept.** The two demands do contradict each other, so one had to go. Devices in their backoff now count as present, both for the
suspension and for the plan, until the backoff has ended: twice the outage, and 8 hours at most. The failed attempts had let the plan shrink to the returned
devices. It now keeps the whole fleet's quorum and pace, so fewer devices than that quorum publish nothing, and the others train no more often than before.
The price, if the others never return: 8 hours of 6 or 12 of 100 `wifi` devices took the gain from 8.62 to 8.09 or 8.36 (`experiments/rare_turns.py minority`, one seed).

**The interval was then cut to one period.** A loss of devices without an outage also takes up to one period to show, so a minority now gets no more after an outage than at any other
time: about one turn for each device. With 10 MB a day, an agent's backoff ends after 30 minutes at most, and the period is longer. With a small budget and a long outage,
training can still be suspended until half of the peak is back. `test_minority_trains_for_only_one_period_after_an_outage` replaces the test that forbade any version,
and is looser by that period.
