# `replace-model --undo` skipped the checks of the other models

**Found by** two models, which tested the operator's tools and the rollouts. An undo reverted to a budget that left an added model 1,000 bytes a day, and returned a model to the
128 MB tier, whose memory another one had taken since.

**Cause.** `request_undo` checked the settings before they were reverted, and the tiers only for a model with more parameters.

**Fix.** `_check_beside_other_models` gets the control record with which the model would start. It checks the tiers if the estimated memory grows, or the minimum tier falls.

**Cost.** Such an undo is refused until it names a budget that fits.

**Tests.** `test_undo_refuses_a_budget_that_a_later_model_does_not_fit`, `test_undo_keeps_a_model_from_the_tier_that_a_later_one_has_filled`.
