# `--undo` stranded devices if the first manifest was large

**Found by.** A model that tested the operator's tools.

**Symptom.** A device that was enrolled after the replacement stopped training after the undo.

**Cause.** A first model's manifest may exceed what a device can download, and an undo did not check its size.

**Fix.** The undo is refused if a device has been enrolled since. Earlier devices have that manifest in their files.

**Cost.** Such a model then returns only from a backup.

**Test.** `test_undo_is_refused_if_a_later_device_cannot_download_the_manifest`.
