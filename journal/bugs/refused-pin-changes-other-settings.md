# `configure` failed on its pin, but changed the other settings

**Found by** a model that tested the operator's commands.

**Symptom.** `configure --quorum 7 --pin-version 999` exited with an error, and the quorum was 7.

**Cause.** The pin is a request of its own, which followed that of the settings.

**Fix.** The command first sends the pin with `dry_run`, which validates it like the real request. The opposite order would only move the fault to a refused setting.

**Cost.** One more request, and an optional field. A rollback between the two requests can still refuse only the pin, and the error then says so.

**Test.** `test_commands_name_the_cause_of_a_refusal_and_a_new_model_drops_all_names`.
