# Accepted settings did not pay for the second copy of a private update or a manifest

**Found by** a model that tested the [fix for reordered packets](reordered-packets-exceed-budget.md). With local privacy, 162,500 parameters and 14,000 bytes a day, a
real agent got assignments and never uploaded, where an agent of 0.4.0 did. Behind a load balancer, that also happened with 1,625,000 parameters and 62,000 bytes. And
with 20,000 bytes, `replace-model` accepted a manifest that no gateway offered to a device behind a load balancer.

**Cause.** Both sides now leave room for a second copy of what they send. A download is split and an ordinary update is trimmed, but a randomized update and a manifest
are sent whole or not at all. `check_upload_budget` counted one copy, and `check_manifest_size` assumed a direct connection.

**Fix.** The checks of the fleet's and the sites' budgets include `compute_private_contact_bytes`. `check_manifest_size` uses `compute_manifest_capacity`, as the check of
an added model does. Sending without the room was rejected, because the budget is a guarantee.

**Cost.** Such settings are refused. A private cluster that has such a budget already must raise it. No default budget is affected.

**Not fixed.** A manifest of up to 1,200 bytes is always accepted, because the smallest model's default budget could otherwise replace no model. Below about 12,000 bytes a
day, a device behind a load balancer or a proxy cannot receive it, as in 0.4.0.

**Tests.** `tests/device/test_smallest_budgets.py`.
