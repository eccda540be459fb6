# A model offer was sent whatever the device had left

**Found by** a model that tested devices. A program that could not use the new model got its manifest of 24 kB at each quick
retry, and reached 111,410 of 100,000 bytes without any fault.

**Cause.** Only downloads were limited by the count in the check-in, and an unusable offer was retried like a network error.

**Fix.** An offer that does not fit has an empty manifest, and the agent then waits for its budget. Leaving the offer out
would make every release stop its forecasts, whereas an agent of 0.3.0 takes an empty manifest for an unusable one and keeps
its model. Retries of an unusable offer are spaced so that the manifest takes about a tenth of the budget.

The first attempt also withheld the forecaster's manifest of 850 bytes from a device with a lost meter, which then could not
leave a broken model until the next day. A manifest that the margin covers, with its retransmissions, is now always sent.

**Cost.** Otherwise, a device that has nearly spent its budget moves to the new model on the next day.

**Tests.** `test_interface_counters_stay_within_a_spent_budget[offers]`,
`test_device_with_a_lost_meter_gets_only_a_small_manifest`.
