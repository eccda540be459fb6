# A new pin dropped finished days of the impact figures

**Found by** a model that read the code of the rollouts.

**Symptom.** A device's finished days never reached `status --impact` if its site was pinned before its next contact.

**Cause.** A pinned device is in no group, so the gateway ignored its counts. The device deleted them on the reply.

**Fix.** The gateway adds a pinned device's finished days, each under the group in which it was counted. That costs nothing.

**Test.** `test_pin_keeps_the_days_that_were_finished_before_it`.
