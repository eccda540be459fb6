# A short export was forecast again if its predecessor was copied to `FILE.1`

**Found by** a model that tested the fix for [two rotations](rows-lost-or-repeated-at-reboots-and-rotations.md) with a real agent. No release had it.

**Symptom.** An exporter ran `cp FILE FILE.1`, and rewrote `FILE` with its last 8 rows. Four new rows gave 32 lines, and the fault `wrong_dates`.

**Cause.** The follower now reads a new `FILE.1`, and then took `FILE` for its continuation, as after a rename. Up to 12 lines of such a file are never an export.
If `FILE` was also a new inode, the copy was read from its start.

**Fix.** A `FILE.1` that has the follower's position is a copy. It is read from that position, and `FILE` then counts as replaced.

**Cost.** None.

**Test.** `test_copy_of_the_previous_export_repeats_no_row`.
