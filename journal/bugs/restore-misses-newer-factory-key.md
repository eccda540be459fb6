# A factory key from after the backup took over a revoked device's replacement

**Found by** a model that tested the operator's tools.

**Symptom.** A device got a factory key after the backup. After `restore --revoke ID` and `enroll --replace-revoked`, a repeated
`provision` gave the old unit's key to the replacement.

**Cause.** Nothing that survives the restore has that key, so its row equals that of a new unit.

**Fix.** For each ID that is named without a key, `restore` also records that its key is unknown. `provision` skips a row that would
add a key to such an ID. `replace-device`, which asks for one key explicitly, still registers it.

**Cost.** The true key of a replacement from `enroll` needs `replace-device` too, which is a new enrollment. The skipped key does not
count as revoked, because it may be that true key: a row that gives it to another ID is accepted without a notice.

**Tests.** `test_unknown_key_of_a_revoked_device_does_not_take_over_its_replacement` and
`test_only_replace_device_gives_a_key_to_an_id_whose_revoked_key_is_unknown`.
