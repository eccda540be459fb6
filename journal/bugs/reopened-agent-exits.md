# `replace-model` ended an agent whose telemetry file had a fault

**Found by.** A model that tested the device agent.

**Symptom.** An agent that forecast despite a missing column exited with status 1 after a replacement.

**Cause.** Reopening the agent in its process applied the checks of a start to the file.

**Fix.** Only the first host of a process applies them.

**Cost.** None.

**Test.** `test_replacement_does_not_end_an_agent_whose_file_has_lost_a_column`.
