# `restore` advised an upgrade while a node had not joined

**Found by.** A model that tested the operator's commands.

**Symptom.** With a non-voter that had not started on the emptied disks, `restore` failed at once: "the backup needs the
release that wrote it on every node; upgrade them first".

**Cause.** A release becomes active once every member has registered. The route answered 404 for any inactive release.

**Fix.** It answers 404 only if a member has registered an earlier release. Otherwise it answers 503 and names the missing
nodes, so `restore` waits for them for 30 s. It cannot go on without them, because one might have an earlier release.

**Cost.** None.

**Test.** `tests/backup/test_unjoined_nodes.py`.
