# An accepted share starved a model

**Found by** a model that tested the gateway. Behind a load balancer, the documented share of 0.2 never checked in, and a share of 0.8 silenced the default model. A
site's accepted budget did the same, and with a share of 0.1 the manifest never fitted.

**Cause.** The meter made each model leave the whole slack within its own share: 25,600 of 20,000 bytes behind a load balancer. The checks of the settings had their own
arithmetic, with a gateway's slack, or with the slack of the share instead of the budget's, and without the manifest.

**Fix.** A device has one connection at a time, so its models need one slack. A model whose share is below four slacks leaves a quarter of its share, or its
proportional part of the slack, and the rest lies in the other models' shares (`compute_borrowed_slack_bytes`). Larger shares borrow nothing, so their guarantee is unchanged.
Purely proportional parts would have been simpler, but would let every model's failure cost the others.

`budget/capacity.py` has the meter's arithmetic for the most expensive peer, and `check_budgets` applies it to a model's share of the fleet's and of each site's budget, with
the manifest. `add-model`, `configure`, `replace-model`, `--undo` and `restore` call it, also for the other models. Stored settings that fail it still open, block only
changes that make them worse, and raise the warning `share_too_small`.

**Cost.** A failure in a small share's last contact can take the borrowed slack from another model for that day. Shares that work only on a direct connection, such as half of
20,000 bytes, are now refused. The fix of the meter needs the new agent.

**Tests.** `tests/models/test_share_budgets.py`: the documented shares, and the smallest accepted shares and site budgets of seeded fleets, each with a gateway, a load
balancer and a proxy.
