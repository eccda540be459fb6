# Distinct access points merged into one

**Found by.** A model that tried files as other programs write them.

**Symptom.** With `name` and `hostname`, three units with the default hostname became one device.

**Cause.** The check for a second ID column ran only for the weakest aliases.

**Fix.** Any alias beside another one is refused. So is one name with several MAC addresses or serial numbers, unless
the column is called `device_id`. Those columns may have a prefix, as in `Ethernet MAC`, or be called `S/N`.

**Cost.** Such files need a renamed column.

**Test.** `test_two_possible_id_columns_are_refused` and `test_one_name_for_several_units_is_refused`.
