# A revoked token still got pages

**Found by.** Models that tested access and the dashboard.

**Symptom.** A busy or briefly stalled node served the dashboard to a revoked token, for up to 6 s.

**Cause.** Any read above 0.5 s counted as a lost quorum, and its late result was dropped. The cached tokens changed only
with a request.

**Fix.** Only a node that has lost its quorum uses the cache. Every read updates it, and a watch starts one at each change.

**Cost.** Between the loss of a quorum and its detection, monitoring waits for a read, and the dashboard can get 503.
`/metrics` got 503 too at first, for 2 to 4 s. After a failed read, it now gives a cached token the node's own metrics only.

**Test.** `tests/operations/test_token_cache.py`.
