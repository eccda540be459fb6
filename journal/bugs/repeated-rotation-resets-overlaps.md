# A retried secret rotation reopened earlier secrets

**Found by.** A model that tested the operator's commands.

**Symptom.** After a lost response, the command repeated its request. `remove-node` then admitted devices without a key,
and `rotate cluster-secret` extended an earlier secret's overlap from 60 s to 30 days.

**Cause.** A request with the current secret meant `--overlap-only`, and a repeat has that secret too.

**Fix.** `--overlap-only` has its own field. Without it, the current secret only restarts the last overlap, as in 0.3.0,
whose commands send the same request for both. With it, any other secret is refused; before, it was installed.

**Cost.** `--overlap-only` of 0.3.0 resets no earlier overlap, and admits no device without a key after `remove-node`.

**Test.** `test_repeated_request_of_a_rotation_reopens_no_secret`.
