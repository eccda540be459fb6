# A pin arrived one contact late

**Found by** a model that tested rollouts.

**Symptom.** A reply was lost, and the operator then pinned the paused fleet. The next contact repeated the old transfer, and ended without the pinned version.

**Cause.** A repeat asked for a new transfer only after a rollback. Three other contacts had no download either: one late in a round, a query for a
verdict, and one that sent an update again.

**Fix.** One predicate, `_lacks_serving_change`, covers pins, rollouts, rollbacks, returns to the head and new models. With it, a repeat asks for a new transfer,
and a late contact or a query gets the download. A repeat that ends behind a served head asks for one too. After an update that it has sent again, the agent checks in
once more if it lacks the named version.

**Cost.** One more exchange on the open connection, or one split download, in those contacts only.

**Tests.** `test_pin_arrives_in_the_contact_that_repeats_a_lost_reply`, `test_device_that_is_late_in_a_round_gets_a_change_and_keeps_its_turn`,
`test_device_that_asks_for_a_verdict_gets_a_pin_too`, `test_pin_arrives_in_the_contact_that_sends_an_update_again`.
