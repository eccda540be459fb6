# A revoked token still got pages

**Found by.** Models that tested access and the dashboard.

**Symptom.** A busy or briefly stalled node served the dashboard to a revoked token, for up to 6 s.

**Cause.** Any read above 0.5 s counted as a lost quorum, and its late result was dropped. The cached tokens changed only
with a request.

**Fix.** Only a node that has lost its quorum uses the cache. Every read updates it, and a watch starts one at each change.

**Cost.** Between the loss of a quorum and its detection, monitoring waits for a read, and the dashboard can get 503.
`/metrics` got 503 too at first, for 2 to 4 s. After a failed read, it now gives a cached token the node's own metrics only.

**A further case.** If the quorum returned between the failed read of the tokens and the reads for the page, a revoked token
got the whole dashboard. A cached token now gets only the outage page.

**What has no fix.** A node that is cut off sees the same whether the others are down or have revoked a token. It must
either refuse valid tokens in every outage, which ends the promised outage page and `sparsefed_metadata_up 0`, or serve the
revoked one. A lease on the cache only delays that refusal. Making `token revoke` wait for every node would prevent a
revocation while one node is down. Serving the page without a token would give more away. So such a token gets the nodes'
names and states and that node's counters, and nothing about devices, sites or the model.

**Test.** `tests/operations/test_token_cache.py`. Its expected failure is the case without a fix.
