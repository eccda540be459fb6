# Behind a proxy, a device without a meter waited for a day, or got the wrong diagnosis

**Found by** a model that tested devices. With a proxy's host name, the time query failed with "2000 are left" and was not
repeated. With any proxy, `status --device` advised looking for packet loss.

**Cause.** The agent waited until the exchange and the tunnel fitted, but not the name lookup, and the meter could only wait for
one grant. The tunnel's bytes were added to the counts by whose equality with the budget the ledger recognizes a lost meter.

**Fix.** The wait includes a due lookup, also for a renewal and a first boot, and lasts as many grants as the exchange needs.
A lost meter reports exactly its budget.

**Cost.** Such a query needs two grants: 76 minutes of uptime at 10 MB. An agent of 0.3.0 still gets the wrong diagnosis.

**Tests.** `test_lost_meter_asks_for_the_time_through_a_proxy`, `test_lost_meter_waits_for_as_many_grants_as_the_exchange_needs`.
