# A device gave up a working model for one that it could not run

**Found by.** A model that tested the agent with `replace-model`.

**Symptom.** The device retired its residual and deleted its weights. Then the agent exited, or its forecasts stopped for good. It took `--undo` to an enrolled
model whose column the device lacks, a target that a source of samples has never measured, or another manifest for an own program's added model.

**Cause.** Each path had its own exception to the check. An offer of the enrolled files' model was not checked at all. A source of samples compared only the names
in the last sample of this process, NaN included. An added model was checked with a fresh source, or, in an own program, not at all.

**Fix.** The host of the running model decides, on every path. Only a program that has already started with the new model's files is not asked. A program without
`check_model` still follows its files.

- A new target needs a recent value: in the last 256 samples, at the end of the sample file, or in the last day of a CSV file. A device that has rows of its
  target but no sample since its start waits for one. A missing feature in samples is no reason to refuse: the default model runs like that without hostapd.
- An own added model is probed: its factory gets a temporary agent with the new manifest, and then the running agent again, because programs keep that argument.
  Asking the running trainer's `set_manifest` would strand a factory that builds its module from `agent.manifest`. So would asking the default model's host.
- A model that is not running has nothing to lose, so its first offer is accepted as before.

**Cost.** A device with standard input or `--interface` that makes its contact before its first sample downloads the manifest again at a retry. A refused own
model's trainer is created again, at most every 900 s. A trainer that fails only in `train` is not detected.

**Test.** `tests/models/test_unusable_models.py`, and the first four tests of `tests/samples/test_schema_changes.py`.
