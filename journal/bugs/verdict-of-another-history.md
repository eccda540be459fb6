# After two restores, an update was applied twice

**Found by** reading when epochs were designed, and reproduced by a model that looked for losses. An acknowledgement was
lost, an earlier backup refused the update, and a later backup held it. Its mass was sent again.

**Cause.** The device took a refusal as final, although it holds only in the history that gave it.

**Fix.** An update that is pending when the device meets another history is kept in the state file `provisional`. The
reply that announces an epoch says whether the device's last receipt there is an acknowledgement. It decides nothing, so
the device learns this before a new verdict can replace the receipt. If it names a kept update, the payload is
subtracted from the residual, atomically with the next update. Asking for the verdict again was rejected: the device may
have created later updates by then.

**Cost.** A new optional field in `Reply`, and at most one payload on flash for each restore. It needs agents and
gateways of 0.3.1.

**Tests.** `test_refused_update_that_a_later_backup_holds_leaves_the_residual`,
`test_power_loss_at_every_write_of_a_late_acknowledgement`.
