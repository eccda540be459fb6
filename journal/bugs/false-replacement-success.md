# A command reported another's replacement as its own

**Found by.** A model that tested the operator's tools.

**Symptom.** An overtaken `replace-model` dropped its settings, and an overtaken `--undo` claimed a model that did not
train. Both exited with 0.

**Cause.** Any new model version counted as the command's own, and an ordinary replacement has the same version record
as an undo or a rollback to version 0.

**Fix.** The command applies the settings that are not in force. A stored model says whether an undo has published it.
`rollback` fails after a replacement or another rollback since the version that it observed.

**Cost.** None.

**Test.** `test_command_applies_its_settings_if_another_one_publishes_its_model` and
`test_replacement_is_not_taken_for_an_undo_or_a_rollback_to_version_0`.
