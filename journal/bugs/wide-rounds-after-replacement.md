# After `replace-model`, outer shells trained in other rounds than those that published them

**Found by** a model that reviewed the code.

**Cause.** The gateways chose the wide rounds by the version, and the leader by the model's age. The moves were only delayed.

**Fix.** Both use the model's age.

**Cost.** None. Beside gateways of 0.3.0, some devices still train wide in the other rounds.

**Test.** `test_outer_shells_are_trained_in_the_rounds_that_publish_them`.
