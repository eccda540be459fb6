# The kernel's filter could outlive the overload

**Found by** a model that read the shedding code, before its release. The window is below a millisecond in every 0.25 s of an overload, so it was shown only in a test.

**Symptom.** A ready node could drop a share of all new connections until its next overload or restart.

**Cause.** A gateway wrote the shared state first, and then changed the filter. Only that state kept the adjustments going. If the gateway was paused between the two steps,
another one could clear the state, and the late filter stayed. If it was killed before it detached the filter, the state was clear too.

**Fix.** A gateway that has attached a filter keeps adjusting until it has detached one itself. It detaches the filter before it clears the state.

**Cost.** None.

**Test.** `test_filter_that_a_paused_gateway_attaches_after_the_overload_is_detached`.
