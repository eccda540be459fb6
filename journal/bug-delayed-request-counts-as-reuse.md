# A device's own delayed check-in counts as a reused secret (open)

**Found by** a model that tested the operator's commands.

**Symptom.** A check-in that arrives after the device has exchanged its secret fires `SparsefedSecretReused`.

**Cause.** It is the same request that the device would send if a copy had made the exchange.

**Rejected fixes.** Answering 409, so that only a second exchange counts, ends the promise that a second use gets 401.
Answering 401 without counting hides a real takeover, because an agent then sends no exchange. A false alarm was judged
the smaller fault.

**Test.** `test_delayed_request_of_the_device_itself_is_no_reuse`, which is expected to fail.
