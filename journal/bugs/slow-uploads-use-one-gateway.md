# Slow uploads got status 503 while other gateways were empty

**Found by.** A model that pushed a cluster to its limits.

**Symptom.** With 195 MiB of uploads on four gateways of 128 MiB each, 35% got 503. Two gateways had none.

**Cause.** A gateway left connections to the next one only for its CPU time or its queue.

**Fix.** From half of its upload buffer on, a gateway moves behind the emptier ones. An upload counts from its assignment, because the device sends it on the
connection of its check-in, minutes later. In one run of the same case, none of 2,400 uploads got 503, and three gateways had about 800 connections each.

**Cost.** Such a load uses more gateways, and so smaller batches. Nodes do not share their uploads.

**Test.** `test_gateway_with_a_full_upload_buffer_leaves_connections_to_an_empty_one`, `test_gateway_moves_behind_those_with_emptier_upload_buffers` and
`test_upload_counts_for_the_steering_from_its_assignment_until_its_verdict`.
