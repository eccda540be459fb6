# A device's own delayed check-in counted as a reused secret

**Found by** a model that tested the operator's commands.

**Symptom.** A check-in that arrived after the device had exchanged its secret fired `SparsefedSecretReused`.

**Cause.** It is the same request that the device would send if a copy had made the exchange.

**Fix.** It gets 409. Nobody reads the response to an abandoned request. A second holder does, and sends an exchange with
its own nonce, which gets 401 and is counted. A check-in of an earlier agent release than the record's still gets 401 at
once. Answering 401 without counting was rejected: it hides a real takeover, because an agent then sends no exchange.

**Cost.** A device that comes second makes one more request. A copy that only sends check-ins gains nothing, but raises no
alert. A check-in that is delayed across both an upgrade of its agent and the exchange still counts.

**Tests.** `test_delayed_request_of_the_device_itself_is_no_reuse`, `test_device_that_comes_second_to_a_copy_proves_the_reuse`.
