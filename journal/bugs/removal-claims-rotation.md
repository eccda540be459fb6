# A repeated `remove-node` reported a rotation that had not happened

**Found by** a model that tested the operator's commands. After `--keep-credentials` or Ctrl-C, the repeat printed "its credentials are
rotated", and the removed node's token still worked. The node's certificates had been moved to it instead of copied.

**Cause.** The command deletes `nodes/NAME/*.pem` last, and took their absence as proof of the rotation.

**Fix.** It creates `nodes/NAME/` before the removal, and `nodes/NAME/rotated` after the rotation. Only that file ends a repeat.
`add-node` and a new removal delete it.

**Test.** `test_deferred_rotation_of_a_removal_needs_no_file_of_the_node`.

**Cost.** A repeat for a node that an earlier release has removed rotates once more.
