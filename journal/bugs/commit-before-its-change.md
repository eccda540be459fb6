# A power loss could keep an update without its change

**Found by** a model that read the device's storage code, and shown by the test below: mass was lost at 36,845 of 400,000
indices.

**Cause.** One append held a change and its commit frame. Before `fsync` returns, its pages can reach the flash in any order.
The agent then sent the update, and had lost the rest of the change.

**Fix.** The change is durable before its commit frame is appended. Every other append of the agent is one frame with one
checksum.

**Cost.** One more `fsync` for each logged update.

**Test.** `test_append_whose_pages_land_out_of_order_is_the_old_state_or_the_new_one`.
