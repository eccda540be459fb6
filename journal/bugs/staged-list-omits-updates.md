# The list of staged updates silently omitted unreadable ones

**Found by.** A model that checked a record of requests, and one that tested the core.

**Symptom.** A ready node that could not fetch the payloads answered `GET /v1/staged-updates` with `200 []`.

**Cause.** The route skipped them for the audit, which then reports them as lost.

**Fix.** The route answers 503. That alone made the audit fail instead of naming a planted loss, so the audit now asks
for the shorter list with `?readable`.

**Cost.** None.

**Test.** `test_cluster_loses_or_doubles_an_update_only_with_a_defect`.
