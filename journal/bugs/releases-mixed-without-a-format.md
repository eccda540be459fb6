# Nodes and commands of 0.4.0 met values that they could not read

**Found by.** A model that ran one node, and then the commands, of the released 0.4.0 with later nodes.

**Symptom.** The old controller crash-looped on the metric `day_error`, and the old `status` and `backup` ended with a traceback. The old `restore` got
status 500 for a backup with an added model. The fixtures of 0.4.0 hid this: later code had written them, and none had rollout estimates.

**Cause.** No format or release number had changed. 0.4.0 would also drop new fields at its next write, such as the end of a promotion and the names of
removed models, and its `restore` ignores the recorded restrictions.

**Fix.** The release is 0.4.1, with metadata format 5, SQLite schema 6 and backup format 8.

- 0.4.0 checks the format only at its start. So the migration also renames the clock's key, without which a running node has no view. Renaming the
  settings was rejected: 0.4.0 would then ask for a restore.
- The membership keeps version 4. With 5, a node of 0.4.0 that was down would fail to decode its peers' reports, before it reaches the clear error.
- The client names its release in a header, and the first request of a backup or a restore checks it. The client recognizes older nodes by a missing route.
- The evidence has `day_estimates` and `day_site_harms`, which a client of 0.4.0 skips.

**Cost.** The upgrade stops all nodes once, and scheduled backups need the new release. A backup or a restore makes one more request.

**Tests.** `tests/compatibility/`, with fixtures that 0.4.0 has written, and `tools.upgrade_check`.
