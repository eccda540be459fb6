# `second_moment_decay = 0` gave an infinite step

**Found by** a model that looked for stalls. Two chosen updates sent a one-element tensor to `index_limit`.

**Cause.** The Kronecker step divides a momentum by the root of the centered second moment. Without decay, one deviation
of 0 makes that root 0, and a one-element tensor's damping with it.

**Fix.** That step uses a decay of at least 0.01. A floor on the root was rejected: the step would still be huge.

**Cost.** None at a decay of 0.01 or more.

**Test.** `test_step_stays_finite_without_second_moment_decay`.
