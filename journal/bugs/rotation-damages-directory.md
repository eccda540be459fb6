# A rotation left its configuration directory unusable

**Found by** a model that tested the operator's commands.

**Symptoms and causes.** Run as root in a node's directory, a rotation replaced the secrets with files that only root
could read. Of overlapping `rotate operator-token` commands, one with a late response saved a token that had been replaced.

**Fix.** In a configuration directory, root gives a file the owner of the one that it replaces, or else of its
directory. All rotations take the directory's lock, as that of the certificates did.

**Cost.** A token's rotation waits for a certificate rotation in the same directory.

**Tests.** `test_rotations_by_root_keep_the_owner_of_the_directory`, which only root can run, and
`test_rotation_waits_for_another_command_in_the_directory`.
