# A healthy device of a tiny model was quarantined

**Found by** the model that made [small models' updates count](small-model-not-screened.md).

**Symptom.** With 1, 2 or 3 values in an update, healthy devices whose updates are large were quarantined.

**Cause.** One value repeats, or hits a rarely used index, by chance. The screen gave that the weight of an update of hundreds.

**Fix.** Below 6 values, a device's sketch also counts the values in its anomalous updates, minus those in its other large
ones. An anomaly is reported from a count of 12 on. Larger updates are assessed as before.

**Cost.** Such faults are found later. The screen got the top 1% of 30 generated residuals for 60 rounds, in 12 seeds, with no
fault or with 5 stuck, constant or noisy devices:

| Values per update | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Healthy devices ever quarantined, of 1,260, before | 45 | 12 | | | | |
| The same now | 0 | 0 | 0 | 0 | 0 | 0 |
| Faulty devices quarantined, of 180 (before: all, at 1 and 2) | 178 | 180 | 180 | 180 | 180 | 180 |
| Median updates until then (before: 4 to 5) | 17 to 20 | 10 to 11 | 8 | 7 | 6 to 8 | 4 to 5 |

**Test.** `test_only_faulty_devices_reach_the_quarantine_score_with_few_values`.
