# One report disabled the model alert

Found by a model that reviewed the code. After one check-in that named version 1,000,000, the alert never fired again,
and the mean lag was negative.

**Cause.** `ModelHealth.version` took the highest reported version, and scans with lower ones counted as outdated.

**Fix.** The scan ignores reports above the head, which also covers records that 0.3.0 stored. A stored health above the
head is reset.

**Cost.** None.

**Tests.** `test_report_on_an_unpublished_version_does_not_disable_the_alert`,
`test_stored_health_with_an_unpublished_version_is_reset`.
