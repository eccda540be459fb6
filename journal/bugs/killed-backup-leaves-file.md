# A killed `backup` left its temporary file for good

**Found by.** A model that checked 0.3.1.

**Symptom.** After SIGKILL, `.NAME.XXXXXXXX.tmp` stayed beside the output, with up to the size of a backup. The same held for
`export`, reports, and the files of a rotation, which hold secrets. A killed `restore -` left `piped-backup-*` in `$TMPDIR`.

**Cause.** Only an exception handler deleted these files. Blobs, a device's directories and its forecast file already had a cleanup.

**Fix.** `write_with_cleanup` writes to an `O_TMPFILE`, and links and renames it once it is complete. Without that flag, as on NFS,
the file is `.sparsefed-XXXXXXXX.tmp`, and a later write in that directory deletes it if it has not changed for an hour. That also
covers a kill between the link and the rename. The copy of a pipe has no name.

Deleting by the output's name was rejected: the documented name has the date, so it never repeats. `write_atomically` still uses a
named file, so that the durability of blobs and device state depends on nothing new.

`init` and a node's small state files have [their own entry](killed-init-leaves-file.md).

**Cost.** One more `fsync` and one listing of the directory per output. Without `O_TMPFILE`, a backup that is suspended for over an
hour fails if another command writes to its directory.

**Tests.** `tests/backup/test_killed_commands.py`.
