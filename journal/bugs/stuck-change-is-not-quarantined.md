# A stuck dense change is not always quarantined (open)

**Found by** a model that tested the quarantine with real agents. 0.3.0 has it too.

**Symptom.** A trainer repeated one honest change, multiplied by 10. Its updates were at the norm bound for about 40 rounds, and it
was not quarantined in 3 of 3 runs. Factors of 30, 100 and 300 were. The error was 0.338 with 4 such devices of 13, and 0.341
with none (one run each).

**Cause.** Error feedback sends other indices of the change each time, so consecutive updates have a cosine of 0 to 0.3.

**Reverted fix.** A stuck change never reverses the sign at an index. While a device's updates are large and 3 times the median, its sketch also
holds the last signs of 64 indices. An update that does not follow the fleet is `repeated` after 13 updates and 64 repeated signs without a reversal.

Updates were recorded at the gateway, and replayed through both rules. Faulty devices repeated an honest change, times 3 to 30.

| Recording | Stuck devices | Found without it | Found with it | Healthy quarantined |
|---|---|---|---|---|
| Real agents, 15,000 parameters | 5 | 1 | 5 | 0 of 9 |
| `cesnet`, 65,000 | 8 | 1 | 7 | 0 of 22 |
| Generated, 65,000 | 8 | 2 | 7 | 0 of 22 |

The two that were missed have the factor 3, and most of their updates are not large. No device was quarantined in recordings of
`demo`, `retry-storm`, `dense-downlink` and `cesnet` without faults.

**Why it was reverted.** A model that tested it ran 15 real agents with minibatch least squares, each change limited to a fifth of the
bound. Two healthy ones had other labels than the fleet, so their gradients were steady and reversed no sign either. Both were
quarantined in 2 of 2 runs, and their probes stayed anomalous. 0.3.0 quarantined neither. That removes the data that the model
lacks, whereas the missed fault had no measured effect.

**Other failed attempts.** The cosine with a running mean of the sketches was 0.18 to 0.65 for the missed devices, and up to 0.27 for healthy ones
with `norm_bound = 0.07`. One count of 96 signs, of 32 indices and at most 8 an update, found 15 of the 21, and failed the test.

**Tests.** `test_stuck_dense_change_is_repeated_despite_error_feedback` is expected to fail.
`test_persistent_dense_change_with_noise_is_no_anomaly` fails with the reverted rule.
