# Restrictions that outlast a restore

**Problem.** A restore returns the cluster to its backup. That must not undo a revocation, an erasure, sharing `none`, a lowered budget or widening `off`. In
0.4.0, revocations had pages that every node and the operator keep, and the sites had a second mechanism, `site-budgets.json`. Testers broke only the second:
`init --from` did not copy it, a restore read it on one node, a copy of a directory overwrote it, and it named neither widening, nor the fleet, nor a device's
site.

**Decision.** All restrictions are pages in `revocations/`. Every holder already merges those, and backups and `init --from` already carry them.

- A page of **settings** has the operator's last value of a site's or the fleet's budget, widening or sharing, with a serial. The transaction that changes the
  setting writes it, also if the value is unchanged. The highest serial decides, so an entry can lift a restriction.
- A **placement** has a device's site, location and sharing. An enrollment writes one if a backup may have other values, so an ordinary new device has none.
- A restore takes the stricter of the backup's value and the recorded one. It puts each device at its recorded site.
- A restore records its own options, but not the backup's values. Otherwise restoring an old backup would bring a lifted restriction into a newer one.

| Option | Why not |
|---|---|
| Copy `site-budgets.json` in `init --from`, and read it on every node | The file has no order. A stale copy either loosens a site or brings back a lifted restriction, and a copied directory replaces the newer file |
| Deny-only pages, like revocations | A lifted restriction would return at every restore |
| A snapshot of all settings with one serial | After a restore with an incomplete directory, the next snapshot would supersede the restrictions that it lacks |
| Let the recorded value always win | A directory can lack the last change, and then its older value would loosen the backup |
| Let the device remember that it had `none` | It cannot tell a restore from an operator who resumes sharing, and the gateways would still raise its budget |
| One page per change | 25,000 sites would mean 25,000 files, which each change reads |

These were compared by reasoning, and only the chosen one was built.

**Size.** Settings are in 16 buckets by the hash of the site, and one for the fleet. A change replaces one page, and every holder merges the pages of a bucket,
so there are at most 17 files. A lifted setting keeps only the hash of its site. Placements are never merged, and take about 70 bytes each. An erasure deletes
those of its device.

**Serials** are the wall clock in microseconds, or one more than the highest known serial. The clock matters only between two clusters that lack each other's pages.

**Upgrade.** `site-budgets.json` becomes entries with the serial 0, and is deleted. The first start also records the settings that are in force. A scan then
[records the placements](bugs/upgrade-records-no-placements.md).

**Limits.** A node adds its pages when it starts. If the only directory with a restriction is that of a node that starts after the restore, the restriction
[applies from then on](bugs/late-node-restrictions-not-applied.md).
