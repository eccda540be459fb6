# An enrollment could retry without a bound

**Found by.** A model that read the enrollment.

**Symptom.** A request that changes the site or key of up to 2,000 devices compares all their records. If a gateway wrote
one of them during each attempt, it never ended, and held the node's enrollment lock until its client gave up. A forced
write before each transaction shows it. With 1,000 devices and about 50 check-ins a second, the command took 1.2 s.

**Cause.** Every attempt repeated the whole batch.

**Fix.** After a conflict, a batch that changes several records is halved, as `revoke` does. The first attempt has already
checked all rows.

**Cost.** Such a request can take several transactions, so an interrupted one can be partly applied, and needs a repeat.

**Test.** `test_site_change_ends_although_gateways_keep_writing_records`.
