# A remnant of 40 to 50% of the fleet kept training

**Found by** a model that tested the core.

**Symptom.** With 45% of the devices left, up to 16 more versions were published before training waited.

**Cause.** The quorum is 40% of a cohort, and only a round without a quorum, or every 16th, started a scan.

**Failed attempt.** A scan after each round with under half a cohort. It follows the publication, so one more version passes, and a
remnant's share of a single cohort can be anything.

**Fix.** A scan keeps each participant's next check-in, before which the device cannot become absent unless its site stops. At a
round's start and at its deadline, the leader counts the devices that are still certain. If they and the round's updates are each
under half of the peak, it scans, and raises the quorum before the seal.

**What cannot be fixed.** A device that is switched off sends nothing, so it counts until it has missed a check-in. The first test
required no version in the 7th round after the loss. But its 108 devices filled the cohorts of those rounds, and all 240 were
still on schedule, so a coordinator saw the same requests as from a whole fleet. Its replacement checks after each of 36 rounds
that no version was published once the records showed a remnant, and fails without the fix.

**Cost.** About one more scan in each half of the devices' contact period, within 2% of the leader's time. Near the threshold, a
scan can delay a seal by up to 2 s. If it takes longer, as above about 100,000 devices, that round is sealed without it.

**Tests.** `test_remnant_that_reaches_the_quorum_is_held_before_the_regular_scan` and
`test_remnant_is_held_in_the_round_in_which_the_other_sites_are_paused`.
