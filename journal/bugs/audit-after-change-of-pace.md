# The audit reported an overcharge after a change of the pace

**Found by.** The test suite's short campaign, seed 1, in one of three runs.

**Symptom.** "2491 bytes charged, 389 more than its distinct transfers cost". The history shows a check-in whose reply was
lost, and its repeat at version 49, where the pace changed. The repeat had 1,548 bytes of parts and an upload of 554. The
ledger had 1,548 + 943, and 943 is the first day's upload at that width: each was charged once.

**Cause.** The checker allowed a lost assignment to be wider than its repeat, but not to have the other pace's size at the
same width.

**Fix.** It accepts exactly that size, and only if the repeat is the device's first assignment of its size. The kept
history then has no violation. A first version had neither condition, and a second reader built two double charges that
it missed.

**Cost.** In that one exchange, an overcharge of exactly the difference between the two sizes goes unnoticed.

**Tests.** `test_pace_may_change_between_a_lost_assignment_and_its_repeat` and
`test_earlier_pace_explains_no_charge_once_the_device_has_had_the_later_one`.
