# A device that restarted between attempts tried only its first address

**Found by.** A model that tested the device agent.

**Symptom.** After an outage, all attempts went to a dead address while the backoff grew.

**Cause.** The number of failures was saved, but the failed addresses and the timeout were not.

**Fix.** A start derives them from that number: the position among the addresses, among a name's IP addresses, and the
timeout.

**Cost.** After a restart in an outage, the first timeout can be 30 s.

**Test.** `test_device_that_reboots_after_each_attempt_reaches_its_last_address`,
`test_restarts_reach_every_ip_address_of_every_name`.
