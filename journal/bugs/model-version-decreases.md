# `model_version` decreased

**Found by** a model that read the manual, and reproduced by one that tested devices. Installing the files of a repeated
enrollment took `model_version` from 18 to 11. Losing the state file `epoch` did the same.

**Cause.** Only that file held the offset that a restore or a new model adds to the published version.

**Fix.** The file `version-offset` holds a second copy, and the larger one counts. A state of an earlier release gets it
at its next contact. The shells' files were rejected as its place, because a restore deletes them.

**Cost.** One more small write for each restore or new model.

**Test.** `test_version_does_not_decrease_when_the_epoch_file_is_lost`.
