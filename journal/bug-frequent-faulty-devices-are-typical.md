# A faulty minority that sends most updates is not quarantined (open)

**Found by** a model that tested the quarantine with real agents of three tiers.

**Symptom.** With `round_seconds` set, the 6 agents of the 128 MB tier, of 15, sent large noise from the gateway's start on. None was
quarantined in 3 of 3 runs.

**Cause.** The screen takes its medians over updates, and those devices sent 61% of them. Agents of 0.3.0 were still found as
`repeated`. Why current agents are not is unknown; the rounding of the residual from 180,000 parameters is suspected.

**Not tried.** Medians and a reference that weigh each device equally.

**Test.** `test_noise_of_a_minority_that_sends_most_updates_is_unrelated`, expected to fail.
