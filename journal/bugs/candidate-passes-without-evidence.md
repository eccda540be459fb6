# An outage or a short step promoted a candidate that a tier had never scored

**Found by** a model that tested rollouts.

**Symptom.** A rollout waited for one tier's reports. After a node's restart of 10 s, it was promoted with "6 of 0 sampled devices". With
`--step-hours` of 8 s, it was promoted after 49 s.

**Cause.** The expected reports were those of the devices of the last three contact periods, so an outage made any set of reports representative.
The timeout was six steps, and passed a candidate whatever tiers had reported. An outage counted as time in an operator's rollout.

**Fix.** A device is expected unless it was silent for the week before the start. The timeout is at least 12 hours, and passes nothing while a tier
lacks its quarter. In every rollout, time counts only while five comparing devices make contact.

| Option for the gate, if a tier stays missing | Outcome |
|---|---|
| Open it at the timeout, as without any reports | The head would serve on that tier untested |
| Cancel, and offer the next candidate | A tier that never scores would freeze the fleet for good |
| **Wait, and open it after 7 days** | Chosen |

The first fix let a tier of under five devices delay a pass only until the timeout, because it has no test of its own. An outage of 12 hours then still passed
a candidate that such a tier had never scored, so the exception is gone.

**Cost.** If over three quarters of a tier are removed without `revoke`, the gate waits for up to a week. A tier whose only device has lost its telemetry
causes that wait each time, until the device is repaired, pinned or revoked. `rollout status` names the tier. If over three quarters of the fleet are
offline, an abort waits for the timeout.

**Tests.** `test_outage_of_a_tier_passes_no_step`, `test_outage_of_all_devices_neither_passes_a_step_nor_counts_for_it`,
`test_short_step_does_not_shorten_the_timeout`, `test_tier_of_a_few_devices_must_report_also_after_the_timeout`, `test_gate_waits_a_week_for_a_tier_that_does_not_report`.
