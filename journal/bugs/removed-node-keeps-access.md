# `remove-node` left credentials of the removed node valid

**Found by** a model that tested access control of 0.3.0, and two that read its documents and journal.

**Symptoms and causes.**

- After an interrupted `rotate operator-token`, the next rotation reused `operator.token.next`, which every node had
  already saved. It reported success and changed nothing.
- With `operator.token` in `SPARSEFED_TOKEN`, `remove-node` sent the secret's rotation with the token that it had just
  replaced, and failed on every repeat.
- For the 30 days of the overlap, the removed node's files could exchange any device's secret before the device did.
- On empty disks the token with the latest issue time won, even another cluster's in one voter's directory.

**Fix.** A rotation finishes a leftover token and then draws another. Later steps fall back to the new token.
`remove-node` marks the retired secret as exposed, and a device with a factory key must then use that key. A rotated
token carries a tag of its cluster. A newest token of 0.3.0, without a tag, that only a minority has makes the nodes wait
for the operator: choosing it could admit another cluster's, and ignoring it could revive a leaked one.

A device without a factory key held nothing that the node's files cannot derive, and that first stayed open. The agent
now draws a renewal key and registers its digest in a check-in. The exchange of an exposed secret needs the key itself.
A device with neither key is refused unless the operator passes `--overlap-days`. A default overlap of 0 was rejected,
because every device from `enroll` would need new files on site.

**Cost.** About 20 bytes in one check-in per start, and in each device record; one more file on the device. By default, a
device from `enroll` that has not checked in with 0.3.1 needs the operator.
After `remove-node`, each device with only a factory key gets one 401, which counts as `expired_secret`.
`cluster.secret` can have flags that 0.3.0 cannot read, once all nodes run 0.3.1. A token has 128 random bits, not 176.

**Tests.** `test_token_rotation_whose_response_was_lost_is_finished_by_a_repeat`, `test_removed_node_loses_all_access`,
`test_token_of_another_cluster_does_not_win_on_empty_disks`,
`test_later_token_of_an_unknown_cluster_in_one_file_needs_the_operator`. `test_renewal_keys.py` and
`test_exposed_secret_cannot_take_over_a_device_without_a_factory_key`.
