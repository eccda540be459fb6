# One cut connection stranded a device behind a proxy with two IP addresses

**Found by.** A model that tested the device agent.

**Symptom.** The proxy's name had one dead IP address, and the device knew a retired gateway address. After one cut
connection it made 10 attempts in 180 s, and never tried the pair that had just worked.

**Cause.** A failure rotated both the gateways and the IP addresses. Behind a proxy all gateways share one list of IP
addresses, so two lists whose lengths have a common factor never reach some pairs.

**Fix.** `Router` repeats no IP address for a gateway until it has tried the others with it. A separate failover for each
gateway was rejected: it would try every gateway through the dead address first, and reach the backoff.

**Cost.** None.

**Test.** `test_each_gateway_is_tried_through_each_ip_address_of_a_proxy`.
