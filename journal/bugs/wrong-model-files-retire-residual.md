# Other model files made a device retire the residual of the model in force

**Found by** a model that tested the device, by reading. A run with a real agent confirmed it: after `replace-model`, a
firmware upgrade installed an older `manifest.json`. At its next contact the device dropped its residual and its shells,
although the cluster's model had not changed.

**Cause.** Every accepted offer retired the state, and a gateway offers its model whenever the device's manifest differs.

**Fix.** The file `epoch` names the model that the state belongs to. If that is the offered one, the device installs only
the manifest. Its pending update gets its verdict at the next check-in.

With a manifest of another size, it also logged its intact shells as lost. It now logs only the wrong files.

**Rejected without a trial.** Keeping the received manifest in force over newly installed files. A user's own program
expects the manifest that was installed with it.

**Cost.** None. Until that contact, the device still forecasts without the model.

**Test.** `test_residual_survives_the_files_of_another_model`.
