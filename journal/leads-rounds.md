# Leads about rounds, clocks and status

Suspected wrong answers that testing models had not tried, and what a run or a reading showed.

| Lead | Outcome |
|---|---|
| One wrong clock at a cluster's creation, or a first reading that reaches only the leader | Reproduced and [fixed](bugs/wrong-clock-at-creation.md) |
| Budget days stay off midnight after a reboot with half of the nodes stopped | Reproduced and [fixed](bugs/stopped-non-voters-stop-the-clock.md) |
| A plan counted 91 of 200 devices that took part | Not reproduced: its script is lost. A search in that area found [a quorum that an outage raises](bugs/outage-raises-quorum.md), which is fixed |
| The alert for a bad model is up to 100 versions late | True only for a new forecaster that is worse than the regressions but not than persistence. Healthy pilots [send the same reports](bugs/new-model-rollback-advice.md), so no rule can be earlier for one and silent for the other. `status` has a notice meanwhile. Both cases pass in `tests/operations/test_fleet_guard.py` |
| An overrun on the wire shows as a spent budget | [Fixed earlier](bugs/hidden-budget-overrun.md); its tests pass |
| A device that its meter has stopped shows as silent | Named once its last report was above 90% of the budget. Below that, it sends what a dead device sends: [nothing](bugs/false-status-causes.md) |
| `metered_bytes` errs high after a power loss | True and documented, not run again. The flash has only the reservation, so the agent cannot know how much of it was sent |
| A restored meter is named only as a possibility | A reordered check-in is [the same message](bugs/false-status-causes.md) |
| The quality history loses late reports | [Fixed](bugs/late-quality-report.md) |
| Retired residuals appear only in the device's log | True and documented. No figure is wrong |
| `_read_records` evicts its own records | [Fixed earlier](bugs/resumed-download-needs-deleted-moves.md) |
| A wrong minority decides after a reboot | [Fixed earlier](bugs/wrong-clocks-renew-budget.md); its script passes |
| A site with a lower budget gets outer shells late in the day | Reproduced with scripted devices: at half of the budget, 66 of 150 assignments were narrower than the tier, and at a quarter 48 of 78. No budget or answer is wrong, and a smaller reserve risks the later contacts, so it is unchanged |
| A paused gateway holds a file's lock | [Fixed earlier](bugs/cache-stops-downloads.md); its tests pass |
| `/v1/staged-updates` omits unreadable updates | [Fixed earlier](bugs/staged-list-omits-updates.md) |
| A delayed `release` or `quarantine` | [Fixed earlier](bugs/late-operator-request.md) |
| A catch-up activates rejected weights | [Fixed earlier](bugs/download-of-rolled-back-version.md); its tests pass |
| A removed learner never rejoins, with `add-node` or a snapshot | Refuted: it rejoined in one run of each, as [the fix](bugs/removed-learner-never-rejoins.md) predicts |
| `_replace_data` crashes on a full disk | Refuted on a tmpfs with 0, 30 and 100 MB free. The voter kept its log, named the space that it needs, and rejoined once it had that |
| The dashboard's nine false statements | Fixed earlier: [causes](bugs/false-status-causes.md), [shares](bugs/hidden-budget-overrun.md), [tokens](bugs/cached-revoked-token.md). Their tests pass |
| The login, certificate import, midnight and model alerts were never seen in a browser | Tests in Chromium cover each, and pass. They show only an operator's quarantine, not an automatic one |
| A site accepts the time zone `Factory` | Reproduced: its hours were those of UTC. It is refused now, and a stored one keeps working (`test_placeholder_time_zone_is_refused_but_a_stored_one_still_works`) |
| Many viewers delay commands | Reproduced and [fixed](bugs/viewers-delay-commands.md) |
