# A restore ended sharing none, a lowered budget and widening off

**Found by.** Three models, which tested access control, the operator's commands and first use.

**Symptom.** After a restore, a site with sharing `none` uploaded again and had its old budget, if the cluster was moved with `init --from`, if a named token had
made the change and the answering node was down or replaced, or if the site had been renamed. Widening `off` and a lowered budget of the fleet were always
lost. Two leads were confirmed too: a copy of the operator's directory replaced a node's newer record, and a unit that had moved before and after the backup
got its old location, which makes it delete its telemetry. A rename also dropped a site's budget and widening `off` without any restore.

**Cause.** `site-budgets.json` was a second mechanism beside the revocations, without their copying and merging. It had only two settings, by site name.

**Fix.** [One path for all restrictions](../restrictions.md). `--rename-sites` refuses a name that lacks any of them. `restore` has `--widening`.

**Cost.** One more range read and one more key in each such change. About 70 bytes in the metadata, each directory and each backup for every move of a device
and every device with sharing `none`. `configure`, `enroll` and `replace-model` download the pages. A restore fails, and names `--daily-bytes`, if the fleet's
lowered budget does not fit the backup's model.

**Tests.** `tests/backup/test_restrictions.py` and `tests/coordinator/test_restrictions.py`.
