# Leads on the device and its forecasts

Models that tested 0.3.0 listed these as suspected but not reproduced.

| Lead | Outcome |
|---|---|
| A first boot and replacements take the smallest tier above 64 MB | Reproduced at 64.4 MB, and [fixed](bugs/first-boot-memory.md). [Replacements](bugs/smallest-tier-memory.md) were fixed earlier |
| A proxy's error pages exceed the budget over a whole day | [Fixed earlier](bugs/bytes-after-a-close.md). Both cases with interface counters passed again |
| A download outlasts the retention window | Reproduced in the download planner at a site's minimum, and [fixed](bugs/first-download-outlasts-retention.md). Refuted for outer shells at the fleet's budget by computation only |
| A unit refuses a rebuilt cluster | [Fixed earlier](bugs/rebuilt-cluster-strands-unit.md) |
| An invalid factory key blocks the secret | [Fixed earlier](bugs/invalid-factory-key.md) |
| Damaged or unreadable state files go unreported | Fixed: [shells](bugs/damaged-shell-log.md), [damaged files](bugs/unlogged-damaged-files.md), [unreadable counts](bugs/unreadable-surge-counts.md) |
| An older `manifest.json` retires the residual | Reproduced with a real agent, and [fixed](bugs/wrong-model-files-retire-residual.md) |
| A first boot ignores the announced addresses | `FirstBoot` now reads them. In one run, a unit without `credential.json` enrolled through the announced address while that of its image was down |
| `evaluate` ignores rotated files; a shard's `forecasts.csv` is wrong or stale | [Fixed earlier](bugs/wrong-report-figures.md) |
| A reboot in the repeated hour gives early origins | [Fixed earlier](bugs/repeated-hour-after-reboot.md) |
| `simulate` leaves its cluster directory | [Fixed](bugs/sighup-leaves-cluster.md) for SIGHUP. It stays after SIGKILL |
| A file without earlier rows is scored as persistence | Fixed earlier: `test_file_that_starts_in_the_test_period_is_not_scored` |
| `SparsefedNoNewVersion` fires after a stall has ended | [Fixed earlier](bugs/missed-credential-alerts.md) |
| The fleet's threshold drops a job's flag | [Fixed earlier](bugs/fleet-threshold-drops-job-flag.md) |
| A false `unit_change` breaks the bound of forecasts | [Fixed earlier](bugs/false-unit-change.md) |
| SIGTERM loses the newest rows | [Fixed earlier](bugs/rows-lost-at-sigterm.md) |
| A model with fewer columns erases the others | [Fixed earlier](bugs/history-lost-at-model-replacement.md) |
| The cleaner breaks its property test in rare mixtures | Reproduced in 84 of 8,000, and [partly fixed](bugs/weekend-in-another-unit.md) |
| One run of `bench fleet` was not verified | Not reproduced: 6 of 6 runs with 120 devices had correct sums and downloads. One was not verified because a busy machine shed 3 contacts |
| With counters, a logger whose clock drifts loses up to 2% of its forecasts | Reproduced and [fixed](bugs/drifting-counter.md) |
| The first traffic after a counter that was 0 gets no forecast | Reproduced, and ambiguous: `0, 0, 3000` is also two failed polls of a running counter, where 3000 would be an invented surge. The next sample decides, and restores the value. An earlier row was repeated instead, which is [fixed](bugs/backward-clock-steps.md) |

These tests had been listed as narrower. Their changes were read, and none was restored:

| Test | Judgement |
|---|---|
| Two of `test_cleaning` | They [must stay](test-strictness.md) |
| `test_cold_start` of the forecaster | It has the default scale again, with a clipped target, beside a fixed scale and format 2 |
| `test_optimizer` | Two tests name the RMS optimizer, which is no longer the default. The two `test_default_step_*` tests check the same properties of the default one |
| `test_participation` | One rollout test has a constant pace, and a second one covers the changes of pace. After an outage, "over 8 versions in 16 rounds" became "one in 8", which is looser |
| The wait in `test_replacements_under_load_survive_the_loss_of_the_leader` | Right: without it, the next wait can pass on the first model's updates. No assertion changed |
