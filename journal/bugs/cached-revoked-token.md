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

**A revocation after the loss of the quorum.** A node that is cut off sees the same whether the others are down or have
revoked a token, so that token still got the table of nodes and the node's counters. This first stayed open, because refusing
every token would end the outage page and `sparsefed_metadata_up 0`. A lease on the cache only delays that refusal, and making
`token revoke` wait for every node would prevent a revocation while one is down.

A token that cannot be verified now gets only what `/readyz` tells anyone. The page has the node's own reason, which names the
missing voters and the operator's action. `/metrics` has `metadata_up` and `ready`, with status 200, so that alerts on them still fire.

**Its cost.** In an outage, a valid token gets no more. The page lacks the table of nodes and the other nodes' reasons, and names
the missing voters only when `/readyz` does. `/metrics` lacks `leader`, `request_seconds` and `rejected_credentials_total`
until the quorum returns, so `SparsefedRequestsFailing` ignores that node. `SparsefedNodeDown` fires for it.

**Test.** `tests/operations/test_token_cache.py`.
