# A busy unit never enrolled

**Found by.** A model that tested the device agent.

**Symptom.** A provisioned unit made no contact while its busy file existed.

**Cause.** Its wait had no deadline.

**Fix.** It waits for two rounds, as an enrolled device does.

**Cost.** None.

**Test.** `test_busy_unit_enrolls_after_two_rounds`.
