# A revoked unit never enrolled with its newly registered key

**Found by.** A model that tested the device agent.

**Symptom.** After `revoke` and `provision` for another customer, the unit kept its old credential and history, and
every check-in ended with `revoked`.

**Cause.** The agent used its factory key only after status 401, and a revoked device gets status 200.

**Fix.** After a reply with the reason `REVOKED`, the agent tries its key once in the same contact. A reply to another
fingerprint now has that reason too, so this also works after `replace-model`. The nonce is not saved: the saved one
would have replaced the daily check-in with retries after each 401.

**Cost.** Up to 2,600 bytes and one `revoked_device` rejection for each check-in of a revoked unit. Agents before 0.3.1
still need a reset to the image.

**Test.** `test_revoked_unit_enrolls_once_its_key_is_registered_again`.
