# A node that started after a restore did not put its restrictions in force

**Found by** a model that tested the fix for [restrictions](../restrictions.md). It was a known issue.

**Symptom.** Only one node's directory had a site's sharing `none`, and that node started after the `restore`. The site kept uploading until the next restore. A
revocation, an erasure and a move behaved the same.

**Cause.** A node stores its pages when it starts, but only `restore` applied pages.

**Fix.** Once a restore has begun, a node stores each page that has something new together with a marker. Any node then applies the pages with the restore's own
rules, and deletes the marker. A setting that the operator has changed since has a higher serial, and stays. A revocation that the operator has repeated since is
not new, so the device's successor stays valid. `restore` reads the pages again after its first write, and starts over if a node has added one meanwhile.

| Option | Why not |
|---|---|
| Refuse a restore until every node has started | A lost machine would block it, or need an option that brings the bug back |
| Apply the pages before they are stored, without a marker | The device table is not ready then, and a restore may be in progress |
| Apply all revocations at each start | Only a backup shows which of them precede a reuse of their ID or key |

**Cost.** One more key in a read that each node already makes. Until the late node has started, the devices are served without its restrictions. A late revocation of
a unit that the restore has lost also revokes a unit that was enrolled under its ID since, which `replace-device` admits again. The contested exchanges of a late page
apply only from the next restore on.

**Tests.** `tests/backup/test_late_restrictions.py`.
