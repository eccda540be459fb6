# A stuck dense change was not always quarantined

**Found by** a model that tested the quarantine with real agents. 0.3.0 has it too.

**Symptom.** A trainer repeated one honest change, multiplied by 10. Its updates were at the norm bound for about 40 rounds, and it
was not quarantined in 3 of 3 runs. Factors of 30, 100 and 300 were. The error was 0.338 with 4 such devices of 13, and 0.341
with none (one run each).

**Cause.** Error feedback sends other indices of the change each time, so consecutive updates have a cosine of 0 to 0.3.

**Fix.** A stuck change never reverses the sign at an index. While a device's updates are large and 3 times the median, its sketch also
holds the last signs of 64 indices. An update that does not follow the fleet is `repeated` after 13 updates and 64 repeated signs without a reversal.

Updates were recorded at the gateway, and replayed through both rules. Faulty devices repeated an honest change, times 3 to 30.

| Recording | Stuck devices | Found before | Found now | Healthy quarantined |
|---|---|---|---|---|
| Real agents, 15,000 parameters | 5 | 1 | 5 | 0 of 9 |
| `cesnet`, 65,000 | 8 | 1 | 7 | 0 of 22 |
| Generated, 65,000 | 8 | 2 | 7 | 0 of 22 |

The two that were missed have the factor 3, and most of their updates are not large. No device was quarantined in recordings of
`demo`, `retry-storm`, `dense-downlink` and `cesnet` without faults.

**Failed attempts.** The cosine with a running mean of the sketches was 0.18 to 0.65 for the missed devices, and up to 0.27 for healthy ones
with `norm_bound = 0.07`. One count of 96 signs, of 32 indices and at most 8 an update, found 15 of the 21, and failed the test.

**Cost.** Up to 259 more bytes in such a device's record. During an upgrade, a gateway of 0.3.0 finds no similarity to that longer sketch.
A healthy device with a steady gradient and such large updates can look stuck: with the norms of a fifth of the devices at a time set to the
bound in those three replays, 1 of the 53 healthy ones was quarantined, and none before.

**Tests.** `test_stuck_dense_change_is_repeated_despite_error_feedback` and `test_persistent_dense_change_with_noise_is_no_anomaly`.
