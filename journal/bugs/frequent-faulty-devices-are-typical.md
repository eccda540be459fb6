# A faulty minority that sent most updates was not quarantined

**Found by** a model that tested the quarantine with real agents of three tiers.

**Symptom.** With `round_seconds` set, the 6 agents of the 128 MB tier, of 15, sent large noise from the gateway's start on. None was
quarantined in 3 of 3 runs.

**Cause.** The screen took its medians over updates, and those devices sent 61% of them. Agents of 0.3.0 were still found as
`repeated`. Why current agents are not is unknown; the rounding of the residual from 180,000 parameters is suspected.

**Fix.** The medians weight each update by its tier's period. With equal periods they are unchanged. In one run of the reproduction script,
the faulty devices were quarantined, and no healthy one. One entry for each device was rejected: in a large fleet, the last 64
updates come from 64 devices anyway.

**Cost.** With unequal periods, the medians rest on fewer updates.

**Test.** `test_noise_of_a_minority_that_sends_most_updates_is_unrelated`.
