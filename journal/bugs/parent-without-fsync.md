# Nothing could be saved on a mount point below squashfs

**Found by.** A model that tested the device agent, and one that checked assumptions about the kernel.

**Symptom.** A unit never enrolled, an announced address or a rotation stopped a device, and a node did not start, all
with `Invalid argument`.

**Cause.** The first write synced the parent of its directory. squashfs has no `fsync` for directories, and a parent
with mode 711 cannot be opened.

**Fix.** `sync_parent_directory` accepts `EINVAL` and `EACCES`, for agents and nodes.

**Cost.** None.

**Test.** `test_directory_is_writable_below_a_file_system_without_fsync`.
