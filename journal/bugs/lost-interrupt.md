# A simulation went on after Ctrl-C

**Found by.** The test suite, in one of four runs.

**Symptom.** SIGINT arrived during the enrollment. The command printed nothing about it, and trained on.

**Cause.** Not identified. Some code must have discarded the `KeyboardInterrupt`, as finalizers and some extension
modules do.

**Fix.** After a signal, `simulate` raises the interrupt again each second, unless one is being handled.

**Cost.** None.

**Test.** `test_discarded_interrupt_is_repeated_but_spares_the_cleanup`.
